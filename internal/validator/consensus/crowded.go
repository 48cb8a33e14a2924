package consensus

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

// Each candidate costs a round of votes, and a height is often slow only because its ledger nodes are. Rivals would need
// the same ledger nodes. So they come a few at a time: the lowest ticket, a timeout later the second, then the next two,
// and then the next four. Faulty relays need twice as many of the lowest tickets for each further timeout.
//
// On a machine that is short of cores, the height's first candidate also has the crowded wait to itself, and the turns
// of tickets count from its end. So a height pays that wait once.

// awaitsCheck reports whether the machine is crowded, and the height's first candidate was backed only lately. That is
// probably just waiting for ledger nodes, which would get even less of the cores if a dozen rivals were voted on.
func (t *turns) awaitsCheck() bool {
	return slices.ContainsFunc(t.candidates, t.isBacked) && !t.clock.Due(t.firstBackedAt.Add(t.waits.Crowded()))
}

// enoughRivals is how many tickets' candidates a relay finds fit before it gives up its own turn in the wave.
const enoughRivals = 4

// hasEnoughRivals reports whether so many candidates are fit that the height must be waiting for a slow ledger node. One
// more would wait for it too, and take a round of votes from its machine. Faulty relays that hold so many of the lowest
// tickets could use up the wave anyway.
func (t *turns) hasEnoughRivals() bool {
	fit := 0
	for _, candidate := range t.candidates {
		if candidate.Ticket != nil && candidate.fit {
			fit++
		}
	}
	return fit >= enoughRivals
}

// A pause is a time in which nobody proposes. It ends when its wait runs out, or sooner if a candidate is refused.
type pause struct {
	lasts bool
	// until is when it ended, or the present while it lasts. It is zero if there was none.
	until time.Time
}

func (t *turns) notePause() {
	p, lasts := &t.pause, t.waits.IsCrowded() && (t.awaitsCheck() || t.isRatifying())
	if lasts || p.lasts {
		*p = pause{lasts, t.clock.Now}
	}
}

// ticketsBeginAt is the time from which the winners of tickets count their turns. If it were before the end of a pause,
// all their turns would have come by then.
func (t *turns) ticketsBeginAt() time.Time { return timer.Later(t.pacemaker.openedAt, t.pause.until) }

// timeoutsBehind is how many timeouts a candidate leaves to those that are ahead of it. That grows by one whenever
// their number doubles. Twins count as one. A candidate counts for nothing if it has had its timeout during a pause, or
// has been refused here, which shows that it isn't merely slow.
func (t *turns) timeoutsBehind(isAhead func(*offer) bool) int {
	waiting := map[uint32]bool{}
	hadItsTurn := func(o *offer) bool { return o.chosen && t.ticketsBeginAt().Sub(o.backedAt) >= t.waits.Timeout() }
	for _, candidate := range t.candidates {
		if isAhead(candidate) && !candidate.refused && !slices.ContainsFunc(t.candidates.at(candidate.Iteration), hadItsTurn) {
			waiting[candidate.Iteration] = true
		}
	}
	if t.pause.until.IsZero() && len(waiting) == 0 { // The favourite still has its timeout.
		return 1
	}
	return bits.Len(uint(len(waiting)))
}
