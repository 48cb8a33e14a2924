package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// maxPerIteration bounds what an equivocating proposer can make us keep. A
// block that gets ratified all the same is fetched by its hash.
const maxPerIteration = 2

// An offer is a block of the current height: a candidate, or with its warrant.
type offer struct {
	*chain.Block
	hash   chain.Hash
	from   stake.Index
	spread bool
	// signature is the proposer's, on a candidate.
	signature Ballot

	fetched, judged, refused bool      // as a candidate
	previewed                bool      // as a candidate
	voted                    bool      // for it, as a candidate or with its warrant
	votedAt                  time.Time // to ratify it
	announced                bool
}

// offers are sorted by iteration.
type offers []*offer

func (o *offers) insert(added *offer) {
	place := len(*o)
	for place > 0 && (*o)[place-1].Iteration > added.Iteration {
		place--
	}
	*o = slices.Insert(*o, place, added)
}

func (o offers) find(hash chain.Hash) *offer {
	for _, offer := range o {
		if offer.hash == hash {
			return offer
		}
	}
	return nil
}

func (o offers) at(iteration uint32) offers {
	first := 0
	for first < len(o) && o[first].Iteration < iteration {
		first++
	}
	last := first
	for last < len(o) && o[last].Iteration == iteration {
		last++
	}
	return o[first:last]
}

func (h *height) hasRoomFor(validation chain.Statement) bool {
	return h.validated.find(validation.Block) == nil && len(h.validated.at(validation.Iteration)) < maxPerIteration &&
		!slices.ContainsFunc(h.awaited, func(awaited awaited) bool { return awaited.warrant.Block == validation.Block })
}

func (c *Core) wellFormed(block *chain.Block) bool {
	return len(block.Batches) <= int(c.network.Parameters.MaxBlockBatches) && block.Contents == chain.ContentsHash(block.Batches)
}

func (c *Core) receiveCandidate(from stake.Index, candidate *Candidate) (news bool) {
	if parent := candidate.Parent; parent != nil && parent.Kind.ShowsRatified() {
		news = c.receiveCertificate(from, parent, false)
	}
	h, block := c.height, candidate.Block
	if block.Height != h.number || c.network.Wave(block.Iteration) != h.wave || c.network.IsEmergency(block.Iteration) ||
		len(h.candidates.at(block.Iteration)) >= maxPerIteration || h.candidates.find(block.Hash()) != nil {
		return news
	}
	proposal := chain.Vote{Statement: block.Statement(chain.Propose), Signer: c.network.Proposer(block.Height, block.Iteration), Signature: candidate.Signature}
	if block.Warrant != nil || !c.wellFormed(block) || !c.network.VerifyVote(proposal) {
		c.ban(from, "a malformed or forged candidate")
		return news
	}
	if proposal.Signer == c.self {
		c.noticeOwn(proposal.Statement)
	}
	c.adoptCandidate(from, block, proposal)
	return true
}

func (c *Core) adoptCandidate(from stake.Index, block *chain.Block, proposal chain.Vote) {
	h := c.height
	for _, rival := range h.candidates.at(block.Iteration) {
		c.accuse(chain.Evidence{First: rival.signature.vote(rival.Statement(chain.Propose)), Second: proposal})
	}
	h.candidates.insert(&offer{Block: block, hash: proposal.Block, from: from, signature: Ballot{proposal.Signer, proposal.Signature}})
	if from == c.self || !c.network.IsRelay(from) {
		c.broadcast(&Candidate{Block: block, Signature: proposal.Signature, Parent: c.forest.tip})
	}
	if c.relay != nil {
		committee := c.network.Committee(block.Height, block.Iteration)
		members := slices.DeleteFunc(slices.Clone(c.relay.subscribers), func(leaf stake.Index) bool { return committee.Of(leaf) == 0 })
		c.send(&Candidate{Block: block, Signature: proposal.Signature}, members...)
	}
}

// fetchCandidates goes no further than the next iteration to open. Otherwise a
// small proposer could, at most heights, have everyone store whatever it names.
func (c *Core) fetchCandidates() {
	for _, candidate := range c.height.candidates {
		if !candidate.fetched && candidate.Iteration <= c.height.open {
			candidate.fetched = true
			c.effects.Fetch = append(c.effects.Fetch, Fetch{candidate.Block, candidate.from})
		}
	}
}

// awaited is a validated block whose candidate never came.
type awaited struct {
	warrant *chain.Certificate
	spread  bool
}

func (c *Core) adoptValidation(from stake.Index, warrant *chain.Certificate, spread bool) {
	if c.joinWarrant(from, warrant, spread) {
		return
	}
	c.height.awaited = appendBounded(c.height.awaited, maxWanted, awaited{warrant, spread})
	if c.leaf != nil {
		c.blamePreviewer()
		from = c.self // The quorum may be waiting, so it asks all its uplinks at once.
	}
	c.want(warrant.Block, warrant.Height, from)
}

// joinWarrant adopts the block that a verified warrant names, and reports whether it was here.
func (c *Core) joinWarrant(from stake.Index, warrant *chain.Certificate, spread bool) bool {
	h := c.height
	bare := cmp.Or(h.candidates.find(warrant.Block), h.previews.find(warrant.Block))
	if bare == nil || warrant.Statement != c.network.WarrantFor(&bare.Header) {
		return false
	}
	c.adoptBlock(from, &chain.Block{Header: bare.Header, Batches: bare.Batches, Warrant: warrant}, spread)
	return true
}

func (c *Core) receiveWarranted(from stake.Index, message *Warranted) bool {
	block := message.Block
	hash := block.Hash()
	if c.forest.blocks[hash] != nil || block.Height <= c.forest.final.Height {
		return false
	}
	wanted := slices.ContainsFunc(c.forest.wanted, func(w want) bool { return w.block == hash })
	if !wanted && (block.Height != c.height.number || len(c.height.validated.at(block.Iteration)) >= maxPerIteration) {
		return false
	}
	if !wanted && !c.network.IsEmergency(block.Iteration) && c.network.Wave(block.Iteration) > c.height.wave {
		return false
	}
	if !c.wellFormed(block) || c.network.VerifyWarrant(&block.Header, block.Warrant) != nil {
		c.ban(from, "a malformed block or a forged warrant")
		return false
	}
	toSpread := func(a awaited) bool { return a.spread && a.warrant.Block == hash }
	c.adoptBlock(from, block, !c.network.IsRelay(from) || slices.ContainsFunc(c.height.awaited, toSpread))
	return true
}

// adoptBlock takes a block whose warrant has been verified.
func (c *Core) adoptBlock(from stake.Index, block *chain.Block, spread bool) {
	hash := block.Hash()
	c.forest.blocks[hash] = block
	if block.Height != c.height.number || c.height.validated.find(hash) != nil {
		return
	}
	c.height.validated.insert(&offer{Block: block, hash: hash, from: from, spread: spread})
	c.effects.Fetch = append(c.effects.Fetch, Fetch{block, from})
	if block.Warrant.Kind == chain.Request && c.needs(block.Warrant.Statement) {
		c.adoptCertificate(from, block.Warrant, spread)
	}
}
