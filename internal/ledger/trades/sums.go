package trades

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// laggingSums has a quantity for each position. Every trade that enters or ends changes several, and each change would wait for
// a miss of the cache. So a change only asks for its memory, and is made some changes later.
type laggingSums struct {
	// Nobody need hold what it instructs, so a sum takes two words. The high one is nearly always zero, and then takes no room.
	low, high hashtable.Table
	// lagging has the changes that have yet to be made, from made up to asked.
	lagging     [16]addition
	made, asked uint
}

type addition struct {
	position, quantity uint64
	change             int
}

// A crossing says that a position's sum has left zero, if change is 1, or has returned to that, if it is -1.
type crossing struct {
	position uint64
	change   int
}

// add adds a quantity if change is 1, and takes it off if change is -1. It may make an earlier change.
func (s *laggingSums) add(position, quantity uint64, change int) (earlier crossing) {
	if s.asked-s.made == uint(len(s.lagging)) {
		earlier = s.makeNext()
	}
	s.lagging[s.asked%uint(len(s.lagging))], s.asked = addition{position, quantity, change}, s.asked+1
	s.low.Prefetch(position)
	return earlier
}

func (s *laggingSums) lags() bool { return s.made != s.asked }

// makeNext returns zero unless the change crosses.
func (s *laggingSums) makeNext() crossing {
	next := s.lagging[s.made%uint(len(s.lagging))]
	s.made++
	before := s.lagged(next.position)
	after := before.Plus(next.quantity)
	if next.change < 0 {
		after = before.Minus(next.quantity)
	}
	if s.low.Set(next.position, after.Low); after.High != before.High {
		s.high.Set(next.position, after.High)
	}
	if (before == state.Supply{}) == (after == state.Supply{}) {
		return crossing{}
	}
	return crossing{next.position, next.change}
}

// lagged returns a sum without the changes that have yet to be made.
func (s *laggingSums) lagged(position uint64) state.Supply {
	return state.Supply{High: s.high.Get(position), Low: s.low.Get(position)}
}

func (s *laggingSums) words() int { return s.low.Len() + s.high.Len() }

// sums make all their changes before they answer.
type sums struct{ laggingSums }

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
