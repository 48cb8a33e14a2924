package overlay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxBundles is how many of its own lists of nonces a relay watches the chain for.
	maxBundles = 4
	// maxBundled bounds the validators in one list of nonces, since each of them is sent the whole list. A validator
	// that doesn't fit has other uplinks, or waits for the next block.
	maxBundled = 256
	// nonceLifetime is the number of heights for which proposers keep offering a digest.
	nonceLifetime = 2
	// maxObservers bounds the observers whose nonces wait at a relay. One that doesn't fit is offered again.
	maxObservers = 64
)

// nonces gets the nonces of validators that have just started into a block, which lets those validators vote again
// (see consensus/admission.go).
//
// A leaf gives its nonce to its uplinks. Once in each block interval, a relay lists the nonces that are waiting, its
// own among them, and sends the list's digest to the other relays. Proposers put the digests into their blocks. So
// 1,600 validators that return together add one hash for each relay to a block, and no backlog of transfers can hold
// them up.
//
// A faulty proposer could leave the digests out, and so keep validators from voting. So a relay refuses the second
// block in a row that lacks its own digest. A relay that has just restarted may not vote yet, so it can't refuse. If
// its digest is left out, it sends its nonce to the other relays, which put the nonce in their own lists and can
// refuse on its behalf.
//
// An observer's nonce has a digest to itself, so the observer finds it in the block with no list. A relay announces one
// for each block, beside its list, so neither kind can crowd out the other.
type nonces struct {
	// waiting has the nonces that others have given this relay.
	waiting map[stake.Index]chain.Nonce
	// readmittedAt is the last height at which each validator was readmitted here.
	readmittedAt map[stake.Index]uint64
	bundles      []bundle
	// digests has the last digest of nonces that each relay sent.
	digests map[stake.Index]Nonces
	// observers are the nonces of this relay's observers, oldest first. observerDigests is like digests, for those.
	observers       []link.ObserverNonce
	observerDigests map[stake.Index]Nonces
	// ratified is the certificate of the newest block of transfers. searched is set once that block has been searched
	// for this relay's digests. The certificate is kept because the tip moves on within one round of votes, and the
	// block can take as long to fetch.
	ratified *chain.Certificate
	searched bool
}

// A bundle is a list of nonces whose digest has been sent out.
type bundle struct {
	digest chain.Hash
	nonces []chain.Nonce
	owners []stake.Index
}

func (r *Router) announceNonces() {
	s, attempt := r.relay, r.core.Attempt()
	own, ownWaits := r.core.Nonce()
	if len(s.waiting) == 0 && !ownWaits || chain.IsClosing(attempt.Height) || s.digests[r.self].Height == attempt.Height || !r.core.Connected() {
		return
	}
	// With a slow clock, every height may be over before its opening comes. The digest then goes into the next block.
	if !attempt.Validated && !r.clock.Due(attempt.Opening.Add(-r.checkInLead())) {
		return
	}
	// Validators that were readmitted here most recently go last. Otherwise faulty leaves could ask again and again,
	// and crowd the others out.
	owners := slices.SortedFunc(maps.Keys(s.waiting), func(a, b stake.Index) int {
		return cmp.Or(cmp.Compare(s.readmittedAt[a], s.readmittedAt[b]), r.largestFirst(a, b))
	})
	added := bundle{nonces: []chain.Nonce{own}, owners: owners[:min(len(owners), maxBundled)]}
	for _, owner := range added.owners {
		added.nonces = append(added.nonces, s.waiting[owner])
	}
	added.digest = chain.NoncesHash(added.nonces)
	s.bundles = appendBounded(s.bundles, maxBundles-1, added)
	s.digests[r.self] = Nonces{Height: attempt.Height, Digest: added.digest}
	r.send(new(s.digests[r.self]), r.possibleProposers()...)
}

// queueObserver takes one nonce at a time for each member, so no member can keep another's observer waiting for long.
func (s *nonces) queueObserver(added link.ObserverNonce) {
	if len(s.observers) < maxObservers && !slices.ContainsFunc(s.observers, func(o link.ObserverNonce) bool { return o.Member == added.Member }) {
		s.observers = append(s.observers, added)
	}
}

func (r *Router) announceObserver() {
	s, height := r.relay, r.core.Attempt().Height
	if len(s.observers) == 0 || s.observerDigests[r.self].Height|1 == height|1 {
		return
	}
	announced := Nonces{height, chain.NoncesHash([]chain.Nonce{s.observers[0].Nonce}), true}
	s.observers, s.observerDigests[r.self] = s.observers[1:], announced
	r.broadcast(&announced)
}

func (s *nonces) noteDigest(from stake.Index, sent Nonces) {
	if sent.OfObserver {
		s.observerDigests[from] = sent
	} else {
		s.digests[from] = sent
	}
}

// possibleProposers returns the relays to send a digest of nonces to. When 1,600 leaves return, every relay has a
// digest, and sending each to all would take a packet for each pair of relays. So a relay's first digest goes only to
// the likely proposer, if that has checked in. Later digests go to every relay.
func (r *Router) possibleProposers() []stake.Index {
	proposer := r.likelyProposer()
	if len(r.relay.bundles) == 1 && r.relay.checkIns[proposer]+1 >= r.core.Attempt().Height && r.state(proposer).Reachable() {
		return []stake.Index{proposer}
	}
	return r.core.Relays()
}

// Nonces returns the digests for a proposer's block.
func (h hints) Nonces() (digests []chain.Hash) {
	height := h.core.Attempt().Height
	for _, byRelay := range []map[stake.Index]Nonces{h.relay.digests, h.relay.observerDigests} {
		for _, relay := range h.network().Relays() {
			if sent, has := byRelay[relay]; has && sent.Height <= height && sent.Height+nonceLifetime >= height {
				digests = append(digests, sent.Digest)
			}
		}
	}
	return digests[:min(len(digests), chain.MaxBlockNonces)]
}

// OmitsNonces reports whether a candidate has none of this relay's digests, although this is at least the second that
// has been waiting. Other relays' digests don't count, since this relay can't know that the proposer was sent those.
func (h hints) OmitsNonces(candidate *chain.Block) bool {
	s := h.relay
	return h.network().IsRelay(h.self) && len(s.bundles) > 1 && s.digests[h.self].Height == candidate.Height &&
		!slices.ContainsFunc(s.bundles, func(b bundle) bool { return slices.Contains(candidate.Nonces, b.digest) })
}

// proveNonces looks for this relay's bundles in a ratified block, and reports whether its own core has news.
func (r *Router) proveNonces() (news bool) {
	s, tip := r.relay, r.core.Tip()
	if tip != nil && tip != s.ratified && !chain.IsClosing(tip.Height) {
		s.ratified, s.searched = tip, len(s.bundles) == 0
	}
	if s.ratified == nil || s.searched {
		return false
	}
	block := r.core.Block(s.ratified.Block)
	if block == nil || !block.HasItsContents() {
		return false
	}
	s.searched = true
	found := slices.IndexFunc(s.bundles, func(b bundle) bool { return slices.Contains(block.Nonces, b.digest) })
	if found < 0 {
		r.askOthersForReadmission()
		return false
	}
	included := s.bundles[found]
	s.bundles = s.bundles[found+1:]
	return r.readmit(included, &chain.NonceProof{Nonces: included.nonces, Block: block, Certificate: s.ratified})
}

// askOthersForReadmission runs when a block has left out this relay's digest. If its own nonce is still waiting, and
// this was not its first digest, it sends the nonce to every relay.
func (r *Router) askOthersForReadmission() {
	if nonce, waits := r.core.Nonce(); waits && len(r.relay.bundles) > 1 {
		request := r.sync(false)
		request.Nonce = nonce
		r.broadcast(request)
	}
}

func (r *Router) readmit(b bundle, proof *chain.NonceProof) (news bool) {
	r.send(&Readmission{proof}, b.owners...)
	for _, owner := range b.owners {
		r.relay.readmittedAt[owner] = proof.Block.Height
		delete(r.relay.waiting, owner) // If the proof is lost, or is for an earlier start, its owner asks again.
	}
	news, _ = r.core.AddNonceProof(proof)
	return news
}
