package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// closedOut is like allKeys, but the trades end. Only a lock stays, since its payment may be under way.
const closedOut = allKeys - 1

// CloseOut stops every trade that a member has agreed to so far. They get their outcomes as after a revocation.
func (x *Run) CloseOut(member uint32) { x.DisownSignedWith(x.Members.List[member].ID, closedOut) }

func (x *Run) isClosedOut(t *trade) bool {
	for i, member := range t.members {
		if t.sidesOf(member) != 0 && x.register.revokedKeys.Get([2]uint64{uint64(member), closedOut}) > t.revocations[i] {
			return true
		}
	}
	return false
}

// freezeOn returns the refusal that a frozen account or bond gives a trade.
func (x *Run) freezeOn(t *trade) instruction.Outcome {
	if !x.Members.HasEverFrozen {
		return state.Unrefused
	}
	return x.FreezeOnExchange(new(t.exchange(t.remaining())))
}

// EnterTakeOver takes in a TakeOver.
func (x *Run) EnterTakeOver(p *state.Prepared, body []byte) instruction.Outcome {
	if t := x.contestingTransfer(p, body); t != nil {
		return x.enterLater(p, t, state.Lot{})
	}
	return x.Transfer(p, body)
}
