package overlay

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxBundles is how many of its own lists of nonces a relay watches the chain for.
	maxBundles = 4
	// maxBundled bounds the leaves in one list, since each of them is sent all of it. The
	// largest go first. The others have other uplinks, or wait for the next block.
	maxBundled = 128
	// nonceLifetime is the number of heights for which proposers keep offering a digest.
	nonceLifetime = 2
)

// nonces gets the nonces of validators that have just started into a block, which lets
// them vote again (see consensus/admission.go).
//
// A leaf gives its nonce to its uplinks. Once in each block interval, a relay lists those
// that are waiting, its own among them, and sends the list's digest to the other relays.
// Proposers put the digests into their blocks. So 1,600 validators that return together
// add one hash for each relay to a block, and no backlog of transfers can hold them up.
type nonces struct {
	// waiting has the nonces of this relay's leaves.
	waiting map[stake.Index]chain.Nonce
	bundles []bundle
	// digests has the last that each relay sent.
	digests map[stake.Index]Nonces
	// searched is the last tip that was searched for this relay's bundles.
	searched chain.Hash
}

// A bundle is a list of nonces whose digest has been sent out.
type bundle struct {
	digest chain.Hash
	nonces []chain.Nonce
	leaves []stake.Index
}

func (r *Router) announceNonces() {
	s, attempt := r.relay, r.core.Attempt()
	own, ownWaits := r.core.Nonce()
	if len(s.waiting) == 0 && !ownWaits || chain.IsClosing(attempt.Height) || s.digests[r.self].Height == attempt.Height ||
		!r.core.Connected() || !r.clock.Due(attempt.Opening.Add(-r.checkInLead())) {
		return
	}
	leaves := slices.SortedFunc(maps.Keys(s.waiting), r.largestFirst)
	added := bundle{nonces: []chain.Nonce{own}, leaves: leaves[:min(len(leaves), maxBundled)]}
	for _, leaf := range added.leaves {
		added.nonces = append(added.nonces, s.waiting[leaf])
	}
	added.digest = chain.NoncesHash(added.nonces)
	s.bundles = appendBounded(s.bundles, maxBundles-1, added)
	s.digests[r.self] = Nonces{attempt.Height, added.digest}
	r.broadcast(new(s.digests[r.self]))
}

// Nonces returns the digests for a proposer's block.
func (h hints) Nonces() (digests []chain.Hash) {
	height := h.core.Attempt().Height
	for _, relay := range h.network.Relays() {
		if sent, has := h.relay.digests[relay]; has && sent.Height <= height && sent.Height+nonceLifetime >= height {
			digests = append(digests, sent.Digest)
		}
	}
	return digests
}

// proveNonces looks for this relay's bundles in a new tip, and reports whether its own core has news.
func (r *Router) proveNonces() (news bool) {
	s, tip := r.relay, r.core.Tip()
	if len(s.bundles) == 0 || tip == nil || tip.Block == s.searched {
		return false
	}
	block := r.core.Block(tip.Block)
	if block == nil {
		return false
	}
	s.searched = tip.Block
	s.bundles = slices.DeleteFunc(s.bundles, func(b bundle) bool {
		found := slices.Contains(block.Nonces, b.digest)
		if found {
			news = r.readmit(b, &chain.NonceProof{Nonces: b.nonces, Block: block, Certificate: tip}) || news
		}
		return found
	})
	return news
}

func (r *Router) readmit(b bundle, proof *chain.NonceProof) (news bool) {
	r.send(&Readmission{proof}, b.leaves...)
	for _, leaf := range b.leaves {
		delete(r.relay.waiting, leaf) // If the proof is lost, or is for an earlier start, the leaf asks again.
	}
	news, _ = r.core.AddNonceProof(proof)
	return news
}
