package netting

import "slices"

// A move is what settling a whole unit does to one position. A group's legs are netted, so no unit has two for a position.
type move struct {
	by int64
	at int32
	// leg is set if the unit allows parts, and the move then follows that leg's quantity.
	leg uint8
}

const (
	securitiesLeg = 1 + iota
	cashLeg
)

// of returns the change that so much of the move's unit makes.
func (m *move) of(size Size) int64 {
	switch {
	case m.leg == securitiesLeg:
		return signed(size.Securities, m.by > 0)
	case m.leg == cashLeg:
		return signed(size.Cash, m.by > 0)
	case size == Size{}:
		return 0
	}
	return m.by
}

// A table has the moves of a problem's units, so that trades, parts and groups look alike.
type table struct {
	*Problem
	*meter
	// A unit's moves are those from its first to the next unit's.
	moves []move
	first []int32
	// open lists the units that may settle, in order, and waiting the followers.
	open, waiting []int32
}

func newTable(problem *Problem, m *meter) *table {
	t := &table{Problem: problem, meter: m, moves: make([]move, 0, 4*len(problem.Units)), first: make([]int32, 1, len(problem.Units)+1)}
	for number := range problem.Units {
		m.spend(4 * problem.Units[number].trades() * problem.Units[number].trades())
		switch u := &problem.Units[number]; {
		case !t.addMoves(u):
		case u.isFollower():
			t.waiting = append(t.waiting, int32(number))
		default:
			t.open = append(t.open, int32(number))
		}
		t.first = append(t.first, int32(len(t.moves)))
	}
	if problem.Decided == nil {
		t.leaveOutHopeless()
		t.leaveOutOverflows()
	}
	return t
}

func (t *table) movesOf(number int32) []move { return t.moves[t.first[number]:t.first[number+1]] }

// addMoves reports false, and adds none, for a group whose net change is more than any position holds.
func (t *table) addMoves(u *Unit) bool {
	for i, leg := range u.legs() {
		follows := uint8(0)
		if u.Parts != nil {
			follows = securitiesLeg + uint8(i)
		}
		if leg.moves() {
			t.moves = append(t.moves, move{-leg.Quantity, leg.From, follows}, move{leg.Quantity, leg.To, follows})
		}
	}
	var positions []int32
	var changes []sum
	add := func(at int32, by int64) {
		if i := slices.Index(positions, at); i >= 0 {
			changes[i] = changes[i].plus(by)
		} else {
			positions, changes = append(positions, at), append(changes, sumOf(by))
		}
	}
	for i := range u.Group {
		for leg := range u.Group[i].moving {
			add(leg.From, -leg.Quantity)
			add(leg.To, leg.Quantity)
		}
	}
	if slices.ContainsFunc(changes, func(change sum) bool { return change != sumOf(change.clamped()) }) {
		return false
	}
	for i, change := range changes {
		if change != (sum{}) {
			t.moves = append(t.moves, move{by: change.clamped(), at: positions[i]})
		}
	}
	return true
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
			most[m.at] = most[m.at].plus(signed(max(m.by, 0), isAdded))
		}
	}
	for _, number := range t.open {
		t.spend(len(t.movesOf(number)))
		bring(number, true)
	}
	for before := 2 * len(t.open); 8*len(t.open) < 7*before; {
		before = len(t.open)
		t.open = slices.DeleteFunc(t.open, func(number int32) bool {
			u := &t.Units[number]
			t.spend(len(t.movesOf(number)))
			least := u.whole()
			if u.Parts != nil && u.Securities.moves() {
				least = Size{Securities: min(max(u.Parts.Least, 1), least.Securities)}
			}
			isHopeless := slices.ContainsFunc(t.movesOf(number), func(m move) bool { return most[m.at].plus(m.of(least)).isNegative() })
			if isHopeless {
				bring(number, false)
			}
			return isHopeless
		})
	}
}

// leaveOutOverflows makes sure that no set takes a position beyond its most. None can, unless the positions of its asset hold more
// than that between them. Only then does the position take just the credits for which it has room, whatever it pays.
func (t *table) leaveOutOverflows() {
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
	if slices.Contains(isAtRisk, true) {
		t.open = t.fitting(t.open, room, func(m move) int64 {
			if !isAtRisk[m.at] {
				return 0
			}
			return max(m.by, 0)
		})
	}
}

// ordinaryLeg is so small that millions of them add up to less than a position can hold.
const ordinaryLeg = 1 << 40

// fitting returns those of some units whose moves have room in their positions. Units with only ordinary legs get theirs
// first, so that a few of absurd size can't crowd them out.
func (t *table) fitting(numbers []int32, room []int64, takes func(move) int64) (fit []int32) {
	fits := make([]bool, len(numbers))
	for _, largeOnes := range [...]bool{false, true} {
		for i, number := range numbers {
			moves := t.movesOf(number)
			t.spend(1 + len(moves))
			isLarge := slices.ContainsFunc(moves, func(m move) bool { return max(m.by, -m.by) > ordinaryLeg })
			if isLarge != largeOnes || slices.ContainsFunc(moves, func(m move) bool { return takes(m) > room[m.at] }) {
				continue
			}
			fits[i] = true
			for _, m := range moves {
				room[m.at] -= takes(m)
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
