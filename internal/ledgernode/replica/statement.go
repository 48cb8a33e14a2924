package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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
func newHoldingsTree(at *chain.Header, running chain.Hash, books []ledger.BookSummary) holdingsTree {
	leaves, hashes := make([]portfolio.Leaf, len(books)), make([]merkle.Hash, len(books))
	for i, book := range books {
		salt := sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte("tidewater/holdings salt"), running[:]...), book.Member))
		leaves[i] = portfolio.Leaf{Salt: [16]byte(salt[:]), Height: at.Height, Time: at.Time, Member: book.Member, List: book.List}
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

// Statement reads at most limit of a member's positions from a checkpoint's file, after the first skip.
// It fails with store.ErrNotFound if this node lacks the checkpoint, or the member was admitted after it.
func (r *Replica) Statement(checkpoint, member uint64, skip, limit int) (StatementPage, error) {
	page, err := r.readStatement(checkpoint, member, skip, limit)
	return page, r.discardIfCorrupt(checkpoint, err)
}

func (r *Replica) readStatement(checkpoint, member uint64, skip, limit int) (page StatementPage, err error) {
	file, err := openCheckpoint(r.store, checkpoint)
	if err != nil {
		return page, err
	}
	defer file.Close()
	c, err := readSection(file.state, file.state.Size(), readCommitment)
	start, seekErr := file.state.Seek(0, io.SeekCurrent)
	if err := errors.Join(err, seekErr); err != nil {
		return page, err
	}
	snapshot, err := ledger.OpenSnapshot(io.NewSectionReader(file.state, start, file.state.Size()-start))
	if err != nil {
		return page, err
	}
	index := slices.IndexFunc(snapshot.Books, func(book ledger.BookSummary) bool { return book.Member == member })
	if index < 0 {
		return page, fmt.Errorf("member %d at height %d: %w", member, checkpoint, store.ErrNotFound)
	}
	tree := newHoldingsTree(&file.final.Header, c.running, snapshot.Books)
	page = StatementPage{Leaf: tree.leaves[index], Index: index, Count: len(tree.leaves), Path: tree.Path(index)}
	page.List, page.More, err = snapshot.List(snapshot.Books[index], skip, limit)
	return page, err
}
