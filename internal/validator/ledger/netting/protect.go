package netting

import "slices"

// protect goes through the trades with priority, in order. If the set passes one over, it searches for a set that has
// that trade. Unless it finds none, the trade is protected from then on. A later search may still drop it, but only
// together with its rivals: A's urgent payment must not get B's ordinary payment to A ahead of B's own urgent one.
//
// It returns the trades whose search ran out of steps, and whether any other changed the set.
func (s *solver) protect() (undecided []int32, changed bool) {
	var urgent []int32
	for number, candidate := range s.candidates {
		if candidate.Standing != Ordinary && s.isListed(int32(number)) {
			urgent = append(urgent, int32(number))
		}
	}
	s.inShares(urgent, prioritySteps, func(number int32) {
		if s.taken[number] || !s.mayHaveRival(number) {
			s.protected[number] = true
			return
		}
		if s.protected[number] = s.makeRoomFor(number); s.protected[number] {
			changed = true
			s.enlarge(number)
		}
		if s.exhausted() {
			undecided = append(undecided, number)
		}
	})
	return undecided, changed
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

// makeRoomFor searches for a set that has a trade. It spends up to half of its steps on those that keep every protected trade too.
func (s *solver) makeRoomFor(number int32) bool {
	defer s.unfix()
	reserve := s.steps / 2
	s.steps, s.sparing = s.steps-reserve, true
	found := s.include(number)
	s.steps, s.sparing = s.steps+reserve, false
	return found || s.include(number)
}

// enlarge makes a claim that is in the set as large as it can be, since the trades that it stands for may need more.
func (s *solver) enlarge(number int32) {
	leg := &s.candidates[number].Cash
	resize := func(quantity int64) {
		s.best[leg.To], leg.Quantity = quantity, quantity
	}
	for found := s.candidates[number].Standing == Claim; found; {
		s.flip(number)
		has := s.net[leg.From]
		if found = has < s.best[leg.From]; found {
			resize(has + 1)
			found = s.makeRoomFor(number)
		}
		if !found {
			resize(has)
			s.flip(number)
		}
	}
}

// holdBackFor returns the set to settle, given the trades with priority that the search could not decide on. It needs no
// steps, since it goes through the set only twice. It first finds the part that can settle without a rival of any of
// them. If that part leaves enough for one of them, then that one's rivals are put off, and it settles by a retry.
func (s *solver) holdBackFor(undecided []int32) []bool {
	undecided = slices.DeleteFunc(undecided, func(number int32) bool { return s.taken[number] && s.candidates[number].Standing != Claim })
	if len(undecided) == 0 {
		return s.taken
	}
	sure := s.withoutRivalsOf(undecided, make([]bool, len(s.taken)))
	covered := slices.DeleteFunc(undecided, func(number int32) bool {
		for leg := range s.candidates[number].moving {
			if !sure.taken[number] && sure.net[leg.From] < leg.Quantity {
				return true
			}
		}
		return false
	})
	return s.withoutRivalsOf(covered, sure.taken).taken
}

// A thinning is a copy of a solver's set, from which trades are only ever dropped.
type thinning struct {
	candidates  []Candidate
	taken, kept []bool
	net         []int64
	// debits has those of each position's debits that have yet to be reached, from the last.
	debits  [][]int32
	dropped []int32
}

// withoutRivalsOf drops some trades' rivals, and then the last debit of any overdrawn position, until there is none. It
// never drops what is kept, which must be a part of the set that can settle.
func (s *solver) withoutRivalsOf(numbers []int32, kept []bool) *thinning {
	t := &thinning{candidates: s.candidates, taken: slices.Clone(s.taken), kept: kept, net: slices.Clone(s.net), debits: slices.Clone(s.debits)}
	for _, number := range numbers {
		t.dropRivals(number)
	}
	for ; len(t.dropped) > 0; t.dropped = t.dropped[1:] {
		number := t.dropped[0]
		if s.protected[number] {
			t.dropRivals(number)
		}
		for leg := range s.candidates[number].moving {
			for t.net[leg.To] < 0 {
				t.dropLastDebit(leg.To)
			}
		}
	}
	return t
}

func (t *thinning) dropRivals(number int32) {
	for leg := range t.candidates[number].moving {
		for debits := &t.debits[leg.From]; len(*debits) > 0 && (*debits)[len(*debits)-1] > number; {
			t.dropLastDebit(leg.From)
		}
	}
}

func (t *thinning) dropLastDebit(position int32) {
	debits := t.debits[position]
	t.debits[position] = debits[:len(debits)-1]
	if last := debits[len(debits)-1]; t.taken[last] && !t.kept[last] {
		t.taken[last], t.dropped = false, append(t.dropped, last)
		t.candidates[last].book(t.net, false)
	}
}
