package receiptfile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func example() (*receipt.Receipt, []byte) {
	verifier := must.Get(receipt.LoadVerifier("../../../receipt/testdata/genesis.json"))
	r := must.Get(verifier.Verify(must.Get(os.ReadFile("../../../receipt/testdata/receipt.json"))))
	return r, append(must.Get(r.MarshalJSON()), '\n')
}

func TestARunThatWasCutOffAnywhereIsFinishedByTheNext(t *testing.T) {
	r, line := example()
	path := filepath.Join(t.TempDir(), "receipts.jsonl")
	earlier := bytes.Replace(line, []byte(`"inclusion":"`), []byte(`"inclusion":"00`), 1)
	whole := append(earlier, line...)
	for _, written := range []int{0, 5, len(line) / 2, len(line) - 1, len(line)} {
		must.Succeed(t, os.WriteFile(path, whole[:len(earlier)+written], 0o644))
		w := must.Get(Append(path))
		must.Succeed(t, w.Add(r))
		must.Succeed(t, w.Close())
		if got := must.Get(os.ReadFile(path)); !bytes.Equal(got, whole) {
			t.Errorf("after %d bytes of the second line, the file has %d bytes, not %d", written, len(got), len(whole))
		}
	}
}

func TestAnyOtherFileIsLeftAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes.jsonl")
	must.Succeed(t, os.WriteFile(path, []byte("{}"), 0o644))
	if _, err := Append(path); err == nil || string(must.Get(os.ReadFile(path))) != "{}" {
		t.Errorf("it was taken over: %v", err)
	}
}

// Nothing that a person could read in the file escapes being passed on.
func FuzzRead(f *testing.F) {
	r, line := example()
	f.Add(line)
	f.Add(r.Compact())
	f.Add(bytes.Join([][]byte{line, line, []byte("paid")}, []byte("\n")))
	visible := func(data []byte) []byte { return bytes.Join(bytes.Fields(data), nil) }
	f.Fuzz(func(t *testing.T, file []byte) {
		var passed []byte
		must.Succeed(t, Read(bytes.NewReader(file), func(_ int, data []byte) error {
			passed = append(append(passed, data...), '\n')
			return nil
		}))
		if !bytes.Equal(visible(passed), visible(file)) {
			t.Errorf("passed on %q", passed)
		}
	})
}

func TestOpeningAFileRemovesNoReceiptThatAnotherRunHasAdded(t *testing.T) {
	r, _ := example()
	const rounds, count = 100, 100
	for range rounds {
		path := filepath.Join(t.TempDir(), "monday.jsonl")
		first := must.Get(Append(path))
		var second sync.WaitGroup
		for i := range count {
			if i == count/10 {
				second.Go(func() { must.Do(must.Get(Append(path)).Close()) })
			}
			clear(first.held) // The one receipt stands in for many.
			must.Succeed(t, first.Add(r))
		}
		must.Succeed(t, first.Close())
		second.Wait()
		if lines := bytes.Count(must.Get(os.ReadFile(path)), []byte("\n")); lines != count {
			t.Fatalf("of %d receipts, %d are left", count, lines)
		}
	}
}

func TestAnotherRunThatIsCutOffSpoilsNoReceipt(t *testing.T) {
	r, line := example()
	path := filepath.Join(t.TempDir(), "monday.jsonl")
	w := must.Get(Append(path))
	others := bytes.Replace(line, []byte(`"inclusion":"`), []byte(`"inclusion":"00`), 1)
	must.Succeed(t, os.WriteFile(path, slices.Concat(others, others[:50]), 0o644))
	must.Succeed(t, errors.Join(w.Add(r), w.Close()))
	if got := must.Get(os.ReadFile(path)); !bytes.Equal(got, slices.Concat(others, line)) {
		t.Errorf("the file has %d bytes, and not %d", len(got), len(others)+len(line))
	}
}
