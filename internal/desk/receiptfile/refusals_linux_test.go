package receiptfile

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func saveARefusal(t *testing.T, directory string, times int) (path string) {
	r := RefusalsIn(directory, must.Get(receipt.LoadVerifier("../../../receipt/testdata/genesis.json")))
	for range times {
		batch := Batch{}
		r.Note(batch, &receipt.Receipt{Block: &receipt.Block{Height: 1}, Instruction: instruction.Instruction{Kind: instruction.Void, By: 1, Ref: "T-1"}, Outcome: instruction.Cancelled})
		must.Succeed(t, r.Save(batch))
	}
	return r.pathOf(1)
}

// Bug 1865.
func TestARefusalThatIsReadAgainIsNotedOnce(t *testing.T) {
	if notes := string(must.Get(os.ReadFile(saveARefusal(t, t.TempDir(), 3)))); strings.Count(notes, "T-1") != 1 {
		t.Errorf("the notes are %q", notes)
	}
}

// Bug 1864.
func TestRootLeavesTheNotesToTheDesksOwner(t *testing.T) {
	const desk = 4242
	directory := t.TempDir()
	if err := os.Chown(directory, desk, desk); err != nil {
		t.Skip("it takes root: ", err)
	}
	if owner := must.Get(os.Stat(saveARefusal(t, directory, 1))).Sys().(*syscall.Stat_t).Uid; owner != desk {
		t.Errorf("they are user %d's", owner)
	}
}
