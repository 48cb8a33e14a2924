package stamps

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const awkward = "a \"ref\"\n\ufeff"

func (b Book) stampOf(e entry) int64 {
	entries := []entry{e}
	must.Do(b.assign(entries))
	return entries[0].stamp
}

func TestARefKeepsItsFirstStampUnlessAnotherIsChosen(t *testing.T) {
	book := In(t.TempDir(), genesis.Hash{})
	for _, step := range []struct {
		entry
		want int64
	}{
		{entry{Name{1, awkward}, 10, "", false, nil}, 10},
		{entry{Name{1, awkward}, 20, "", false, nil}, 10},
		{entry{Name{2, awkward}, 30, "", false, nil}, 30},
		{entry{Name{1, awkward}, 40, "", true, nil}, 40},
		{entry{Name{1, awkward}, 50, "", false, nil}, 40},
		{entry{Name{3, awkward}, 60, unasked, false, nil}, 60},
		{entry{Name{3, awkward}, 70, unasked, false, nil}, 60},
		{entry{Name{3, awkward}, 80, postdated, false, nil}, 80},
		{entry{Name{3, awkward}, 90, "", false, nil}, 80},
	} {
		if got := book.stampOf(step.entry); got != step.want {
			t.Errorf("%+v got %d", step, got)
		}
	}
}

func TestCommandsThatRunAtOnceAgree(t *testing.T) {
	book := In(t.TempDir(), genesis.Hash{})
	var got [8]int64
	var commands sync.WaitGroup
	for i := range got {
		commands.Go(func() { got[i] = book.stampOf(entry{Name: Name{1, "R"}, stamp: int64(i)}) })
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
	book.stampOf(entry{Name: Name{1, "B"}, stamp: 30})
	if text := must.Get(os.ReadFile(string(book))); string(text) != "1 10 \"A\"\n1 30 \"B\"\n" {
		t.Errorf("the book is %q", text)
	}
	must.Do(os.WriteFile(string(book), []byte("1 1O \"A\"\n"), 0o600))
	if book.assign([]entry{{Name: Name{1, "A"}}}) == nil {
		t.Error("a stamp was lost in silence")
	}
}

func FuzzParseLine(f *testing.F) {
	f.Add([]byte("1 10 \"A\"\n"))
	f.Fuzz(func(t *testing.T, line []byte) {
		if e, ok := parseLine(line); ok && e.stamp < 0 {
			t.Fatal(e)
		}
	})
}

// Both runs read the book before either writes it. One postdates, so with two signing times both copies could settle.
func TestTwoRunsThatRenewARefAtOnceAgreeOnItsStamp(t *testing.T) {
	in, later := &instruction.Instruction{Ref: "A"}, time.Now().Add(time.Hour).UnixMilli()
	name := Name{in.Sender(), in.Ref}
	for _, wanted := range [][]int64{{0, later}, {later, 0}} {
		book := In(t.TempDir(), genesis.Hash{})
		old := book.stampOf(entry{Name: name, stamp: 1000})
		var runs []entry
		for _, stamp := range wanted {
			s := Stamper{Book: book, Signers: []instruction.Signer{{Member: name.Sender}}, Renew: true, Exclusive: stamp != 0}
			entries, questions, err := s.fromBook(stamp, in)
			must.Succeed(t, err)
			_, err = s.decide(questions, map[Name]client.StampedUse{name: {NewUntil: time.Now().Add(time.Minute)}})
			must.Succeed(t, err)
			runs = append(runs, entries...)
		}
		if first, second := book.stampOf(runs[0]), book.stampOf(runs[1]); first == old || second != first {
			t.Errorf("runs that wanted %v in place of %d got %d and %d", wanted, old, first, second)
		}
	}
}
