package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
)

// A side that is overdue or revoked is dead, but stays in the register until it gets its ending. A million can die at once.
// An instruction whose best match is dead ends that side and looks again, so no search pays for it twice, and nothing that
// a search does is missing from the saved state. If that is too much for the block, the clock does it within its budget.

// mostCleared is how many dead sides a block's instructions may end.
const mostCleared = 4096

// liveMatchFor is matchFor once the dead sides in the way have ended. If mustWait, that is left to the clock.
func (x *Run) liveMatchFor(in *instruction.Instruction, own *trade) (best *trade, mustWait bool) {
	for best = x.matchFor(in, own); best != nil && !x.isLive(best); best = x.matchFor(in, own) {
		// A clock that is behind may owe an overdue side an earlier ending.
		if x.cleared == mostCleared || x.Overtaking && x.isOverdue(best) {
			x.Overtaking = true
			return nil, true
		}
		x.cleared++
		x.stopUnlessLive(best)
	}
	return best, false
}

// clearWayFor ends the best match of an instruction whose turn has come, if that is dead, and reports whether it did.
func (x *Run) clearWayFor(in *instruction.Instruction, waiting *trade) bool {
	if x.Protocol < 3 {
		return false
	}
	best := x.matchFor(in, waiting)
	return best != nil && x.stopUnlessLive(best)
}

// isSought reports whether a search may find a side. In protocol version 2 it passes the dead ones.
func (x *Run) isSought(t *trade) bool { return x.Protocol >= 3 || x.isLive(t) }

// restorePassed undoes what those searches have done to the index, which a node that has restarted knows nothing of.
func (x *Run) restorePassed() {
	x.queues.unmatched = unmatched{}
	for t := range x.register.from(0) {
		if t.step == instruction.Unmatched {
			x.queues.unmatched.add(t)
		}
	}
}
