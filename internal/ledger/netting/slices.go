package netting

// largestCircle is the most trades that are booked as one. It doesn't depend on the size of slices, so that decides nothing.
const largestCircle = 1 << 17

// A slicer cuts a set into pieces that can be booked one after another. A piece starts with one unit. While it overdraws a position,
// it takes another of the set's credits to that position. There always is one, since the whole set overdraws nothing. And whichever
// pieces have been booked, the rest still ends with the same balances. So slicing decides nothing.
type slicer struct {
	*set
	// balances are those after the pieces so far, the one in hand included. short lists the positions that it may overdraw.
	balances []sum
	short    []int32
	// credits lists, for each position, units of the set that credit it and may be in no piece yet.
	credits  [][]int32
	isPlaced []bool
	piece    []int32
	trades   int
}

// slice returns the set in slices. A circle of more than mostTrades trades would hold up a block for seconds, so it doesn't settle.
func (s *set) slice(mostTrades int) [][]Booking {
	var units []int32
	total := 0
	for _, number := range s.open {
		if s.spend(1); s.settles(number) {
			units, total = append(units, number), total+s.Units[number].trades()
		}
	}
	sliceOf := make([]int32, len(s.Units))
	if total > s.Slice {
		c, current, filled := newSlicer(s, units), int32(0), 0
		for _, number := range units {
			for s.spend(1); !c.isPlaced[number] && s.settles(number); {
				if !c.cutPiece(number, mostTrades) {
					c.giveUp()
					continue
				}
				if filled += c.trades; filled > s.Slice && filled > c.trades {
					current, filled = current+1, c.trades
				}
				for _, placed := range c.piece {
					sliceOf[placed] = current
				}
			}
		}
	}
	var slices [][]Booking
	for _, number := range units {
		if s.spend(2); !s.settles(number) {
			continue
		}
		for len(slices) <= int(sliceOf[number]) {
			slices = append(slices, nil)
		}
		slices[sliceOf[number]] = append(slices[sliceOf[number]], s.Units[number].booking(number, s.settled[number]))
	}
	return slices
}

// settles reports whether a unit is in the set. One without legs always is.
func (s *set) settles(number int32) bool { return s.settled[number] != Size{} || s.isWhole(number) }

func newSlicer(s *set, units []int32) *slicer {
	c := &slicer{set: s, balances: make([]sum, len(s.Positions)), credits: make([][]int32, len(s.Positions)), isPlaced: make([]bool, len(s.Units))}
	for at, position := range s.Positions {
		s.spend(1)
		c.balances[at] = sumOf(position.Held)
	}
	for _, number := range units {
		c.listCredits(number)
	}
	return c
}

func (c *slicer) listCredits(number int32) {
	for _, m := range c.movesOf(number) {
		if c.spend(2); m.of(c.settled[number]) > 0 {
			c.credits[m.at] = append(c.credits[m.at], number)
		}
	}
}

// cutPiece makes the piece that starts with a unit. It stops and reports false once that has too many trades.
func (c *slicer) cutPiece(first int32, mostTrades int) bool {
	c.piece, c.short, c.trades = c.piece[:0], c.short[:0], 0
	c.place(first)
	for i := 0; i < len(c.short); i++ {
		for at := c.short[i]; c.balances[at].isNegative(); {
			if c.place(c.bestCredit(at)); c.trades > mostTrades {
				return false
			}
		}
	}
	return true
}

func (c *slicer) place(number int32) {
	c.isPlaced[number], c.piece, c.trades = true, append(c.piece, number), c.trades+c.Units[number].trades()
	for _, m := range c.movesOf(number) {
		c.spend(2)
		if c.balances[m.at] = c.balances[m.at].plus(m.of(c.settled[number])); m.by < 0 && c.balances[m.at].isNegative() {
			c.short = append(c.short, m.at)
		}
	}
}

// bestCredit compares a few of the credits to an overdrawn position, and returns the one that leaves the fewest overdrawn.
func (c *slicer) bestCredit(at int32) int32 {
	best, least := int32(none), 0
	for tried := 0; tried < min(len(c.credits[at]), candidates) && (best == none || least > 0); {
		credits := c.credits[at]
		c.cursor++
		c.spend(2)
		i := c.cursor % len(credits)
		number := credits[i]
		if c.isPlaced[number] || !c.settles(number) {
			credits[i], c.credits[at] = credits[len(credits)-1], credits[:len(credits)-1]
			continue
		}
		tried++
		if short := c.shortAfter(number, at); best == none || short < least {
			best, least = number, short
		}
	}
	return best
}

// shortAfter counts how many more positions a unit would leave overdrawn, if it is placed for the sake of one.
func (c *slicer) shortAfter(number, at int32) (short int) {
	for _, m := range c.movesOf(number) {
		if c.spend(2); (m.by < 0 || m.at == at) && c.balances[m.at].plus(m.of(c.settled[number])).isNegative() {
			short++
		}
	}
	return short
}

// giveUp takes the piece in hand apart, and drops its second half from the set, with all that needs those. The first half may
// be trades that only happened to draw on the circle.
func (c *slicer) giveUp() {
	for _, number := range c.piece {
		c.isPlaced[number] = false
		c.listCredits(number)
		for _, m := range c.movesOf(number) {
			c.balances[m.at] = c.balances[m.at].plus(-m.of(c.settled[number]))
		}
	}
	c.keep(func(number int32) bool { return c.isPlaced[number] })
	for _, number := range c.piece[len(c.piece)/2:] {
		c.drop(number)
	}
	c.repair(nil)
	c.takeTrail()
}
