package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A transfer that awaits its turn needn't wait for the whole backlog. Say that it sells what a funded trade brings, which the
// clock settles in the first second of a night. From then on each position that the transfer touches may hold enough for all that
// could ever debit it. It then makes no difference to anything when the transfer moves, so it goes ahead, as of its own time. So does one
// that nothing in the backlog can cover any more.
//
// As with overtaking.go, no rule depends on this file, and it leaves to the clock whatever it can't be sure of.

// mostLookedAt is how many waiting transfers a block looks at. The members that have more share it equally.
const mostLookedAt = 1 << 13

// LetTransfersOn carries out the waiting transfers that the rest of the backlog can't touch.
func (x *Run) LetTransfersOn(h Hazards) {
	if x.Protocol < 4 || x.queues.transfers.Len() == 0 || x.NextChangeOfHours(x.Clock-1) <= x.Time {
		return
	}
	interval, h := x.Interval(), x.duringReview(h)
	numbers, behind := x.oldestTransfers(), new(sums)
	for t := range x.register.each(numbers) {
		x.countBehind(behind, t, 1)
	}
	for _, number := range numbers {
		waiting := x.register.trade(number)
		x.countBehind(behind, waiting, -1)
		if t, isTransfer := x.transferOf(waiting, interval); isTransfer && x.isUncontested(&t, interval, h, behind) {
			x.Now, x.Belated = waiting.deferredTo, true
			x.takeTurn(waiting)
			x.Now, x.Belated = x.Time, false
		}
	}
}

// countBehind sums up what the transfers behind the one in hand may take. That one needn't leave them anything: what it moves
// doesn't go on the agenda, so they find it done at their turns.
func (x *Run) countBehind(behind *sums, waiting *trade, change int) {
	if rule.EarlyTurnsGoInOrder.HoldsIn(x.Protocol) && waiting.isPending() {
		for leg := range waiting.moving {
			behind.add(x.queues.debts.wordOf(leg.from), leg.quantity, change)
		}
	}
}

// oldestTransfers returns the numbers of each member's share of those that wait, in order.
func (x *Run) oldestTransfers() (numbers []uint64) {
	counts := make([]int, len(x.register.shares))
	for member, share := range x.register.shares {
		counts[member] = share.aside
	}
	most := fairShare(counts, mostLookedAt)
	for member, share := range x.register.shares {
		if share.aside == 0 {
			continue
		}
		end := len(numbers) + most
		for key := range x.queues.transfers.From([2]uint64{uint64(member)}) {
			if key[0] != uint64(member) || len(numbers) == end {
				break
			}
			numbers = append(numbers, key[1])
		}
	}
	slices.Sort(numbers)
	return numbers
}

// isImmediateTransfer reports whether an instruction that awaits its turn may end at that.
func (t *trade) isImmediateTransfer() bool {
	moves := t.kind == instruction.FOP || t.kind == instruction.DVP || t.kind == instruction.Pay || t.kind.OneSided()
	return moves && t.immediate && t.held == 0 && !t.isRepo() && !t.hasLock()
}

// transferKey is zero unless a trade is such a one, and waits in room of its own. The trade may be nil.
func (t *trade) transferKey() [2]uint64 {
	if t == nil || !t.isAside() || !t.isImmediateTransfer() {
		return [2]uint64{}
	}
	return [2]uint64{uint64(t.sides[0].Sender), t.number}
}

// transferOf returns the trade that a waiting instruction will make, if that is sure to end at its turn, and nothing names it.
func (x *Run) transferOf(waiting *trade, interval *state.Interval) (t trade, isTransfer bool) {
	var in instruction.Instruction
	_ = in.ParseBody(waiting.sides[0].Body) // It has parsed before.
	x.Now = waiting.deferredTo
	defer func() { x.Now = x.Time }()
	if t = *waiting; in.Schedule.Hold || in.Schedule.Links != (instruction.Links{}) || x.IsNamed(t.sides[0].Newest.Key) || x.revokedSides(waiting) != 0 {
		return t, false
	}
	if t.kind.OneSided() {
		other := x.matchFor(&in, waiting)
		if other == nil || x.queues.awaited.counts.Get(t.termsWord()) > 1 || !x.isLive(other) || other.since > x.Now || other.due > t.due || other.hasLinks() || other.followed ||
			x.IsNamed(other.sides[0].Newest.Key) || other.whole != t.whole || x.mayFreeRoom(other, waiting, interval) {
			return t, false
		}
		t = joined(waiting, other)
		x.setCashAccounts(&t)
	}
	return t, t.immediate && t.held == 0 && x.Now <= t.giveUp && x.SessionOf(0, t.cash != 0).Due == 0
}

// mayFreeRoom reports whether another waiting instruction may need the share that a side leaves as it matches a waiting one. The
// clock would see that too late.
func (x *Run) mayFreeRoom(side, waiting *trade, interval *state.Interval) bool {
	sender := side.sides[0].Sender
	others := x.register.shareOf(sender).aside
	if sender == waiting.sides[0].Sender {
		others--
	}
	if side.borrowed || others == 0 {
		return false
	}
	share := x.register.shareOf(sender).open + interval.Fallen(state.ShareFigure|state.Figure(sender))
	unagreed := x.queues.unagreed.Get(side.pair()) + interval.Fallen(state.UnagreedFigure|state.Figure(side.pair()))
	return share+others >= x.Limits.Open || unagreed+others >= x.Limits.Unagreed || !rule.EarlyTurnsGoInOrder.HoldsIn(x.Protocol)
}

// isUncontested reports whether a waiting transfer is sure to be short, or else all of its positions are clear.
func (x *Run) isUncontested(t *trade, interval *state.Interval, h Hazards, behind *sums) bool {
	if x.mayBeRepaid(t) || interval.HasChanged(t.seller) || interval.HasChanged(t.buyer) {
		return false
	}
	for leg := range t.moving {
		if !t.partial && x.staysShort(leg, leg.from.Asset == t.cash, interval) {
			return true
		}
		if !x.isClear(leg.from, leg.from.Asset == t.cash, interval, h, behind) {
			return false
		}
	}
	for range x.rest.CouponsOf(x.Assets.Index(t.bond)) { // Who held the bond when matters to those.
		return false
	}
	for leg := range t.moving {
		if !x.isClear(leg.to, leg.to.Asset == t.cash, interval, h, behind) {
			return false
		}
	}
	return !x.contestsLimits(t)
}

// staysShort reports whether a leg lacks its cover at every point from the clock's time on, whatever the backlog still brings.
func (x *Run) staysShort(leg movement, isCash bool, interval *state.Interval) bool {
	most := x.Balance(leg.from) + x.reachOn(leg.from, isCash).brought
	return most < leg.quantity && interval.Taken(x.PlaceOf(leg.from)) < leg.quantity-most && !interval.HasChanged(leg.from.Party)
}

// isClear reports whether a position has held enough for every debit ever since the clock's time, those that wait included, but for those behind.
// Trades that await a later date count only beside a due one, since they decide whether that is funded.
func (x *Run) isClear(key state.PositionKey, isCash bool, interval *state.Interval, h Hazards, behind *sums) bool {
	d := &x.queues.debts
	at, word, risks, reach := x.PlaceOf(key), d.wordOf(key), d.risksOf(key.Member), x.reachOn(key, isCash)
	pending, ended := capped(d.pending.Get(word)), interval.Ended(at)
	debits := state.Supply{Low: x.withTolerance(reach.byOthers, risks.purchases, key.Asset)}.Plus(ended).Plus(capped(d.pending.Get(word).Following(behind.Get(word), state.Supply{})))
	hasOnlyTransfers := reach.byTrades <= pending && reach.byOthers == 0 && ended == 0 && risks.turns == risks.transfers
	if !hasOnlyTransfers || x.Calendar.DateAt(x.Clock) != x.Calendar.DateAt(x.Time) { // A new day may bring trades that were rolled.
		if isCash && h.Record <= x.Time && risks.sales+risks.repos+risks.turns > risks.transfers { // A claim is owed long before it is due.
			return false
		}
		debits = debits.Plus(capped(x.queues.owedBy(word))).Plus(capped(d.feared.Get(word)))
	}
	return !debits.Exceeds(min(x.Least(at), mostOwed-1)) && !interval.HasChanged(key.Party)
}
