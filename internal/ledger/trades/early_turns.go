package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A transfer that awaits its turn needn't wait for the whole backlog. Say that it sells what a funded trade brings, which the
// clock settles in the first second of a night. From then on each position that the transfer touches may hold enough for all that
// could ever debit it. It then makes no difference to anything when the transfer moves, so it goes ahead, as of its own time.
//
// As with overtaking.go, no rule depends on this file, and it leaves to the clock whatever it can't be sure of.

// mostLookedAt is how many of the oldest waiting instructions a block looks at.
const mostLookedAt = 1 << 13

// LetTransfersOn carries out the waiting transfers that the rest of the backlog can't touch.
func (x *Run) LetTransfersOn() {
	if x.Protocol < 4 || x.register.aside == 0 || x.NextChangeOfHours(x.Clock-1) <= x.Time {
		return
	}
	interval, looked := x.Interval(), 0
	for _, e := range x.Agenda.Events {
		if e.Kind != state.TradeDeferred {
			continue
		}
		waiting := x.register.trade(e.Subject)
		if waiting == nil {
			continue
		}
		if looked++; looked > mostLookedAt {
			return
		}
		if t, isTransfer := x.transferOf(waiting); isTransfer && x.isUncontested(&t, interval) {
			x.Now, x.Belated = waiting.deferredTo, true
			x.takeTurn(waiting)
			x.Now, x.Belated = x.Time, false
		}
	}
}

// transferOf returns the trade that a waiting instruction will make, if that is sure to end at its turn, and nothing names it.
func (x *Run) transferOf(waiting *trade) (t trade, isTransfer bool) {
	moves := waiting.kind == instruction.FOP || waiting.kind == instruction.DVP || waiting.kind == instruction.Pay || waiting.kind.OneSided()
	if !moves || !waiting.isAside() || !waiting.immediate || waiting.isRepo() {
		return t, false
	}
	var in instruction.Instruction
	_ = in.ParseBody(waiting.sides[0].Body) // It has parsed before.
	x.Now = waiting.deferredTo
	defer func() { x.Now = x.Time }()
	if t = *waiting; in.Schedule.Hold || in.Schedule.Links != (instruction.Links{}) || x.IsNamed(t.sides[0].Newest.Key) || x.revokedSides(waiting) != 0 {
		return t, false
	}
	if t.kind.OneSided() {
		other := x.matchFor(&in, waiting)
		if other == nil || x.queues.awaited.counts.Get(t.termsWord()) > 1 || !x.isLive(other) || other.since > x.Now || other.hasLinks() || other.followed ||
			x.IsNamed(other.sides[0].Newest.Key) || other.whole != t.whole {
			return t, false
		}
		t = joined(waiting, other)
		x.setCashAccounts(&t)
	}
	return t, t.immediate && t.held == 0 && x.Now <= t.giveUp && x.SessionOf(0, t.cash != 0).Due == 0
}

// isUncontested reports whether all of a waiting transfer's positions have held enough for every debit, its own included, ever
// since the clock's time.
func (x *Run) isUncontested(t *trade, interval state.Interval) bool {
	for range x.rest.CouponsOf(x.Assets.Index(t.bond)) { // Who held the bond when matters to those.
		return false
	}
	if x.mayBeRepaid(t) || interval.HasChanged(t.seller) || interval.HasChanged(t.buyer) {
		return false
	}
	d := &x.queues.debts
	for leg := range t.moving {
		for _, key := range [...]state.PositionKey{leg.from, leg.to} {
			at, word := x.PlaceOf(key), d.wordOf(key)
			others := x.withTolerance(x.reachOn(key, key.Asset == t.cash).byOthers, d.risksOf(key.Member).purchases, key.Asset)
			debits := state.Supply{Low: others}.Plus(interval.Ended(at)).Plus(capped(x.queues.owedBy(word))).Plus(capped(d.feared.Get(word))).Plus(capped(d.pending.Get(word)))
			if debits.Exceeds(min(x.Least(at), mostOwed-1)) || interval.HasChanged(key.Party) {
				return false
			}
		}
	}
	return !x.contestsLimits(t)
}
