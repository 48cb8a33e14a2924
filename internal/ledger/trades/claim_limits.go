package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A market claim is a debt, so none is ever dropped, and one that is held stays open for good. What would raise too many is
// refused instead. Claims multiply in two ways: by more coupons on the same trades, and by more trades.
//
// No holder may be able to stop an issuer's coupons, and no issuer a holder's trading. So a coupon is refused only for coming
// too soon after the last, and a trade only if one of its members has left very many claims unpaid.

const (
	// claimsPerShare times Limits.Open is how many open claims the network has before any coupon is refused.
	claimsPerShare = 8
	// A bond whose open claims have mostRecordDates takes another only leastCouponGap days after the last, which allows monthly coupons.
	mostRecordDates, leastCouponGap = 16, 25
)

// claimCounts counts the open claims, in all, and by bond and day. The latest day comes first.
type claimCounts struct {
	all   int
	byDay btree.Tree[[2]uint64, int]
}

// replace takes two versions of a trade. Either may be nil.
func (c *claimCounts) replace(old, next *trade) {
	if old == nil || next == nil || old.number != next.number {
		c.count(old, -1)
		c.count(next, 1)
	}
}

func (c *claimCounts) count(t *trade, change int) {
	if t == nil || t.kind != instruction.Claim {
		return
	}
	var terms instruction.Instruction
	_ = terms.ParseBody(t.sides[0].Body) // It has parsed before.
	key := [2]uint64{state.AssetCode(terms.ISIN), uint64(^uint32(t.day))}
	if c.all += change; c.byDay.Get(key)+change == 0 {
		c.byDay.Remove(key)
	} else {
		c.byDay.Put(key, c.byDay.Get(key)+change)
	}
}

// ComesTooSoon reports whether a coupon must be refused for its bond's open claims. The clock must not be behind it.
func (x *Run) ComesTooSoon(coupon *instruction.Instruction) bool {
	claims, bond, dates := &x.queues.claims, state.AssetCode(coupon.ISIN), 0
	if claims.all < claimsPerShare*x.Limits.Open {
		return false
	}
	recordDate := x.Calendar.DateAt(max(coupon.Record, x.Now)) - 1
	for key := range claims.byDay.From([2]uint64{bond}) {
		if key[0] != bond || recordDate-instruction.Date(^uint32(key[1])) >= leastCouponGap && dates == 0 {
			return false
		}
		if dates++; dates == mostRecordDates {
			return true
		}
	}
	return false
}

// mayBearClaims reports false for a new trade in a bond, if one of its members has more claims to pay than its trades could
// bring it at once.
func (x *Run) mayBearClaims(t *trade) bool {
	most := claimsPerShare*x.Limits.Open + x.Limits.Borrowed
	return x.Protocol < 4 || t.bond == 0 || max(x.register.shareOf(t.members[0]).claims, x.register.shareOf(t.members[1]).claims) < most
}
