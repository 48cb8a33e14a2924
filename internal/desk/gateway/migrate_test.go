package gateway

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/format1/recording"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAMigrationThatLosesItsPowerAtAnyWriteKeepsTheOldJournalAndCanBeRunAgain(t *testing.T) {
	old := must.Get(os.ReadFile(recording.Unpack(t) + "/gateway/state/journal"))
	for changes, err := 0, errCrash; errors.Is(err, errCrash); changes++ {
		memory := disk.NewMemory()
		f := folders{memory, "gateway"}
		must.Do(errors.Join(memory.MakeDirectory(f.path(stateFolder)), disk.WriteFile(memory, f.path(journalFile), old)))
		memory.FailAfter(changes, errCrash)
		_, err = migrate(f, "kept", format1.Renaming{})
		memory.FailAfter(0, nil)
		memory.CutPowerUntidily(rand.New(rand.NewPCG(1, uint64(changes))))
		must.Get(migrate(f, "kept", format1.Renaming{}))
		s := must.Get(replayBytes(must.Get(disk.ReadFile(memory, f.path(journalFile)))))
		kept := must.Get(disk.ReadFile(memory, "gateway/state/kept/journal"))
		if !slices.Equal(kept, old) || s.Progress.Written != 7 || s.Entries.rows["ISO-OPEN"].instruction().Quantity != 500 {
			t.Fatalf("after %d changes it has %+v and %v", changes, s.Progress, s.Entries.keys())
		}
	}
}
