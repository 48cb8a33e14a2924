package engine

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func TestAPeerThatComesAndGoesFillsNoLogAndItsLastGoingIsLogged(t *testing.T) {
	var a absences
	var lines []bool
	log := func(_ stake.Index, away bool) { lines = append(lines, away) }
	now := time.Unix(1, 0)
	for event := range 3601 { // for an hour
		now = now.Add(time.Second)
		a.catchUp(now, log)
		a.note(now, 1, event%2 == 0, log)
	}
	a.note(now, 1, false, log)
	a.note(now, 1, true, log)
	a.catchUp(now.Add(absenceGap), log)
	if len(lines) > 2*(60+absenceBurst)+1 || !lines[len(lines)-1] {
		t.Errorf("there are %d lines, and the last says that it is away: %v", len(lines), lines[len(lines)-1])
	}
}
