package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// The open trades have no index by bond, which every trade would pay for. The few events that concern all of a bond's
// trades have the clock go through all open trades instead, which is called a review. No member can ask for one at will:
// a repayment takes the operators' signatures, and record times come once a day.

// reviewedAtOnce is how many trades one step of a review may pass.
const reviewedAtOnce = 256

// BeginReview has the moment in hand start with a review, for the repayments with these bodies. Without any,
// it is for the end of protocol version 2.
func (r *Register) BeginReview(repayments [][]byte) { r.reviewing, r.repayments = 1, repayments }

// BeginRecord has the clock do nothing but raise the market claims of the record time at which it stands, and apply any
// cut-offs that come into force then.
func (x *Run) BeginRecord() { x.register.reviewing, x.register.recording = 1, true }

// reviewNext goes on to the next trade that needs anything, and sees to it.
func (x *Run) reviewNext() {
	r, passed := x.register, 0
	for t := range r.from(r.reviewing) {
		x.Charge(state.EventWork)
		r.reviewing, passed = t.number+1, passed+1
		if x.review(t) || passed == reviewedAtOnce {
			return
		}
	}
	r.rolling = r.recording && x.NextChangeOfHours(x.Now-1) == x.Now
	if r.reviewing, r.recording, r.repayments = 0, false, nil; r.rolling {
		r.reviewing = 1
	}
}

// review reports whether it has changed the register.
func (x *Run) review(old *trade) bool {
	if x.register.rolling {
		return x.followNewHours(old)
	}
	if !x.register.recording && len(x.register.repayments) == 0 {
		return x.raiseCarrier(old)
	}
	if !x.register.recording {
		if !x.isRepaid(old) {
			return false
		}
		if old.isLocked() {
			x.noteRepayment(old)
		} else if x.end(old, instruction.Repaid); old.closing {
			x.closeInCash(old)
		}
		return true
	}
	coupons := x.couponsOwed(old, x.Now)
	if len(coupons) > 0 {
		t := new(*old)
		x.raiseClaims(t, coupons)
		x.replace(old, t)
	}
	return len(coupons) > 0
}

// isRepaid is false for a trade that has entered after the clock's time, so that none ends before it began.
func (x *Run) isRepaid(t *trade) bool {
	return x.Terms.Of(x.Assets.Index(t.bond)).Repaid && t.since <= x.Now && !t.awaitsTurn()
}

// mayBeRepaid reports whether the backlog may end a trade for its bond. No instruction about it can then go ahead.
func (x *Run) mayBeRepaid(t *trade) bool {
	bond := x.Assets.Index(t.bond)
	return x.Protocol >= 3 && (x.BondWatcher.IsFrozen(bond) || x.Terms.Of(bond).Repaid)
}

// reviewLater is for protocol version 2, in which such a trade enters at once. The clock looks at it when it gets that far.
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
