package consensus

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxLag is how many heights a relay makes up block by block. Beyond that
	// it catches up in bulk as well.
	maxLag = 16
	// maxRecent final blocks are kept for peers that lag.
	maxRecent = 2 * maxLag
)

// A Place is a height and an iteration.
type Place struct {
	Height    uint64
	Iteration uint32
}

// Beats is the fork choice: the higher height, and within it the lower iteration.
func (p Place) Beats(other Place) bool {
	return p.Height > other.Height || p.Height == other.Height && p.Iteration < other.Iteration
}

func placeOf(certificate *chain.Certificate) Place {
	if certificate == nil {
		return Place{}
	}
	return Place{certificate.Height, certificate.Iteration}
}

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
	// executions has an Execute certificate for each block of the tip's pair that honest
	// relays voted to ratify. Any of those may yet turn out to be the tip.
	executions []*chain.Certificate
	// sealedOutline is the newest sealed header that a relay was sent without its block's contents.
	sealedOutline *chain.Header
	// unreported are the attested blocks whose headers have yet to arrive.
	unreported []chain.Hash
	// source last brought news, so it is the one to ask for the blocks behind it.
	source stake.Index

	// branch leads from a relay's final block to the tip, if whole is set.
	branch []*chain.Block
	whole  bool
	// closed and closing are the certificates of a block of transfers and of its closing block. They are
	// kept until checkClosingBlock has compared the second with this relay's own results.
	closed, closing *chain.Certificate
	// executed is the height of the highest block of the branch that the host has executed.
	executed uint64
	// missing are the ratified blocks that the last Advance found it needed, and the change if it needs that.
	missing []chain.Hash
	// gapTop is the highest missing block below a relay's tip, and gapHeight its height.
	gapTop    chain.Hash
	gapHeight uint64
}

func newForest(final chain.FinalBlock) forest {
	return forest{final: final, finalHash: final.Hash(), recent: []*chain.Block{final.Block}, blocks: map[chain.Hash]*chain.Block{}}
}

func (f *forest) sealedHeight() uint64 { return placeOf(f.seal).Height }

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

func (f *forest) execution(statement chain.Statement) *chain.Certificate {
	for _, certificate := range f.executions {
		if certificate.Statement == statement {
			return certificate
		}
	}
	return nil
}

// behind reports whether a relay should catch up in bulk: it lacks a block below the tip, and the
// newest seal is far above its final block. Distance alone is not enough. When a seal ends a long run
// of unsealed heights, every relay is that far below it, and has nothing to fetch.
func (c *Core) behind() bool {
	f := &c.forest
	return c.relay && !f.whole && f.sealedHeight() > f.final.Height+maxLag
}

// Needs reports whether a certificate of the statement would be news.
func (c *Core) Needs(statement chain.Statement) bool {
	h, place := c.height, Place{statement.Height, statement.Iteration}
	ofTransfers := statement.Height == h.number && statement.Electorate == h.electorate && !chain.IsClosing(h.number)
	switch statement.Kind {
	case chain.Ratify:
		return place.Beats(placeOf(c.forest.tip))
	case chain.Attest:
		return place.Beats(placeOf(c.forest.attested))
	case chain.Seal:
		return statement.Height > c.forest.sealedHeight()
	case chain.Validate:
		return ofTransfers && c.network.Wave(statement.Iteration) <= h.wave && h.validated.hasRoomFor(statement.Iteration, statement.Block)
	case chain.Request:
		return ofTransfers && c.network.Wave(statement.Iteration) >= h.wave
	case chain.Execute:
		return (c.relay || ofTransfers) && (statement.Height == h.number || statement.Height == h.number+1) && c.forest.execution(statement) == nil
	}
	return false
}

// AddCertificate takes a certificate from a peer. A committee's is news only if its
// candidate is here, since the candidate has the ticket.
func (c *Core) AddCertificate(from stake.Index, certificate *chain.Certificate) (news bool, err error) {
	if !c.Needs(certificate.Statement) || certificate.Kind == chain.Validate && !c.Knows(certificate.Statement) {
		return false, nil
	}
	if err := c.network.VerifyCertificate(certificate); err != nil {
		return false, err
	}
	c.AdoptCertificate(from, certificate)
	return true, nil
}

// AdoptCertificate is AddCertificate for one that is verified, and known to be news.
func (c *Core) AdoptCertificate(from stake.Index, certificate *chain.Certificate) {
	switch certificate.Kind {
	case chain.Validate:
		c.adoptValidation(from, certificate)
	case chain.Request:
		c.adoptRequest(certificate)
	case chain.Execute:
		c.forest.executions = append(c.forest.executions, certificate)
	default:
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
	if certificate.Kind.Attests() && c.Needs(certificate.As(chain.Attest)) {
		f.attested, f.unreported = certificate, appendBounded(f.unreported, 1, certificate.Block)
	}
	if certificate.Kind == chain.Seal && c.Needs(certificate.Statement) {
		f.seal = certificate
		f.prune()
	}
	if c.Needs(certificate.As(chain.Ratify)) {
		if chain.IsClosing(certificate.Height) && placeOf(f.tip) == (Place{certificate.Height - 1, certificate.Iteration}) {
			f.closed, f.closing = f.tip, certificate
		}
		f.tip, f.whole = certificate, false
		c.moveToTip()
		c.followElectorate()
	}
}

// prune keeps every block that a proof of finality could still need, even one far below the seal.
// Perhaps no validator has made it final yet, as after a power cut that hit them all.
func (f *forest) prune() {
	floor := max(f.final.Height, max(f.sealedHeight(), chain.MaxFinalityHeaders)-chain.MaxFinalityHeaders)
	maps.DeleteFunc(f.blocks, func(_ chain.Hash, block *chain.Block) bool { return block.Height <= floor })
}

// path returns the blocks from the final one (exclusive) up to a ratified one. If one
// is missing it says so in f.missing, and returns those above it.
func (f *forest) path(to chain.Hash, height uint64) (path []*chain.Block, whole bool) {
	for ; height > f.final.Height && f.blocks[to] != nil; height-- {
		path, to = append(path, f.blocks[to]), f.blocks[to].Parent
	}
	slices.Reverse(path)
	if height > f.final.Height {
		f.miss(to)
		f.gapTop, f.gapHeight = to, height
		return path, false
	}
	if to != f.finalHash {
		return nil, false
	}
	return path, true
}

func (f *forest) miss(block chain.Hash) {
	if !slices.Contains(f.missing, block) {
		f.missing = append(f.missing, block)
	}
}

// followTip has a relay's host execute the branch, once all its blocks are known.
// A leaf needs only the tip's header, for its time.
func (c *Core) followTip() {
	f := &c.forest
	f.missing = nil
	if f.tipBlock() == nil {
		f.miss(f.tip.Block)
	}
	if f.whole || !c.relay {
		return
	}
	f.branch, f.whole = f.path(f.tipHash(), placeOf(f.tip).Height)
	if !f.whole {
		return
	}
	c.effects.Branch, c.height.favourite = f.branch, chain.Hash{}
	for _, block := range f.branch {
		if c.host.Holds(block) == chain.Missing {
			c.effects.Fetch = append(c.effects.Fetch, Fetch{block, f.source})
		}
	}
}

func (c *Core) noteExecution() {
	f := &c.forest
	for i := len(f.branch) - 1; f.whole && i >= 0 && f.branch[i].Height > f.executed; i-- {
		if c.hasExecuted(f.branch[i].Hash()) {
			f.executed = f.branch[i].Height
		}
	}
}
