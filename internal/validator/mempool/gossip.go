package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// gossipInterval is how often a relay with pending batches lists them to one other.
	gossipInterval = 250 * time.Millisecond
	// gossipAge leaves out the batches that are probably still on their way.
	gossipAge = 300 * time.Millisecond
	// maxRepairs bounds the batches asked for on account of one inventory.
	maxRepairs = 128
	// witnesses is how many relays are asked to confirm a batch that holds this
	// node's own submissions.
	witnesses = 3
)

// neighbours returns, in order of preference, the other relays that this
// validator has links to and that are not silent.
func (s *state) neighbours() []stake.Index {
	candidates := s.Network.Relays()
	if !s.relay {
		candidates = s.feed.candidates[:min(len(s.feed.candidates), spareFeeds)]
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(relay stake.Index) bool {
		return relay == s.Self || s.silent(relay)
	})
}

func (s *state) gossipIfDue() {
	relays := s.Network.Relays()
	if !s.relay || len(relays) == 1 || len(s.shelf.pending) == 0 || !s.due(s.nextGossip) {
		return
	}
	s.nextGossip = s.now.Add(gossipInterval)
	s.wakeAt(s.nextGossip)
	to := relays[s.random.IntN(len(relays)-1)]
	if to == s.Self {
		to = relays[len(relays)-1]
	}
	if s.silent(to) {
		s.probe(to, reprobeGap)
	}
	s.sendInventory(to, s.now.Add(-gossipAge))
	s.askWitnesses(s.unconfirmed())
}

// unconfirmed lists the batches that a submitter is still waiting to see shared.
// The first witnesses may have been about to fall silent.
func (s *state) unconfirmed() (digests []chain.Hash) {
	for _, h := range s.shelf.pending {
		if h.awaited && !h.shared && len(digests) < maxDigests {
			digests = append(digests, h.Digest)
		}
	}
	return digests
}

func (s *state) askWitnesses(digests []chain.Hash) {
	if len(digests) == 0 {
		return
	}
	neighbours := s.shuffledNeighbours()
	for _, relay := range neighbours[:min(witnesses, len(neighbours))] {
		s.send(relay, message{kind: kindConfirm, digests: digests})
	}
}

// sendInventory lists the pending batches held by a time or, if they are too
// many, a random run of them.
func (s *state) sendInventory(to stake.Index, heldBy time.Time) {
	var digests []chain.Hash
	for _, h := range s.shelf.pending {
		if !h.since.After(heldBy) {
			digests = append(digests, h.Digest)
		}
	}
	if excess := len(digests) - maxDigests; excess > 0 {
		// Drawing from a wider range gives the oldest and the newest their chance too.
		first := min(max(s.random.IntN(excess+2*maxDigests)-maxDigests, 0), excess)
		digests = digests[first : first+maxDigests]
	}
	if len(digests) > 0 {
		s.send(to, message{kind: kindInventory, number: s.shelf.height, digests: digests})
	}
}

// receiveInventory asks for what is new. It ignores a sender so far behind
// that its pending batches may be final ones that this node doesn't remember.
func (s *state) receiveInventory(from stake.Index, height uint64, digests []chain.Hash) {
	if !s.Network.IsRelay(from) {
		return
	}
	repair := height >= s.shelf.forgotten && (s.relay || from == s.feed.relay) && s.hasRoomFor(nobody, from)
	var missing []chain.Hash
	for _, digest := range digests {
		if h := s.shelf.held[digest]; h != nil {
			s.share(h)
		} else if own := s.intake.checking[digest]; own != nil {
			own.shared = true
		} else if repair && len(missing) < maxRepairs && !s.shelf.isRetired(digest) && s.wantOnce(digest, from) {
			missing = append(missing, digest)
		}
	}
	s.ask(from, missing)
}

// share notes that another validator has a batch that this one may have made.
func (s *state) share(h *shelved) {
	if !h.shared {
		h.shared = true
		s.review(h)
	}
}

func (s *state) confirm(to stake.Index, digests []chain.Hash) {
	digests = slices.DeleteFunc(digests, func(digest chain.Hash) bool { return !s.knows(digest) })
	s.send(to, message{kind: kindInventory, number: s.shelf.height, digests: digests})
}
