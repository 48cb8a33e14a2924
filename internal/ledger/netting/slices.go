package netting

import "github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"

// largestCircle is the most trades that are booked at once. A larger circle settles nothing.
const largestCircle = 1 << 17

// A slicer cuts a set into pieces that can be booked one after another. A piece starts with one unit. While it overdraws a position,
// it takes another of the set's credits to that position. There always is one, since the whole set overdraws nothing. And whichever
// pieces have been booked, the rest still ends with the same balances. So slicing decides nothing.
type slicer struct {
	*set
	units []int32
	// short lists the positions that the piece in hand may overdraw.
	short  []int32
	piece  []int32
	trades int
}

// A till is a position as the pieces so far leave it, the one in hand included.
type till struct {
	balance sum
	// credits lists units of the set that credit it, and may be in no piece yet.
	credits []int32
	count   int32
	isKnown bool
}

// slice returns some units of the set in slices. A circle of more than mostTrades trades would hold up a block for seconds, so it
// doesn't settle.
func (s *set) slice(all []int32, mostTrades int) [][]Booking {
	units, total := make([]int32, 0, len(all)), 0
	for _, number := range all {
		if s.spend(2); s.settles(number) {
			units, total = append(units, number), total+s.Units[number].trades()
		}
	}
	if total > s.Slice {
		s.cut(units, mostTrades)
	}
	var slices [][]Booking
	for _, number := range units {
		if s.spend(2); !s.settles(number) {
			continue
		}
		slice := 0
		if total > s.Slice {
			slice = int(s.sliceOf[number])
		}
		for len(slices) <= slice {
			slices = append(slices, make([]Booking, 0, min(total, s.Slice)))
		}
		slices[slice] = append(slices[slice], s.Units[number].booking(number, s.entries[number].settled))
	}
	return slices
}

// cut gives each unit its slice.
func (s *set) cut(units []int32, mostTrades int) {
	c, current, filled := newSlicer(s, units), int32(0), 0
	for _, number := range units {
		for s.spend(1); s.isLeft[number]; {
			if !c.cutPiece(number, mostTrades) {
				c.giveUp()
				continue
			}
			if filled += c.trades; filled > s.Slice && filled > c.trades {
				current, filled = current+1, c.trades
			}
			for _, placed := range c.piece {
				s.sliceOf[placed] = current
			}
		}
	}
}

// settles reports whether a unit is in the set. One without legs always is.
func (s *set) settles(number int32) bool {
	return s.entries[number].settled != Size{} || s.isWhole(number)
}

func newSlicer(s *set, units []int32) *slicer {
	if s.tills == nil {
		s.tills, s.sliceOf, s.isLeft = make([]till, len(s.places)), make([]int32, len(s.entries)), make([]bool, len(s.entries))
	}
	c, counts := &slicer{set: s, units: units}, 0
	for _, number := range units {
		for _, m := range s.movesOf(number) {
			if s.spend(1); m.by > 0 {
				c.tills[m.at].count++
				counts++
			}
		}
	}
	room := make([]int32, counts)
	for _, number := range units {
		for _, m := range s.movesOf(number) {
			if till := &c.tills[m.at]; !till.isKnown {
				till.balance, till.credits, room, till.isKnown = sumOf(s.Positions[m.at].Held), room[:0:till.count], room[till.count:], true
			}
		}
		c.listCredits(number)
	}
	return c
}

// listCredits has a unit left for a later piece.
func (c *slicer) listCredits(number int32) {
	c.isLeft[number] = true
	for _, m := range c.movesOf(number) {
		if c.spend(2); m.of(c.entries[number].settled) > 0 {
			c.tills[m.at].credits = append(c.tills[m.at].credits, number)
		}
	}
}

// cutPiece makes the piece that starts with a unit. It stops and reports false once that has too many trades.
func (c *slicer) cutPiece(first int32, mostTrades int) bool {
	c.piece, c.short, c.trades = c.piece[:0], c.short[:0], 0
	c.place(first)
	for i := 0; i < len(c.short); i++ {
		for at := c.short[i]; c.tills[at].balance.isNegative(); {
			if c.place(c.bestCredit(at)); c.trades > mostTrades {
				return false
			}
		}
	}
	return true
}

func (c *slicer) place(number int32) {
	e := &c.entries[number]
	c.isLeft[number], c.piece, c.trades = false, append(c.piece, number), c.trades+int(e.trades)
	for _, m := range c.movesOf(number) {
		c.spend(2)
		balance := &c.tills[m.at].balance
		if *balance = balance.plus(m.of(e.settled)); m.by < 0 && balance.isNegative() {
			c.short = append(c.short, m.at)
		}
	}
}

// bestCredit compares a few of the credits to an overdrawn position, and returns the one that leaves the fewest overdrawn.
func (c *slicer) bestCredit(at int32) int32 {
	best, least, till := int32(none), 0, &c.tills[at]
	for tried := 0; tried < min(len(till.credits), compared) && (best == none || least > 0); {
		some := c.someCredits(till)
		if tried += len(some); len(till.credits) == 1 && len(some) == 1 {
			return some[0]
		}
		for _, number := range some {
			if short := c.shortAfter(number, at); best == none || short < least {
				best, least = number, short
			}
		}
	}
	return best
}

// someCredits returns a few that stand together, and has their memory fetched together. It forgets those that are in a piece.
func (c *slicer) someCredits(of *till) []int32 {
	const atOnce = 6
	first := c.draw(max(len(of.credits)-atOnce, 0) + 1)
	end := first
	for end < min(first+atOnce, len(of.credits)) {
		if c.spend(1); c.isLeft[of.credits[end]] {
			prefetch.Start(&c.entries[of.credits[end]])
			end++
		} else {
			of.credits[end], of.credits = of.credits[len(of.credits)-1], of.credits[:len(of.credits)-1]
		}
	}
	some := of.credits[first:end]
	for _, number := range some {
		prefetch.Slice(c.movesOf(number))
	}
	for _, number := range some {
		for _, m := range c.movesOf(number) {
			if m.by < 0 && !m.isCash {
				prefetch.Start(&c.tills[m.at])
			}
		}
	}
	return some
}

// shortAfter counts how many more positions a unit would leave overdrawn, if it is placed for the sake of one.
func (c *slicer) shortAfter(number, at int32) (short int) {
	for _, m := range c.movesOf(number) {
		if c.spend(2); (m.by < 0 || m.at == at) && c.tills[m.at].balance.plus(m.of(c.entries[number].settled)).isNegative() {
			short++
		}
	}
	return short
}

// giveUp takes the piece in hand apart, and drops its second half from the set, with all that needs those. The first half may
// be trades that only happened to draw on the circle.
func (c *slicer) giveUp() {
	for _, number := range c.piece {
		c.listCredits(number)
		for _, m := range c.movesOf(number) {
			c.tills[m.at].balance = c.tills[m.at].balance.plus(-m.of(c.entries[number].settled))
		}
	}
	var left []int32
	for _, number := range c.units {
		if c.spend(1); c.isLeft[number] {
			left = append(left, number)
		}
	}
	c.reopen(left)
	for _, number := range c.piece[len(c.piece)/2:] {
		c.drop(number)
	}
	c.start(nil)
	for _, number := range left {
		c.spend(1)
		c.isLeft[number] = c.settles(number)
	}
}
