package replica

import (
	"bytes"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/protocol/hashqueue"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// A treeBuilder follows the ledger through a block. It hashes the outcomes, encodes them for the record and deals them
// to the members' histories, while they are still in the processor's cache. Receipts wait for all that, so it is done on
// another core if there is one.
type treeBuilder struct {
	outcomes *Outcomes
	cutter   *histories.Cutter
	// dealtRefs counts the block's refs whose leaves have been dealt.
	dealtRefs int
	// recorded are the groups so far, in runs, as the record has them. encoded is memory for the next run.
	recorded [][]byte
	encoded  []byte

	beside func(work func())
	// grown has the block's leaves so far. It is nil until the block has proved to be large.
	grown   chan ledger.Emission
	hashing sync.WaitGroup
}

// newTreeBuilder takes a cutter that has begun the block.
func newTreeBuilder(seed saltSeed, cutter *histories.Cutter, beside func(func())) *treeBuilder {
	return &treeBuilder{outcomes: &Outcomes{Excerpt: Excerpt{seed: seed}, lacksCosignerRefs: true}, cutter: cutter, beside: beside}
}

// follow is a ledger.Block's Emitted. It never waits for the other core, since a later call has these leaves too.
func (b *treeBuilder) follow(soFar ledger.Emission) {
	soFar.Leaves = soFar.Leaves[:len(soFar.Leaves)-len(soFar.Leaves)%groupSize]
	if b.beside == nil {
		b.extend(soFar)
		return
	}
	if b.grown == nil {
		b.grown = make(chan ledger.Emission, 1)
		b.hashing.Add(1)
		b.beside(func() {
			defer b.hashing.Done()
			for soFar := range b.grown {
				b.extend(soFar)
			}
		})
	}
	select {
	case b.grown <- soFar:
	default:
	}
}

// runSize is how many leaves are taken through all the steps together.
const runSize = 16 * groupSize

func (b *treeBuilder) extend(soFar ledger.Emission) {
	o, refs := b.outcomes, soFar.Refs[b.dealtRefs:]
	for first := len(o.groups) * groupSize; first < len(soFar.Leaves); first += runSize {
		at, end := len(o.groups), min(first+runSize, len(soFar.Leaves))
		o.groups, b.encoded = o.appendGroups(o.groups, at, soFar.Leaves[first:end]), b.encoded[:0]
		for ; at < len(o.groups); at++ {
			b.encoded = appendGroup(b.encoded, &o.groups[at])
		}
		b.recorded = append(b.recorded, bytes.Clone(b.encoded))
		var leaf histories.Leaf
		for index := first; index < end; index++ {
			refs = o.leafForCutter(&leaf, index, refs)
			b.cutter.Deal(&leaf)
			o.lacksCosignerRefs = o.lacksCosignerRefs && instruction.CosignersWithRefs(leaf.Body) == nil
		}
	}
	b.dealtRefs = len(soFar.Refs) - len(refs)
}

// appendGroups hashes the leaves from the start of one group on.
func (e *Excerpt) appendGroups(groups []group, at int, leaves []ledger.Leaf) []group {
	hashes, salts := make([]merkle.Hash, len(leaves)), make([]instruction.Salt, len(leaves))
	e.seed.salts().Fill(salts, at*groupSize)
	contents, q := make([]byte, 0, 256), hashqueue.New()
	for i := range leaves {
		if ahead := i + 8; ahead < len(leaves) { // An earlier instruction's body is nowhere near the others.
			prefetch.Slice(leaves[ahead].Body)
		}
		contents = appendLeaf(contents[:0], &leaves[i], salts[i])
		copy(merkle.QueueLeaf(q, &hashes[i], len(contents)), contents)
	}
	q.Close()
	trees := merkle.NewSubtrees(hashes, groupLevels)
	for i := range trees {
		first, end := i*groupSize, min((i+1)*groupSize, len(leaves))
		groups = append(groups, group{leaves[first:end], salts[first:end], &trees[i]})
	}
	return groups
}

// finish takes all the block's leaves.
func (b *treeBuilder) finish(all ledger.Emission) *Outcomes {
	if b.grown != nil {
		close(b.grown)
		b.hashing.Wait()
	}
	b.extend(all)
	o, leaves := b.outcomes, all.Leaves
	roots := make([]merkle.Hash, len(o.groups))
	for i := range o.groups {
		g := &o.groups[i]
		roots[i], g.leaves = g.tree.Root(), leaves[i*groupSize:][:len(g.leaves)] // The ledger may have moved them since.
	}
	o.count, o.crown = len(leaves), merkle.NewTree(roots)
	return o
}
