package mempool

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A leaf's batches are bare, and it has only its feed's word that they are sound,
// or even that their signatures exist. One bad batch would cost it its iteration.
// So while its turn is near it takes them signed, and checks them as relays do.
//
// signatureWait is how long the feed has to change over. A leaf whose turn comes
// sooner, as in emergency mode, proposes on trust: an empty block would be worse.
const signatureWait = 800 * time.Millisecond

// proposal is a leaf's coming turn to propose.
type proposal struct {
	near  bool
	since time.Time
	// ordered are the batches of the blocks that it will build on.
	ordered map[chain.Hash]bool
}

func (s *state) setProposing(proposing bool, ordered map[chain.Hash]bool) {
	if s.relay {
		return
	}
	s.proposal = proposal{proposing, s.now, ordered}
	if s.feed.relay != nobody {
		s.renewFeed()
	}
	for _, h := range s.shelf.pending {
		s.checkAsProposer(h)
	}
}

// mayPropose reports whether a batch could be in this leaf's coming candidate.
func (s *state) mayPropose(h *shelved) bool {
	return s.proposal.near && !h.final && !s.proposal.ordered[h.Digest]
}

// distrusts reports whether the feed has had its time to send a batch's signatures.
func (s *state) distrusts(h *shelved) bool {
	return s.proposal.near && !h.signed() && s.now.Sub(s.proposal.since) >= signatureWait
}

func (s *state) askSignatures(batches ...*shelved) {
	var bare []chain.Hash
	for _, h := range batches {
		if s.mayPropose(h) && !h.signed() && s.feed.relay != nobody {
			bare = append(bare, h.Digest)
		}
	}
	s.ask(s.feed.relay, bare)
}

// takeSignatures reports whether a batch that is here already has gained them.
func (s *state) takeSignatures(m message) bool {
	h, held := s.shelf.held[m.digest]
	if !held {
		h = s.intake.checking[m.digest]
	}
	if h == nil || m.batch == nil || h.signed() || !m.batch.signed() || !s.mayPropose(h) {
		return false
	}
	if h.Batch, h.payload = m.batch, m.payload; held {
		s.checkAsProposer(h)
	}
	return true
}

func (s *state) checkAsProposer(h *shelved) {
	if h.checked || !h.signed() || !s.mayPropose(h) {
		return
	}
	signed := h.Batch
	h.checked = s.start(background, func() func() {
		fault := s.Verifier.VerifyAll(signed.Whole())
		return func() {
			if fault != nil {
				s.discard(func(other *shelved) bool { return other == h && (isForgery(fault) || h.namedAt.IsZero()) })
				s.reject(h, fault)
			}
		}
	})
}
