package netting

import "slices"

// A set is how much of each unit settles, and what that leaves in each position. It knows who takes from a position by rank,
// so it can tell what a unit's juniors have taken, and which of them should give way.
type set struct {
	*table
	// settled is what each unit settles. Of that, kept is what earlier passes have decided, which is never given up.
	settled, kept []Size
	net           []sum

	// A position's tiers are those from its firstTier to the next position's, the most senior first.
	tiers     []tier
	firstTier []int32
	// debits says, for each move that is one, where it stands.
	debits []debit
	takers []taker

	// overdrawn lists the positions that may be, and trail the changes since the last call of takeTrail.
	overdrawn []int32
	trail     []change
	cursor    int
}

// A tier is the units of one rank that debit one position.
type tier struct {
	// taken is what they take beyond what is kept. Those that take any are the count of takers from first on, in no order.
	taken        sum
	first, count int32
	rank         uint32
}

type (
	debit  struct{ tier, taker int32 }
	taker  struct{ unit, move int32 }
	change struct {
		unit int32
		was  Size
	}
)

// newSet returns the empty set.
func newSet(t *table) *set {
	s := &set{table: t, settled: make([]Size, len(t.Units)), kept: make([]Size, len(t.Units)), net: make([]sum, len(t.Positions)),
		firstTier: make([]int32, len(t.Positions)+1), debits: make([]debit, len(t.moves))}
	counts, lastRank := make([]int32, len(t.Positions)), make([]uint32, len(t.Positions))
	s.eachDebit(func(rank uint32, index, at int32) {
		if counts[at] == 0 || lastRank[at] != rank {
			counts[at], lastRank[at] = counts[at]+1, rank
		}
		s.debits[index].tier = counts[at] - 1
	})
	for at, position := range t.Positions {
		s.spend(1)
		s.net[at], s.firstTier[at+1] = sumOf(position.Held), s.firstTier[at]+counts[at]
	}
	s.tiers = make([]tier, s.firstTier[len(t.Positions)])
	s.eachDebit(func(rank uint32, index, at int32) {
		s.debits[index].tier += s.firstTier[at]
		tier := &s.tiers[s.debits[index].tier]
		tier.rank, tier.count = rank, tier.count+1
	})
	room := int32(0)
	for i, tier := range s.tiers {
		s.tiers[i].first, s.tiers[i].count, room = room, 0, room+tier.count
	}
	s.takers = make([]taker, room)
	return s
}

func (s *set) eachDebit(visit func(rank uint32, index, at int32)) {
	for _, number := range s.open {
		s.spend(len(s.movesOf(number)))
		for i, m := range s.movesOf(number) {
			if m.by < 0 {
				visit(s.Units[number].Rank, s.first[number]+int32(i), m.at)
			}
		}
	}
}

func (s *set) isWhole(number int32) bool { return s.settled[number] == s.Units[number].whole() }

// resize changes how much of a unit settles. That may overdraw positions.
func (s *set) resize(number int32, size Size) {
	was, kept, moves := s.settled[number], s.kept[number], s.movesOf(number)
	s.spend(1 + 2*len(moves))
	s.settled[number], s.trail = size, append(s.trail, change{number, was})
	for i := range moves {
		m := &moves[i]
		before, after, wasCovered := m.of(was), m.of(size), !s.net[m.at].isNegative()
		if s.net[m.at] = s.net[m.at].plus(after - before); wasCovered && s.net[m.at].isNegative() {
			s.overdrawn = append(s.overdrawn, m.at)
		}
		if m.by < 0 {
			s.file(taker{number, s.first[number] + int32(i)}, m.of(kept)-before, m.of(kept)-after)
		}
	}
}

// file notes in its tier that a debit takes another quantity than before.
func (s *set) file(who taker, before, after int64) {
	debit := &s.debits[who.move]
	tier := &s.tiers[debit.tier]
	switch tier.taken = tier.taken.plus(after - before); {
	case before == 0 && after != 0:
		debit.taker, tier.count = tier.first+tier.count, tier.count+1
		s.takers[debit.taker] = who
	case before != 0 && after == 0:
		tier.count--
		last := s.takers[tier.first+tier.count]
		s.takers[debit.taker], s.debits[last.move].taker = last, debit.taker
	}
}

func (s *set) drop(number int32) { s.resize(number, s.kept[number]) }

// takeTrail returns the changes that can no longer be undone. They are valid until the next one.
func (s *set) takeTrail() (trail []change) {
	trail, s.trail = s.trail, s.trail[:0]
	return trail
}

func (s *set) undo() { s.undoFrom(0) }

// undoFrom undoes all but the first changes of the trail.
func (s *set) undoFrom(first int) {
	for _, change := range slices.Backward(s.trail[first:]) {
		s.resize(change.unit, change.was)
	}
	s.trail, s.overdrawn = s.trail[:first], s.overdrawn[:0]
}

// keep makes final what some units settle, and frees the others. It returns for how many that is a change.
func (s *set) keep(isFinal func(number int32) bool) (changed int) {
	for _, number := range s.open {
		kept := Size{}
		if isFinal(number) {
			kept = s.settled[number]
		}
		if s.keepOne(number, kept) {
			changed++
		}
	}
	return changed
}

// keepOne makes so much of a unit final, and reports whether that is a change.
func (s *set) keepOne(number int32, kept Size) bool {
	if s.spend(1); kept == s.kept[number] {
		return false
	}
	for i, m := range s.movesOf(number) {
		if s.spend(1); m.by < 0 {
			s.file(taker{number, s.first[number] + int32(i)}, m.of(s.kept[number])-m.of(s.settled[number]), m.of(kept)-m.of(s.settled[number]))
		}
	}
	s.kept[number] = kept
	return true
}

// juniorsTake returns what the units below a rank take from a position.
func (s *set) juniorsTake(at int32, rank uint32) (taken sum) {
	for i := s.firstTier[at+1] - 1; i >= s.firstTier[at] && s.tiers[i].rank > rank; i-- {
		s.spend(1)
		taken = taken.add(s.tiers[i].taken)
	}
	return taken
}

// lastTier returns the most junior tier that takes from a position, or nil.
func (s *set) lastTier(at int32) *tier {
	for i := s.firstTier[at+1] - 1; i >= s.firstTier[at]; i-- {
		if s.spend(1); s.tiers[i].count > 0 {
			return &s.tiers[i]
		}
	}
	return nil
}

// repair has each overdrawn position give up its most junior debits. It stops and reports false if mayDrop refuses one,
// or all are kept.
func (s *set) repair(mayDrop func(at int32, rank uint32) bool) bool {
	for i := 0; i < len(s.overdrawn); i++ {
		for at := s.overdrawn[i]; s.net[at].isNegative(); {
			tier := s.lastTier(at)
			if mayDrop != nil && (tier == nil || !mayDrop(at, tier.rank)) {
				return false
			}
			s.drop(s.cheapest(at, tier))
		}
	}
	s.overdrawn = s.overdrawn[:0]
	return true
}

// cheapest compares a few of a tier's units. Which of them goes makes no difference to the rules, but to drop just any passes
// a larger overdraft on, and empties the set.
func (s *set) cheapest(at int32, tier *tier) int32 {
	takers, best := s.takers[tier.first:][:tier.count], trial{trade: none}
	for range min(len(takers), candidates) {
		s.cursor++
		this := s.weigh(at, takers[s.cursor%len(takers)].unit)
		if best.trade == none || this.cheaperThan(best) || !best.cheaperThan(this) && this.trade > best.trade {
			best = this
		}
	}
	return best.trade
}

// weigh estimates a drop: the overdraft that it removes, against the value that goes and the overdraft of cash that it passes on.
// To count onward sales too saves a third of the steps, but settles less of every rank (journal/checked-netting.md).
func (s *set) weigh(at, number int32) trial {
	u, size, kept, moves := &s.Units[number], s.settled[number], s.kept[number], s.movesOf(number)
	s.spend(1 + len(moves))
	this := trial{trade: number, loss: min(size.Cash-kept.Cash, maxValue) + 1}
	for i := range moves {
		m := &moves[i]
		by, net := m.of(size)-m.of(kept), s.net[m.at].clamped()
		if m.at == at {
			this.relief = min(-by, -net)
		} else if by > max(net, 0) && (!u.Securities.moves() || m.at != u.Securities.To) {
			this.loss += min(by-max(net, 0), maxValue)
		}
	}
	return this
}
