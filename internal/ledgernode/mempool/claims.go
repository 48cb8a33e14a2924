package mempool

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A relay refuses a candidate that leaves out a batch which the relay holds. If that went for any batch, a liar could
// show each relay a thousand that no other has, and no proposer could fetch them all.
//
// So a block owes a place only to a batch that has a claim: its batcher's signature, over the batch and one of that
// batcher's MaxClaims numbers. A batcher uses a number again only when the last batch that had it no longer waits. A
// liar that shows all relays together more than MaxClaims batches must therefore use a number twice. Two such batches are
// a double, and a relay that holds a double insists on none of that batcher's batches. So a proposer needs either
// MaxClaims batches of each batcher at most, or a double, which it puts in its block for all to see.
//
// Once a final block has held a double, every relay has seen it, so its batcher's claims are void for a while and no block
// need show another. Nobody is banned, since an honest batcher can make a double when it restarts or a block is
// replaced. Its desks' other relays then make the claims: see wrongedBy.
//
// A signature is checked only when a judgement turns on it, which is seldom.

// MaxClaims is how many of a relay's waiting batches can be owed a place. That is several intervals' worth.
const MaxClaims = 32

// spareClaims is how many of those are kept for what a block has wronged: see numbersKept.
const spareClaims = MaxClaims / 4

// voidHeights is for how long a double in a final block makes its batcher's claims void: about a minute. Judges allow
// maxLead more, since a proposer may be that far behind them.
const voidHeights = 64

// A claim is one of a batcher's numbers.
type claim struct {
	batcher stake.Index
	number  uint8
}

// noClaim is for a batch that has none.
var noClaim = claim{batcher: nobody}

// WithClaim adds a claim to an encoded batch that has none. sign uses its batcher's network key.
func WithClaim(data []byte, number uint8, network chain.Hash, sign func(message []byte) []byte) []byte {
	unsigned := Unsigned(data)
	out := append(slices.Clone(unsigned), number)
	binary.BigEndian.PutUint32(out, uint32(len(unsigned)+claimSize))
	return slices.Concat(out, sign(claimStatement(network, out)), data[len(unsigned):])
}

// claimStatement returns what a batcher signs, given an unsigned batch up to and with the claim's number.
func claimStatement(network chain.Hash, upToNumber []byte) []byte {
	hash := sha256.Sum256(upToNumber)
	return slices.Concat([]byte("tidewater/claim\x00"), network[:], hash[:])
}

// claimed splits a batch that has a claim into what its batcher signed and the signature.
func (b *Batch) claimed() (upToNumber, signature []byte) {
	end := len(b.Data) - claimSize + 1
	return b.Data[:end], b.Data[end:]
}

// hasClaim reports whether a batch has a claim that a relay has truly signed.
func (p *Pool) hasClaim(h *heldBatch) bool {
	if h.claim == noClaim || !p.mesh.Has(h.Batcher) {
		return false
	}
	if h.isClaimTrue == nil {
		upToNumber, signature := h.claimed()
		h.isClaimTrue = new(p.config.Roster.Verify(h.Batcher, claimStatement(p.config.Network.ID, upToNumber), signature))
	}
	return *h.isClaimTrue
}

// doubles returns a double for each batcher that has one among the waiting batches, the smallest that it finds, unless
// its claims are void already. Only batches with a fresh envelope count, or a censor could make doubles of an
// honest batcher's old batches.
func (p *Pool) doubles() (found [][2]*heldBatch) {
	first, doubled := map[claim]*heldBatch{}, map[stake.Index]bool{}
	for _, h := range slices.SortedStableFunc(slices.Values(p.held.pending()), func(a, b *heldBatch) int { return a.Load - b.Load }) {
		if h.claim == noClaim || doubled[h.Batcher] || p.chain.final < p.voidUntil[h.Batcher] || !p.hasNews(h, nil) {
			continue
		}
		if other := first[h.claim]; other == nil || !p.counts(other) {
			first[h.claim] = h
		} else if p.counts(h) {
			found, doubled[h.Batcher] = append(found, [2]*heldBatch{other, h}), true
		}
	}
	return found
}

// counts reports whether a batch's claim is true, and whether it still has a fresh envelope by the final ledger.
func (p *Pool) counts(h *heldBatch) bool {
	if !p.hasClaim(h) {
		return false
	}
	p.askAgainAbout(h)
	return p.hasNews(h, nil)
}

// needsNoRoom reports whether a batch that another relay offers or passes on is taken even if there is no room, since a
// verdict may turn on it. That goes for two small batches with each true claim and a fresh envelope. A batch that has
// nothing fresh is not one of the two, so it must not be taken this way, or a stall would let any number pile up.
func (p *Pool) needsNoRoom(q quota, batch *Batch) bool {
	if batch.Load > smallBatch || p.intake.barred[q.source] || !q.passedOn && !p.isOffered(batch.Digest) {
		return false
	}
	rivals := 0
	for _, h := range p.held.claimants[batch.claim] {
		if (h.stage == checking || p.hasNews(h, nil)) && p.hasClaim(h) {
			rivals++
		}
	}
	return rivals < 2 && p.hasClaim(&heldBatch{Batch: batch}) && slices.ContainsFunc(batch.Envelopes, p.isFresh)
}

// isFresh is the opposite of isSpent, for an envelope whose batch has yet to be taken in.
func (p *Pool) isFresh(e instruction.Sealed) bool {
	holder := p.held.index[p.held.key(e.Contents)]
	return (holder == nil || holder.stage < ordered) && !areAnswered(e.Bodies, p.config.Answered)
}

// noteDoubles takes a block that is about to be final.
func (p *Pool) noteDoubles(block *chain.Block) {
	first := map[claim]*heldBatch{}
	for _, digest := range block.Batches {
		h := p.held.checked(digest)
		if h == nil || h.claim == noClaim || h.stage == final || !p.hasNews(h, nil) {
			continue
		}
		if other := first[h.claim]; other == nil || !p.hasClaim(other) {
			first[h.claim] = h
		} else if p.hasClaim(h) {
			p.voidUntil[h.Batcher] = block.Height + voidHeights
		}
	}
}

// doubledBatchers returns the relays on whose batches this relay doesn't insist.
func (p *Pool) doubledBatchers() (batchers stake.Set) {
	for batcher, height := range p.voidUntil {
		if p.chain.final < height+maxLead {
			batchers.Add(batcher)
		}
	}
	for _, double := range p.doubles() {
		batchers.Add(double[0].Batcher)
	}
	return batchers
}

// freeNumbers returns the numbers that this relay may use, those that have rested longest first. A batch that has expired
// keeps its number while its instructions wait, since a censor may have kept the batch to make a double with.
func (p *Pool) freeNumbers() (free []uint8) {
	var used [MaxClaims]bool
	for number, keys := range p.cutter.lapsed {
		if used[number] = slices.ContainsFunc(keys, func(k key) bool { return p.submissions.outstanding[k] != nil }); !used[number] {
			p.cutter.lapsed[number] = nil
		}
	}
	for _, h := range p.held.pending() {
		if h.claim.batcher == p.config.Self && p.hasNews(h, nil) && p.hasClaim(h) {
			used[h.claim.number] = true
		}
	}
	for i := range uint8(MaxClaims) {
		if number := (p.cutter.nextNumber + i) % MaxClaims; !used[number] {
			free = append(free, number)
		}
	}
	return free
}
