package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/invariant"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// laggingSums has a quantity for each position. Every trade that enters or ends changes several, and each change would wait for
// a miss of the cache, and in a large table for a walk of the page tables too. So changes are gathered, put in the order of
// their slots, and made while the next are gathered.
type laggingSums struct {
	// Nobody need hold what it instructs, so a sum takes two words. The high one is nearly always zero, and then takes no room.
	low, high hashtable.Table
	// ready has been made up to next.
	gathered, ready []addition
	next            int
	// isFilling says that nothing but changes come until endFilling. They are then made in bulk, and tell of no crossing.
	isFilling bool
}

type addition struct {
	position uint64
	quantity int64
}

// A crossing says that a position's sum has left zero, if change is 1, or has returned to that, if it is -1.
type crossing struct {
	position uint64
	change   int
}

const (
	// changesAhead is how long before its turn a change asks for its slot.
	changesAhead = 12
	// A table gathers one change for keysPerChange of its keys, which is several for each page.
	keysPerChange = 32
	// leastSorted is how many it takes for sorting to pay.
	leastSorted = 1024
)

// add adds a quantity, which a position could hold, if change is 1, and takes it off if change is -1. It may make an earlier change.
func (s *laggingSums) add(position, quantity uint64, change int) (earlier crossing) {
	if invariant.Enabled {
		invariant.Check(quantity <= state.MaxPosition, "%d is added to a sum", quantity)
	}
	if s.isFilling {
		if len(s.gathered) == hashtable.MostAdded {
			s.makeGathered()
		}
		s.gathered = append(s.gathered, addition{position, int64(quantity) * int64(change)})
		return crossing{}
	}
	if s.next < len(s.ready) || len(s.gathered) >= s.gatheredAtOnce() {
		earlier = s.makeNext()
	}
	if s.gathered = append(s.gathered, addition{position, int64(quantity) * int64(change)}); len(s.gathered) <= changesAhead {
		s.low.Prefetch(position)
	}
	return earlier
}

// beginFilling takes empty sums, and about how many positions they will have.
func (s *laggingSums) beginFilling(positions int) {
	if s.isFilling = true; positions > 0 {
		s.low.Reserve(positions)
	}
}

func (s *laggingSums) endFilling() {
	if s.isFilling = false; len(s.gathered) > 0 {
		s.makeGathered()
	}
}

func (s *laggingSums) makeGathered() {
	var positions, before [hashtable.MostAdded]uint64
	for i, each := range s.gathered {
		positions[i], before[i] = each.position, uint64(each.quantity)
	}
	hashtable.AddAll(&s.low, positions[:len(s.gathered)], before[:len(s.gathered)])
	for i, each := range s.gathered {
		if carried := (state.Supply{Low: before[i]}).ChangedBy(each.quantity).High; carried != 0 {
			hashtable.Add(&s.high, each.position, carried)
		}
	}
	s.gathered = s.gathered[:0]
}

// positions yields those whose sums are not zero, without the changes that have yet to be made.
func (s *laggingSums) positions(yield func(uint64) bool) {
	for position := range s.low.All() {
		if !yield(position) {
			return
		}
	}
	for position := range s.high.All() {
		if s.low.Get(position) == 0 && !yield(position) {
			return
		}
	}
}

func (s *laggingSums) gatheredAtOnce() int {
	if count := s.low.Len() / keysPerChange; count >= leastSorted {
		return count
	}
	return changesAhead
}

func (s *laggingSums) lags() bool { return s.next < len(s.ready) || len(s.gathered) > 0 }

// makeNext returns zero unless the change crosses.
func (s *laggingSums) makeNext() crossing {
	if s.next == len(s.ready) {
		s.makeReady()
	}
	if ahead := s.next + changesAhead; ahead < len(s.ready) {
		s.low.Prefetch(s.ready[ahead].position)
	}
	next := s.ready[s.next]
	s.next++
	before := state.Supply{High: s.high.Get(next.position), Low: hashtable.Add(&s.low, next.position, uint64(next.quantity))}
	after := before.ChangedBy(next.quantity)
	if after.High != before.High {
		s.high.Set(next.position, after.High)
	}
	switch zero := (state.Supply{}); {
	case before == zero && after != zero:
		return crossing{next.position, 1}
	case before != zero && after == zero:
		return crossing{next.position, -1}
	}
	return crossing{}
}

func (s *laggingSums) makeReady() {
	spare := s.ready[:0]
	if cap(spare) > 4*s.gatheredAtOnce() {
		spare = nil
	}
	if s.next = 0; len(s.gathered) < leastSorted {
		s.ready, s.gathered = s.gathered, spare
		return
	}
	const parts = 1 << 10
	var next [parts]uint32
	for _, each := range s.gathered {
		next[hashtable.Scramble(each.position)/(1<<64/parts)]++
	}
	var sum uint32
	for part, count := range &next {
		next[part], sum = sum, sum+count
	}
	s.ready = slices.Grow(spare, len(s.gathered))[:len(s.gathered)]
	for _, each := range s.gathered {
		place := &next[hashtable.Scramble(each.position)/(1<<64/parts)]
		s.ready[*place] = each
		*place++
	}
	s.gathered = s.gathered[:0]
}

// lagged returns a sum without the changes that have yet to be made.
func (s *laggingSums) lagged(position uint64) state.Supply {
	return state.Supply{High: s.high.Get(position), Low: s.low.Get(position)}
}

func (s *laggingSums) words() int { return s.low.Len() + s.high.Len() }

// sums make all their changes before they answer.
type sums struct{ laggingSums }

// offset is add for a change that is likely to take back one of the last few. Neither is made then.
func (s *sums) offset(position, quantity uint64, change int) {
	const mostLegs = 4 // Those of a trade's two versions.
	opposite, last := addition{position, -int64(quantity) * int64(change)}, len(s.gathered)-1
	for at := last; at > max(last-mostLegs, -1); at-- {
		if s.gathered[at] == opposite {
			s.gathered[at], s.gathered = s.gathered[last], s.gathered[:last]
			return
		}
	}
	s.add(position, quantity, change)
}

func (s *sums) catchUp() {
	for s.lags() {
		s.makeNext()
	}
}

func (s *sums) Get(position uint64) state.Supply {
	s.catchUp()
	return s.lagged(position)
}

// Len is zero only if all sums are.
func (s *sums) Len() int {
	s.catchUp()
	return s.words()
}
