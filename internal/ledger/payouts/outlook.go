package payouts

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// An outlook has the payouts' times. The clock asks for those at each due time of a trade, of which a block may have
// thousands, so they are worked out only after a payout has changed.
type outlook struct {
	lastCall, repayment int64
	// records are the coupons' record times, in order.
	records []int64
	// unpaid are the payouts that have yet to take their cash, by due time. untried are those of them that await
	// their dates, and are not deferred.
	unpaid, untried []*payout
	// short are those that await cash, by their last moments.
	short []*payout
	// hasUnreachedCoupon says that a coupon without a record time has claims to come.
	hasUnreachedCoupon bool
	// due has the first due time of the payouts that have yet to take their cash from a position. reached is the same
	// without those that are deferred.
	due, reached map[state.PositionKey]int64
}

func (all *Register) look() *outlook {
	if all.outlook != nil {
		return all.outlook
	}
	o := &outlook{lastCall: math.MaxInt64, repayment: math.MaxInt64, due: map[state.PositionKey]int64{}, reached: map[state.PositionKey]int64{}}
	for _, p := range all.byKey {
		o.add(p)
	}
	slices.Sort(o.records)
	slices.SortFunc(o.unpaid, func(a, b *payout) int { return cmp.Compare(a.due, b.due) })
	o.untried = slices.DeleteFunc(slices.Clone(o.unpaid), func(p *payout) bool { return p.step != instruction.AwaitingDate || p.deferred })
	o.short = slices.DeleteFunc(slices.Clone(o.unpaid), func(p *payout) bool { return p.step != instruction.AwaitingCash })
	slices.SortFunc(o.short, func(a, b *payout) int { return cmp.Compare(a.lapse, b.lapse) })
	all.outlook = o
	return o
}

func (o *outlook) add(p *payout) {
	if p.step == instruction.AwaitingDate {
		o.lastCall = min(o.lastCall, p.lapse)
	}
	if p.terms.Kind == instruction.Coupon {
		o.records = append(o.records, p.terms.Record)
		o.hasUnreachedCoupon = o.hasUnreachedCoupon || p.hasClaimsToCome()
	} else {
		o.repayment = min(o.repayment, p.due)
	}
	if p.step == instruction.Paying {
		return
	}
	o.unpaid = append(o.unpaid, p)
	lower := func(times map[state.PositionKey]int64) {
		from := state.PositionKey{Party: p.payer, Asset: state.AssetCode(p.terms.Currency)}
		if first, known := times[from]; !known || p.due < first {
			times[from] = p.due
		}
	}
	if lower(o.due); !p.deferred {
		lower(o.reached)
	}
}

// dueBy returns those in one of the outlook's lists that are due by some time, oldest first.
func (all *Register) dueBy(waiting []*payout, time int64) (due []*payout) {
	for _, p := range waiting {
		if p.due > time {
			break
		}
		due = append(due, all.byKey[p.Newest.Key]) // A later block may have its own copy.
	}
	slices.SortFunc(due, byAge)
	return due
}

// NextLastCall returns the earliest last moment of any payout that awaits its date, or math.MaxInt64.
func (all *Register) NextLastCall() int64 { return all.look().lastCall }

// NextLapse returns the first last moment from some time on of a payout that awaits cash, or math.MaxInt64.
func (all *Register) NextLapse(from int64) int64 {
	short := all.look().short
	if next, _ := slices.BinarySearchFunc(short, from, func(p *payout, time int64) int { return cmp.Compare(p.lapse, time) }); next < len(short) {
		return short[next].lapse
	}
	return math.MaxInt64
}

// NextDue returns the first due time of a payout that awaits its date.
func (all *Register) NextDue() (due int64, found bool) {
	if untried := all.look().untried; len(untried) > 0 {
		return untried[0].due, true
	}
	return 0, false
}

// IsPaying reports whether any payout has taken its cash.
func (all *Register) IsPaying() bool { return len(all.look().unpaid) < len(all.byKey) }

// NextRepayment returns the first due time of an open repayment, or math.MaxInt64.
func (all *Register) NextRepayment() int64 { return all.look().repayment }

// NextRecord returns the first record time of a coupon that is after a time, or math.MaxInt64.
func (all *Register) NextRecord(after int64) int64 {
	records := all.look().records
	if next, _ := slices.BinarySearch(records, after+1); next < len(records) {
		return records[next]
	}
	return math.MaxInt64
}

// IsDue reports whether a payout is due by some time, and has yet to take its cash from a position. The clock doesn't see
// those that it has not reached.
func (all *Register) IsDue(from state.PositionKey, time int64, onClock bool) bool {
	times := all.look().due
	if onClock {
		times = all.outlook.reached
	}
	first, known := times[from]
	return known && first <= time
}
