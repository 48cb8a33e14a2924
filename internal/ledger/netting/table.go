package netting

import (
	"math"
	"slices"
)

// A table has the moves of a problem's units, so that trades, parts and groups look alike. A decision waits mostly for memory,
// so all that it knows of a unit, a move or a position lies together.
type table struct {
	*Problem
	*meter
	entries []entry
	moves   []move
	places  []place
	// open lists the units that may settle, in order, and waiting the followers.
	open, waiting []int32
}

// An entry is a unit.
type entry struct {
	// settled is what it settles. Of that, kept is what earlier passes have decided, which is never given up.
	whole, settled, kept Size
	rank                 uint32
	// Its moves are so many from the first on.
	first         int32
	count, trades uint8
	member        uint16
	// hasParts says that its moves follow the quantities of its legs.
	hasParts bool
	// looks and isListed are for the pass in hand.
	looks    uint8
	isListed bool
}

// A move is what settling a whole unit does to one position. A group's legs are netted, so no unit has two for a position.
type move struct {
	by int64
	at int32
	// tier and taker say where a debit stands in the set.
	tier, taker      int32
	isCash, isScaled bool
}

// A place is a position.
type place struct {
	// net is what the set leaves in it.
	net sum
	// lastTier is the most junior of its tiers, or none.
	lastTier int32
	// isWatched says that units may sleep on it, and isStirred that it has changed since.
	isWatched, isStirred bool
}

// of returns the change that so much of the move's unit makes.
func (m *move) of(size Size) int64 {
	switch {
	case m.isScaled && m.isCash:
		return signed(size.Cash, m.by > 0)
	case m.isScaled:
		return signed(size.Securities, m.by > 0)
	case size == Size{}:
		return 0
	}
	return m.by
}

func newTable(problem *Problem, m *meter) *table {
	units := len(problem.Units)
	t := &table{Problem: problem, meter: m, entries: make([]entry, units), moves: make([]move, 0, 4*units),
		places: make([]place, len(problem.Positions)), open: make([]int32, 0, units)}
	for at, position := range problem.Positions {
		m.spend(1)
		t.places[at] = place{net: sumOf(position.Held), lastTier: none}
	}
	for number := range problem.Units {
		u, first := &problem.Units[number], len(t.moves)
		m.spend(8 + 2*len(u.Group)*len(u.Group))
		switch hasMoves := t.addMoves(u); {
		case hasMoves && u.isFollower():
			t.waiting = append(t.waiting, int32(number))
		case hasMoves:
			t.open = append(t.open, int32(number))
		}
		t.entries[number] = entry{whole: u.whole(), rank: u.Rank, first: int32(first), count: uint8(len(t.moves) - first),
			trades: uint8(u.trades()), member: uint16(u.Member), hasParts: u.hasParts()}
	}
	return t
}

func (t *table) movesOf(number int32) []move {
	e := &t.entries[number]
	return t.moves[e.first:][:e.count]
}

// addMoves reports false, and adds none, for a group whose net change is more than any position holds.
func (t *table) addMoves(u *Unit) bool {
	for i, leg := range u.legs() {
		if leg.moves() {
			t.moves = append(t.moves, move{by: -leg.Quantity, at: leg.From, isCash: i == 1, isScaled: u.hasParts()},
				move{by: leg.Quantity, at: leg.To, isCash: i == 1, isScaled: u.hasParts()})
		}
	}
	if u.Group == nil {
		return true
	}
	var moves []move
	var changes []sum
	add := func(at int32, by int64, isCash bool) {
		if i := slices.IndexFunc(moves, func(m move) bool { return m.at == at }); i >= 0 {
			changes[i] = changes[i].plus(by)
		} else {
			moves, changes = append(moves, move{at: at, isCash: isCash}), append(changes, sumOf(by))
		}
	}
	for _, trade := range u.Group {
		for i, leg := range trade.legs() {
			if leg.moves() {
				add(leg.From, -leg.Quantity, i == 1)
				add(leg.To, leg.Quantity, i == 1)
			}
		}
	}
	if slices.ContainsFunc(changes, func(change sum) bool { return change != sumOf(change.clamped()) }) {
		return false
	}
	for i, m := range moves {
		if m.by = changes[i].clamped(); m.by != 0 {
			t.moves = append(t.moves, m)
		}
	}
	return true
}

// least returns the smallest size in which a unit could settle, without its price.
func (t *table) least(number int32) Size {
	if e := &t.entries[number]; !e.hasParts {
		return e.whole
	}
	u := &t.Units[number]
	return Size{Securities: min(max(u.Parts.Least, 1), u.Securities.Quantity)}
}

// leaveOutHopeless leaves out the units that exceed all that a position could get, for as long as that finds many. Most of
// a deep book is so, and then costs the passes nothing.
func (t *table) leaveOutHopeless() {
	most := make([]sum, len(t.Positions))
	for at, position := range t.Positions {
		t.spend(1)
		most[at] = sumOf(position.Held)
	}
	bring := func(number int32, isAdded bool) {
		for _, m := range t.movesOf(number) {
			if t.spend(1); m.by > 0 {
				most[m.at] = most[m.at].plus(signed(m.by, isAdded))
			}
		}
	}
	for _, number := range t.open {
		bring(number, true)
	}
	for before := 2 * len(t.open); 128*len(t.open) < 127*before; {
		before = len(t.open)
		t.open = slices.DeleteFunc(t.open, func(number int32) bool {
			least := t.least(number)
			for _, m := range t.movesOf(number) {
				if t.spend(1); m.by < 0 && most[m.at].plus(m.of(least)).isNegative() {
					bring(number, false)
					return true
				}
			}
			return false
		})
	}
}

// leaveOutOverflows makes sure that no set takes a position beyond its most. None can, unless the positions of its asset hold more
// than that between them. Only then does the position take just the credits for which it has room, whatever it pays.
func (t *table) leaveOutOverflows() {
	all, least := sum{}, int64(math.MaxInt64)
	for _, position := range t.Positions {
		t.spend(1)
		all, least = all.plus(position.Held), min(least, position.Most)
	}
	if !all.exceeds(least) {
		return
	}
	totals, room := map[uint32]sum{}, make([]int64, len(t.Positions))
	for _, position := range t.Positions {
		t.spend(2)
		totals[position.Asset] = totals[position.Asset].plus(position.Held)
	}
	isAtRisk := make([]bool, len(t.Positions))
	for at, position := range t.Positions {
		t.spend(2)
		isAtRisk[at], room[at] = totals[position.Asset].exceeds(position.Most), position.Most-position.Held
	}
	t.open = t.fitting(t.open, func(at int32) *int64 { return &room[at] }, func(m move) int64 {
		if !isAtRisk[m.at] {
			return 0
		}
		return max(m.by, 0)
	})
}

// ordinaryLeg is so small that millions of them add up to less than a position can hold.
const ordinaryLeg = 1 << 40

// fitting returns those of some units whose moves have room in their positions. Units with only ordinary legs get theirs
// first, so that a few of absurd size can't crowd them out.
func (t *table) fitting(numbers []int32, room func(at int32) *int64, takes func(move) int64) (fit []int32) {
	fits := make([]bool, len(numbers))
	for _, largeOnes := range [...]bool{false, true} {
		for i, number := range numbers {
			moves := t.movesOf(number)
			t.spend(1 + len(moves))
			isLarge := slices.ContainsFunc(moves, func(m move) bool { return max(m.by, -m.by) > ordinaryLeg })
			if isLarge != largeOnes || slices.ContainsFunc(moves, func(m move) bool { return takes(m) > *room(m.at) }) {
				continue
			}
			fits[i] = true
			for _, m := range moves {
				*room(m.at) -= takes(m)
			}
		}
	}
	for i, number := range numbers {
		if fits[i] {
			fit = append(fit, number)
		}
	}
	return fit
}
