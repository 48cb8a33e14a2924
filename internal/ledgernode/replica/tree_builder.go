package replica

import (
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/hashqueue"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// A treeBuilder hashes a block's outcomes on another core, while the ledger is still adding to them. Receipts wait for
// the block's results, and this hashing is a sixth of the time that those take.
type treeBuilder struct {
	outcomes *Outcomes
	beside   func(work func())
	// grown has the block's leaves so far. It is nil until the block has proved to be large.
	grown   chan []ledger.Leaf
	hashing sync.WaitGroup
}

func newTreeBuilder(seed saltSeed, beside func(func())) *treeBuilder {
	return &treeBuilder{outcomes: &Outcomes{Excerpt: Excerpt{seed: seed}}, beside: beside}
}

// follow is a ledger.Block's Emitted. It never waits, since a later call has these leaves too.
func (b *treeBuilder) follow(leaves []ledger.Leaf) {
	if b.beside == nil {
		return
	}
	if b.grown == nil {
		b.grown = make(chan []ledger.Leaf, 1)
		b.hashing.Add(1)
		b.beside(func() {
			defer b.hashing.Done()
			for leaves := range b.grown {
				b.extend(leaves[:len(leaves)-len(leaves)%groupSize])
			}
		})
	}
	select {
	case b.grown <- leaves:
	default:
	}
}

func (b *treeBuilder) extend(leaves []ledger.Leaf) {
	o := b.outcomes
	if first := len(o.groups) * groupSize; first < len(leaves) {
		o.groups = o.appendGroups(o.groups, len(o.groups), leaves[first:])
	}
}

// appendGroups hashes the leaves from the start of one group on.
func (e *Excerpt) appendGroups(groups []group, at int, leaves []ledger.Leaf) []group {
	hashes, salts := make([]merkle.Hash, len(leaves)), make([]instruction.Salt, len(leaves))
	source, contents, q := e.seed.salts(), make([]byte, 0, 256), hashqueue.New()
	for i := range leaves {
		salts[i] = source.Of(at*groupSize + i)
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
func (b *treeBuilder) finish(leaves []ledger.Leaf) *Outcomes {
	if b.grown != nil {
		close(b.grown)
		b.hashing.Wait()
	}
	b.extend(leaves)
	o := b.outcomes
	roots := make([]merkle.Hash, len(o.groups))
	for i := range o.groups {
		g := &o.groups[i]
		roots[i], g.leaves = g.tree.Root(), leaves[i*groupSize:][:len(g.leaves)] // The ledger may have moved them since.
	}
	o.count, o.crown = len(leaves), merkle.NewTree(roots)
	return o
}
