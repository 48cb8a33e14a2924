package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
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

// A trade is an open instruction, or two that are matched. Earlier blocks share it, so
// one that is in the register never changes: a changed copy takes its place.
type trade struct {
	// number orders trades by their arrival or, if they were matched, by their match.
	number uint64
	// instructions has the deliverer's first. Its terms are the ones that settle.
	instructions []openInstruction
	// request is the Cancel that waits for the other side's, if there is one.
	request *openInstruction

	// The seller gives securities and the buyer cash. For cash alone, the buyer is the From account.
	seller, buyer party
	bond, cash    uint64 // asset codes
	whole, total  instruction.Movement

	due, giveUp int64
	// day is the date on which it was first due, and lapse the last time at which it is open.
	day   instruction.Date
	lapse int64
	// need is how much the position that it lacks must hold for it to be tried again.
	need uint64

	// members are the indexes of the From and the To member, and revocations how often
	// each had revoked its key when the trade was last checked for that.
	members     [2]uint32
	revocations [2]uint32

	// step is why it is open: Unmatched, AwaitingDate, OnHold, AwaitingSecurities or AwaitingCash.
	step                     instruction.Outcome
	agreed, held, cancelling instruction.Sides
	priority                 instruction.Priority
	wait, partial            bool
}

// An openInstruction is one that has had a step and no ending.
type openInstruction struct {
	body []byte
	// newest is its newest leaf. The height is zero until it has had one.
	newest Ref
	sender uint32
}

// A party is an account, by the ledger's own numbers.
type party struct {
	member  uint32
	account uint64
}

// A positionKey names a position in an asset that need not exist yet.
type positionKey struct {
	party
	asset uint64 // its code
}

func (k positionKey) compare(other positionKey) int {
	switch {
	case k.member != other.member:
		return cmp.Compare(k.member, other.member)
	case k.account != other.account:
		return cmp.Compare(k.account, other.account)
	}
	return cmp.Compare(k.asset, other.asset)
}

// A movement is what is left of one leg of a trade.
type movement struct {
	from, to positionKey
	quantity uint64
}

// tradeOf returns the trade of a single instruction, whose accounts are known.
func tradeOf(in *instruction.Instruction, body []byte, from, to party, calendar genesis.Calendar) *trade {
	s := in.Schedule
	t := &trade{seller: from, buyer: to, bond: assetCode(in.ISIN), cash: assetCode(in.Currency), members: [2]uint32{from.member, to.member},
		whole: instruction.Movement{Quantity: in.Quantity, Amount: in.Amount}, due: s.Due, giveUp: cmp.Or(s.GiveUp, math.MaxInt64),
		agreed: instruction.FromSide, priority: s.Priority, wait: s.Wait, partial: s.Partial && from != to}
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
	if date := calendar.DateAt(s.Due); s.Due != 0 && !calendar.IsBusinessDay(date) {
		t.due = calendar.Start(calendar.AddBusinessDays(date, 0))
	}
	t.instructions = []openInstruction{newOpenInstruction(in, body, sender)}
	return t
}

func newOpenInstruction(in *instruction.Instruction, body []byte, sender uint32) openInstruction {
	return openInstruction{bytes.Clone(body), Ref{Key: FirstKey(in.Sender(), in.Ref), Terms: Terms(in)}, sender}
}

// joined returns the trade that two sides make. It may do only what both allow.
func joined(a, b *trade) *trade {
	if a.agreed == instruction.ToSide {
		a, b = b, a
	}
	t := *a
	t.instructions = []openInstruction{a.instructions[0], b.instructions[0]}
	t.agreed, t.held, t.priority = instruction.BothSides, a.held|b.held, max(a.priority, b.priority)
	t.giveUp, t.wait, t.partial = min(a.giveUp, b.giveUp), a.wait && b.wait, a.partial && b.partial
	return &t
}

// setDay notes the date on which the trade was first due, and so when it lapses.
func (t *trade) setDay(day instruction.Date, calendar genesis.Calendar) {
	days := matchedDays
	if t.step == instruction.Unmatched {
		days = unmatchedDays
	}
	t.day, t.lapse = day, t.giveUp
	if t.giveUp >= calendar.Start(day+instruction.Date(days)) { // Most give up sooner, and are spared counting the days.
		t.lapse = min(t.giveUp, calendar.Start(calendar.AddBusinessDays(day, days)+1)-1)
	}
}

// changed returns a copy that may be changed.
func (t *trade) changed() *trade {
	copied := *t
	copied.instructions = append([]openInstruction(nil), t.instructions...)
	return &copied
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

// leastPart is the fewest securities with which the trade can go on.
func (t *trade) leastPart() uint64 {
	if !t.partial {
		return t.remaining().Quantity
	}
	return min(t.remaining().Quantity, (t.whole.Quantity+maxParts-1)/maxParts)
}

// part prices some of the remaining securities. Rounding the running total, and not each
// part, keeps the buyer within one minor unit of the trade's price however it is cut up.
func (t *trade) part(quantity uint64) instruction.Movement {
	high, low := bits.Mul64(t.whole.Amount, t.total.Quantity+quantity)
	paid, _ := bits.Div64(high, low, t.whole.Quantity)
	return instruction.Movement{Quantity: quantity, Amount: paid - t.total.Amount}
}

func (t *trade) isShort() bool {
	return t.step == instruction.AwaitingSecurities || t.step == instruction.AwaitingCash
}

func (t *trade) progress() instruction.Progress {
	return instruction.Progress{Total: t.total, Held: t.held, Cancelling: t.cancelling}
}

// byPrecedence orders trades that compete: by priority, then the oldest, then the largest.
func byPrecedence(a, b *trade) int {
	return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.day, b.day),
		cmp.Compare(b.whole.Amount, a.whole.Amount), cmp.Compare(b.whole.Quantity, a.whole.Quantity), cmp.Compare(a.number, b.number))
}

// matchingTerms names all that the given side of in's trade must say in order to match, but for the
// amount. The hash is kept whole, because here a collision would settle other terms.
func matchingTerms(in *instruction.Instruction, side instruction.Kind) [32]byte {
	var buffer [192]byte
	terms := instruction.Instruction{Kind: side, From: in.From, To: in.To, ISIN: in.ISIN, Quantity: in.Quantity, Currency: in.Currency,
		Schedule: instruction.Schedule{Traded: in.Schedule.Traded, Due: in.Schedule.Due}}
	return sha256.Sum256(terms.AppendTerms(buffer[:0]))
}
