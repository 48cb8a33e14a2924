package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A standing order to sweep is kept as a payment that never falls due, and whose amount is what is to stay behind. So it
// is listed, held, cancelled and revoked as any trade is, and each cut-off is its alarm.

// EnterSweep takes in a Sweep.
func (x *Run) EnterSweep(p *state.Prepared, body []byte) instruction.Outcome {
	if !x.Hours().HasCutOff(true) {
		return instruction.NotPermitted
	}
	from, to, refusal := x.LocateWithdrawal(p)
	if refusal != state.Unrefused {
		return refusal
	}
	t := tradeOf(&p.Instruction, body, state.Ref{Key: p.OwnKey}, from, to, x.Calendar)
	switch {
	case x.Overtaking && (x.IsNamed(p.OwnKey) || x.mayBeClosedOut(&t) || x.contestsShare(p, t)):
		return x.enterLater(p, &t, state.Lot{})
	case x.isLinkedTo(p.OwnKey):
		return instruction.LinksContradict
	case !x.findRoom(&t):
		return instruction.TooManyOpen
	}
	x.admit(&t, x.Calendar.DateAt(x.Now))
	return state.Reported
}

// admit numbers a new trade that can neither match nor settle at once, and gives it its first step.
func (x *Run) admit(t *trade, day instruction.Date) {
	x.number(t, day)
	outcome, progress := x.advance(t)
	x.report(nil, t, outcome, progress)
}

func (x *Run) number(t *trade, day instruction.Date) {
	x.register.numbered++
	t.number, t.since, t.revocations = x.register.numbered, x.Now, x.revocationsOf(t)
	t.setDay(day, x.Calendar)
}

// sweep carries out a standing order at a cut-off, unless a restart has put it off until later.
func (x *Run) sweep(old *trade) {
	if !x.IsAgentOf(x.Members.List[old.seller.Member].ID, old.cash) {
		x.end(old, instruction.NotPermitted)
		return
	}
	t, held := new(*old), x.Balance(state.PositionKey{Party: old.payer(), Asset: old.cash})
	x.roll(t) // It never lapses.
	x.Charge(state.TryWork)
	surplus := instruction.Movement{Amount: min(held-min(held, t.whole.Amount), instruction.MaxQuantity)}
	if surplus.Amount == 0 || t.held != 0 || old.due > x.Now || x.IsAddedHoliday(x.Now) || x.isSuspended(t) || x.Settle(new(t.exchange(surplus))) != instruction.Settled {
		x.replace(old, t)
		return
	}
	x.report(old, t, instruction.Swept, instruction.Progress{Moved: surplus, Total: surplus})
}
