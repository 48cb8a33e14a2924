package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A heldBatch is a signed batch in memory. It stays while it waits in a lane, or a recent block names it.
type heldBatch struct {
	*Batch
	slot Slot
	// keys are those of its envelopes' contents, and labels goes with them.
	keys   []key
	labels []label
	// source is the relay that sent it. isOffered says that this relay asked for it in order to propose.
	source    stake.Index
	isOffered bool
	// isUnproven says that its batcher's signature has yet to be checked, so its slot is only its own word.
	isUnproven bool
	// checkedAt is zero until its signatures have been found right. Only then does it count as held, and have signedAt,
	// which is the time of each envelope's latest signature.
	checkedAt time.Time
	signedAt  []int64
	// toldAt is when its batcher sent or listed it directly. Until then, other relays may well lack it.
	toldAt time.Time
	// namedAt is the height of the highest block that has named it, ratified or not.
	namedAt    uint64
	wasOrdered bool
	// isComing says that the shelf counts it as on its way into a final block.
	isComing bool
	// inspection is the number of the last call of inspect that met it.
	inspection uint64
	// copies counts the times that it has come again. forwardedTo are the relays to which this one has passed it on.
	copies      int
	forwardedTo stake.Set
	// own is nil unless this relay has made it, since it started.
	own *ownBatch
}

// A label is what the lanes need of an envelope at each block, by when its bytes have left the processor's cache.
type label struct {
	payer uint64
	load  int
	// mayWait counts its instructions that need room to await their turn.
	mayWait int
	// dispatch is the key of its dispatch. isAddressed says that that is addressed to its batcher.
	dispatch    key
	isAddressed bool
}

// ownBatch is how far one of this relay's batches has spread.
type ownBatch struct {
	// flight is the load that was on its way once this had been cut. isTimed is set once it has arrived.
	flight  int
	isTimed bool
	// isReplicated is set once enough witnesses have acknowledged it, or a block has named it.
	isReplicated bool
	witnesses    stake.Set
	// missedAt is when it should have been named by a candidate. announceAt is sooner while it is not replicated.
	missedAt, announceAt time.Time
}

func newHeldBatch(b *Batch, slot Slot, source stake.Index) *heldBatch {
	h := &heldBatch{Batch: b, slot: slot, source: source, keys: make([]key, len(b.Envelopes)), labels: make([]label, len(b.Envelopes))}
	for i, e := range b.Envelopes {
		h.keys[i], h.labels[i] = keyOf(e.Contents), label{e.Sender(), e.Load(), countMayWait(e.Bodies), keyOf(e.Dispatch), e.Sending().Relay == uint32(b.Batcher)}
	}
	return h
}

func (h *heldBatch) isChecked() bool { return !h.checkedAt.IsZero() }

// isReplicated reports whether another relay has it.
func (h *heldBatch) isReplicated() bool {
	return h.own == nil && h.isChecked() || h.own != nil && h.own.isReplicated
}

// A shelf is all the batches that a relay has in memory.
type shelf struct {
	byDigest map[chain.Hash]*heldBatch
	// inOrder has them as they came.
	inOrder []*heldBatch
	// byEnvelope finds a batch that has an envelope, so that one that a desk gives to two relays is batched once.
	byEnvelope map[key]*heldBatch
	// mayWait adds up the labels of the batches that are in no final block yet, and comingLoad their load.
	mayWait    lines
	comingLoad int
}

func newShelf() shelf {
	return shelf{byDigest: map[chain.Hash]*heldBatch{}, byEnvelope: map[key]*heldBatch{}}
}

func (s *shelf) add(h *heldBatch) {
	s.byDigest[h.Digest], s.inOrder = h, append(s.inOrder, h)
	s.setComing(h, true)
	for _, k := range h.keys {
		if s.byEnvelope[k] == nil || h.own != nil {
			s.byEnvelope[k] = h
		}
	}
}

func (s *shelf) setComing(h *heldBatch, isComing bool) {
	if h.isComing == isComing {
		return
	}
	sign := -1
	if h.isComing = isComing; isComing {
		sign = +1
	}
	s.comingLoad += sign * h.Load
	for _, l := range h.labels {
		s.mayWait.add(payerOf(l.payer), sign*l.mayWait)
	}
}

// prefer makes a batch the one that is found for its envelopes.
func (s *shelf) prefer(h *heldBatch) {
	for _, k := range h.keys {
		s.byEnvelope[k] = h
	}
}

func (s *shelf) has(h *heldBatch) bool { return s.byDigest[h.Digest] == h }

// checked returns nil unless the batch is in memory and its signatures have been checked.
func (s *shelf) checked(digest chain.Hash) *heldBatch {
	if h := s.byDigest[digest]; h != nil && h.isChecked() {
		return h
	}
	return nil
}

// forget drops the batches that doomed picks, and returns them.
func (s *shelf) forget(doomed func(*heldBatch) bool) (gone []*heldBatch) {
	s.inOrder = slices.DeleteFunc(s.inOrder, func(h *heldBatch) bool {
		if !doomed(h) {
			return false
		}
		gone = append(gone, h)
		return true
	})
	for _, h := range gone {
		delete(s.byDigest, h.Digest)
		s.setComing(h, false)
		for _, k := range h.keys {
			if s.byEnvelope[k] == h {
				delete(s.byEnvelope, k)
			}
		}
	}
	return gone
}

// known returns those of a block's batches that have arrived.
func (s *shelf) known(block *chain.Block) (batches []*heldBatch) {
	for _, digest := range block.Batches {
		if h := s.byDigest[digest]; h != nil {
			batches = append(batches, h)
		}
	}
	return batches
}

// knownLoad adds up the load of those of a block's batches that have arrived.
func (s *shelf) knownLoad(block *chain.Block) (load int) {
	for _, h := range s.known(block) {
		load += h.Load
	}
	return load
}

// Get returns a checked batch, or nil if it is not in memory. Once Holds has found a block's batches held, they stay
// in memory until its height is final.
func (p *Pool) Get(digest chain.Hash) *Batch {
	if h := p.shelf.checked(digest); h != nil {
		return h.Batch
	}
	return nil
}

// Arrived returns a batch that is in memory, whether or not its signatures have been checked, or else nil.
// Only a block that is already final may use it.
func (p *Pool) Arrived(digest chain.Hash) *Batch {
	if h := p.shelf.byDigest[digest]; h != nil {
		return h.Batch
	}
	return nil
}

// Ages says for how long the instructions in these batches have been held here.
func (p *Pool) Ages(now time.Time, digests []chain.Hash) (oldest, mean time.Duration) {
	var milliseconds, count int64
	for _, digest := range digests {
		if h := p.shelf.checked(digest); h != nil {
			age := now.Sub(h.checkedAt)
			oldest = max(oldest, age)
			milliseconds += age.Milliseconds() * int64(h.Count)
			count += int64(h.Count)
		}
	}
	return oldest, time.Duration(milliseconds/max(count, 1)) * time.Millisecond
}
