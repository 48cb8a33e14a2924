package mempool

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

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
// A double is no proof of a fault, and is not remembered. An honest batcher can make one when it restarts, a batch
// expires or a block is replaced. A censor can use that for one block, after which its batches no longer wait.
//
// A signature is checked only when a judgement turns on it, which is seldom.

// MaxClaims is how many of a relay's waiting batches can be owed a place. That is several intervals' worth.
const MaxClaims = 32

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

// doubles returns a double for each batcher that has one among the waiting batches, the smallest that it finds. Only
// batches with a fresh instruction count, or a censor could make doubles of an honest batcher's old batches.
func (p *Pool) doubles() (found [][2]*heldBatch) {
	first, doubled := map[claim]*heldBatch{}, map[stake.Index]bool{}
	for _, h := range slices.SortedStableFunc(slices.Values(p.held.pending()), func(a, b *heldBatch) int { return a.Load - b.Load }) {
		if h.claim == noClaim || doubled[h.Batcher] || !p.hasNews(h, nil) {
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

// counts reports whether a batch's claim is true, and whether it still has a fresh instruction by the final ledger.
func (p *Pool) counts(h *heldBatch) bool {
	if !p.hasClaim(h) {
		return false
	}
	p.askAgainAbout(h)
	return p.hasNews(h, nil)
}

func (p *Pool) doubledBatchers() (batchers stake.Set) {
	for _, double := range p.doubles() {
		batchers.Add(double[0].Batcher)
	}
	return batchers
}

// freeNumbers returns the numbers that this relay may use, those that have rested longest first.
func (p *Pool) freeNumbers() (free []uint8) {
	var used [MaxClaims]bool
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
