package overlay

import (
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A search is for this relay's digests of nonces in the newest block of transfers: see package nonces. That block's
// certificate is kept because the tip moves on within one round of votes, and the block can take as long to fetch.
type search struct {
	ratified *chain.Certificate
	done     bool
}

func (r *Router) announceNonces() {
	book, attempt := r.relay.nonces, r.core.Attempt()
	own, ownWaits := r.core.Nonce()
	if book.IsEmpty() && !ownWaits || chain.IsClosing(attempt.Height) || book.HasListed(attempt.Height) || !r.core.Connected() {
		return
	}
	// With a slow clock, every height may be over before its opening comes. The digest then goes into the next block.
	if attempt.Validated || r.clock.Due(attempt.Opening.Add(-r.waits.CheckInLead())) {
		listed := Nonces(book.List(attempt.Height, own, r.largestFirst))
		r.send(&listed, r.possibleProposers()...)
	}
}

func (r *Router) announceObserver() {
	if announced, due := r.relay.nonces.NextObserver(r.core.Attempt().Height); due {
		r.broadcast(new(Nonces(announced)))
	}
}

// possibleProposers returns the relays to send a digest of nonces to. When 1,600 leaves return, every relay has a
// digest, and sending each to all would take a packet for each pair of relays. So a relay's first digest goes only to
// the likely proposer, if that has checked in. Later digests go to every relay.
func (r *Router) possibleProposers() []stake.Index {
	proposer := r.likelyProposer()
	if r.relay.nonces.Attempts() == 1 && r.relay.checkIns[proposer]+1 >= r.core.Attempt().Height && r.state(proposer).Reachable() {
		return []stake.Index{proposer}
	}
	return r.core.Relays()
}

// Nonces implements consensus.Hints.
func (h hints) Nonces() []chain.Hash {
	return h.relay.nonces.For(h.core.Attempt().Height, h.network().Relays())
}

// OmitsNonces implements consensus.Hints.
func (h hints) OmitsNonces(candidate *chain.Block) bool {
	return h.network().IsRelay(h.self) && h.relay.nonces.IsOmittedBy(candidate)
}

// proveNonces looks for this relay's digests in a ratified block, and reports whether its own core has news.
func (r *Router) proveNonces() (news bool) {
	s, tip := r.relay, r.core.Tip()
	if tip != nil && tip != s.search.ratified && !chain.IsClosing(tip.Height) {
		s.search = search{tip, s.nonces.Attempts() == 0}
	}
	if s.search.ratified == nil || s.search.done {
		return false
	}
	block := r.core.Block(s.search.ratified.Block)
	if block == nil || !block.HasItsContents() {
		return false
	}
	s.search.done = true
	included, found := s.nonces.Take(block)
	if !found {
		r.askOthersForReadmission()
		return false
	}
	proof := &chain.NonceProof{Nonces: included.Nonces, Block: block, Certificate: s.search.ratified}
	r.send(&Readmission{proof}, included.Owners...)
	news, _ = r.core.AddNonceProof(proof)
	return news
}

// askOthersForReadmission runs when a block has left out this relay's digest. If its own nonce is still waiting, and
// this was not its first digest, it sends the nonce to every relay.
func (r *Router) askOthersForReadmission() {
	if nonce, waits := r.core.Nonce(); waits && r.relay.nonces.Attempts() > 1 {
		request := r.sync(false)
		request.Nonce = nonce
		r.broadcast(request)
	}
}
