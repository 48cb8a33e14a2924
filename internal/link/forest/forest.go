// Package forest keeps the blocks that are not final yet, and works out from their certificates which are.
//
// Rival iterations can be ratified at one height, so the blocks above the final one form a tree. A validator and its
// ledger node each have a forest. The validator may skip over blocks that it has missed, but the ledger node must take
// every block in order. Nothing here checks a signature: a forest is given only what has been verified.
package forest

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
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

// PlaceOf returns the place of a certificate's block. For nil it returns the place of the origin, which is the block of
// height 0.
func PlaceOf(certificate *chain.Certificate) Place {
	if certificate == nil {
		return Place{}
	}
	return Place{certificate.Height, certificate.Iteration}
}

// A Forest holds blocks, and the best certificate of each kind. A worse certificate proves nothing that the best
// doesn't, so an old one that is replayed can be dropped before any signature check.
type Forest struct {
	final     chain.FinalBlock
	finalHash chain.Hash
	blocks    map[chain.Hash]*chain.Block

	tip, attested, seal *chain.Certificate
}

// New returns a forest that has a final block, and no certificates.
func New(final chain.FinalBlock) *Forest {
	return &Forest{final: final, finalHash: final.Hash(), blocks: map[chain.Hash]*chain.Block{}}
}

// Final returns the newest block that SetFinal was given.
func (f *Forest) Final() chain.FinalBlock { return f.final }

// SetFinal records a higher final block. It drops no blocks: call Prune for that.
func (f *Forest) SetFinal(final chain.FinalBlock) { f.final, f.finalHash = final, final.Hash() }

// Tip returns the certificate of the best block that is known to be ratified. Like Attested and Seal, it returns nil
// until there is such a certificate.
func (f *Forest) Tip() *chain.Certificate { return f.tip }

// Attested returns the best certificate of Attest or Seal.
func (f *Forest) Attested() *chain.Certificate { return f.attested }

// Seal returns the highest seal.
func (f *Forest) Seal() *chain.Certificate { return f.seal }

// SealedHeight returns the height of Seal.
func (f *Forest) SealedHeight() uint64 { return PlaceOf(f.seal).Height }

// TipHash names the tip.
func (f *Forest) TipHash() chain.Hash {
	if f.tip == nil {
		return f.finalHash
	}
	return f.tip.Block
}

// TipBlock returns the tip's block, or nil if only its certificate has arrived.
func (f *Forest) TipBlock() *chain.Block {
	if f.TipHash() == f.finalHash { // That is the origin, or the base of a restart.
		return f.final.Block
	}
	return f.blocks[f.tip.Block]
}

// Add keeps a block, in place of any other copy of it.
func (f *Forest) Add(block *chain.Block) { f.blocks[block.Hash()] = block }

// Block returns the block with a hash, or nil if it was never added or has been pruned.
func (f *Forest) Block(hash chain.Hash) *chain.Block { return f.blocks[hash] }

// From returns the blocks from a height up, in an order that doesn't depend on when they came.
func (f *Forest) From(height uint64) (blocks []*chain.Block) {
	var hashes []chain.Hash
	for hash, block := range f.blocks {
		if block.Height >= height {
			hashes = append(hashes, hash)
		}
	}
	slices.SortFunc(hashes, func(a, b chain.Hash) int {
		return cmp.Or(cmp.Compare(f.blocks[a].Height, f.blocks[b].Height), slices.Compare(a[:], b[:]))
	})
	for _, hash := range hashes {
		blocks = append(blocks, f.blocks[hash])
	}
	return blocks
}

// Prune drops the blocks up to height, which must be final. It also drops blocks that are over chain.MaxFinalityHeaders
// below the highest seal, since no proof of finality can reach down to them. It keeps all other blocks, however old,
// because perhaps no node has made them final yet, as after a power cut that hit every node.
func (f *Forest) Prune(height uint64) {
	floor := max(height, max(f.SealedHeight(), chain.MaxFinalityHeaders)-chain.MaxFinalityHeaders)
	maps.DeleteFunc(f.blocks, func(_ chain.Hash, block *chain.Block) bool { return block.Height <= floor })
}

// Needs reports whether a certificate of Ratify, Attest or Seal would be the best of its kind.
func (f *Forest) Needs(statement chain.Statement) bool {
	switch place := (Place{statement.Height, statement.Iteration}); statement.Kind {
	case chain.Ratify:
		return place.Beats(PlaceOf(f.tip))
	case chain.Attest:
		return place.Beats(PlaceOf(f.attested))
	}
	return statement.Kind == chain.Seal && statement.Height > f.SealedHeight()
}

// Gains says which of a forest's three best certificates were replaced by the certificate given to Certify.
type Gains struct{ Tip, Attested, Seal bool }

// Certify takes a certificate of Ratify, Attest or Seal. It keeps the certificate wherever that beats the best so far.
// A seal counts as an attestation too, and both show that their block is ratified.
func (f *Forest) Certify(certificate *chain.Certificate) Gains {
	gains := Gains{
		Tip:      f.Needs(certificate.As(chain.Ratify)),
		Attested: certificate.Kind.Attests() && f.Needs(certificate.As(chain.Attest)),
		Seal:     certificate.Kind == chain.Seal && f.Needs(certificate.Statement),
	}
	if gains.Tip {
		f.tip = certificate
	}
	if gains.Attested {
		f.attested = certificate
	}
	if gains.Seal {
		f.seal = certificate
	}
	return gains
}

// A Path is a chain of blocks above the final one, lowest first, that ends at a ratified block.
type Path struct {
	Blocks []*chain.Block
	// Whole is set if the path reaches down to the final block: its first block is the final block's child, or it is
	// empty because the ratified block is the final one.
	Whole bool
	// Missing is the hash of the block that the forest lacks, just below the path, and MissingHeight is its height.
	// Both are zero if no block is missing.
	Missing       chain.Hash
	MissingHeight uint64
}

// Branch returns the path to the tip.
func (f *Forest) Branch() Path { return f.pathTo(f.TipHash(), PlaceOf(f.tip).Height, f.final.Height) }

// pathTo returns the part of a path that is above a floor, which is at least the final height.
func (f *Forest) pathTo(hash chain.Hash, height, floor uint64) (path Path) {
	for ; height > floor && f.blocks[hash] != nil; height-- {
		path.Blocks, hash = append(path.Blocks, f.blocks[hash]), f.blocks[hash].Parent
	}
	slices.Reverse(path.Blocks)
	switch {
	case height > floor:
		path.Missing, path.MissingHeight = hash, height
	case floor > f.final.Height:
	case hash == f.finalHash:
		path.Whole = true
	default:
		path.Blocks = nil // These blocks don't descend from the final block: they are a fork that has lost.
	}
	return path
}

// Fork returns the proof that the highest seal is of another chain than the final block, or nil. It can tell only if
// the blocks between the two are here.
func (f *Forest) Fork() *chain.Fork {
	own, highest := f.final.Lineage(), chain.Lineage{Seal: f.seal}
	if own.Seal == nil || f.seal == nil || f.seal.Block == own.Seal.Block {
		return nil
	}
	for block := f.blocks[f.seal.Block]; block != nil && block.Height > own.Seal.Height; block = f.blocks[block.Parent] {
		highest.Headers = append(highest.Headers, block.Header)
	}
	slices.Reverse(highest.Headers)
	return chain.FindFork(own, highest)
}

// ForkWith returns the proof that a seal conflicts with the final block or with the highest seal, or nil.
func (f *Forest) ForkWith(seal *chain.Certificate) *chain.Fork {
	rival := chain.Lineage{Seal: seal}
	return cmp.Or(chain.FindFork(f.final.Lineage(), rival), chain.FindFork(chain.Lineage{Seal: f.seal}, rival))
}

// NextFinality returns a proof of finality for the lowest block that it can prove final, and a path that starts with
// that block. The proof is nil if it can prove no block.
//
// A proof must stay valid for anyone who has the handovers. So it may use an attestation only if two things hold. The
// attested block must be the sealed block's first child (see chain.IsFirstChild), which nothing can replace. And the
// table that attested it must be proven by a handover, as the tables up to latestEpoch are. Any other attestation may
// belong to a fork whose table never takes over.
func (f *Forest) NextFinality(latestEpoch uint32) (*chain.Finality, Path) {
	return f.finalityFrom(f.final.Height+1, latestEpoch)
}

// Proven returns the block of a height above the final one with its proof, if that can be made from what is here. The
// blocks below it may be missing.
func (f *Forest) Proven(height uint64, latestEpoch uint32) (_ chain.FinalBlock, found bool) {
	if height <= f.final.Height {
		return chain.FinalBlock{}, false
	}
	proof, path := f.finalityFrom(height, latestEpoch)
	if proof == nil || path.Blocks[0].Height != height {
		return chain.FinalBlock{}, false
	}
	return chain.FinalBlock{Block: path.Blocks[0], Finality: proof}, true
}

func (f *Forest) finalityFrom(next uint64, latestEpoch uint32) (*chain.Finality, Path) {
	proof := chain.Finality{Seal: f.seal}
	switch sealed := f.SealedHeight(); {
	case sealed == next && f.attested.Height == next+1 && f.attested.Electorate.Epoch() <= latestEpoch && chain.IsFirstChild(f.attested.Statement):
		proof.Attestation = f.attested
	case sealed <= next:
		return nil, Path{}
	}
	path := f.pathTo(proof.Latest().Block, proof.Latest().Height, next-1)
	if len(path.Blocks) < 2 || proof.Attestation != nil && path.Blocks[0].Hash() != f.seal.Block {
		return nil, path
	}
	proof.Validation = path.Blocks[0].Validation
	for _, block := range path.Blocks {
		proof.Headers = append(proof.Headers, block.Header)
	}
	return &proof, path
}
