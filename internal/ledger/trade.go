package ledger

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// How many business days a trade stays open after the one on which it was first due, at most.
const unmatchedDays, matchedDays = 20, 60

// maxParts bounds the parts that a trade settles in. Otherwise two opposite trades
// could pass one unit to and fro for ever, and write two leaves each time.
const maxParts = 100

// A trade is an open instruction, or two that are matched. Earlier blocks' versions of the register share its memory,
// so a trade that is in the register never changes: a changed copy takes its place.
type trade struct {
	// number orders trades by their arrival or, if they were matched, by their match.
	number uint64
	// request is the Cancel that waits for the other side's, if there is one.
	request *openInstruction

	// The seller gives securities and the buyer cash. For cash alone, the buyer is the From account.
	seller, buyer party
	bond, cash    uint64 // asset codes
	whole, total  instruction.Movement

	// askedDue is the due time that the terms give. due is the same, or the start of the next business day if askedDue
	// is not in one. giveUp is the time after which the terms want the trade to lapse.
	askedDue, due, giveUp int64
	// day is the date on which the trade was first due. lapse is the last time at which it is open.
	day   instruction.Date
	lapse int64
	standing

	// members are the indexes of the From and the To member. revocations is how many keys each of them had revoked when
	// the trade was entered, or when a revocation was last applied to it: see revokedSides.
	members     [2]uint32
	revocations [2]uint32
	traded      uint32 // a date
	kind        instruction.Kind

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

	// sides has the trade's one instruction or, if it is matched, the deliverer's and the receiver's. The first
	// instruction's terms are the ones that settle. This field comes late in the struct, since netting reads the fields
	// above and not this one, and so loads less memory.
	sides [2]openInstruction
	// optional is its optional matching terms, which are needed only while it is unmatched.
	optional optionalTerms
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
	// fresh says that no cycle has ended since it joined a queue.
	fresh         bool
	misses, rests uint8
}

// leaveQueue keeps the counts, so that a hold and a release buy no more misses.
func (s *standing) leaveQueue() { *s = standing{misses: s.misses, rests: s.rests} }

// An openInstruction is an instruction that has had a step and no ending.
type openInstruction struct {
	body []byte
	// newest is the instruction's newest leaf. Its height is zero until the instruction has had a leaf.
	newest Ref
	sender uint32
}

// A party is an account, by the ledger's own numbers.
type party struct {
	member  uint32
	account uint64
}

// accountBits is enough for an account's number.
const accountBits = slotNumberBits

// word packs a party into one number, which sorts by member and then by account.
func (p party) word() uint64 { return uint64(p.member)<<accountBits | p.account }

// partyOf is the reverse of word.
func partyOf(word uint64) party { return party{uint32(word >> accountBits), word % (1 << accountBits)} }

// A positionKey names a position in an asset that need not exist yet.
type positionKey struct {
	party
	asset uint64 // its code
}

// positionWords are a positionKey as a tree takes it.
type positionWords [2]uint64

func (k positionKey) words() positionWords { return positionWords{k.asset, k.word()} }

func (w positionWords) key() positionKey { return positionKey{partyOf(w[1]), w[0]} }

func (w positionWords) hash() uint64 { return scramble(scramble(w[0]) ^ w[1]) }

// A movement is what is left of one leg of a trade.
type movement struct {
	from, to positionKey
	quantity uint64
}

// tradeOf returns the trade of a single instruction, whose accounts are known. It shares the body.
func tradeOf(in *instruction.Instruction, body []byte, name Ref, from, to party, calendar genesis.Calendar) trade {
	s := in.Schedule
	t := trade{kind: in.Kind, traded: uint32(s.Traded), askedDue: s.Due, optional: optionalTermsOf(s.Matching),
		seller: from, buyer: to, bond: assetCode(in.ISIN), cash: assetCode(in.Currency), members: [2]uint32{from.member, to.member},
		whole: instruction.Movement{Quantity: in.Quantity, Amount: in.Amount}, due: onBusinessDay(s.Due, calendar), giveUp: cmp.Or(s.GiveUp, math.MaxInt64),
		agreed: instruction.FromSide, priority: s.Priority, wait: s.Wait, partial: s.Partial && from != to,
		immediate: s.Due == 0 && s.GiveUp == 0 && !s.Wait}
	sender := from.member
	switch {
	case in.Kind.Receives():
		sender, t.agreed = to.member, instruction.ToSide
	case in.Kind == instruction.DVP:
		t.agreed = instruction.BothSides
	case in.Quantity == 0:
		t.seller, t.buyer = to, from
	}
	if !in.Scheduled() {
		t.giveUp = in.Expiry
	}
	t.sides[0] = openInstruction{body, name, sender}
	return t
}

// onBusinessDay moves a due time that is not in a business day to the start of the next one. 0 means now, and stays.
func onBusinessDay(due int64, calendar genesis.Calendar) int64 {
	if date := calendar.DateAt(due); due != 0 && !calendar.IsBusinessDay(date) {
		return calendar.Start(calendar.AddBusinessDays(date, 0))
	}
	return due
}

func newOpenInstruction(in *instruction.Instruction, body []byte, sender uint32) openInstruction {
	return openInstruction{bytes.Clone(body), nameOf(in), sender}
}

// nameOf returns an instruction's Ref, without the height and index of an outcome.
func nameOf(in *instruction.Instruction) Ref { return Ref{Key: in.RefKey()} }

func (t *trade) instructions() []openInstruction {
	if t.matched {
		return t.sides[:]
	}
	return t.sides[:1]
}

// withRequest yields the trade's instructions, and then its request if it has one.
func (t *trade) withRequest(yield func(*openInstruction) bool) {
	_ = yield(&t.sides[0]) && (!t.matched || yield(&t.sides[1])) && (t.request == nil || yield(t.request))
}

// named returns the trade's instruction or request that has a ref, or nil.
func (t *trade) named(key RefKey) *openInstruction {
	for open := range t.withRequest {
		if open.newest.Key == key {
			return open
		}
	}
	return nil
}

// joined returns the matched trade that two sides make. The trade may wait, or settle in parts, only if both sides
// allow that.
func joined(a, b *trade) trade {
	if a.agreed == instruction.ToSide {
		a, b = b, a
	}
	t := *a
	t.immediate, t.borrowed = a.immediate && b.immediate, a.borrowed || b.borrowed
	t.sides[1], t.matched = b.sides[0], true
	t.agreed, t.held, t.priority = instruction.BothSides, a.held|b.held, max(a.priority, b.priority)
	t.giveUp, t.wait, t.partial = min(a.giveUp, b.giveUp), a.wait && b.wait, a.partial && b.partial
	return t
}

// setDay notes the date on which the trade was first due, and so when it lapses.
func (t *trade) setDay(day instruction.Date, calendar genesis.Calendar) {
	days := matchedDays
	if t.step == instruction.Unmatched {
		days = unmatchedDays
	}
	t.day, t.lapse = day, t.giveUp
	// Most trades give up sooner than that, which saves counting the business days.
	if t.giveUp >= calendar.Start(day+instruction.Date(days)) {
		t.lapse = min(t.giveUp, calendar.Start(calendar.AddBusinessDays(day, days)+1)-1)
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

// sideOf returns the side of a matched trade whose instruction has a ref.
func (t *trade) sideOf(key RefKey) instruction.Sides {
	if t.sides[0].newest.Key == key {
		return instruction.FromSide
	}
	return instruction.ToSide
}

func (t *trade) remaining() instruction.Movement {
	return instruction.Movement{Quantity: t.whole.Quantity - t.total.Quantity, Amount: t.whole.Amount - t.total.Amount}
}

// legs returns what is left of the securities and of the cash. One may have no quantity.
func (t *trade) legs() [2]movement {
	left := t.remaining()
	return [2]movement{
		{positionKey{t.seller, t.bond}, positionKey{t.buyer, t.bond}, left.Quantity},
		{positionKey{t.buyer, t.cash}, positionKey{t.seller, t.cash}, left.Amount},
	}
}

// moving yields those of the legs that have a quantity.
func (t *trade) moving(yield func(movement) bool) {
	for _, leg := range t.legs() {
		if leg.quantity > 0 && !yield(leg) {
			return
		}
	}
}

// leastPart is the fewest securities that the seller must hold for the trade, or a part of it, to settle.
func (t *trade) leastPart() uint64 {
	if !t.partial {
		return t.remaining().Quantity
	}
	return min(t.remaining().Quantity, (t.whole.Quantity+maxParts-1)/maxParts)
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
func (t *trade) lacks() positionKey {
	if t.lacking == instruction.AwaitingCash {
		return positionKey{t.buyer, t.cash}
	}
	return positionKey{t.seller, t.bond}
}

func (t *trade) progress() instruction.Progress {
	return instruction.Progress{Total: t.total, Held: t.held, Cancelling: t.cancelling}
}

// byPrecedence orders trades that compete: by priority, then the oldest, then the largest.
func byPrecedence(a, b *trade) int {
	switch {
	case a.priority != b.priority:
		return cmp.Compare(b.priority, a.priority)
	case a.day != b.day:
		return cmp.Compare(a.day, b.day)
	case a.whole.Amount != b.whole.Amount:
		return cmp.Compare(b.whole.Amount, a.whole.Amount)
	}
	return cmp.Or(cmp.Compare(b.whole.Quantity, a.whole.Quantity), cmp.Compare(a.number, b.number))
}
