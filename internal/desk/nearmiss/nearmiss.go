// Package nearmiss says why one side of a trade is unmatched. It finds the counterparty's instruction that comes nearest
// to it, and the terms in which the two differ. That is only advice: nothing is ever matched by it.
package nearmiss

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Term is one on which two sides must agree.
type Term string

// The terms, as a desk would name them.
const (
	Payment        Term = "payment"
	FromAccount    Term = "delivering account"
	ToAccount      Term = "receiving account"
	Bond           Term = "bond"
	Quantity       Term = "quantity"
	Currency       Term = "currency"
	Amount         Term = "amount"
	TradeDate      Term = "trade date"
	SettlementDate Term = "settlement date"
	ClosingLeg     Term = "closing leg"
	Lock           Term = "outside payment"
	CommonRef      Term = "common ref"
	Client         Term = "client"
)

const (
	// maxDifferences is how many terms may differ before two instructions are taken for different trades.
	maxDifferences = 2
	// maxCompared bounds the candidates that are looked at under each key, so that a flood of like instructions costs little.
	maxCompared = 32
	// maxSides bounds an index, at about 2 KB a side, and maxSidesOfOne keeps one sender from filling it.
	maxSides, maxSidesOfOne = 1 << 15, 1 << 13
)

// A Miss is an instruction that nearly matches another.
type Miss struct {
	*instruction.Instruction
	Differs []Term
}

// An Index holds unmatched sides. Two that differ in one term agree in two of bond, quantity and amount, so each is kept
// under every pair of those.
type Index struct {
	settlement genesis.Settlement
	sides      map[key]map[name]*instruction.Instruction
	// held has every side in it, and counts how many of those each sender has.
	held   map[name]struct{}
	counts map[uint64]int
	// isWhole lifts all bounds. isPartial says that it has had no room for some side.
	isWhole, isPartial bool
}

type key struct {
	from, to         uint64
	receives         bool
	isin             string
	quantity, amount uint64
	// The rest is only in the keys by which a whole index finds a side that matches.
	fromAccount, toAccount, commonRef string
	hasCommonRef                      bool
}

type name struct {
	sender uint64
	ref    string
}

// NewIndex takes the rules that give the tolerances.
func NewIndex(settlement genesis.Settlement) *Index {
	return &Index{settlement: settlement, sides: map[key]map[name]*instruction.Instruction{}, held: map[name]struct{}{}, counts: map[uint64]int{}}
}

// NewWholeIndex returns one that leaves out no side, however many are alike.
func NewWholeIndex(settlement genesis.Settlement) *Index {
	x := NewIndex(settlement)
	x.isWhole = true
	return x
}

// keysOf returns the keys under which a side is kept. A whole index keeps it among all with its delivery, and among those
// that also have its common ref, or lack one as it does.
func (x *Index) keysOf(in *instruction.Instruction, receives bool) []key {
	full := key{from: in.From.Member, to: in.To.Member, receives: receives, isin: in.ISIN, quantity: in.Quantity, amount: in.Amount}
	first, second, third := full, full, full
	if first.amount, second.quantity, third.isin = 0, 0, ""; !x.isWhole {
		return []key{first, second, third}
	}
	first.fromAccount, first.toAccount = in.From.ID, in.To.ID
	second = first
	second.commonRef, second.hasCommonRef = in.Schedule.Matching.CommonRef, true
	return []key{first, second}
}

// IsPartial reports whether the index has left out a side because it was full.
func (x *Index) IsPartial() bool { return x.isPartial }

// Add enters a side that is unmatched, if there is room.
func (x *Index) Add(in *instruction.Instruction) {
	own := name{in.Sender(), in.Ref}
	_, isHeld := x.held[own]
	if !isHeld && !x.isWhole && (len(x.held) >= maxSides || x.counts[own.sender] >= maxSidesOfOne) {
		x.isPartial = true
		return
	}
	for _, k := range x.keysOf(in, in.Kind.Receives()) {
		if x.sides[k] == nil {
			x.sides[k] = map[name]*instruction.Instruction{}
		}
		if len(x.sides[k]) < maxCompared || x.isWhole {
			if x.sides[k][own] = in; !isHeld {
				x.held[own], isHeld = struct{}{}, true
				x.counts[own.sender]++
			}
		}
	}
}

// Remove forgets a side, if it is there.
func (x *Index) Remove(in *instruction.Instruction) {
	own := name{in.Sender(), in.Ref}
	if _, isHeld := x.held[own]; isHeld {
		delete(x.held, own)
		x.counts[own.sender]--
	}
	for _, k := range x.keysOf(in, in.Kind.Receives()) {
		if delete(x.sides[k], own); len(x.sides[k]) == 0 {
			delete(x.sides, k)
		}
	}
}

// Nearest returns the other side that differs from an instruction in the fewest terms, or nil if none comes near.
func (x *Index) Nearest(in *instruction.Instruction) (nearest *Miss) {
	for _, k := range x.keysOf(in, !in.Kind.Receives()) {
		for _, other := range x.sides[k] {
			if miss := (&Miss{other, x.differences(in, other)}); len(miss.Differs) > 0 && len(miss.Differs) <= maxDifferences && miss.isNearerThan(nearest) {
				nearest = miss
			}
		}
	}
	return nearest
}

// Find looks for another side that an instruction would match once adapt has changed it. It returns both, or a nil other.
func (x *Index) Find(in *instruction.Instruction, adapt func(other *instruction.Instruction) instruction.Instruction) (adapted instruction.Instruction, other *instruction.Instruction) {
	keys := x.keysOf(in, !in.Kind.Receives())
	if x.isWhole && in.Schedule.Matching.CommonRef != "" {
		keys[0], keys[1].commonRef = keys[1], ""
	} else {
		keys = keys[:1]
	}
	for _, k := range keys {
		for _, other := range x.sides[k] {
			if adapted := adapt(other); len(x.differences(&adapted, other)) == 0 {
				return adapted, other
			}
		}
	}
	return *in, nil
}

// Agree reports whether two opposite sides differ in no term.
func (x *Index) Agree(one, other *instruction.Instruction) bool {
	return len(x.differences(one, other)) == 0
}

func (m *Miss) isNearerThan(other *Miss) bool {
	return other == nil || len(m.Differs) < len(other.Differs) || len(m.Differs) == len(other.Differs) && m.Ref < other.Ref
}

func (x *Index) differences(seller, buyer *instruction.Instruction) (differs []Term) {
	if seller.Kind.Receives() {
		seller, buyer = buyer, seller
	}
	note := func(term Term, isDifferent bool) {
		if isDifferent && !slices.Contains(differs, term) {
			differs = append(differs, term)
		}
	}
	a, b, arePaid := seller.Schedule, buyer.Schedule, seller.Amount > 0 && buyer.Amount > 0
	isTolerated := a.Dated() && x.settlement.Tolerance(seller.Currency).Allows(seller.Amount, buyer.Amount)
	note(Payment, (seller.Amount > 0) != (buyer.Amount > 0))
	note(FromAccount, seller.From != buyer.From)
	note(ToAccount, seller.To != buyer.To)
	note(Bond, seller.ISIN != buyer.ISIN)
	note(Quantity, seller.Quantity != buyer.Quantity)
	note(Currency, arePaid && seller.Currency != buyer.Currency)
	note(Amount, arePaid && seller.Amount != buyer.Amount && !isTolerated)
	note(TradeDate, a.Traded != b.Traded)
	note(SettlementDate, a.Due != b.Due)
	note(ClosingLeg, a.Repo != b.Repo)
	note(Lock, *cmp.Or(seller.Lock, new(instruction.Lock)) != *cmp.Or(buyer.Lock, new(instruction.Lock)))
	for i, term := range []Term{CommonRef, Client, Client} {
		ours, theirs := a.Matching.Terms()[i], b.Matching.Terms()[i]
		note(term, ours != "" && theirs != "" && ours != theirs)
	}
	return differs
}

// Terms names what differs, as in "amount and trade date".
func (m *Miss) Terms() (text string) {
	for i, term := range m.Differs {
		if i > 0 {
			text += " and "
		}
		text += string(term)
	}
	return text
}
