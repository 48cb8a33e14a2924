package mempool

import (
	"math"
	"time"
)

// Room goes to whoever asks first, a whole envelope at a time, so limits on what may wait are too coarse to share blocks
// by weight. A relay therefore remembers what it has lately taken from each member. The members that it has just refused
// contend, and what they have had for each unit of their weights is par. A member that is over par stands back.
const (
	// A member that has had less load than leastShare is never over par. Nor does it contend, since anyone can
	// have a relay refuse a request in another's name.
	leastShare = 64 << 10
	// shareMemory is how many block intervals it takes for what was taken to count half.
	shareMemory = 2
	fadeGap     = 100 * time.Millisecond
)

type shares struct {
	*surroundings
	weights map[uint64]uint32
	taken   map[uint64]float64
	fadedAt time.Time
	// contenders has when each was last refused, for one block interval.
	contenders map[uint64]time.Time
}

func newShares(s *surroundings) shares {
	all := shares{surroundings: s, weights: map[uint64]uint32{}, taken: map[uint64]float64{}, fadedAt: s.now, contenders: map[uint64]time.Time{}}
	for _, member := range s.Network.Genesis.Members {
		all.weights[member.ID] = member.Weight
	}
	return all
}

func (s *shares) weight(payer uint64) int { return int(max(s.weights[payer], 1)) }

func (s *shares) noteTaken(payer uint64, load int) {
	s.fade()
	s.taken[payer] += float64(load)
}

func (s *shares) noteRefused(payer uint64) {
	if s.taken[payer] >= leastShare {
		s.contenders[payer] = s.now
	}
}

func (s *shares) isOverPar(payer uint64) bool {
	s.fade()
	taken, weights := 0, 0
	for contender := range s.contenders {
		taken, weights = taken+int(s.taken[contender]), weights+s.weight(contender)
	}
	return weights > 0 && s.taken[payer] >= leastShare && int(s.taken[payer])/s.weight(payer) > taken/weights
}

func (s *shares) fade() {
	passed := s.now.Sub(s.fadedAt)
	if passed < fadeGap {
		return
	}
	s.fadedAt = s.now
	left := math.Exp2(-float64(passed) / float64(shareMemory*s.limits.interval))
	for payer := range s.taken {
		s.taken[payer] *= left
		if s.now.Sub(s.contenders[payer]) > s.limits.interval {
			delete(s.contenders, payer)
		}
	}
}
