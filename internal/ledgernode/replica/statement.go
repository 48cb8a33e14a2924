package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/portfolio"
)

// holdingsTree has a leaf for each member at a checkpoint.
type holdingsTree struct {
	*merkle.Tree
	leaves []portfolio.Leaf
}

// newHoldingsTree makes the salts from the running hash, which no desk sees: see salt.go.
func newHoldingsTree(running chain.Hash, books []ledger.BookSummary) holdingsTree {
	leaves, hashes := make([]portfolio.Leaf, len(books)), make([]merkle.Hash, len(books))
	for i, book := range books {
		salt := sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte("tidewater/holdings salt"), running[:]...), book.Member))
		leaves[i] = portfolio.Leaf{Salt: [16]byte(salt[:]), Height: book.Height, Time: book.Time, Member: book.Member, List: book.List}
		hashes[i] = leaves[i].Hash()
	}
	return holdingsTree{merkle.NewTree(hashes), leaves}
}

// A StatementPage is some of a member's positions at a checkpoint, with its leaf and the leaf's place in the tree.
type StatementPage struct {
	Leaf         portfolio.Leaf
	Index, Count int
	Path         []merkle.Hash
	List         []byte
	More         bool
}

// A Witness is a final block whose state hash covers the holdings at a checkpoint.
type Witness struct {
	Finality *chain.Finality
	// State is what the block's state hash is made of.
	State history.State
	// Checkpoint is the height of those holdings, or 0 if no block covers any yet.
	Checkpoint uint64
}

// Witness returns the newest final block as a witness.
func (r *Replica) Witness() Witness {
	view := r.view.Load()
	return Witness{view.final.Finality, view.commitment.parts(), view.commitment.vouched.height}
}

// Statement reads at most limit of a member's positions, after the first skip, as a checkpoint proves them. The leaf says
// which height they are of, since for a long list that can be an earlier checkpoint's. It fails with store.ErrNotFound if this
// node lacks that checkpoint, or the member was admitted after it.
func (r *Replica) Statement(checkpoint, member uint64, skip, limit int) (page StatementPage, err error) {
	defer func() {
		if isLacking(err) {
			err = fmt.Errorf("member %d at height %d: %w", member, checkpoint, store.ErrNotFound)
		}
	}()
	view := r.view.Load()
	if checkpoint > view.final.Height {
		return page, store.ErrNotFound
	}
	file, err := r.readCheckpoint(checkpoint)
	if err != nil {
		return page, err
	}
	books, err := file.state.Summaries(file.final.Time, r.store.PieceIn)
	index := slices.IndexFunc(books, func(book ledger.BookSummary) bool { return book.Member == member })
	if err != nil || index < 0 {
		return page, cmp.Or(err, store.ErrNotFound)
	}
	tree := newHoldingsTree(file.summary.running, books)
	page = StatementPage{Leaf: tree.leaves[index], Index: index, Count: len(tree.leaves), Path: tree.Path(index)}
	if limit > 0 && page.Leaf.Height != checkpoint {
		file, err = r.readCheckpoint(page.Leaf.Height)
	}
	if limit > 0 && err == nil {
		page.List, page.More, err = view.ledger.List(file.state, books[index], skip, limit, r.store.PieceIn)
	}
	return page, err
}
