package trades

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A coupon without a record time pays those who hold the bond at its own place in the chain, and raises its claims there.
// An issuer can send one at will, so it gets no review of all open trades. An index finds the trades that owe it, and the
// coupon is refused if they are too many. With a record date it would go through.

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

// PlanClaims finds the trades that owe a coupon without a record time. It returns nil if the coupon must be refused, and
// otherwise the function that raises their claims. The clock must not be behind the coupon.
func (x *Run) PlanClaims(coupon *instruction.Instruction) (raise func()) {
	issuer, _ := x.Members.Index(coupon.Sender())
	bond, today, name := state.AssetCode(coupon.ISIN), uint64(x.Calendar.DateAt(x.Now)), coupon.RefKey()
	var owing []*trade
	for key := range x.queues.owing.From(owingKey{bond}) {
		if key[0] != bond || key[1] >= today {
			break
		}
		x.Charge(state.SeekWork)
		t := x.register.trade(key[2])
		if t.since > x.Now || t.since == x.Now && slices.Contains(t.extra().claims, name) {
			continue
		}
		share := x.register.ownShare(issuer)
		if share.misses++; share.misses > x.Limits.Misses+x.Limits.Work || x.hasTooManyClaims(t) {
			return nil
		}
		if !x.isOverdue(t) {
			owing = append(owing, t)
		}
	}
	slices.SortFunc(owing, func(a, b *trade) int { return cmp.Compare(a.number, b.number) })
	return func() {
		for _, old := range owing {
			t := new(*old)
			x.raiseClaims(t, []*instruction.Instruction{x.recordedNow(coupon)})
			x.replace(old, t)
		}
	}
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
	if key := t.owingKey(); x.OldRules || key == (owingKey{}) || key[1] >= uint64(x.Calendar.DateAt(x.Now)) {
		return nil
	}
	for coupon := range x.rest.UnreachedCouponsOf(x.Assets.Index(t.bond)) {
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
