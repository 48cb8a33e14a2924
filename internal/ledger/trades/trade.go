package trades

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// maxParts bounds the parts that a trade settles in. Otherwise two opposite trades
// could pass one unit to and fro for ever, and write two leaves each time.
const maxParts = 100

// A trade is an open instruction, or two that are matched. The register keeps it as a record, and hands out copies. So two
// pointers may differ and yet be to one trade, and a change counts only once Run.replace has been given it. What needs a
// pointer belongs in extras.
type trade struct {
	// number orders trades by their arrival or, if they were matched, by their match.
	number uint64

	// The seller gives securities and the buyer cash. For cash alone, the buyer is the From account.
	seller, buyer           state.Party
	sellersCash, buyersCash state.CashAccount
	bond, cash              uint64 // asset codes
	whole, total            instruction.Movement

	// askedDue is the due time that the terms give. due is the same, or the start of the business day to which it
	// has been rolled. giveUp is the time after which the terms want the trade to lapse.
	askedDue, due, giveUp int64
	// cutOff is that of the day on which it is due, or 0 if it has none or is unmatched.
	cutOff int64
	// since is the time of the block in which it entered, or was matched.
	since int64
	// lapse is the last time at which it is open, but see lastMoment.
	lapse int64
	standing

	// members are the indexes of the From and the To member. revocations is how many keys each of them had revoked when
	// the trade was entered, or when a revocation was last applied to it: see revokedSides.
	members     [2]uint32
	revocations [2]uint32
	// traded is the trade date, and day the date on which it was first due.
	traded uint32
	day    int32
	kind   instruction.Kind

	// step is why the trade is open: Unmatched, AwaitingDate, OnHold, AwaitingSecurities or AwaitingCash.
	step                     instruction.Outcome
	agreed, held, cancelling instruction.Sides
	priority                 instruction.Priority
	matched, wait, partial   bool
	// immediate says that no side has given a time or asked to wait. Like a plain transfer, such a trade is never left
	// to the clock.
	immediate bool
	// borrowed says that the trade takes spare room, and none of its members' shares.
	borrowed bool
	// closing says that it is a repo's closing leg, and followed that another trade's link may name it.
	closing, followed bool
	wishes            wishes

	// optional is its optional matching terms, which are needed only while it is unmatched.
	optional optionalTerms

	// sides has the trade's one instruction or, if it is matched, the deliverer's and the receiver's. The first
	// instruction's terms are the ones that settle.
	sides [2]state.OpenInstruction
	// request is the Cancel that waits for the other side's, if there is one.
	request *state.OpenInstruction
	extras  *extras
	// record is the one that it was unpacked from, or last packed in.
	record *record
}

// A standing is where the clock keeps a trade that is short or awaits its date.
type standing struct {
	// need is how much the position that it lacks must hold before it is tried.
	need uint64
	// wakes is when its rest ends, or zero if it isn't resting.
	wakes int64
	// deferredTo is the time of its try on the agenda, or zero if it has none there.
	deferredTo int64
	// lacking is AwaitingSecurities or AwaitingCash, and names its queue. That is its step too, unless it has had no
	// outcome since it fell due.
	lacking instruction.Outcome
	// shown, unless it is zero, is why the trade awaits its date.
	shown instruction.Outcome
	// fresh says that no cycle has ended since it joined a queue.
	fresh         bool
	misses, rests uint8
	// obstruction is zero unless it is filed under an obstacle.
	obstruction obstruction
	// groupsPriority is the highest in the group that it carries, if it does.
	groupsPriority instruction.Priority
}

// leaveQueue keeps the counts, so that a hold and a release buy no more misses.
func (s *standing) leaveQueue() { *s = standing{misses: s.misses, rests: s.rests} }

// positionWords are a PositionKey as a tree takes it.
type positionWords [2]uint64

func wordsOf(k state.PositionKey) positionWords { return positionWords{k.Asset, k.Word()} }

func (w positionWords) key() state.PositionKey {
	return state.PositionKey{Party: state.PartyOf(w[1]), Asset: w[0]}
}

func (w positionWords) hash() uint64 { return hashtable.Scramble(hashtable.Scramble(w[0]) ^ w[1]) }

// A movement is what is left of one leg of a trade.
type movement struct {
	from, to state.PositionKey
	quantity uint64
}

// tradeOf returns the trade of a single instruction, whose accounts are known. It shares the body.
func tradeOf(in *instruction.Instruction, body []byte, name state.Ref, from, to state.Party, calendar genesis.Calendar) (t trade) {
	t.fill(in, body, &name, from, to, &calendar)
	return t
}

// fill is tradeOf, for a trade that is zero. To copy what has just been written would wait for all earlier writes to reach the cache.
func (t *trade) fill(in *instruction.Instruction, body []byte, name *state.Ref, from, to state.Party, calendar *genesis.Calendar) {
	t.fillAssets(in)
	t.optional.fill(&in.Schedule.Matching)
	if t.fillTerms(in, body, name, from, to); in.Schedule.Due != 0 {
		t.due = state.OnBusinessDay(in.Schedule.Due, *calendar)
	}
}

func (t *trade) fillAssets(in *instruction.Instruction) {
	t.bond, t.cash, t.whole.Quantity, t.whole.Amount = state.AssetCode(in.ISIN), state.AssetCode(in.Currency), in.Quantity, in.Amount
}

// fillTerms is the rest of fill but the due time. It is all that join needs of the receiver's side.
func (t *trade) fillTerms(in *instruction.Instruction, body []byte, name *state.Ref, from, to state.Party) {
	s := &in.Schedule
	t.kind, t.traded, t.askedDue, t.giveUp = in.Kind, uint32(s.Traded), s.Due, cmp.Or(s.GiveUp, math.MaxInt64)
	t.seller, t.buyer, t.members[0], t.members[1] = from, to, from.Member, to.Member
	t.agreed, t.priority, t.wait, t.partial = instruction.FromSide, s.Priority, s.Wait, s.Partial && from != to
	t.immediate = s.Due == 0 && s.GiveUp == 0 && !s.Wait
	sender := from.Member
	switch {
	case in.Kind.Receives():
		sender, t.agreed = to.Member, instruction.ToSide
	case in.Kind == instruction.DVP:
		t.agreed = instruction.BothSides
	case in.Quantity == 0:
		t.seller, t.buyer = to, from
	}
	if s.NoClaims {
		t.ownExtras().noClaims = true
	}
	switch {
	case in.Kind == instruction.Claim:
		t.becomeClaim()
	case in.Kind == instruction.Sweep:
		t.giveUp = instruction.MaxTime
	case !in.Scheduled():
		t.giveUp = in.Expiry
	}
	if t.wishes.set(instruction.BothSides, instruction.Change{Priority: &s.Priority, Partial: &s.Partial}); s.Repo != (instruction.Repo{}) {
		t.setRepo(s.Repo)
	}
	side := &t.sides[0]
	side.Body, side.Newest, side.Sender, side.User = body, *name, sender, uint32(in.SendingUser())
}

// addTaker makes a pledge's taker the trade's other member. The sender always has the From side.
func (t *trade) addTaker(in *instruction.Instruction, members *state.Members) {
	switch owner := t.members[0]; in.Kind {
	case instruction.Pledge:
		t.members[1], _ = members.Index(in.Subject)
	case instruction.EndPledge, instruction.TakeOver:
		taker, _ := members.Index(in.By)
		t.members, t.sides[0].Sender = [2]uint32{taker, owner}, taker
	case instruction.Sweep, instruction.ShareCash, instruction.AskWithdrawal, instruction.Total, instruction.Claim, instruction.AddHoliday,
		instruction.SetCutOffs, instruction.Freeze, instruction.Thaw, instruction.FreezeBond, instruction.ThawBond, instruction.CloseOut,
		instruction.MoveAccounts, instruction.Amend, instruction.Petition, instruction.Retract, instruction.Appoint, instruction.Dismiss,
		instruction.Assign, instruction.AnnounceKey, instruction.Object, instruction.RestoreKey, instruction.RevokeKey, instruction.FOP,
		instruction.DVP, instruction.Deliver, instruction.Receive, instruction.Cancel, instruction.Issue, instruction.Redeem, instruction.Fund,
		instruction.Withdraw, instruction.Admit, instruction.Suspend, instruction.Reinstate, instruction.ReplaceKey, instruction.DeliverFree,
		instruction.ReceiveFree, instruction.Hold, instruction.Release, instruction.Void, instruction.Reserve, instruction.Modify,
		instruction.StartPayment, instruction.Unlock, instruction.Open, instruction.Pay, instruction.Coupon, instruction.Repay,
		instruction.Interest, instruction.Principal, instruction.Register, instruction.Approve, instruction.AddUser, instruction.RevokeUser,
		instruction.SetPolicy:
	}
}

// is reports whether two copies are of one trade.
func (t *trade) is(other *trade) bool { return t.number == other.number }

func (t *trade) instructions() []state.OpenInstruction {
	if t.matched {
		return t.sides[:]
	}
	return t.sides[:1]
}

// withRequest yields copies of the trade's instructions, and then of its request if it has one.
func (t *trade) withRequest(yield func(state.OpenInstruction) bool) {
	_ = yield(t.sides[0]) && (!t.matched || yield(t.sides[1])) && (t.request == nil || yield(*t.request))
}

// named returns the trade's instruction or request that has a ref, or nil.
func (t *trade) named(key instruction.RefKey) *state.OpenInstruction {
	switch {
	case t.sides[0].Newest.Key == key:
		return &t.sides[0]
	case t.matched && t.sides[1].Newest.Key == key:
		return &t.sides[1]
	case t.request != nil && t.request.Newest.Key == key:
		return t.request
	}
	return nil
}

// joined returns the matched trade that two sides make.
func joined(a, b *trade) trade {
	if a.agreed == instruction.ToSide {
		a, b = b, a
	}
	t := *a
	t.join(b)
	return t
}

// join makes a deliverer's side the matched trade. That may wait, or settle in parts, only if both sides allow that.
func (t *trade) join(b *trade) {
	t.immediate, t.borrowed = t.immediate && b.immediate, t.borrowed || b.borrowed
	t.sides[1], t.matched, t.optional = b.sides[0], true, optionalTerms{}
	t.agreed, t.held, t.followed = instruction.BothSides, t.held|b.held, t.followed || b.followed
	t.giveUp, t.wait = min(t.giveUp, b.giveUp), t.wait && b.wait
	if t.extras != nil || b.extras != nil {
		t.joinExtras(b.extra())
	}
	t.wishes.priorities[1], t.wishes.parts = b.wishes.priorities[1], t.wishes.parts&instruction.FromSide|b.wishes.parts&instruction.ToSide
	t.grantWishes()
}

// setDay notes the date on which the trade was first due, and so when it lapses.
func (t *trade) setDay(day instruction.Date, calendar genesis.Calendar) {
	t.noteDay(day)
	t.setLapse(calendar)
}

func (t *trade) noteDay(day instruction.Date) {
	if t.day = int32(min(day, math.MaxInt32)); t.extra().holidays != 0 {
		t.ownExtras().holidays = 0
	}
}

func (t *trade) setLapse(calendar genesis.Calendar) {
	day, days := instruction.Date(t.day), t.daysOpen()
	// Most trades give up sooner than that, which saves counting the business days.
	if t.lapse = t.giveUp; t.hasLastDay() && t.giveUp >= calendar.Start(day+instruction.Date(days)) {
		t.lapse = min(t.giveUp, endOfBusinessDays(&calendar, day, days))
	}
}

func (t *trade) hasLastDay() bool {
	return t.kind != instruction.Sweep && t.kind != instruction.Claim && !t.closing && !t.isLocked()
}

// daysOpen returns how many business days after its first the trade lapses.
func (t *trade) daysOpen() int {
	if t.step == instruction.Unmatched {
		return state.UnmatchedDays + t.extra().holidays
	}
	return state.MatchedDays + t.extra().holidays
}

func endOfBusinessDays(calendar *genesis.Calendar, day instruction.Date, days int) int64 {
	return calendar.Start(calendar.AddBusinessDays(day, days)+1) - 1
}

// A firstDay has the dates of the trades that are first due at some time. Nearly all of a block's have the same.
type firstDay struct {
	at                       int64
	date                     instruction.Date
	unmatchedEnd, matchedEnd int64
}

// setFirstDay is setDay for a trade that enters now.
func (x *Run) setFirstDay(t *trade) {
	known := &x.firstDay
	if t.due > x.Now || !t.hasLastDay() {
		t.setDay(x.Calendar.DateAt(max(t.due, x.Now)), x.Calendar)
		return
	}
	if known.at != x.Now || known.matchedEnd == 0 {
		date := min(x.Calendar.DateAt(x.Now), math.MaxInt32)
		*known = firstDay{x.Now, date, endOfBusinessDays(&x.Calendar, date, state.UnmatchedDays), endOfBusinessDays(&x.Calendar, date, state.MatchedDays)}
	}
	t.noteDay(known.date)
	if t.lapse = min(t.giveUp, known.matchedEnd); t.step == instruction.Unmatched {
		t.lapse = min(t.giveUp, known.unmatchedEnd)
	}
}

// sidesOf returns the sides on which a member has agreed to the trade.
func (t *trade) sidesOf(member uint32) (sides instruction.Sides) {
	for i, side := range [...]instruction.Sides{instruction.FromSide, instruction.ToSide} {
		if t.members[i] == member {
			sides |= side
		}
	}
	return sides & t.agreed
}

// isAgreedByTwo reports whether two different members have agreed to the trade.
func (t *trade) isAgreedByTwo() bool { return t.sidesOf(t.sides[0].Sender) != t.agreed }

// sideOf returns the side of a matched trade whose instruction has a ref.
func (t *trade) sideOf(key instruction.RefKey) instruction.Sides {
	if t.sides[0].Newest.Key == key {
		return instruction.FromSide
	}
	return instruction.ToSide
}

func (t *trade) remaining() instruction.Movement {
	return instruction.Movement{Quantity: t.whole.Quantity - t.total.Quantity, Amount: t.whole.Amount - t.total.Amount}
}

// payer and payee are the accounts between which the cash moves.
func (t *trade) payer() state.Party { return t.buyersCash.For(t.buyer) }
func (t *trade) payee() state.Party { return t.sellersCash.For(t.seller) }

// legs returns what is left of the securities and of the cash. One may have no quantity.
func (t *trade) legs() [2]movement { return t.legsOf(t.remaining()) }

func (t *trade) legsOf(part instruction.Movement) [2]movement {
	return [2]movement{t.securitiesLeg(part.Quantity), t.cashLeg(part.Amount)}
}

func (t *trade) securitiesLeg(quantity uint64) movement {
	return movement{state.PositionKey{Party: t.seller, Asset: t.bond}, state.PositionKey{Party: t.buyer, Asset: t.bond}, quantity}
}

func (t *trade) cashLeg(amount uint64) movement {
	return movement{state.PositionKey{Party: t.payer(), Asset: t.cash}, state.PositionKey{Party: t.payee(), Asset: t.cash}, amount}
}

// moving yields those of the legs that have a quantity.
func (t *trade) moving(yield func(movement) bool) {
	left := t.remaining()
	if left.Quantity > 0 && !yield(t.securitiesLeg(left.Quantity)) {
		return
	}
	if left.Amount > 0 {
		yield(t.cashLeg(left.Amount))
	}
}

// leastPart is the fewest securities that the seller must hold for the trade, or a part of it, to settle.
func (t *trade) leastPart() uint64 {
	if !t.partial {
		return t.remaining().Quantity
	}
	return t.extra().lot.LeastPart((t.whole.Quantity+maxParts-1)/maxParts, t.remaining().Quantity)
}

// part returns a quantity of the remaining securities, with the cash to be paid for it. Rounding the running total, and
// not each part, keeps the buyer within one minor unit of the trade's price however the trade is cut up.
func (t *trade) part(quantity uint64) instruction.Movement {
	high, low := bits.Mul64(t.whole.Amount, t.total.Quantity+quantity)
	paid, _ := bits.Div64(high, low, t.whole.Quantity)
	return instruction.Movement{Quantity: quantity, Amount: paid - t.total.Amount}
}

// lack has the trade wait for securities or for cash.
func (t *trade) lack(step instruction.Outcome, need uint64) {
	t.step, t.lacking, t.need = step, step, need
}

// awaitDate readies the trade for the queue that it joins when it falls due.
func (t *trade) awaitDate() {
	if t.lack(instruction.AwaitingSecurities, t.leastPart()); t.need == 0 {
		t.lack(instruction.AwaitingCash, t.remaining().Amount)
	}
	t.step, t.fresh = instruction.AwaitingDate, true
}

// lacks returns the position that a short trade waits for.
func (t *trade) lacks() state.PositionKey {
	if t.lacking == instruction.AwaitingCash {
		return state.PositionKey{Party: t.payer(), Asset: t.cash}
	}
	return state.PositionKey{Party: t.seller, Asset: t.bond}
}

func (t *trade) progress() instruction.Progress {
	return instruction.Progress{Total: t.total, Held: t.held, Cancelling: t.cancelling, Closing: t.closing}
}

// A precedence orders trades that compete: by class, then the largest, then the oldest.
type precedence [4]uint64

func (t *trade) precedence() precedence {
	return precedence{t.class(), ^t.whole.Amount, ^t.whole.Quantity, t.number}
}

func (p precedence) class() uint64  { return p[0] }
func (p precedence) number() uint64 { return p[3] }

func (p precedence) successor() precedence { return precedence{p[0], p[1], p[2], p[3] + 1} }
