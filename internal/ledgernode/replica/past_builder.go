package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
)

// A PastOutcome is an outcome of the chain that this one continues.
type PastOutcome = histories.InheritedOutcome

// A PastBuilder makes the members' histories from the outcomes of the chain that this one continues, and stores all
// that an archive needs to serve them.
type PastBuilder struct {
	shelves      shelves
	index        *refindex.Index
	cutter       *histories.Cutter
	heads        history.Heads
	days         history.Days
	height, time uint64
}

// NewPastBuilder starts before the first block of the chain that has these founders. The store must be a new archive's.
func NewPastBuilder(into *store.Store, file *genesis.File) (*PastBuilder, error) {
	heads := histories.Founders(file)
	shelves, err := openShelves(into, file, store.EndOfTime, nil)
	if err != nil {
		return nil, err
	}
	shelves.entries.Resume(0, heads)
	return &PastBuilder{shelves: shelves, index: into.ArchivedRefs(), cutter: histories.NewCutter(heads), heads: heads, time: file.Time}, nil
}

// Block adds the outcomes of a later block, and its batches as that chain stored them. Heights that are skipped have none.
func (b *PastBuilder) Block(height, time uint64, outcomes []PastOutcome, batches ...[]byte) error {
	if height <= b.height || time < b.time {
		return fmt.Errorf("height %d does not follow %d", height, b.height)
	}
	for b.height+1 < height {
		if err := b.add(histories.InheritedBlock{Height: b.height + 1, Time: b.time}); err != nil {
			return err
		}
	}
	return b.add(histories.InheritedBlock{Height: height, Time: time, Outcomes: outcomes}, batches...)
}

func (b *PastBuilder) add(block histories.InheritedBlock, batches ...[]byte) error {
	heads, cuts := b.cutter.Extend(b.heads, block.ForCutter())
	b.shelves.entries.Append(heads, cuts)
	b.heads, b.height, b.time = heads, block.Height, block.Time
	return errors.Join(b.shelves.inherited.Outcomes.Add(block), b.shelves.inherited.AddBatches(block.Height, batches), indexInherited(b.index, block), b.shelves.entries.Upkeep())
}

// Books adds the members' books as the last block left them, or their opening books if there has been no block.
// appendBooks is like ledger.Snapshot.AppendBooks.
func (b *PastBuilder) Books(appendBooks func(out []byte, member uint64) []byte) error {
	// The heads' own hashes are secret, for the salts in the outcomes under them.
	books := histories.Books{Height: b.height, Time: b.time, Secret: sha256.Sum256(b.heads.Append(nil)), Heads: b.heads, Append: appendBooks}
	return b.shelves.books.Save(b.height, func(out io.Writer) error {
		day, err := books.Write(out)
		b.days = append(b.days, day)
		return err
	})
}

// Finish ends the old chain at a height and time, and returns what the new one's opening state has to begin with. The
// new chain takes its own books at that height, so Books must not have.
func (b *PastBuilder) Finish(height, time uint64) ([]byte, error) {
	if height > b.height {
		if err := b.Block(height, time, nil); err != nil {
			return nil, err
		}
	}
	if last := len(b.days) - 1; last >= 0 && b.days[last].Height == height {
		return nil, fmt.Errorf("the books of height %d are the new chain's to take", height)
	}
	b.shelves.entries.Resume(height, b.heads)
	past, err := b.shelves.inherited.Finish(b.heads, b.days)
	return past, errors.Join(err, b.index.Sync(), b.shelves.entries.Upkeep())
}

// readOriginPast returns the past that a chain begins with, and the rest of its opening state.
func readOriginPast(file *genesis.File, opening *io.SectionReader) (past, *io.SectionReader, error) {
	whole := io.NewSectionReader(opening, 0, opening.Size())
	if file.Predecessor == nil {
		return newPast(histories.Founders(file), file.Opening, nil), whole, nil
	}
	inherited, err := readSection(whole, whole.Size(), func(r *wire.Reader) past {
		contents := r.Take(r.Remaining())
		if sha256.Sum256(contents) != file.Predecessor.History {
			r.Fail("the histories are not those that the genesis file names")
			return past{}
		}
		parts, secret := wire.NewReader(contents), chain.Hash(sha256.Sum256(append([]byte("tidewater/inherited"), contents...)))
		return newPast(history.ReadHeads(parts), secret, history.ReadDays(parts))
	})
	start, _ := whole.Seek(0, io.SeekCurrent) // Can't fail.
	return inherited, io.NewSectionReader(opening, start, opening.Size()-start), err
}

// begin gives the state at the chain's origin its past, and takes the opening books. The first block adds them to the days. So a
// node that skips that block never hashes them.
func (b *base) begin(with past) {
	c := &b.commitment
	c.past, c.roots = with, pastRoots{heads: with.headsTree.Root()}
	c.takeBooks(b.ledger, &b.final.Header)
	b.books = c.past.nextBooks
}
