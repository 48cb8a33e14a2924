package netting

import (
	"math"
	"math/bits"
	"slices"
)

// A Problem is all that one run decides on. It is plain data, and must not change once Decide has it.
type Problem struct {
	Positions []Position
	// Units come by rank, and their order within a rank only breaks ties. Followers come last, in any order.
	Units []Unit
	// Names has the number by which followers know each unit. It may be nil if there are none.
	Names []uint64
	// Decided is nil at first. To see to followers, it is the slices that the problem has had without them.
	Decided [][]Booking
	// Thorough adds a fixed number of steps to those that the units pay for.
	Thorough bool
	// Slice is how many trades a slice should have at most.
	Slice int
}

// isSound reports whether the problem is one that a ledger could have made. A damaged checkpoint may hold another.
func (p *Problem) isSound(m *meter) bool {
	for i := range p.Units {
		u := &p.Units[i]
		if m.spend(u.trades()); !u.isSound() || i > 0 && !u.isFollower() && (u.Rank < p.Units[i-1].Rank || p.Units[i-1].isFollower()) {
			return false
		}
	}
	for _, slice := range p.Decided {
		if m.spend(len(slice)); len(p.Names) != len(p.Units) || slices.ContainsFunc(slice, func(b Booking) bool { return !p.allows(b) }) {
			return false
		}
	}
	return !slices.ContainsFunc(p.Positions, func(at Position) bool { return at.Held < 0 || at.Most < at.Held })
}

func (p *Problem) allows(b Booking) bool {
	if int(b.Unit) >= len(p.Units) || p.Units[b.Unit].isFollower() {
		return false
	}
	size, whole := p.Units[b.Unit].sizeOf(b), p.Units[b.Unit].whole()
	return size.Securities <= whole.Securities && size.Cash <= whole.Cash
}

// A Position is what one account holds of one asset.
type Position struct {
	// Most is the most that it may come to hold.
	Held, Most int64
	// Asset is any number that the positions of one asset share.
	Asset uint32
}

// A Unit settles as one. It is a trade, or a linked group.
type Unit struct {
	Trade
	// Rank is lower for a senior.
	Rank uint32
	// Member pays for the searches on the unit's behalf.
	Member uint32
	// Group has the trades of a linked group. Trade is then zero.
	Group []Trade
	// Parts is nil unless the trade may settle in part.
	Parts *Parts
	// After has the names of the units that must settle first. It makes the unit a follower.
	After []uint64
	// IsFollowed must be set if a follower may name the unit.
	IsFollowed bool
}

func (u *Unit) firstTrade() *Trade {
	if u.Group != nil {
		return &u.Group[0]
	}
	return &u.Trade
}

func (u *Unit) booking(number int32, size Size) Booking {
	if u.Group != nil {
		size = Size{}
	}
	return Booking{number, size}
}

func (u *Unit) sizeOf(b Booking) Size {
	if u.Group != nil {
		return u.whole()
	}
	return b.Size
}

// trades is how many trades the unit has.
func (u *Unit) trades() int { return max(len(u.Group), 1) }

// whole is the size of all that is left of the unit. A group has no quantities of its own, so its size only says what it is worth.
func (u *Unit) whole() Size {
	if u.Group != nil {
		size := Size{1, 1}
		for _, t := range u.Group {
			size.Cash += min(t.Cash.Quantity, maxValue)
		}
		return size
	}
	return Size{u.Securities.Quantity, u.Cash.Quantity}
}

func (u *Unit) hasParts() bool { return u.Parts != nil && u.Securities.moves() }

// largestGroup is more than a ledger allows.
const largestGroup = 32

func (u *Unit) isSound() bool {
	if u.Group != nil {
		return len(u.Group) <= largestGroup && u.Trade == Trade{} && u.Parts == nil && !slices.ContainsFunc(u.Group, func(t Trade) bool { return !t.isSound() })
	}
	p, left := u.Parts, u.whole()
	return u.Trade.isSound() && (p == nil || min(p.Least, p.Minimum, p.Multiple, p.Done.Securities, p.Done.Cash) >= 0 &&
		p.Done.Securities <= math.MaxInt64-left.Securities && p.Done.Cash <= math.MaxInt64-left.Cash)
}

func (t *Trade) isSound() bool {
	bonds, cash := t.Securities, t.Cash
	return min(bonds.Quantity, cash.Quantity) >= 0 &&
		(!bonds.moves() || !cash.moves() || bonds.From != cash.From && bonds.From != cash.To && bonds.To != cash.From && bonds.To != cash.To)
}

// A Size is the quantities of a trade's legs.
type Size struct{ Securities, Cash int64 }

// Parts says how a trade may be cut.
type Parts struct {
	// Least is the smallest part. Minimum is the least that a part may leave, and every part is a Multiple, unless that is 0.
	Least, Minimum, Multiple int64
	// Done is what has settled before. Prices are rounded on the running total.
	Done Size
}

// partFor returns what would settle of a trade that allows parts, if its seller held so much. That may be zero.
func (u *Unit) partFor(held int64) Size {
	left, parts := u.whole(), u.Parts
	if held >= left.Securities {
		return left
	}
	quantity := min(held, left.Securities-parts.Minimum)
	if quantity -= quantity % max(parts.Multiple, 1); quantity < max(parts.Least, 1) {
		return Size{}
	}
	high, low := bits.Mul64(uint64(parts.Done.Cash+left.Cash), uint64(parts.Done.Securities+quantity))
	paid, _ := bits.Div64(high, low, uint64(parts.Done.Securities+left.Securities))
	return Size{quantity, min(max(int64(paid)-parts.Done.Cash, 0), left.Cash)}
}

// A Plan is some of what a run settles. Booked in order, each slice leaves every position between zero and its most.
type Plan struct {
	// Slices have each unit once at most, and each has its units in order. How they are cut changes nothing about the set.
	// A circle that can't be cut is one slice, up to largestCircle.
	Slices [][]Booking
	// Drained is what the drain after the slices is expected to settle, with what those have settled of it. Only followers fill it.
	Drained []Booking
	// Steps is the work that it took after the plan before it. IsLast says that the decision has no more.
	Steps  int
	IsLast bool
}

// A Booking is a unit that settles, and how much of it. The size of a group is zero.
type Booking struct {
	Unit int32
	Size Size
}
