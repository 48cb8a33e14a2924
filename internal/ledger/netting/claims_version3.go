package netting

import (
	"math"
	"math/bits"
	"slices"
)

// Only protocol versions 2 and 3 have claims, and hold trades back for them.

// isNeedless reports whether a candidate is an exact claim whose trade is in the set, or that no set could cover.
func (s *solver) isNeedless(number int32) bool {
	claim := &s.candidates[number]
	for leg := range claim.moving {
		if claim.Exact && s.best[leg.From] < leg.Quantity {
			return true
		}
	}
	return claim.PartOf != 0 && s.taken[claim.PartOf-1]
}

// priceOf returns the share of the cash that goes with some of the securities, rounded up.
func (s Size) priceOf(securities int64) int64 {
	high, low := bits.Mul64(uint64(s.Cash), uint64(min(securities, s.Securities)))
	price, rest := bits.Div64(high, low, uint64(s.Securities))
	return int64(price + min(rest, 1))
}

// share lets a claim for one trade's part count on what earlier claims keep in its positions, and returns how much that is.
// A claim is only the most that its trades might use. Say that one keeps all of a seller's 140 bonds and uses 100. If a
// second found no room for that reason, nothing would keep its buyer's cash for the other 40.
func (s *solver) share(number int32) (shared Size) {
	if claim := &s.candidates[number]; !claim.Exact && claim.Whole != (Size{}) {
		shared = Size{s.claimed[claim.Securities.From], s.claimed[claim.Cash.From]}
		s.resize(&claim.Securities, max(claim.Securities.Quantity-shared.Securities, 0))
		s.resize(&claim.Cash, max(claim.Cash.Quantity-shared.Cash, 0))
	}
	return shared
}

// resize changes a leg of a claim that is not in the set.
func (s *solver) resize(leg *Leg, quantity int64) { s.best[leg.To], leg.Quantity = quantity, quantity }

// enlarge lets a claim that is in the set grow, since the trades that it stands for may need more. A claim for one
// trade's part takes no more than that part could use, or it would put off payments that the buyer can well afford.
func (s *solver) enlarge(number int32, shared Size) {
	switch claim := &s.candidates[number]; {
	case claim.Standing != Claim, claim.Exact && claim.Whole == Size{}:
	case claim.Whole == Size{}:
		s.enlargeLeg(number, &claim.Cash, math.MaxInt64)
	default:
		s.enlargeLeg(number, &claim.Securities, claim.Whole.Securities)
		s.enlargeLeg(number, &claim.Cash, claim.Whole.priceOf(claim.Securities.Quantity+shared.Securities))
	}
}

// enlargeLeg makes one leg of a claim as large as it can be, up to a limit.
func (s *solver) enlargeLeg(number int32, leg *Leg, limit int64) {
	for found := true; found && leg.Quantity < limit; {
		s.flip(number)
		has := min(s.net[leg.From], limit)
		if found = has < min(s.best[leg.From], limit); found {
			s.resize(leg, has+1)
			found = s.makeRoomFor(number)
		}
		if !found {
			s.resize(leg, has)
			s.flip(number)
		}
	}
}

// mostGroups bounds the work of holdBack. Beyond that many members, some share a turn.
const mostGroups = 256

// holdBack sees to the trades with priority that the search could not decide on. It takes one member's at a time, so
// that no other member's can stand between a trade and its cash. It ends all searching, since it doesn't keep best.
func (s *solver) holdBack(undecided []int32) {
	var groups [mostGroups][]int32
	turns := map[uint32]int{}
	for _, number := range undecided {
		candidate := &s.candidates[number]
		if _, known := turns[candidate.Member]; !known {
			turns[candidate.Member] = len(turns) % mostGroups
		}
		if turn := turns[candidate.Member]; !s.taken[number] || candidate.Standing == Claim {
			groups[turn] = append(groups[turn], number)
		}
	}
	for _, group := range groups {
		if len(group) > 0 {
			s.holdBackFor(group)
		}
	}
}

// holdBackFor never runs out of steps, since it goes through the set only twice. It first finds the part that can settle without
// a rival of any of some trades. If that part leaves enough for one of them, then that one's rivals are put off, and it
// settles by a retry.
func (s *solver) holdBackFor(numbers []int32) {
	sure := s.withoutRivalsOf(numbers, make([]bool, len(s.taken)))
	covered := slices.DeleteFunc(numbers, func(number int32) bool { return !s.isCovered(number, sure) })
	if len(covered) > 0 {
		rest := s.withoutRivalsOf(covered, sure.taken)
		s.taken, s.net, s.claimed = rest.taken, rest.net, rest.claimed
	}
}

// isCovered reports whether a part of the set has a candidate, or leaves enough for it.
func (s *solver) isCovered(number int32, by *thinning) bool {
	for leg := range s.candidates[number].moving {
		if !by.taken[number] && by.net[leg.From] < leg.Quantity {
			return false
		}
	}
	// A claim for a part may have shrunk by what earlier claims keep. If those are gone, it would hold its rivals back in vain.
	if asked := &s.asked[number]; asked.Whole != (Size{}) {
		for _, leg := range asked.legs() {
			if by.net[leg.From]+by.claimed[leg.From] < leg.Quantity {
				return false
			}
		}
	}
	return true
}

// stepsPerDrop is how many steps of a search take as long as one drop of a thinning.
const stepsPerDrop = 8

// A thinning is a copy of a solver's set, from which trades are only ever dropped.
type thinning struct {
	candidates   []Candidate
	debits       [][]int32
	taken, kept  []bool
	net, claimed []int64
	// passed counts the debits of each position that have been looked at, from the last.
	passed  []int32
	dropped []int32
}

// withoutRivalsOf drops some trades' rivals, and then the last debit of any overdrawn position, until there is none. It
// never drops what is kept, which must be a part of the set that can settle.
func (s *solver) withoutRivalsOf(numbers []int32, kept []bool) *thinning {
	t := &thinning{candidates: s.candidates, debits: s.debits, taken: slices.Clone(s.taken), kept: kept,
		net: slices.Clone(s.net), claimed: slices.Clone(s.claimed), passed: make([]int32, len(s.net))}
	for _, number := range numbers {
		t.dropRivals(number)
	}
	for next := 0; next < len(t.dropped); next++ {
		number := t.dropped[next]
		if s.protected[number] {
			t.dropRivals(number)
		}
		for leg := range s.candidates[number].moving {
			for t.net[leg.To] < 0 {
				t.dropLastDebit(leg.To)
			}
		}
	}
	s.spent += stepsPerDrop*len(t.dropped) + len(t.net)/4
	return t
}

// lastDebit returns the last of a position's debits that has yet to be looked at, or none.
func (t *thinning) lastDebit(position int32) int32 {
	if left := len(t.debits[position]) - int(t.passed[position]); left > 0 {
		return t.debits[position][left-1]
	}
	return none
}

func (t *thinning) dropRivals(number int32) {
	for leg := range t.candidates[number].moving {
		for t.lastDebit(leg.From) > number {
			t.dropLastDebit(leg.From)
		}
	}
}

func (t *thinning) dropLastDebit(position int32) {
	last := t.lastDebit(position)
	t.passed[position]++
	if t.taken[last] && !t.kept[last] {
		t.taken[last], t.dropped = false, append(t.dropped, last)
		if t.candidates[last].book(t.net, false); t.candidates[last].Standing == Claim {
			t.candidates[last].book(t.claimed, true)
		}
	}
}
