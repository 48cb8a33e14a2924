package state

import "testing"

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
