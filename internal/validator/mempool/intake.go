package mempool

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// These bound the bytes that wait for a signature check, from one relay and
	// from one leaf. Each job counts for jobOverhead more than its size, so that
	// no peer can fill the lane with small ones.
	maxCheckingFromRelay = 8 << 20
	maxCheckingFromLeaf  = 2 << 20
	jobOverhead          = 32 << 10
	// maxOffered bounds the bytes that one peer has offered and that wait their turn.
	maxOffered = 2 << 20
	// maxBad bounds the digests that are remembered as bad.
	maxBad = 4096
)

// intake is the way from the network onto the shelf: a batch is admitted,
// checked if this is a relay, stored, and only then held.
type intake struct {
	checking   map[chain.Hash]*shelved // bounded by the lane
	admissions admissions
	bad        map[chain.Hash]bool
	// awaited says that holds has answered Missing since the last change.
	awaited bool

	receivedBytes, duplicateBytes uint64
}

// knows reports whether there is no point in being sent a batch.
func (s *state) knows(digest chain.Hash) bool {
	return s.shelf.held[digest] != nil || s.intake.checking[digest] != nil || s.intake.bad[digest]
}

func (s *state) receiveBatch(from stake.Index, m message) {
	s.intake.receivedBytes += uint64(len(m.payload))
	if s.takeSignatures(m) {
		return
	}
	w := s.wants[m.digest]
	named := w != nil && w.named
	if s.knows(m.digest) || !named && s.shelf.isRetired(m.digest) {
		s.intake.duplicateBytes += uint64(len(m.payload))
		return
	}
	if m.batch == nil {
		s.condemn(m.digest)
		s.Transport.Ban(from, "sent a malformed batch")
		return
	}
	if s.relay && !m.batch.signed() {
		return
	}
	fromBatcher := m.batch.Batcher == from && s.Network.IsRelay(from)
	direct, early := s.relay && fromBatcher, s.proposal.near && fromBatcher && w == nil
	expected := w != nil || direct || early || from == s.feed.relay
	if !named && !(expected && s.hasRoomFor(s.ownerOf(m.batch, from), from)) {
		return
	}
	if w != nil {
		s.contact(from).answeredAt = s.now
		s.extendCredit(from, answerCredit)
	}
	if !early {
		s.feed.count(from)
	}
	s.admit(&shelved{Batch: m.batch, payload: m.payload, source: from, direct: direct, shared: true, checked: s.relay})
	if named {
		s.hasten()
	}
}

// isForgery tells a fault that every validator would find from an unknown key,
// which may only mean that this one is behind. Such a batch is dropped without
// blame, and gossip or a fetch brings it again.
func isForgery(fault error) bool {
	return fault != nil && !errors.Is(fault, instruction.ErrUnknownKey)
}

// reject bans only relays, since leaves pass batches on unchecked.
func (s *state) reject(h *shelved, fault error) {
	if !isForgery(fault) {
		return
	}
	s.condemn(h.Digest)
	if s.Network.IsRelay(h.source) {
		s.Transport.Ban(h.source, "sent a bad batch: "+fault.Error())
	}
}

func (s *state) condemn(digest chain.Hash) {
	if len(s.intake.bad) >= maxBad {
		clear(s.intake.bad)
	}
	s.intake.bad[digest] = true
	delete(s.wants, digest)
	s.noteChange()
}

// receiveOffer checks what a relay batches or passes on, since it will answer
// for it.
func (s *state) receiveOffer(from stake.Index, items [][]byte) {
	c := s.contact(from)
	if !s.relay || c.offeredBytes >= maxOffered {
		return
	}
	for _, item := range items {
		c.offered, c.offeredBytes = append(c.offered, item), c.offeredBytes+len(item)
	}
	s.checkOffered(from)
}

// checkOffered has one job in the lane for each peer. A relay that can't keep up
// then finishes the batches that blocks wait for before it takes on more, and
// checks offers in large lots, which is cheaper. Copies of what has got into a
// batch meanwhile cost no check.
func (s *state) checkOffered(from stake.Index) {
	for c := s.contact(from); len(c.offered) > 0 && !c.checkingOffer; {
		instructions, size := s.takeOffered(from)
		c.checkingOffer = len(instructions) > 0 && s.startFor(from, size, func() func() {
			faults := s.Verifier.VerifyEach(instructions)
			return func() {
				c.checkingOffer = false
				s.acceptChecked(from, instructions, faults)
				s.checkOffered(from)
			}
		})
	}
}

// takeOffered takes a batch's worth of a peer's items, and returns those that need a check.
func (s *state) takeOffered(from stake.Index) (instructions [][]byte, size int) {
	c := s.contact(from)
	count := fitting(c.offered)
	for _, item := range c.offered[:count] {
		c.offeredBytes -= len(item)
		switch k := s.key(item); {
		case s.shelf.index[k].batch != nil || s.cutter.keys[k]:
		case isNonce(item):
			s.accept(from, item)
		default:
			instructions, size = append(instructions, item), size+len(item)
		}
	}
	c.offered = slices.Delete(c.offered, 0, count)
	return instructions, size
}

// vouches reports whether these very bytes have passed a check here.
func (s *state) vouches(item []byte) bool {
	body, signatures := split(item)
	found := s.shelf.index[s.hash(body)]
	return s.relay && found.batch != nil && found.signatures == s.hash(signatures) || s.enteredHere(item)
}

func (s *state) acceptChecked(from stake.Index, instructions [][]byte, faults []error) {
	for i, fault := range faults {
		if isForgery(fault) {
			c := s.contact(from)
			c.offered, c.offeredBytes = nil, 0
			s.Transport.Ban(from, "offered a bad instruction: "+fault.Error())
			return
		}
		if fault == nil {
			s.accept(from, instructions[i])
		}
	}
}

// accept copies the item, which would otherwise keep its whole offer in memory.
func (s *state) accept(from stake.Index, item []byte) {
	if s.Network.IsRelay(from) {
		s.collect(bytes.Clone(item))
	} else {
		s.adopt(bytes.Clone(item))
	}
}

// startFor starts an urgent job on a peer's account, if that has room.
func (s *state) startFor(peer stake.Index, size int, work job) bool {
	c, limit := s.contact(peer), maxCheckingFromLeaf
	if s.Network.IsRelay(peer) {
		limit = maxCheckingFromRelay
	}
	size += jobOverhead
	queued := c.checkingBytes < limit && s.start(urgent, func() func() {
		finish := work()
		return func() {
			c.checkingBytes -= size
			finish()
		}
	})
	if queued {
		c.checkingBytes += size
	}
	return queued
}
