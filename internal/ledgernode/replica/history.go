package replica

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// past is the part of a commitment that proves the members' histories and their books of every day. Its parts are
// replaced and never changed, so undoing a block only takes dropping its copy.
type past struct {
	heads history.Heads
	// secret salts the heads. It is the running hash of the last block that had outcomes.
	secret    chain.Hash
	headsTree *merkle.Tree
	days      history.Days
	daysTree  *merkle.Tree
	// nextBooks have been taken with the checkpoint that is not yet vouched for, and join the days when it is.
	nextBooks *dayBooks
}

// pastRoots is what a Summary says of the past.
type pastRoots struct {
	heads, days chain.Hash
	// clockBefore and clock are the settlement clock's time before and after the block.
	clockBefore, clock uint64
}

func newPast(heads history.Heads, secret chain.Hash, days history.Days) past {
	return past{heads: heads, secret: secret, headsTree: heads.Tree(secret), days: days, daysTree: days.Tree()}
}

func (p *past) append(out []byte) []byte {
	return p.days.Append(append(p.heads.Append(out), p.secret[:]...))
}

func readPast(r *wire.Reader) past {
	return newPast(history.ReadHeads(r), chain.ReadHash(r), history.ReadDays(r))
}

// extendHistories takes the heads after a block. A block without outcomes leaves the tree of heads as it is. That shows
// nothing, since its root of outcomes is public.
func (c *commitment) extendHistories(heads history.Heads, outcomes int, clock int64) {
	c.roots.clockBefore, c.roots.clock = c.roots.clock, uint64(clock)
	if outcomes > 0 {
		c.past.heads, c.past.secret, c.past.headsTree = heads, c.running, heads.Tree(c.running)
		c.roots.heads = c.past.headsTree.Root()
	}
}

// forCutter takes the keys from the block's ledger.Effects.Refs, which saves hashing each ref again.
func (o *Outcomes) forCutter(header *chain.Header, clockBefore uint64, refs []ledger.Ref) histories.Block {
	return histories.Block{Height: header.Height, Time: header.Time, Clock: clockBefore, Count: o.Len(), Leaf: func(index int) (leaf histories.Leaf) {
		refs = o.leafForCutter(&leaf, index, refs)
		return leaf
	}}
}

// leafForCutter takes the refs of the leaves from that one on, and returns those of the later ones.
func (o *Outcomes) leafForCutter(into *histories.Leaf, index int, refs []ledger.Ref) []ledger.Ref {
	leaf := o.leaf(index)
	into.Body, into.Outcome, into.Hash, into.UsesRef = leaf.Body, leaf.Outcome, o.groups[index/groupSize].tree.Leaf(index%groupSize), false
	if len(refs) > 0 && int(refs[0].Leaf) == index {
		into.UsesRef, into.Key, refs = leaf.UsedRef(), refs[0].Key, refs[1:]
	}
	return refs
}

// shelves are where the past is kept.
type shelves struct {
	entries   *histories.Log
	books     *histories.BooksShelf
	inherited *histories.Inheritance
}

// openShelves takes a function that reads a block of this chain from the store.
func openShelves(in *store.Store, file *genesis.File, origin uint64, stored func(height uint64) (histories.Block, error)) (s shelves, err error) {
	if s, err = openFileShelves(in, file); err != nil {
		return s, err
	}
	config := histories.Config{Store: in, Founders: histories.Founders(file)}
	config.Block = func(height uint64) (histories.Block, error) {
		if height > origin {
			return stored(height)
		}
		block, err := s.inherited.Outcomes.Block(height)
		return block.ForCutter(), err
	}
	config.Oldest = func() uint64 {
		if oldest := in.Oldest(); oldest > origin+1 || s.inherited.Outcomes.IsEmpty() {
			return oldest
		}
		return 1
	}
	s.entries, err = histories.Open(config)
	return s, err
}

// openFileShelves opens all but the entries.
func openFileShelves(in *store.Store, file *genesis.File) (s shelves, err error) {
	var inheritance chain.Hash
	if file.Predecessor != nil {
		inheritance = file.Predecessor.History
	}
	if s.inherited, err = histories.OpenInheritance(in, inheritance); err != nil {
		return s, err
	}
	s.books, err = histories.OpenBooksShelf(in)
	return s, err
}

// prune drops what the store has pruned the blocks of.
func (s shelves) prune(in *store.Store) error {
	if in.KeptHeights() == 0 || in.IsArchive() {
		return nil
	}
	return cmp.Or(s.entries.Prune(), s.books.Prune(in.Oldest()))
}

// readForCutter reads a stored block, to make its entries again. A repaired block that could yet prove false counts as
// missing, since no entry can be taken back.
func (r *Replica) readForCutter(height uint64) (histories.Block, error) {
	inDoubt := r.store.MayReplace(height) // Asked first, since a false block may be replaced just after it is read.
	listing, batches, err := r.readBlock(height)
	if err != nil || inDoubt {
		return histories.Block{}, cmp.Or(err, store.ErrMissing)
	}
	outcomes, err := decodeOutcomes(listing.Final, batches, listing.Outcomes)
	if err != nil {
		return histories.Block{}, err
	}
	return outcomes.forCutter(&listing.Final.Header, pastBlockOf(listing).Summary.roots.clockBefore, refsIn(outcomes)), nil
}
