package trades

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// An inheritance is the holds that a claim has only because its trade was held. A release of the trade lifts them, or
// whoever had held a repo for a day would keep that day's coupon until it thought of releasing the claim too.
type inheritance struct {
	// trade is the key of that trade's first instruction.
	trade instruction.RefKey
	// sides are the claim's. If isReversed, its From is the trade's To.
	sides      instruction.Sides
	isReversed bool
}

// An heirKey is the ref of a claim's trade, the sides of that trade whose holds it has, and the claim's number. With the
// sides in it, a release never has to pass the claims that it doesn't change.
type heirKey [4]uint64

func heirKeyOf(trade instruction.RefKey, sides instruction.Sides, number uint64) heirKey {
	return heirKey{wordOf(trade), binary.BigEndian.Uint64(trade[8:]), uint64(sides), number}
}

// heirKey is zero for a trade that has inherited no hold. The trade may be nil.
func (t *trade) heirKey() heirKey {
	if t == nil || t.extra().inherited.sides == 0 {
		return heirKey{}
	}
	from := &t.extras.inherited
	return heirKeyOf(from.trade, reversedIf(from.isReversed, from.sides), t.number)
}

func reversedIf(isReversed bool, sides instruction.Sides) instruction.Sides {
	if isReversed {
		return sides>>1 | sides<<1&instruction.BothSides
	}
	return sides
}

// disinherit makes some sides' holds a claim's own, and reports whether any was not.
func (t *trade) disinherit(sides instruction.Sides) bool {
	had := t.extra().inherited.sides&sides != 0
	if had {
		t.ownExtras().inherited.sides &^= sides
	}
	return had
}

// firstHeir returns the oldest claim that has a hold from one of some sides of a trade, or nil.
func (x *Run) firstHeir(of *trade, sides instruction.Sides) (first *trade) {
	for _, held := range [...]instruction.Sides{instruction.FromSide, instruction.ToSide, instruction.BothSides} {
		wanted := heirKeyOf(of.sides[0].Newest.Key, held, 0)
		key, found := x.queues.heirs.Seek(wanted)
		if found && held&sides != 0 && [3]uint64(key[:]) == [3]uint64(wanted[:]) && (first == nil || key[3] < first.number) {
			first = x.register.trade(key[3])
		}
	}
	return first
}

// releaseHeirs follows the release of some sides of a trade.
func (x *Run) releaseHeirs(of *trade, released instruction.Sides) {
	for old := x.firstHeir(of, released); old != nil; old = x.firstHeir(of, released) {
		if x.chargeExtra(state.CandidateWork); x.stopUnlessLive(old) {
			continue
		}
		t, from := new(*old), old.extras.inherited
		lifted := from.sides & reversedIf(from.isReversed, released)
		t.disinherit(lifted)
		t.held &^= lifted
		outcome, progress := x.advance(t)
		x.report(old, t, outcome, progress)
	}
}
