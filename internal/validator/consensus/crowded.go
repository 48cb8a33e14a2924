package consensus

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

// A machine that is short of cores takes seconds to vote on a dozen candidates, and a fraction of one to vote on two.
// So the height's first candidate has the crowded wait to itself, and its rivals then come a few at a time.
//
// Say that the first candidate can't be checked, and the wait ends at 2.4 s. The lowest ticket has its turn then. If
// that fails too, the second has its turn at 3.0 s, the next two at 3.6 s, and the next four at 4.2 s. So a height pays
// the crowded wait once, and faulty relays need twice as many of the lowest tickets for each further timeout.

// awaitsCheck reports whether the machine is crowded, and the height's first candidate was backed only lately. That is
// probably just waiting for ledger nodes, which would get even less of the cores if a dozen rivals were voted on.
func (c *Core) awaitsCheck() bool {
	h := c.height
	return slices.ContainsFunc(h.candidates, c.isBacked) && !c.clock.Due(h.firstBackedAt.Add(c.timers.crowdedWait()))
}

// A pause is a time in which nobody proposes. It ends when its wait runs out, or sooner if a candidate is refused.
type pause struct {
	lasts bool
	// until is when it ended, or the present while it lasts. It is zero if there was none.
	until time.Time
}

func (c *Core) notePause() {
	p, lasts := &c.height.pause, c.timers.isCrowded() && (c.awaitsCheck() || c.isRatifying())
	if lasts || p.lasts {
		*p = pause{lasts, c.clock.Now}
	}
}

// ticketsBeginAt is the time from which the winners of tickets count their turns. If it were before the end of a pause,
// all their turns would have come by then.
func (h *height) ticketsBeginAt() time.Time { return timer.Later(h.pacemaker.openedAt, h.pause.until) }

// timeoutsBehind is how many timeouts a candidate leaves to those that are ahead of it. That is one, unless the machine
// is crowded. There it grows by one whenever their number doubles. Twins count as one, and a candidate that has had its
// timeout during a pause counts for nothing.
func (c *Core) timeoutsBehind(isAhead func(*offer) bool) int {
	if !c.timers.isCrowded() {
		return 1
	}
	h, waiting := c.height, map[uint32]bool{}
	hadItsTurn := func(o *offer) bool { return o.chosen && h.ticketsBeginAt().Sub(o.backedAt) >= c.timers.timeout }
	for _, candidate := range h.candidates {
		if isAhead(candidate) && !slices.ContainsFunc(h.candidates.at(candidate.Iteration), hadItsTurn) {
			waiting[candidate.Iteration] = true
		}
	}
	return bits.Len(uint(len(waiting)))
}
