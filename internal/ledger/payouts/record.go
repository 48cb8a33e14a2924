package payouts

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// isRecorded reports whether what moves now comes too late to count for a payout.
func (x *Run) isRecorded(p *payout) bool {
	return p.terms.Record <= x.Now && !(p.deferred && x.OnClock)
}

// IsFrozen reports whether a bond is past the record time of its repayment, and so may not move. Whoever bought the
// bond after that time would lose it in the repayment, and be paid nothing.
func (x *Run) IsFrozen(bond uint32) bool {
	for _, key := range x.payouts.byBond[bond] {
		if p := x.payouts.byKey[key]; p.terms.Kind == instruction.Repay && x.isRecorded(p) {
			return true
		}
	}
	return false
}

// PositionChanged is called for each change to a position. For each payout whose record time has passed and whose sweep
// has yet to reach the position, it saves the quantity that the position held at the record time. It drops the saved
// quantity if the position returns to that quantity. So every saved quantity is for a position that existed then or
// exists now, and the members' quotas bound them. A unit that passes through a million empty accounts leaves two saved
// quantities, and not a million.
func (x *Run) PositionChanged(at state.Place, before, after uint64) {
	if len(x.payouts.byBond) > 0 {
		x.keepRecorded(at, before, after)
	}
}

func (x *Run) keepRecorded(at state.Place, before, after uint64) {
	for _, key := range x.payouts.byBond[at.Asset] {
		p, holder := x.payouts.byKey[key], [1]uint64{state.Party{Member: at.Member, Account: at.Account}.Word()}
		if before == after || holder[0] < p.cursor.Word() {
			continue
		}
		switch recorded, saved := p.saved.Find(holder); {
		case !x.isRecorded(p):
			if saved {
				x.ownPayout(key).saved.Put(holder, recorded+after-before)
			}
		case !saved:
			x.ownPayout(key).saved.Put(holder, before)
		case recorded == after:
			x.ownPayout(key).saved.Remove(holder)
		}
	}
}

// SupplyChanged has the payouts of a bond follow its supply, until their record times.
func (x *Run) SupplyChanged(asset uint32, before, after state.Supply) {
	for _, key := range x.payouts.byBond[asset] {
		if !x.isRecorded(x.payouts.byKey[key]) {
			p := x.ownPayout(key)
			p.supply = p.supply.Following(before, after)
		}
	}
}
