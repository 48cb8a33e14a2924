package trades

import (
	"cmp"
	"iter"
	"math"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// Enter takes in an instruction whose trade may stay open: it matches the instruction if it can, and takes the trade as
// far as it can go now. Unless an account, its dates or a quota refuse the instruction, enter writes the leaves
// itself and returns reported.
func (x *Run) Enter(p *state.Prepared, body []byte) instruction.Outcome {
	from, to, refusal := x.LocateBoth(p)
	if refusal != state.Unrefused {
		return refusal
	}
	lot, refusal := x.CheckTrade(p)
	if refusal != state.Unrefused {
		return refusal
	}
	var t trade
	t.fill(&p.Instruction, body, &state.Ref{Key: p.OwnKey}, from.Party(), to.Party(), &x.Calendar)
	if t.addTaker(&p.Instruction, x.Members); p.Lock != nil {
		if refusal := x.takeLock(&t, &p.Instruction); refusal != state.Unrefused {
			return refusal
		}
	}
	if x.Overtaking && (x.mayBeRepaid(&t) || x.mayBeClosedOut(&t)) {
		return x.enterLater(p, new(t), lot)
	}
	if max(t.due, x.Now) > t.giveUp {
		return instruction.Lapsed
	}
	if x.isAhead() && (p.Schedule.Links != instruction.Links{} || x.IsNamed(p.OwnKey) || x.queues.awaited.hasTermsOf(&t)) {
		return x.enterLater(p, new(t), lot)
	}
	return x.enter(p, &t, lot, nil)
}

// enter is the rest of Enter. If the instruction has awaited its turn, the trade takes the place of waiting.
func (x *Run) enter(p *state.Prepared, t *trade, lot state.Lot, waiting *trade) instruction.Outcome {
	other, mustWait := x.liveMatchFor(&p.Instruction, t)
	if mustWait || x.Overtaking && waiting == nil && (other != nil && x.isEntangled(other) || !p.Schedule.Hold && x.entryContests(t, other) || other == nil && x.contestsShare(p, *t)) {
		return x.enterLater(p, new(*t), lot)
	}
	if refusal := x.takeLinks(t, p, waiting); refusal != state.Unrefused {
		return refusal
	}
	if p.Schedule.Hold {
		t.held |= t.sidesOf(t.sides[0].Sender)
	}
	full := other == nil && (waiting == nil || waiting.isAside()) && !x.findRoom(t)
	ownDue, isPutOff := t.due, other != nil && other.due > t.due && rule.ALossHoldsBackDueTimes.HoldsIn(x.Protocol)
	switch {
	case other != nil:
		due := max(t.due, other.due) // They differ only if a restart has put the earlier side off.
		if t.agreed == instruction.ToSide {
			*t = joined(t, other)
		} else {
			t.join(other)
		}
		if t.step, t.borrowed = 0, other.borrowed; rule.ALossHoldsBackDueTimes.HoldsIn(x.Protocol) {
			t.due = due
		}
	case p.Kind.OneSided():
		t.step = instruction.Unmatched
	}
	t.number, t.partial = x.register.numbered+1, t.partial && !full
	if t.since = x.Now; waiting != nil {
		t.number = waiting.number
	}
	if t.step != instruction.Unmatched {
		x.setCashAccounts(t)
	}
	t.keepTo(lot)
	t.revocations = x.revocationsOf(t)
	switch {
	case t.hasLinks() && (t.hasLock() && t.isGrouped() || x.contradictsItself(new(*t))):
		return instruction.LinksContradict
	case full && (t.hasLinks() || t.isRepo()):
		return instruction.TooManyOpen
	}
	t.followed = t.followed || t.isGrouped()
	if isPutOff { // Its claims and its rank go by when it would have been due.
		t.setDay(x.Calendar.DateAt(max(ownDue, x.Now)), x.Calendar)
	} else {
		x.setFirstDay(t)
	}
	outcome, moved := x.advance(t)
	if other != nil && !outcome.Ended() && t.due > t.lapse && rule.ALossHoldsBackDueTimes.HoldsIn(x.Protocol) {
		outcome = instruction.Lapsed
	}
	switch {
	case waiting != nil && other != nil:
		x.replace(other, nil)
	case full && !outcome.Ended():
		return instruction.TooManyOpen
	case waiting != nil || outcome.Ended():
	default:
		x.register.numbered++
		x.reviewLater(t)
	}
	if x.report(cmp.Or(waiting, other), t, outcome, moved); t.hasLinks() && !outcome.Ended() {
		x.linkBack(new(*t))
	}
	return state.Reported
}

// setCashAccounts gives a trade with two legs the accounts whose cash its own share now.
func (x *Run) setCashAccounts(t *trade) {
	if t.bond != 0 && t.cash != 0 {
		t.sellersCash, t.buyersCash = x.CashAccountOf(t.seller), x.CashAccountOf(t.buyer)
	}
}

// matchFor returns the unmatched trade that is the other side of an instruction, or nil. If several match, it takes the
// nearest in amount, and then the oldest. That may be dead: see liveMatchFor. The next call may overwrite it.
func (x *Run) matchFor(in *instruction.Instruction, own *trade) (best *trade) {
	side, oneSided := in.Kind.OtherSide()
	if !oneSided {
		return nil
	}
	first := own.matchKey(side)
	if x.queues.unmatched.hasPassed && x.Protocol >= 3 {
		x.restorePassed()
	}
	like := x.queues.unmatched.like(first)
	if like.first != nil {
		if t := like.first.unpack(&x.otherSide); t.isOtherSideOf(own, &first) && x.isSought(t) {
			best = x.ifTolerated(t, in)
		}
	}
	for group := termSet(0); group <= allTerms && like.others > 0; group++ {
		next, found := x.queues.unmatched.others.Seek(first.in(group, 0))
		if !found || next.mandatory() != first.mandatory() {
			break
		}
		group = next.group() // The groups that the seek skipped are empty.
		best = nearer(best, x.matchUnder(own.wanted(first, group), in), in.Amount)
	}
	if best != nil && (best.extra().repo != own.extra().repo || best.askedDue != own.askedDue || best.lockTerms() != own.lockTerms()) {
		return nil // Only the digests are the same.
	}
	return best
}

func (x *Run) toleranceFor(in *instruction.Instruction) genesis.Tolerance {
	if !in.Schedule.Dated() {
		return genesis.Tolerance{}
	}
	return x.Settlement.Tolerance(in.Currency)
}

// ifTolerated returns a trade, which may be nil, if its amount is near enough to that of its other side.
func (x *Run) ifTolerated(t *trade, in *instruction.Instruction) *trade {
	if t == nil || t.whole.Amount == in.Amount {
		return t
	}
	sellers, buyers := in.Amount, t.whole.Amount
	if in.Kind.Receives() {
		sellers, buyers = buyers, sellers
	}
	if !x.toleranceFor(in).Allows(sellers, buyers) {
		return nil
	}
	return t
}

// matchUnder returns the best match among the trades whose keys have the wanted terms, or nil.
func (x *Run) matchUnder(wanted matchKey, in *instruction.Instruction) *trade {
	tolerance := x.toleranceFor(in)
	ifAllowed := func(t *trade) *trade { return x.ifTolerated(t, in) }
	above := ifAllowed(x.firstLive(wanted))
	if above != nil && above.whole.Amount == in.Amount {
		return above
	}
	// The tolerance may be wider once the seller's amount is over the threshold, so look there too.
	if above == nil && in.Kind.Receives() && tolerance.Threshold >= in.Amount {
		above = ifAllowed(x.firstLive(wanted.with(tolerance.Threshold+1, 0)))
	}
	return nearer(above, ifAllowed(x.firstLiveBelow(wanted)), in.Amount)
}

// nearer returns whichever of two trades is nearer to an amount, or the older if they are equally near. Either may be
// nil.
func nearer(a, b *trade, amount uint64) *trade {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	distance := func(t *trade) uint64 { return max(t.whole.Amount, amount) - min(t.whole.Amount, amount) }
	if cmp.Or(cmp.Compare(distance(a), distance(b)), cmp.Compare(a.number, b.number)) < 0 {
		return a
	}
	return b
}

// firstLive returns the live unmatched trade with the wanted terms whose amount is the lowest at or above the wanted
// amount. If several have that amount, it returns the oldest.
func (x *Run) firstLive(wanted matchKey) *trade {
	return x.firstLiveAmong(x.queues.unmatched.others.From(wanted), wanted)
}

// firstLiveBelow is like firstLive, for the highest amount that is below the wanted amount.
func (x *Run) firstLiveBelow(wanted matchKey) *trade {
	if wanted.amount() == 0 {
		return nil
	}
	newest := x.firstLiveAmong(x.queues.unmatched.others.DownFrom(wanted.with(wanted.amount()-1, math.MaxUint64)), wanted)
	if newest == nil {
		return nil
	}
	return x.firstLive(wanted.with(newest.whole.Amount, 0))
}

// firstLiveAmong returns the first live trade that keys yields, if it has the wanted terms. Only in protocol
// version 2 does it pass any: see isSought. It takes their keys out of the queue, so that no later search pays for them.
func (x *Run) firstLiveAmong(keys iter.Seq2[matchKey, struct{}], wanted matchKey) (live *trade) {
	before := len(x.log.passed)
	for key := range keys {
		if key.terms() != wanted.terms() {
			break
		}
		if t := x.register.trade(key.number()); x.isSought(t) {
			live = t
			break
		}
		x.log.passed = append(x.log.passed, key)
	}
	for _, key := range x.log.passed[before:] {
		x.queues.unmatched.change(key, x.queues.unmatched.others.Remove)
		x.queues.unmatched.hasPassed = true
	}
	return live
}
