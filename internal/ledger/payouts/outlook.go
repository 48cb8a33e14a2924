package payouts

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// An outlook has the payouts' times in order. The clock asks for those at each due time and last call, of which a block may
// have thousands, so no answer may take a look at every payout.
type outlook struct {
	// times has keys of an occasion, its time, and the payout's name.
	times btree.Set[[3]uint64]
	// unpaid has those that have yet to take their cash: by position, whether they are deferred, due time and name.
	unpaid btree.Set[[5]uint64]
}

// The occasions. The first two are a payout's while it awaits its date, and the third while it awaits cash.
const (
	fallsDue uint64 = iota
	lastCall
	givesUp
	couponsRecord
	repayment
)

// name sorts payouts by age, and is enough to find one.
func (p *payout) name() uint64 { return p.number<<state.AssetBits | uint64(p.bond) }

func (all *Register) named(name uint64) *payout {
	for _, key := range all.byBond[uint32(name&state.UnknownAsset)] {
		if p := all.byKey[key]; p.name() == name {
			return p
		}
	}
	return nil
}

// file puts a payout in the outlook, or takes it out. It must be out while its step or times change.
func (o *outlook) file(p *payout, in bool) {
	at := func(occasion uint64, time int64) { setIf(&o.times, [3]uint64{occasion, uint64(time), p.name()}, in) }
	switch p.step {
	case instruction.AwaitingDate:
		if at(lastCall, p.lapse); !p.deferred {
			at(fallsDue, p.due)
		}
	case instruction.AwaitingCash:
		at(givesUp, p.lapse)
	}
	if p.terms.Kind == instruction.Coupon {
		at(couponsRecord, p.terms.Record)
	} else {
		at(repayment, p.due)
	}
	if p.step != instruction.Paying {
		setIf(&o.unpaid, [5]uint64{p.payer.Word(), state.AssetCode(p.terms.Currency), codec.PackFlags(p.deferred), uint64(p.due), p.name()}, in)
	}
}

func setIf[Key btree.Words](set *btree.Set[Key], key Key, in bool) {
	if in {
		set.Add(key)
	} else {
		set.Remove(key)
	}
}

// next returns the first time of an occasion from some time on, or math.MaxInt64.
func (o *outlook) next(occasion uint64, from int64) int64 {
	if key, found := o.times.Seek([3]uint64{occasion, uint64(from)}); found && key[0] == occasion {
		return int64(key[1])
	}
	return math.MaxInt64
}

// toTry returns the names of the payouts that fall due by one time, and of those that await cash and give up by another,
// oldest first.
func (o *outlook) toTry(dueBy, givingUpBy int64) (names []uint64) {
	gather := func(occasion uint64, last int64) {
		for key := range o.times.From([3]uint64{occasion}) {
			if key[0] != occasion || int64(key[1]) > last {
				break
			}
			names = append(names, key[2])
		}
	}
	gather(fallsDue, dueBy)
	gather(givesUp, givingUpBy)
	slices.Sort(names)
	return names
}

// NextLastCall returns the earliest last moment of any payout that awaits its date, or math.MaxInt64.
func (all *Register) NextLastCall() int64 { return all.outlook.next(lastCall, 0) }

// NextRepayment returns the first due time of an open repayment, or math.MaxInt64.
func (all *Register) NextRepayment() int64 { return all.outlook.next(repayment, 0) }

// NextRecord returns the first record time of a coupon that is after a time, or math.MaxInt64.
func (all *Register) NextRecord(after int64) int64 { return all.outlook.next(couponsRecord, after+1) }

// IsDue reports whether a payout is due by some time, and has yet to take its cash from a position. The clock doesn't see
// those that it has not reached.
func (all *Register) IsDue(from state.PositionKey, time int64, onClock bool) bool {
	isDue := func(deferred bool) bool {
		pivot := [5]uint64{from.Word(), from.Asset, codec.PackFlags(deferred)}
		first, found := all.outlook.unpaid.Seek(pivot)
		return found && [3]uint64(first[:]) == [3]uint64(pivot[:]) && int64(first[3]) <= time
	}
	return all.outlook.unpaid.Len() > 0 && (isDue(false) || !onClock && isDue(true))
}
