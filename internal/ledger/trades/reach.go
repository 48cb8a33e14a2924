package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// The clock moves assets in four ways: by open trades, by payouts, by the claims that those raise, and by sweeps. A reach
// bounds all four, and where it can't tell, it takes the worst. Too wide a bound costs a wait, and too narrow a one an ending.

// A reach is the most that the backlog may do to a position.
type reach struct {
	// byTrades is what the open trades may take, and byOthers what all else may. Each is at most MaxPosition.
	byTrades, byOthers uint64
	// brought is what all may credit, and at most MaxPosition too.
	brought uint64
}

func (x *Run) reachOn(key state.PositionKey, isCash bool) reach {
	r := x.takenFrom(key, isCash)
	r.brought = x.broughtTo(key, isCash)
	return r
}

// takenFrom is reachOn, but leaves out what may be brought.
func (x *Run) takenFrom(key state.PositionKey, isCash bool) (r reach) {
	if r.byTrades = x.queues.pressedFrom(key, x.Now); !isCash {
		return r
	}
	d, due := &x.queues.debts, x.BondWatcher.Due()
	risks, claimed := d.risksOf(key.Member), x.claimable(key.Member, key.Asset)
	r.byOthers = min(due.Debits[key]+claimed, state.MaxPosition)
	if _, paysOut := due.Debits[key]; paysOut && risks.issues > 0 || x.maySweep() && d.sweeps.Get(d.wordOf(key)) > 0 {
		r.byOthers = state.MaxPosition
	}
	if r.byTrades > 0 {
		r.byOthers = x.withTolerance(r.byOthers, risks.purchases, key.Asset)
	}
	return r
}

func (x *Run) broughtTo(key state.PositionKey, isCash bool) uint64 {
	brought := x.queues.pressedTo(key, x.Now)
	if !isCash {
		return brought
	}
	d, due := &x.queues.debts, x.BondWatcher.Due()
	if due.Currencies[key.Asset] || x.claimable(key.Member, key.Asset) > 0 || x.mayUnlockCash() || x.maySweep() && d.swept.Get(d.wordOf(key)) > 0 {
		brought = state.MaxPosition
	}
	if brought > 0 && x.Protocol >= 4 {
		brought = x.withTolerance(brought, d.purchases, key.Asset)
	}
	return brought
}

func (x *Run) maySweep() bool {
	return x.queues.debts.sweeps.Len() > 0 && min(x.Hours().NextCutOff(x.Clock-1), x.NextChangeOfHours(x.Clock-1)) <= x.Now
}

// withTolerance adds to an amount the most by which so many waiting purchases may match above their own.
func (x *Run) withTolerance(amount uint64, purchases int, currency uint64) uint64 {
	if purchases == 0 || len(x.Settlement.Tolerances) == 0 {
		return amount
	}
	count, tolerance := uint64(purchases), x.Settlement.Tolerance(state.AssetName(currency))
	return min(amount+count*min(max(tolerance.Small, tolerance.Large), state.MaxPosition/count), state.MaxPosition)
}

// A claimsBound is the most that the first few of the block's DuePayouts.Claiming may have a member pay in a currency.
type claimsBound struct {
	payouts int
	sum     uint64
}

// claimable returns the most that a member may have to pay for claims which the backlog has yet to raise. A repo whose bond
// is repaid closes for an amount of its own, in any currency, so that has no bound.
func (x *Run) claimable(member uint32, currency uint64) uint64 {
	d, claiming, name := &x.queues.debts, x.BondWatcher.Due().Claiming, [2]uint64{uint64(member), currency}
	risks := d.risksOf(member)
	if len(x.register.repayments) > 0 && risks.repos > 0 {
		return state.MaxPosition
	}
	bound := x.claimsBounds[name]
	if bound.payouts == len(claiming) {
		return bound.sum
	}
	for _, payout := range claiming[bound.payouts:] {
		word := d.wordOfOwing(member, state.AssetCode(payout.ISIN))
		switch owing := capped(d.undelivered.Get(word)); {
		case payout.Kind == instruction.Repay:
			if d.lent.Get(word) > 0 {
				bound.sum = state.MaxPosition
			}
		case owing > 0 && state.AssetCode(payout.Currency) == currency && (payout.Record != x.Clock || x.register.recording):
			amount, fits := payout.Entitlement(owing)
			if !fits {
				amount = state.MaxPosition
			}
			bound.sum = min(bound.sum+amount, state.MaxPosition)
		}
	}
	if x.claimsBounds == nil {
		x.claimsBounds = map[[2]uint64]claimsBound{}
	}
	x.claimsBounds[name] = claimsBound{len(claiming), bound.sum}
	return bound.sum
}

func (d *debts) wordOfOwing(member uint32, bond uint64) uint64 {
	return d.wordOf(state.PositionKey{Party: state.Party{Member: member}, Asset: bond})
}

// countIndirect is count for what a trade may come to move beside its legs.
func (d *debts) countIndirect(t *trade, change int) {
	if t.kind == instruction.Receive && t.awaitsTurn() {
		d.risksOf(t.buyer.Member).purchases += change
		d.purchases += change
	}
	if t.hasLock() {
		if d.locks += change; t.extras.lock.proceeds != nil {
			d.locksOfCash += change
		}
	}
	for _, member := range t.members {
		d.risksOf(member).trades += change
	}
	switch {
	case t.kind == instruction.Fund:
		d.unmade.add(t.cash, t.whole.Amount, change)
	case t.kind == instruction.Issue:
		d.unmade.add(t.bond, t.whole.Quantity, change)
		d.risksOf(t.sides[0].Sender).issues += change
	case t.kind == instruction.Sweep:
		from, to := d.wordOf(t.legs()[1].from), d.wordOf(t.legs()[1].to)
		d.sweeps.Set(from, d.sweeps.Get(from)+change)
		d.swept.Set(to, d.swept.Get(to)+change)
	case t.bond != 0 && (t.agreed == instruction.BothSides || t.awaitsTurn() && t.extras.turn.matches):
		seller, buyer := d.wordOfOwing(t.seller.Member, t.bond), d.wordOfOwing(t.buyer.Member, t.bond)
		if d.undelivered.add(seller, t.remaining().Quantity, change); t.isRepo() {
			d.lent.Set(seller, d.lent.Get(seller)+change)
			d.lent.Set(buyer, d.lent.Get(buyer)+change)
		}
		if t.isRepo() && !t.closing {
			d.undelivered.add(buyer, t.whole.Quantity, change)
		}
	}
}
