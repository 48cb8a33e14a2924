package netting

import "slices"

// A set is how much of each unit settles, and what that leaves in each position. It knows who of its open units takes from a
// position by rank, so it can tell what a unit's juniors have taken, and which of them should give way.
type set struct {
	*table
	tiers  []tier
	takers []taker
	// value is what the set is worth. Only differences count, so it may wrap round.
	value int64

	// overdrawn lists the positions that may be, and trail the changes since the last call of takeTrail.
	overdrawn overdrafts
	trail     []change
	// cursor picks the units that are compared, and isHasty has a repair compare next to none. ignoresRank has it
	// compare those of every tier.
	cursor               uint32
	isHasty, ignoresRank bool

	// These are the slicer's, for each position and unit.
	tills   []till
	sliceOf []int32
	isLeft  []bool
}

// A tier is the open units of one rank that debit one position.
type tier struct {
	// taken is what they take beyond what is kept. They are the takers from first to end, and count that take any come first.
	taken             sum
	first, count, end int32
	rank              uint32
	// senior is the position's next tier, or none.
	at, senior int32
	// sleepers and watchers are a worklist's. isBarred is a check's.
	sleepers, watchers heapTop
	isBarred           bool
}

type (
	taker  struct{ unit, move int32 }
	change struct {
		unit int32
		was  Size
	}
)

// index makes some units the open ones. They must be in order.
func (s *set) index(units []int32) {
	for i := range s.tiers {
		s.spend(1)
		at := &s.places[s.tiers[i].at]
		*at = place{net: at.net, lastTier: none}
	}
	s.open, s.tiers = units, slices.Grow(s.tiers[:0], 3*len(units)/2)
	for _, number := range units {
		rank, moves := s.entries[number].rank, s.movesOf(number)
		s.spend(1 + len(moves))
		for i := range moves {
			if m := &moves[i]; m.by < 0 {
				at := &s.places[m.at]
				if at.lastTier == none || s.tiers[at.lastTier].rank != rank {
					s.tiers = append(s.tiers, tier{rank: rank, at: m.at, senior: at.lastTier})
					at.lastTier = int32(len(s.tiers) - 1)
				}
				m.tier, m.taker = at.lastTier, s.tiers[at.lastTier].end
				s.tiers[m.tier].end++
			}
		}
	}
	room := int32(0)
	for i := range s.tiers {
		s.spend(1)
		s.tiers[i].first, s.tiers[i].end, room = room, room+s.tiers[i].end, room+s.tiers[i].end
	}
	s.takers = slices.Grow(s.takers[:0], int(room))[:room]
	for _, number := range units {
		e, moves := &s.entries[number], s.movesOf(number)
		s.spend(1 + len(moves))
		for i := range moves {
			if m := &moves[i]; m.by < 0 {
				m.taker += s.tiers[m.tier].first
				s.takers[m.taker] = taker{number, e.first + int32(i)}
				s.file(m, 0, m.of(e.kept)-m.of(e.settled))
			}
		}
	}
}

func (s *set) isWhole(number int32) bool { return s.entries[number].settled == s.entries[number].whole }

func valueOf(size Size) int64 {
	if size == (Size{}) {
		return 0
	}
	return min(size.Cash, maxValue) + 1
}

// resize changes how much of an open unit settles. That may overdraw positions.
func (s *set) resize(number int32, size Size) {
	e, moves := &s.entries[number], s.movesOf(number)
	was := e.settled
	s.spend(1 + 2*len(moves))
	e.settled, s.trail, s.value = size, append(s.trail, change{number, was}), s.value+valueOf(size)-valueOf(was)
	for i := range moves {
		m := &moves[i]
		before, after := m.of(was), m.of(size)
		if s.add(m, after-before); m.by < 0 {
			s.file(m, m.of(e.kept)-before, m.of(e.kept)-after)
		}
	}
}

// add changes a move's position.
func (s *set) add(m *move, by int64) {
	net := &s.places[m.at].net
	wasCovered := !net.isNegative()
	if *net = net.plus(by); wasCovered && net.isNegative() {
		s.overdrawn.note(m.at, m.isCash)
	}
}

// file notes in its tier that a debit takes another quantity than before.
func (s *set) file(m *move, before, after int64) {
	tier := &s.tiers[m.tier]
	if tier.taken = tier.taken.plus(after - before); (before == 0) == (after == 0) {
		return
	}
	edge := tier.first + tier.count
	if after == 0 {
		edge--
	}
	tier.count += int32(signed(1, after != 0))
	s.takers[m.taker], s.takers[edge] = s.takers[edge], s.takers[m.taker]
	s.moves[s.takers[m.taker].move].taker, m.taker = m.taker, edge
}

func (s *set) drop(number int32) { s.resize(number, s.entries[number].kept) }

// takeTrail returns the changes that can no longer be undone. They are valid until the next one.
func (s *set) takeTrail() (trail []change) {
	trail, s.trail = s.trail, s.trail[:0]
	return trail
}

// undo takes back all but the first changes of the trail.
func (s *set) undo(first int) {
	for _, change := range slices.Backward(s.trail[first:]) {
		s.resize(change.unit, change.was)
	}
	s.trail, s.overdrawn = s.trail[:first], overdrafts{s.overdrawn.securities[:0], s.overdrawn.cash[:0]}
}

// keep makes final what the open units settle, and leaves open those that are not whole. It returns how many have gained.
func (s *set) keep() (gained int) {
	var left []int32
	for _, number := range s.open {
		e := &s.entries[number]
		if s.spend(1); e.kept != e.settled {
			e.kept, gained = e.settled, gained+1
		}
		if e.settled != e.whole {
			left = append(left, number)
		}
	}
	s.index(left)
	return gained
}

// reopen frees some units from what is kept of them, and makes them the open ones.
func (s *set) reopen(units []int32) {
	for _, number := range units {
		s.spend(1)
		s.entries[number].kept = Size{}
	}
	s.index(units)
}

// keepOne makes so much of an open unit final, and reports whether that is a change.
func (s *set) keepOne(number int32, kept Size) bool {
	e, moves := &s.entries[number], s.movesOf(number)
	if s.spend(1); kept == e.kept {
		return false
	}
	for i := range moves {
		if m := &moves[i]; m.by < 0 {
			s.spend(2)
			s.file(m, m.of(e.kept)-m.of(e.settled), m.of(kept)-m.of(e.settled))
		}
	}
	e.kept = kept
	return true
}

// juniorsTake returns what the units below a rank take from a position.
func (s *set) juniorsTake(at int32, rank uint32) (taken sum) {
	for i := s.places[at].lastTier; i != none && s.tiers[i].rank > rank; i = s.tiers[i].senior {
		s.spend(1)
		taken = taken.add(s.tiers[i].taken)
	}
	return taken
}

// juniorsTakeByRank returns that, then what they take without the best rank among them, and so on down to zero.
func (s *set) juniorsTakeByRank(at int32, rank uint32) []int64 {
	all, taken := []int64{0}, sum{}
	for i := s.places[at].lastTier; i != none && s.tiers[i].rank > rank; i = s.tiers[i].senior {
		s.spend(2)
		taken = taken.add(s.tiers[i].taken)
		all = append(all, taken.clamped())
	}
	slices.Reverse(all)
	return all
}
