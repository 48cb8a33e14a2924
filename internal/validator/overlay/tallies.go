package overlay

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// tallies are all that a relay keeps, and who has a part in each.
type tallies struct {
	all         []*tally
	byStatement map[chain.Statement]*tally
	// touched lists the tallies that each peer has contributed to, oldest first.
	touched map[stake.Index][]*tally
}

func newTallies() tallies {
	return tallies{byStatement: map[chain.Statement]*tally{}, touched: map[stake.Index][]*tally{}}
}

func (s *tallies) add(t *tally) { s.all, s.byStatement[t.statement] = append(s.all, t), t }

func (s *tallies) ballotsFrom(source stake.Index) (count int) {
	for _, t := range s.touched[source] {
		count += len(t.SentBy(source))
	}
	return count
}

// withdraw removes a peer's parts from some tallies, and drops the tallies that are then empty.
func (s *tallies) withdraw(source stake.Index, from ...*tally) {
	for _, t := range from {
		t.Remove(source)
		s.touched[source] = without(s.touched[source], t)
		if t.IsEmpty() {
			delete(s.byStatement, t.statement)
			s.all = without(s.all, t)
		}
	}
}

func without(list []*tally, t *tally) []*tally {
	place := slices.Index(list, t)
	return slices.Delete(list, place, place+1)
}

func (s *tallies) drop(drop func(*tally) bool) {
	for _, t := range s.all {
		if drop(t) {
			delete(s.byStatement, t.statement)
		}
	}
	s.all = slices.DeleteFunc(s.all, drop)
	for source, touched := range s.touched {
		s.touched[source] = slices.DeleteFunc(touched, drop)
	}
}
