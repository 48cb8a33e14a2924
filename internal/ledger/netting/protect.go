package netting

import (
	"math"
	"slices"
)

// protect goes through the trades with priority, in order. If the set passes one over, it searches for a set that has
// that trade. Unless it finds none, the trade is protected from then on. A later search may still drop it, but only
// together with its rivals: A's urgent payment must not get B's ordinary payment to A ahead of B's own urgent one.
//
// It returns the trades whose search ran out of steps, and whether any other changed the set.
func (s *solver) protect() (undecided []int32, changed bool) {
	var urgent []int32
	for number, candidate := range s.candidates {
		if s.spend(3); candidate.Standing != Ordinary && s.isListed(int32(number)) {
			urgent = append(urgent, int32(number))
		}
	}
	s.inShares(urgent, s.effort.Priority, func(number int32) {
		if s.isNeedless(number) {
			return
		}
		if s.taken[number] || !s.mayHaveRival(number) {
			s.protected[number] = true
			return
		}
		asked, shared := s.candidates[number].Trade, s.share(number)
		if s.protected[number] = s.makeRoomFor(number); s.protected[number] {
			changed = true
			s.enlarge(number, shared)
		} else if shared != (Size{}) {
			s.resize(&s.candidates[number].Securities, asked.Securities.Quantity)
			s.resize(&s.candidates[number].Cash, asked.Cash.Quantity)
		}
		// Among thousands of older trades most searches run out, and to hold all their rivals back would halve the set.
		if candidate := &s.candidates[number]; s.exhausted() && candidate.Standing != Older && !candidate.Exact {
			undecided = append(undecided, number)
		}
	})
	return undecided, changed
}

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

// isListed reports whether a candidate is within reach.
func (s *solver) isListed(number int32) (listed bool) {
	for leg := range s.candidates[number].moving {
		_, listed = slices.BinarySearch(s.debits[leg.From], number)
	}
	return listed
}

// mayHaveRival reports whether the set has a rival of a trade, or the steps ran out in looking for one.
func (s *solver) mayHaveRival(number int32) bool {
	for leg := range s.candidates[number].moving {
		for _, rival := range slices.Backward(s.debits[leg.From]) {
			if rival == number {
				break
			}
			if s.steps--; s.taken[rival] || s.exhausted() {
				return true
			}
		}
	}
	return false
}

// makeRoomFor searches for a set that has a trade. It spends up to half of its steps on those that keep every protected
// trade too. But any member can lead a search into its own puzzle, by a payment that it can't quite cover. So the last
// eighth of the steps is kept for searches that try only a few trades of each other member.
func (s *solver) makeRoomFor(number int32) bool {
	defer s.unfix()
	half, eighth := s.steps/2, s.steps/8
	if s.search(number, half, true, nil) || s.search(number, eighth, false, nil) {
		return true
	}
	if s.steps > eighth {
		return false
	}
	for _, each := range [...]int{0, 8, 64} {
		if s.search(number, 0, true, &ration{s.candidates[number].Member, each, map[uint32]int{}}) {
			return true
		}
	}
	s.steps = 0 // Another set may have the trade.
	return false
}

// search is like include, but leaves some of the steps unspent, and sets the solver's sparing and ration meanwhile.
func (s *solver) search(number int32, reserve int, sparing bool, ration *ration) bool {
	s.steps, s.sparing, s.ration = s.steps-reserve, sparing, ration
	found := s.include(number)
	s.steps, s.sparing, s.ration = s.steps+reserve, false, nil
	return found
}

// A ration is how often a search may take or drop a trade of each member but its payer. If that is never, it may still
// drop them, since it can't otherwise drop a payment on which they depend.
type ration struct {
	payer uint32
	each  int
	spent map[uint32]int
}

// spend counts the taking or dropping of a member's trade, and reports whether it is allowed.
func (r *ration) spend(member uint32, take bool) bool {
	if r == nil || member == r.payer || r.each == 0 && !take {
		return true
	}
	r.spent[member]++
	return r.spent[member] <= r.each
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
