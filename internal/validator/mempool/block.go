package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// censorRounds is the age beyond which a batch is no evidence of censorship.
// If several proposers in a row have left it out, they probably never got it.
const censorRounds = 4

func (s *state) holds(digests []chain.Hash) chain.Holding {
	if len(digests) > s.shelf.maxBatches {
		return chain.Invalid
	}
	verdict, bytes, seen := chain.Held, 0, make(map[chain.Hash]bool, len(digests))
	for _, digest := range digests {
		if seen[digest] || s.intake.bad[digest] {
			return chain.Invalid
		}
		seen[digest] = true
		if h := s.shelf.held[digest]; h != nil {
			s.name(h)
			bytes += h.Size
		} else {
			verdict = chain.Missing
		}
	}
	if bytes > s.shelf.maxBytes {
		return chain.Invalid
	}
	s.intake.awaited = s.intake.awaited || verdict == chain.Missing
	return verdict
}

// noteChange wakes the consensus core only if it is waiting for contents.
func (s *state) noteChange() {
	s.changed, s.intake.awaited = s.changed || s.intake.awaited, false
}

// selectBatches keeps the order of arrival. If not all fit, their owners take
// turns, so that one who floods delays only its own.
func (s *state) selectBatches(exclude map[chain.Hash]bool) (digests []chain.Hash) {
	sh := &s.shelf
	waiting := slices.DeleteFunc(slices.Clone(sh.pending), func(h *shelved) bool { return exclude[h.Digest] || s.distrusts(h) })
	turns, used := make(map[*shelved]int, len(waiting)), map[stake.Index]int{}
	for _, h := range waiting {
		used[h.owner] += sh.cost(h)
		turns[h] = used[h.owner]
	}
	bytes := 0
	for place, h := range slices.SortedStableFunc(slices.Values(waiting), func(a, b *shelved) int { return turns[a] - turns[b] }) {
		if bytes += h.Size; bytes > sh.maxBytes || place >= sh.maxBatches {
			delete(turns, h)
		}
	}
	for _, h := range waiting {
		if _, fits := turns[h]; fits {
			s.name(h)
			digests = append(digests, h.Digest)
		}
	}
	return digests
}

// censors must not let an attacker get honest proposers refused by showing
// batches to the committee alone.
//
// A leaf sees only what its feed shows it, so it refuses nothing but an empty
// candidate. A relay counts the batches that came straight from their
// batchers, and gives each of the first few batchers one voice: the candidate
// is refused if it leaves out most of the batches of most of them.
func (s *state) censors(named []chain.Hash, exclude map[chain.Hash]bool, heldBefore time.Time) bool {
	included, bytes := make(map[chain.Hash]bool, len(named)), 0
	for _, digest := range named {
		included[digest] = true
		if h := s.shelf.held[digest]; h != nil {
			bytes += h.Size
		}
	}
	if len(named) >= s.shelf.maxBatches || bytes+MaxSize > s.shelf.maxBytes {
		return false
	}
	omissions := map[stake.Index]int{} // by batcher: batches left out, less those included
	for _, h := range s.shelf.pending {
		switch {
		case exclude[h.Digest] || !h.since.Before(heldBefore) || s.shelf.round-h.round > censorRounds:
		case !s.relay:
			return len(named) == 0
		case h.direct && included[h.Digest]:
			omissions[h.Batcher]--
		case h.direct:
			omissions[h.Batcher]++
		}
	}
	voices, wronged := 0, 0
	for _, batcher := range s.Network.Relays() {
		if balance, has := omissions[batcher]; has && voices < int(s.Network.Parameters.Batchers) {
			voices++
			if balance > 0 {
				wronged++
			}
		}
	}
	return 2*wronged > voices
}
