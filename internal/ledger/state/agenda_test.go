package state

import (
	"runtime"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestDebtsAheadOfTheClockMayAddUpToMoreThanAWord(t *testing.T) {
	const leg, legs = 1 << 47, 1 << 17
	u := &Update{Version: &Version{}, Store: &Store{}, OnClock: true}
	for range legs {
		u.Note(Event{Changed, uint64(OwedFigure), leg})
	}
	u.PassEvent()
	u.Note(Event{Changed, uint64(OwedFigure), -leg})
	if owed := u.AsOfNow(OwedFigure, -leg); owed != leg {
		t.Fatalf("the clock has passed one leg of %d, and sees %d owed", leg, owed)
	}
}

// In a black start the clock is over a million events behind, and each candidate that loses is undone.
func TestUndoingAnEmptyBlockCostsNoMoreWithALongAgenda(t *testing.T) {
	if openbug.Fails(t, 1528, "to undo an empty block takes [0-9]+ bytes") {
		return
	}
	bytesToUndo := func(events uint64) uint64 {
		u := &Update{Version: &Version{}, Store: &Store{}}
		for figure := range events {
			u.Note(Event{Changed, figure, 1})
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		u.Store.Revert(new(UndoLog), u.Version)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	const slack = 64 << 10
	if short, long := bytesToUndo(1000), bytesToUndo(100_000); long > 2*short+slack {
		t.Errorf("to undo an empty block takes %d bytes, and %d with an agenda a hundred times as long", short, long)
	}
}
