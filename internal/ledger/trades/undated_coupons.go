package trades

import (
	"iter"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A coupon without a record time pays those who hold the bond at its own place in the chain, and raises its claims there.
// An issuer can send one at will, so it gets no review of all open trades. An index finds the trades that owe it. Once a
// day those may be any number, as with a record date. A further coupon is refused if they are too many.

// An owingKey is a trade's bond, the date after which it owes that bond's coupons, and its number.
type owingKey [3]uint64

// owingKey is zero for a trade that can owe no coupon as it stands. The trade may be nil.
func (t *trade) owingKey() owingKey {
	switch {
	case !t.isOwed() || t.bond == 0 || t.agreed != instruction.BothSides || t.seller == t.buyer || t.extra().noClaims:
	case t.closing:
		return owingKey{t.bond, 0, t.number}
	case !t.isRepo():
		return owingKey{t.bond, uint64(t.day), t.number}
	}
	return owingKey{}
}

// owingFrom yields the trades that may owe a coupon without a record time, from a place in the index on.
func (x *Run) owingFrom(coupon *instruction.Instruction, first state.ClaimsCursor) iter.Seq[*trade] {
	bond, today, name := state.AssetCode(coupon.ISIN), uint64(x.Calendar.DateAt(x.Now)), coupon.RefKey()
	return func(yield func(*trade) bool) {
		for key := range x.queues.owing.From(owingKey{bond, first[0], first[1]}) {
			if key[0] != bond || key[1] >= today {
				return
			}
			x.Charge(state.SeekWork)
			t := x.register.trade(key[2])
			cameLater := t.since > x.Now || t.since == x.Now && slices.Contains(t.extra().claims, name)
			if !cameLater && !yield(t) {
				return
			}
		}
	}
}

// isFirstOfItsDay reports whether no coupon without a record time has found a trade in the same bond today.
func (x *Run) isFirstOfItsDay(coupon *instruction.Instruction) bool {
	day, found := x.register.claimedOn.Find([1]uint64{state.AssetCode(coupon.ISIN)})
	return !found || day != x.Calendar.DateAt(x.Now)
}

// WeighClaims leaves a new coupon to the clock, if its claims are more work than a block's instructions may do.
func (x *Run) WeighClaims(coupon *instruction.Instruction) {
	if x.isAhead() {
		return
	}
	for range x.owingFrom(coupon, state.ClaimsCursor{}) {
		if x.chargeExtra(state.ClaimWork + 2*state.ChangeWork + state.LeafWork); x.isAhead() {
			return
		}
	}
}

// AdmitsClaims reports false if a coupon must be refused for its claims. The clock must not be behind it.
func (x *Run) AdmitsClaims(coupon *instruction.Instruction) bool {
	if x.isFirstOfItsDay(coupon) {
		return true
	}
	issuer, _ := x.Members.Index(coupon.Sender())
	for t := range x.owingFrom(coupon, state.ClaimsCursor{}) {
		share := x.register.ownShare(issuer)
		if share.misses++; share.misses > x.Limits.Misses+x.Limits.Work || x.hasTooManyClaims(t) {
			return false
		}
	}
	return true
}

// RaiseNextClaim sees to the next trade that owes a coupon, and reports false if there is none.
func (x *Run) RaiseNextClaim(coupon *instruction.Instruction, cursor *state.ClaimsCursor) bool {
	for old := range x.owingFrom(coupon, *cursor) {
		*cursor = state.ClaimsCursor{old.owingKey()[1], old.number + 1}
		x.register.claimedOn.Put([1]uint64{old.bond}, x.Calendar.DateAt(x.Now))
		if x.Charge(state.ClaimWork); !x.isOverdue(old) {
			t := new(*old)
			x.raiseClaims(t, []*instruction.Instruction{x.recordedNow(coupon)})
			x.replace(old, t)
		}
		return true
	}
	return false
}

// hasTooManyClaims keeps an issuer from multiplying the open trades in every block, by paying tiny coupons.
func (x *Run) hasTooManyClaims(t *trade) bool {
	return x.register.shareOf(t.seller.Member).claims >= x.Limits.Open && len(x.openClaimsOf(t)) >= maxClaims
}

func (x *Run) recordedNow(coupon *instruction.Instruction) *instruction.Instruction {
	recorded := *coupon
	recorded.Record = x.Now
	return &recorded
}

// couponsUnreached returns those without a record time that a trade owes, and that the clock has yet to reach.
func (x *Run) couponsUnreached(t *trade) (owed []*instruction.Instruction) {
	if key := t.owingKey(); x.Protocol < 3 || key == (owingKey{}) || key[1] >= uint64(x.Calendar.DateAt(x.Now)) {
		return nil
	}
	for _, coupon := range slices.Collect(x.rest.UnreachedCouponsOf(x.Assets.Index(t.bond))) {
		if !slices.Contains(t.extra().claims, coupon.RefKey()) {
			owed = append(owed, x.recordedNow(coupon))
		}
	}
	return owed
}

// exemptFromUnreached notes the coupons that a repo doesn't owe, as it opens ahead of the clock. The time alone would not
// tell those of its own block from later ones.
func (x *Run) exemptFromUnreached(t *trade) {
	for _, coupon := range x.couponsUnreached(t) {
		own := t.ownExtras()
		own.claims = append(slices.Clip(own.claims), coupon.RefKey())
	}
}
