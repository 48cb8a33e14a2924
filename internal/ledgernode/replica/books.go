package replica

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
)

// dayBooks are the members' books at the chain's origin, or at one checkpoint of a day. They go the way of a
// checkpoint: taken as their block is executed, saved once it is final, and in the state half an interval later. Unlike
// a checkpoint they are never skipped for a newer one.
type dayBooks struct {
	histories.Books

	mutex    sync.Mutex
	snapshot *ledger.Snapshot // nil once they are saved or given up
	day      *history.Day     // nil until it is known
}

// takeBooks holds the books as the ledger has them now, which is after the block with this header.
func (c *commitment) takeBooks(of *ledger.Ledger, at *chain.Header) {
	snapshot := of.Snapshot()
	books := histories.Books{Height: at.Height, Time: at.Time, Secret: c.running, Heads: c.past.heads, Append: snapshot.AppendBooks}
	c.past.nextBooks = &dayBooks{Books: books, snapshot: snapshot}
}

// takeBooksIfDue is called at a checkpoint. It takes the books unless the checkpoint's date has had its own. It waits
// while the settlement clock is behind: a day's backlog is when the books are longest, and nodes have least time.
func (r *Replica) takeBooksIfDue(c *commitment, of *ledger.Ledger, at *chain.Header) {
	c.past.nextBooks = nil
	isBehind := c.roots.clock < at.Time || of.Outlook().DefersBooks
	if last := c.past.days[len(c.past.days)-1]; !isBehind && r.calendar.DateAt(int64(at.Time)) > r.calendar.DateAt(int64(last.Time)) {
		c.takeBooks(of, at)
	}
}

// vouchForBooks adds the books that were taken, if any, to the days.
func (c *commitment) vouchForBooks() error {
	if c.past.nextBooks == nil {
		return nil
	}
	day, err := c.past.nextBooks.findDay()
	c.past.days, c.past.nextBooks = append(slices.Clip(c.past.days), day), nil
	c.past.daysTree = c.past.days.Tree()
	c.roots.days = c.past.daysTree.Root()
	return err
}

// booksTakenAt returns the books that were taken at that height, if any were.
func (c *commitment) booksTakenAt(height uint64) *dayBooks {
	if next := c.past.nextBooks; next != nil && next.Height == height {
		return next
	}
	return nil
}

// findDay hashes the books now, unless saving them has done so.
func (b *dayBooks) findDay() (history.Day, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.day == nil {
		if err := b.write(io.Discard); err != nil {
			return history.Day{}, err
		}
	}
	return *b.day, nil
}

// write is called with the mutex held.
func (b *dayBooks) write(out io.Writer) error {
	if b.snapshot == nil {
		return fmt.Errorf("saving the books of height %d has failed", b.Height)
	}
	day, err := b.Write(out)
	if err == nil {
		b.day = &day
	}
	return err
}

// save doesn't hold the mutex while the file is synced, so that a block which needs the root never waits for a sync.
func (b *dayBooks) save(to *histories.BooksShelf) error {
	defer b.release()
	return to.Save(b.Height, func(out io.Writer) error {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		return b.write(out)
	})
}

// release does nothing for nil.
func (b *dayBooks) release() {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.snapshot.Release()
	b.snapshot, b.Append = nil, nil
}

// A booksQueue has the books of final blocks that wait to be saved, oldest first.
type booksQueue struct {
	mutex   sync.Mutex
	waiting []*dayBooks
}

// next returns nil if none wait.
func (q *booksQueue) next() (books *dayBooks) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) > 0 {
		books, q.waiting = q.waiting[0], q.waiting[1:]
	}
	return books
}

// drop gives up the books of a height, if they are the next.
func (q *booksQueue) drop(height uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) > 0 && q.waiting[0].Height == height {
		q.waiting[0].release()
		q.waiting = q.waiting[1:]
	}
}

func (q *booksQueue) has(height uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(q.waiting, func(books *dayBooks) bool { return books.Height == height })
}

// scheduleBooks has books saved, unless they are nil or were saved before a restart.
func (r *Replica) scheduleBooks(books *dayBooks) {
	if books == nil {
		return
	} else if r.IsBlank() || r.shelves.books.Has(books.Height) {
		books.findDay() // A later block needs the root, and finds out itself if this has failed.
		books.release()
		return
	}
	r.dueBooks.mutex.Lock()
	defer r.dueBooks.mutex.Unlock()
	r.dueBooks.waiting = append(r.dueBooks.waiting, books)
}

// A BooksPage is some of a member's books of one day, with their proof.
type BooksPage struct {
	Finality *chain.Finality
	Proof    history.BooksProof
	Contents []byte
}

// Books reads at most limit bytes, from an offset, of a member's newest books that are from no later height than
// maxHeight and are dated before a time. The opening books are before any time. It fails with store.ErrNotFound if this
// node has none such.
func (r *Replica) Books(member, maxHeight, before, offset, limit uint64) (BooksPage, error) {
	view := r.view.Load()
	past, index := &view.commitment.past, view.headOf(member)
	for i, day := range r.booksAmong(past.days, maxHeight, before) {
		if index < 0 {
			break
		}
		page, err := r.readBooks(day, index, offset, limit)
		if errors.Is(err, store.ErrNotFound) {
			continue
		}
		proof := history.BooksProof{State: view.commitment.parts(), Leaf: page.Leaf, InDay: page.Path, AmongDays: past.daysTree.PathOf(i)}
		return BooksPage{view.final.Finality, proof, page.Contents}, err
	}
	return BooksPage{}, fmt.Errorf("books of member %d from so far back: %w", member, store.ErrNotFound)
}

// AreBooksInBucket reports whether Books would wait for the network.
func (r *Replica) AreBooksInBucket(maxHeight, before uint64) bool {
	for _, day := range r.booksAmong(r.view.Load().commitment.past.days, maxHeight, before) {
		return !r.shelves.books.Has(day.Height)
	}
	return false
}

// booksAmong yields the days whose books Books may give, newest first.
func (r *Replica) booksAmong(days history.Days, maxHeight, before uint64) iter.Seq2[int, history.Day] {
	return func(yield func(int, history.Day) bool) {
		for i, day := range slices.Backward(days) {
			fits := day.Height <= maxHeight && (day.Height == 0 || day.Time < before)
			if fits && (r.shelves.books.Has(day.Height) || r.IsFileInBucket(File{DaysBooks, day.Height})) && !yield(i, day) {
				return
			}
		}
	}
}

// maxOlderBooksBytes is for the members' books that have come from the bucket. Each is checked whole, and given in pages.
const maxOlderBooksBytes = 32 << 20

func (r *Replica) readBooks(day history.Day, member int, offset, limit uint64) (histories.BooksPage, error) {
	if !r.IsFileInBucket(File{DaysBooks, day.Height}) {
		return r.shelves.books.Read(day, member, offset, limit)
	}
	page, err := r.olderBooks.Get([2]uint64{day.Height, uint64(member)}, func() (page histories.BooksPage, size int, err error) {
		older := r.older.Load()
		file, err := older.OpenBooks(day.Height)
		if err == nil {
			page, err = histories.ReadCheckedBooks(file, day, member)
		}
		if errors.Is(err, store.ErrCorrupt) {
			older.DoubtBooks(day.Height)
			err = store.ErrNotFound
		}
		return page, len(page.Contents), err
	})
	page.Contents = page.Contents[min(offset, uint64(len(page.Contents))):]
	page.Contents = page.Contents[:min(limit, uint64(len(page.Contents)))]
	return page, err
}
