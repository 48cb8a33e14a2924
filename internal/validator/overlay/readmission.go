package overlay

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/nonces"
)

// readmission gets the nonces of returning validators into a block, and proves that to them.
type readmission struct {
	*station
	checkIns  *checkIns
	gathering *gathering
	nonces    *nonces.Book

	search search
	// sentTo are the relays that were sent the last digest.
	sentTo []stake.Index
}

// A search is for this relay's digests of nonces in the newest block of transfers: see package nonces. That block's
// certificate is kept because the tip moves on within one round of votes, and the block can take as long to fetch.
type search struct {
	ratified *chain.Certificate
	done     bool
}

func (r *readmission) announceNonces() {
	book, attempt := r.nonces, r.core.Attempt()
	own, ownWaits := r.core.Admission().Nonce()
	if book.IsEmpty() && !ownWaits || chain.IsClosing(attempt.Height) || book.HasListed(attempt.Height) || !r.core.Admission().Connected() {
		return
	}
	// With a slow clock, every height may be over before its opening comes. The digest then goes into the next block.
	if attempt.Validated || r.clock.Due(attempt.Opening.Add(-r.waits.CheckInLead())) {
		listed := book.List(attempt.Height, own, r.largestFirst)
		r.sentTo = r.possibleProposers()
		r.send(new(Nonces(listed)), r.sentTo...)
		r.gathering.gather(r.self, listed)
	}
}

func (r *readmission) announceObserver() {
	if announced, due := r.nonces.NextObserver(r.core.Attempt().Height); due {
		r.broadcast(new(Nonces(announced)))
	}
}

// gatheredAttempts is how many digests in a row a relay entrusts to gatherers.
const gatheredAttempts = 3

// possibleProposers returns the relays to send a digest of nonces to. Without gatherers, the first goes only to the likely
// proposer, if that has checked in. The last resort is every relay.
func (r *readmission) possibleProposers() []stake.Index {
	network, height := r.network(), r.core.Attempt().Height
	if gatherers := r.gathering.gatherersOf(height); gatherers != nil && r.nonces.Attempts() <= gatheredAttempts {
		few := slices.Concat(gatherers, network.FirstProposers(height))
		for iteration := range network.Parameters.SequentialIterations {
			few = append(few, network.Proposer(height, iteration))
		}
		slices.Sort(few)
		return slices.Compact(few)
	}
	proposer := r.checkIns.likelyProposer()
	if r.nonces.Attempts() == 1 && r.checkIns.heights[proposer]+1 >= r.core.Attempt().Height && r.state(proposer).Reachable() {
		return []stake.Index{proposer}
	}
	return r.core.Relays()
}

// isOmittedBy reports whether a candidate leaves out this relay's digest again, though its proposer was sent that.
func (r *readmission) isOmittedBy(candidate *chain.Block) bool {
	return r.nonces.IsOmittedBy(candidate) && slices.Contains(r.sentTo, r.network().ProposerOf(candidate))
}

// proveNonces looks for this relay's digests in a ratified block, and reports whether its own core has news.
func (r *readmission) proveNonces() (news bool) {
	tip := r.core.Tip()
	if tip != nil && tip != r.search.ratified && !chain.IsClosing(tip.Height) {
		r.search = search{tip, r.nonces.Attempts() == 0}
	} else if tip != nil && tip.Height > forest.PlaceOf(r.search.ratified).Height+1 { // A block that is closed early has no nonces.
		r.search = search{tip, true}
		r.askOthersForReadmission()
	}
	if r.search.ratified == nil || r.search.done {
		return false
	}
	block := r.core.Block(r.search.ratified.Block)
	if block == nil || !block.HasItsContents() {
		return false
	}
	r.search.done = true
	included, found := r.nonces.Take(block)
	if !found {
		if !r.network().IsEmergency(block.Iteration) { // That has no proposer to be refused.
			r.askOthersForReadmission()
		}
		return false
	}
	proof := &chain.NonceProof{Nonces: included.Nonces, Block: block, Certificate: r.search.ratified}
	r.send(&Readmission{proof}, included.Owners...)
	news, _ = r.core.Admission().AddNonceProof(proof)
	return news
}

// askOthersForReadmission runs when a block has left out this relay's digest. If its own nonce is still waiting, and
// this was not its first digest, it sends the nonce to every relay.
func (r *readmission) askOthersForReadmission() {
	if nonce, waits := r.core.Admission().Nonce(); waits && r.nonces.Attempts() > 1 {
		request := r.sync(false)
		request.Nonce = nonce
		r.broadcast(request)
	}
}
