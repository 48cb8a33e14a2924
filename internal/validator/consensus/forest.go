package consensus

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxLag is how far the core follows the chain block by block. Beyond that
	// the driver catches up in bulk.
	maxLag = 8
	// maxRecent final blocks are kept for peers that lag.
	maxRecent = 2 * maxLag
)

// forest holds what has been verified: the blocks above the final one, and the
// best certificate of each kind. An older certificate proves nothing that a
// better one doesn't, so a replayed one is dropped before any signature check.
type forest struct {
	final     chain.FinalBlock
	finalHash chain.Hash
	recent    []*chain.Block
	blocks    map[chain.Hash]*chain.Block

	tip      *chain.Certificate // shows the best block ratified; nil at the origin
	attested *chain.Certificate
	seal     *chain.Certificate
	// source last brought news, so it is the one to ask for the blocks behind it.
	source stake.Index

	// branch leads from the final block to the tip, if whole is set.
	branch []*chain.Block
	whole  bool
	wanted []want
	// executed is the height of the highest tip that the host has executed.
	executed uint64
}

func newForest(final chain.FinalBlock) forest {
	return forest{final: final, finalHash: final.Hash(), recent: []*chain.Block{final.Block}, blocks: map[chain.Hash]*chain.Block{}}
}

func placeOf(certificate *chain.Certificate) Place {
	if certificate == nil {
		return Place{}
	}
	return Place{certificate.Height, certificate.Iteration}
}

func (f *forest) sealedHeight() uint64 { return placeOf(f.seal).Height }

// behind counts from what has been executed, not from what is final: the seal that
// ends a long run of unsealed heights finds everyone far above their final block.
func (f *forest) behind() bool { return !f.whole && f.sealedHeight() > max(f.final.Height, f.executed)+maxLag }

func (f *forest) tipHash() chain.Hash {
	if f.tip == nil {
		return f.finalHash
	}
	return f.tip.Block
}

// tipBlock returns nil if the block hasn't arrived.
func (f *forest) tipBlock() *chain.Block {
	if f.tip == nil {
		return f.final.Block
	}
	return f.blocks[f.tip.Block]
}

// needs reports whether a certificate of the statement would be news.
func (c *Core) needs(statement chain.Statement) bool {
	place := Place{statement.Height, statement.Iteration}
	switch statement.Kind {
	case chain.Ratify:
		return place.Beats(placeOf(c.forest.tip))
	case chain.Attest:
		return place.Beats(placeOf(c.forest.attested))
	case chain.Seal:
		return statement.Height > c.forest.sealedHeight()
	case chain.Validate:
		return statement.Height == c.height.number && c.network.Wave(statement.Iteration) <= c.height.wave && c.height.hasRoomFor(statement)
	case chain.Request:
		return statement.Height == c.height.number && c.network.Wave(statement.Iteration) >= c.height.wave
	}
	return false
}

func (c *Core) receiveCertificate(from stake.Index, certificate *chain.Certificate, spread bool) bool {
	if !c.needs(certificate.Statement) {
		return false
	}
	if err := c.network.VerifyCertificate(certificate); err != nil {
		c.ban(from, err.Error())
		return false
	}
	c.adoptCertificate(from, certificate, spread || !c.network.IsRelay(from))
	return true
}

// adoptCertificate takes a verified certificate that the core needs.
func (c *Core) adoptCertificate(from stake.Index, certificate *chain.Certificate, spread bool) {
	if certificate.Kind == chain.Validate {
		c.adoptValidation(from, certificate, spread) // Passed on only if it is worth ratifying.
		return
	}
	if c.relay != nil {
		c.send(&Certified{Certificate: certificate}, c.relay.subscribers...)
		c.passOn(certificate, spread)
	}
	if certificate.Kind == chain.Request {
		c.adoptRequest(certificate)
	} else {
		c.adoptRatified(from, certificate)
	}
}

// adoptRatified takes a certificate of Ratify, Attest or Seal.
func (c *Core) adoptRatified(from stake.Index, certificate *chain.Certificate) {
	f := &c.forest
	f.source = from
	if certificate.Signers.Has(c.self) {
		c.noticeOwn(certificate.Statement)
	}
	if certificate.Kind.Attests() && c.needs(certificate.As(chain.Attest)) {
		f.attested = certificate
		c.effects.Attested = append(c.effects.Attested, certificate.Statement)
	}
	if certificate.Kind == chain.Seal && c.needs(certificate.Statement) {
		f.seal = certificate
		f.prune()
	}
	if c.needs(certificate.As(chain.Ratify)) {
		f.tip, f.whole = certificate, false
		c.moveToTip()
	}
}

func (c *Core) adoptFinality(finality *chain.Finality) {
	c.adoptRatified(c.self, finality.Seal)
	c.adoptRatified(c.self, finality.Latest())
}

// prune keeps every block that a proof of finality could still need. Being far below
// the seal does not show that anyone else has them: all may have lost power together.
func (f *forest) prune() {
	floor := max(f.final.Height, max(f.sealedHeight(), chain.MaxFinalityHeaders)-chain.MaxFinalityHeaders)
	maps.DeleteFunc(f.blocks, func(_ chain.Hash, block *chain.Block) bool { return block.Height <= floor })
}

// path returns the blocks from the final one (exclusive) up to a ratified one.
// If one is missing it asks for it.
func (c *Core) path(to chain.Hash, height uint64) (path []*chain.Block, whole bool) {
	f := &c.forest
	for ; height > f.final.Height; height-- {
		block := f.blocks[to]
		if block == nil {
			c.want(to, height, f.source)
			return nil, false
		}
		path, to = append(path, block), block.Parent
	}
	slices.Reverse(path)
	return path, to == f.finalHash
}

// followTip has the host execute the branch, once all its blocks are known.
func (c *Core) followTip() {
	f := &c.forest
	if f.whole {
		return
	}
	if f.branch, f.whole = c.path(f.tipHash(), placeOf(f.tip).Height); !f.whole {
		return
	}
	c.effects.Branch = f.branch
	for _, block := range f.branch {
		if c.host.Holds(block) == chain.Missing {
			c.effects.Fetch = append(c.effects.Fetch, Fetch{block, f.source})
		}
	}
}

func (c *Core) noteExecution() {
	f := &c.forest
	if height := placeOf(f.tip).Height; f.whole && height > f.executed {
		if _, executed := c.host.Results(f.tipHash()); executed {
			f.executed = height
		}
	}
}

// finalize reports the blocks that are irrevocable, have an attested
// descendant, and have been executed.
func (c *Core) finalize() {
	for {
		proof := c.nextFinality()
		if proof == nil {
			return
		}
		hash := proof.Header().Hash()
		if _, executed := c.host.Results(hash); !executed {
			return
		}
		final := chain.FinalBlock{Block: c.forest.blocks[hash], Finality: proof}
		c.effects.Final = append(c.effects.Final, final)
		c.setFinal(final)
	}
}

// nextFinality proves the child of the final block final, if it can.
func (c *Core) nextFinality() *chain.Finality {
	f := &c.forest
	next := f.final.Height + 1
	proof := chain.Finality{Seal: f.seal}
	switch sealed := f.sealedHeight(); {
	case sealed == next && f.attested.Height > next:
		proof.Attestation = f.attested
	case sealed <= next:
		return nil
	}
	path, whole := c.path(proof.Latest().Block, proof.Latest().Height)
	if !whole || proof.Attestation != nil && path[0].Hash() != f.seal.Block {
		return nil
	}
	proof.Warrant = path[0].Warrant
	for _, block := range path {
		proof.Headers = append(proof.Headers, block.Header)
	}
	return &proof
}

func (c *Core) setFinal(final chain.FinalBlock) {
	f := &c.forest
	f.final, f.finalHash = final, final.Hash()
	f.recent = appendBounded(f.recent, maxRecent, final.Block)
	if f.whole = f.whole && len(f.branch) > 0 && f.branch[0] == final.Block; f.whole {
		f.branch = f.branch[1:]
	}
	f.prune()
	c.judgeProposers(final.Block)
}
