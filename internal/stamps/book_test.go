package stamps

import (
	"os"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/must"
)

const awkward = "a \"ref\"\n\ufeff"

func (b Book) stampOf(entry Entry) int64 {
	entries := []Entry{entry}
	must.Do(b.Assign(entries))
	return entries[0].Stamp
}

func TestARefKeepsItsFirstStampUnlessAnotherIsChosen(t *testing.T) {
	book := In(t.TempDir(), genesis.Hash{})
	for _, step := range []struct {
		Entry
		want int64
	}{
		{Entry{Name{1, awkward}, 10, false}, 10},
		{Entry{Name{1, awkward}, 20, false}, 10},
		{Entry{Name{2, awkward}, 30, false}, 30},
		{Entry{Name{1, awkward}, 40, true}, 40},
		{Entry{Name{1, awkward}, 50, false}, 40},
	} {
		if got := book.stampOf(step.Entry); got != step.want {
			t.Errorf("%+v got %d", step, got)
		}
	}
}

func TestCommandsThatRunAtOnceAgree(t *testing.T) {
	book := In(t.TempDir(), genesis.Hash{})
	var got [8]int64
	var commands sync.WaitGroup
	for i := range got {
		commands.Go(func() { got[i] = book.stampOf(Entry{Name: Name{1, "R"}, Stamp: int64(i)}) })
	}
	commands.Wait()
	for _, stamp := range got {
		if stamp != got[0] {
			t.Fatal(got)
		}
	}
}

func TestAnUnfinishedLineIsDroppedAndADamagedOneIsAnError(t *testing.T) {
	book := In(t.TempDir(), genesis.Hash{})
	must.Do(os.WriteFile(string(book), []byte("1 10 \"A\"\n1 20 \"B"), 0o600))
	book.stampOf(Entry{Name: Name{1, "B"}, Stamp: 30})
	if text := must.Get(os.ReadFile(string(book))); string(text) != "1 10 \"A\"\n1 30 \"B\"\n" {
		t.Errorf("the book is %q", text)
	}
	must.Do(os.WriteFile(string(book), []byte("1 1O \"A\"\n"), 0o600))
	if book.Assign([]Entry{{Name: Name{1, "A"}}}) == nil {
		t.Error("a stamp was lost in silence")
	}
}

func FuzzParseLine(f *testing.F) {
	f.Add([]byte("1 10 \"A\"\n"))
	f.Fuzz(func(t *testing.T, line []byte) {
		if entry, ok := parseLine(line); ok && entry.Stamp < 0 {
			t.Fatal(entry)
		}
	})
}
