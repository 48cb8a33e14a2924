package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// discard drops the batches that are doomed.
func (s *state) discard(doomed func(*shelved) bool) {
	sh := &s.shelf
	for digest, h := range sh.held {
		if !doomed(h) {
			continue
		}
		delete(sh.held, digest)
		if !h.final {
			sh.charge(h, -1)
			s.countPending(h, false)
		}
		if sh.index != nil {
			s.unindexItems(h)
		}
	}
	sh.pending = slices.DeleteFunc(sh.pending, func(h *shelved) bool { return h.final || sh.held[h.Digest] != h })
}

func (s *state) unindexItems(h *shelved) {
	for body := range h.items {
		k := s.hash(body)
		if s.shelf.index[k].batch == h {
			delete(s.shelf.index, k)
		}
		if submission := s.entry.outstanding[k]; submission != nil && submission.batch == h {
			s.unseen(submission)
		}
	}
}

func (s *state) retire(height uint64, digests []chain.Hash) {
	sh := &s.shelf
	if height <= sh.height {
		return
	}
	// Nobody can say which batches the skipped blocks named.
	skipped := height > sh.height+1
	if skipped {
		sh.forgotten = height - 1
	}
	sh.height, sh.retiredAt = height, s.now
	for _, digest := range digests {
		s.retireBatch(digest)
	}
	newRound := s.now.Sub(sh.roundAt) >= minRoundTime
	if newRound {
		sh.round, sh.roundAt = sh.round+1, s.now
	}
	if !s.relay && len(s.entry.outstanding) == 0 {
		sh.index = nil
	}
	s.discard(func(h *shelved) bool {
		return sh.expired(h) || skipped && s.now.Sub(h.namedAt) >= inPlayTime
	})
	if newRound {
		oldest, _ := s.ages(digests)
		s.reviewAllowance(oldest)
		s.expireWants()
		s.remind()
		s.reviewFeed()
	}
	s.cutIfDue()
	s.offerIfDue()
}

func (s *state) ages(digests []chain.Hash) (oldest, mean time.Duration) {
	var milliseconds, count int64
	for _, digest := range digests {
		if h := s.shelf.held[digest]; h != nil && len(h.Bodies) > 0 {
			age := s.now.Sub(h.since)
			oldest = max(oldest, age)
			milliseconds += age.Milliseconds() * int64(len(h.Bodies))
			count += int64(len(h.Bodies))
		}
	}
	return oldest, time.Duration(milliseconds/max(count, 1)) * time.Millisecond
}

func (s *state) retireBatch(digest chain.Hash) {
	sh := &s.shelf
	sh.remember(digest)
	delete(s.wants, digest)
	h := sh.held[digest]
	if h == nil {
		return
	}
	if !h.final {
		sh.charge(h, -1)
		s.countPending(h, false)
	}
	h.final, h.namedAt = true, time.Time{}
	s.review(h)
}

func (sh *shelf) remember(digest chain.Hash) {
	sh.retired[digest] = sh.height
	sh.retirements = append(sh.retirements, retirement{digest, sh.height})
	if oldest := sh.retirements[0]; len(sh.retirements) > retiredBlocks*sh.maxBatches {
		sh.retirements = sh.retirements[1:]
		sh.forgotten = max(sh.forgotten, oldest.height)
		if sh.retired[oldest.digest] == oldest.height {
			delete(sh.retired, oldest.digest)
		}
	}
}

func (sh *shelf) expired(h *shelved) bool {
	switch {
	case !h.namedAt.IsZero() && !h.final:
		age := sh.round - h.namedRound
		return age > namedRounds || age > crowdedRounds && sh.backlog > 2*sh.maxBacklog
	case !h.namedAt.IsZero(): // named again after it was final
		return sh.round-h.namedRound > pendingRounds
	case h.final:
		return sh.height-sh.retired[h.Digest] >= finalHeights
	default:
		return sh.round-h.round > pendingRounds
	}
}
