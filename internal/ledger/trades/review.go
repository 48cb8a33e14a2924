package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// The open trades have no index by bond, which every trade would pay for. The few events that concern all of a bond's
// trades have the clock go through all open trades instead, which is called a review. No member can ask for one at will:
// a repayment takes the operators' signatures.

// reviewedAtOnce is how many trades one step of a review may pass.
const reviewedAtOnce = 256

// BeginReview has the moment in hand start with a review.
func (x *Run) BeginReview() { x.register.reviewing = 1 }

// reviewNext goes on to the next trade that needs anything, and sees to it.
func (x *Run) reviewNext() {
	r, passed := x.register, 0
	first := r.reviewing
	r.reviewing = 0
	for _, t := range r.byNumber.From([1]uint64{first}) {
		x.Charge(state.EventWork)
		if x.isRepaid(t) {
			r.reviewing = t.number + 1
			x.end(t, instruction.Repaid)
			return
		}
		if passed++; passed == reviewedAtOnce {
			r.reviewing = t.number + 1
			return
		}
	}
}

// isRepaid is false for a trade that has entered after the clock's time, so that none ends before it began.
func (x *Run) isRepaid(t *trade) bool {
	return x.Terms.Of(x.Assets.Index(t.bond)).Repaid && t.since <= x.Now
}

// reviewLater has the clock look at a new trade when it gets that far, if the backlog may repay its bond.
func (x *Run) reviewLater(t *trade) {
	if x.Overtaking && x.BondWatcher.IsFrozen(x.Assets.Index(t.bond)) {
		x.Note(state.Event{Kind: state.TradeFrozen, Subject: t.number, Value: x.Now})
	}
}

// ReviewOne is that look.
func (x *Run) ReviewOne(number uint64) {
	if t := x.register.trade(number); t != nil && x.isRepaid(t) {
		x.end(t, instruction.Repaid)
	}
}
