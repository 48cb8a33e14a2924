package trades

import (
	"math"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// An instruction that overtakes the clock must not spend what an earlier trade was to have. Say that an account holds 100,
// and a payment of 100 fell due a minute ago, but the clock has yet to reach it. A transfer of 5 would make that payment
// lapse, though it was covered in time. So the transfer contests the position, and awaits its turn. So does one that is
// short of what the backlog may bring. One that leaves enough for all due trades goes ahead, and one that would be short even
// with all that they bring is refused at once.

// contests reports whether to try a trade ahead of the clock could change its own ending, or anything in the backlog.
func (x *Run) contests(t *trade) (contested bool) {
	if x.mayBeRepaid(t) {
		return true
	}
	for leg := range t.moving {
		held, isCash := x.Balance(leg.from), leg.from.Asset == t.cash
		if r := x.takenFrom(leg.from, isCash); held >= leg.quantity && held-leg.quantity >= r.byTrades+r.byOthers {
			continue // Most leave enough, and then it doesn't matter what the backlog brings.
		}
		r := x.reachOn(leg.from, isCash)
		most := held + r.brought
		if r.brought > 0 && x.Protocol < 4 { // That takes any credit to be enough for anything.
			most = math.MaxUint64
		}
		if held < leg.quantity {
			return t.immediate && (contested || most >= leg.quantity)
		}
		left := held - leg.quantity
		if left < r.byTrades && most < math.MaxUint64 && r.byTrades < state.MaxPosition && !x.hasWorkedEnough() {
			r.byTrades -= x.outOfReach(leg.from, most)
		}
		contested = contested || left < r.byTrades+r.byOthers
	}
	return contested || x.contestsLimits(t)
}

// outOfReach sums up the first few trades in a position's queue that need more than the most that it may come to hold. Those take
// nothing from it.
func (x *Run) outOfReach(key state.PositionKey, most uint64) (sum uint64) {
	const mostSeen = 32
	next, found := x.queues.seekShort(queueHead(key))
	for seen := 0; found && seen < mostSeen; seen++ {
		x.chargeExtra(2 * state.SeekWork)
		t := x.register.trade(next.number())
		mayGetCheaper := t.partial && t.lacking == instruction.AwaitingCash
		for leg := range t.moving {
			if leg.from == key && t.need > most && !mayGetCheaper && !x.isEntangled(t) {
				sum += leg.quantity
			}
		}
		next, found = x.queues.seekShort(next.successor())
	}
	return sum
}

// entryContests is contests for the trade of a new instruction, and the side that it matches, which may be nil.
func (x *Run) entryContests(own, other *trade) bool {
	if x.Protocol < 3 || own.due > x.Now || own.kind.OneSided() && (other == nil || other.held != 0) {
		return false
	}
	t := *own
	if other != nil {
		t = joined(own, other)
	}
	x.setCashAccounts(&t)
	return x.contests(&t)
}

// contestingTransfer returns the trade of a plain transfer or an AskWithdrawal that must await its turn, and otherwise nil.
func (x *Run) contestingTransfer(p *state.Prepared, body []byte) *trade {
	if !x.Overtaking || x.Protocol < 3 {
		return nil
	}
	from, to, refusal := x.locate(p)
	if refusal != state.Unrefused {
		return nil
	}
	t := &x.transfer
	*t = tradeOf(&p.Instruction, body, state.Ref{Key: p.OwnKey}, from, to, x.Calendar)
	if t.addTaker(&p.Instruction, x.Members); !x.entryContests(t, nil) {
		return nil
	}
	return t
}

func (x *Run) locate(p *state.Prepared) (from, to state.Party, refusal instruction.Outcome) {
	if p.Kind == instruction.AskWithdrawal {
		return x.LocateWithdrawal(p)
	}
	source, target, refusal := x.LocateBoth(p)
	if refusal == state.Unrefused {
		_, refusal = x.CheckTrade(p)
	}
	return source.Party(), target.Party(), refusal
}

// EnterWithdrawal takes in an AskWithdrawal.
func (x *Run) EnterWithdrawal(p *state.Prepared, body []byte) instruction.Outcome {
	if t := x.contestingTransfer(p, body); t != nil {
		return x.enterLater(p, t, state.Lot{})
	}
	return x.AskWithdrawal(p)
}
