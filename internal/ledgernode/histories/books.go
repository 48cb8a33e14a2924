package histories

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// Books are all the members' books after one block.
type Books struct {
	Height, Time uint64
	// Secret is something that no desk knows.
	Secret merkle.Hash
	Heads  history.Heads
	// Append appends one member's books, as docs/specification/receipts.md specifies them.
	Append func(out []byte, member uint64) []byte
}

// Write writes the file of a day's books, and returns the day. The file has each member's books in the order of the
// heads, then their leaves, and last the offset of the leaves.
func (b Books) Write(to io.Writer) (history.Day, error) {
	// The chain has no secret before its first instruction, so the salts are also made from all the books.
	leaves, secrets := make([]history.BooksLeaf, len(b.Heads)), []merkle.Hash{b.Secret}
	var contents []byte
	var offset uint64
	for i, head := range b.Heads {
		contents = b.Append(contents[:0], head.Member)
		if _, err := to.Write(contents); err != nil {
			return history.Day{}, err
		}
		leaves[i] = history.BooksLeaf{Height: b.Height, Time: b.Time, Member: head.Member, Outcomes: head.Outcomes, Size: uint64(len(contents)), Contents: sha256.Sum256(contents)}
		secrets, offset = append(secrets, leaves[i].Contents), offset+leaves[i].Size
	}
	secret, table := history.HashLeaves(secrets), contents[:0]
	for i := range leaves {
		leaves[i].Salt = history.BooksSalt(secret, leaves[i].Member)
		table = leaves[i].Append(table)
	}
	_, err := to.Write(appendNumbers(table, offset))
	return history.Day{Height: b.Height, Time: b.Time, Root: history.BooksTree(leaves).Root()}, err
}

// A BooksShelf keeps the files of days' books. It is safe for concurrent use.
//
// A node may lack any day's, say if it skipped that day in catching up. That only makes a statement slower, since it can
// start from any other day's books. An archive fetches those that it lacks.
type BooksShelf struct {
	shelf store.Shelf

	mutex   sync.Mutex
	heights []uint64 // in order
}

// OpenBooksShelf lists the files. It reads none of them.
func OpenBooksShelf(in *store.Store) (*BooksShelf, error) {
	shelf, names, err := in.OpenShelf(booksShelf)
	s := &BooksShelf{shelf: shelf}
	for _, name := range names {
		if height, err := strconv.ParseUint(name, 10, 64); err == nil && name == booksName(height) {
			s.heights = append(s.heights, height)
		}
	}
	return s, err
}

func booksName(height uint64) string { return fmt.Sprintf("%016d", height) }

// Has reports whether the books of a height are on the shelf.
func (s *BooksShelf) Has(height uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, found := slices.BinarySearch(s.heights, height)
	return found
}

// Save durably stores what Books.Write writes.
func (s *BooksShelf) Save(height uint64, write func(io.Writer) error) error {
	if err := s.shelf.Write(booksName(height), write); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if at, found := slices.BinarySearch(s.heights, height); !found {
		s.heights = slices.Insert(s.heights, at, height)
	}
	return nil
}

// Prune removes the books from before the oldest block that the node has, but for the newest of those.
func (s *BooksShelf) Prune(oldest uint64) error {
	s.mutex.Lock()
	count, _ := slices.BinarySearch(s.heights, oldest)
	pruned := slices.Clone(s.heights[:max(count-1, 0)])
	s.mutex.Unlock()
	for _, height := range pruned {
		if err := s.Remove(height); err != nil {
			return err
		}
	}
	return nil
}

// Remove durably removes a day's books.
func (s *BooksShelf) Remove(height uint64) error {
	s.Forget(height)
	return s.shelf.Remove(booksName(height))
}

// Open opens the file of a day's books.
func (s *BooksShelf) Open(height uint64) (*store.PagedFile, error) {
	return s.shelf.Open(booksName(height))
}

// Take keeps a file of a day's books, if it passes CheckBooks.
func (s *BooksShelf) Take(day history.Day, from record.Source) error {
	if err := CheckBooks(from, day); err != nil {
		return err
	}
	return s.Save(day.Height, copying(from))
}

// Forget says that a day's file is damaged.
func (s *BooksShelf) Forget(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heights = slices.DeleteFunc(s.heights, func(kept uint64) bool { return kept == height })
}

// A BooksPage is some of one member's books, with its leaf and that leaf's path to the day's root.
type BooksPage struct {
	Leaf     history.BooksLeaf
	Path     merkle.Path
	Contents []byte
}

// Read returns at most limit bytes of a member's books of a day, from an offset. It fails with store.ErrNotFound if the
// member was admitted later, or the shelf lacks the day. A damaged file is lacking from then on. It stays on the disk
// until it is replaced, since that may read better after a restart.
func (s *BooksShelf) Read(day history.Day, member int, offset, limit uint64) (BooksPage, error) {
	page, err := s.read(day, member, offset, limit)
	if errors.Is(err, store.ErrCorrupt) {
		s.Forget(day.Height)
		err = fmt.Errorf("the books of height %d are damaged, and so %w", day.Height, store.ErrNotFound)
	}
	return page, err
}

func (s *BooksShelf) read(day history.Day, member int, offset, limit uint64) (BooksPage, error) {
	file, err := s.shelf.Open(booksName(day.Height))
	if err != nil {
		return BooksPage{}, err
	}
	defer file.Close()
	return readBooksPage(file, day, member, offset, limit)
}

func readBooksPage(file record.Source, day history.Day, member int, offset, limit uint64) (BooksPage, error) {
	leaves, err := ReadBooksTable(file, day)
	if err != nil {
		return BooksPage{}, err
	} else if member >= len(leaves) {
		return BooksPage{}, store.ErrNotFound
	}
	offset = min(offset, leaves[member].Size)
	size := min(limit, leaves[member].Size-offset)
	for _, earlier := range leaves[:member] {
		offset += earlier.Size
	}
	contents, err := readAt(file, offset, size)
	return BooksPage{leaves[member], history.BooksTree(leaves).PathOf(member), contents.Take(int(size))}, err
}

// ReadCheckedBooks returns all of a member's books from a file that is not trusted, or store.ErrCorrupt.
func ReadCheckedBooks(file record.Source, day history.Day, member int) (BooksPage, error) {
	page, err := readBooksPage(file, day, member, 0, math.MaxInt64)
	if err == nil && sha256.Sum256(page.Contents) != page.Leaf.Contents {
		return BooksPage{}, store.ErrCorrupt
	}
	return page, err
}

// CheckBooks returns store.ErrCorrupt unless a file has a day's books, byte for byte.
func CheckBooks(file record.Source, day history.Day) error {
	leaves, err := ReadBooksTable(file, day)
	var offset int64
	for i := 0; i < len(leaves) && err == nil; i++ {
		err = checkHash(file, offset, int64(leaves[i].Size), leaves[i].Contents)
		offset += int64(leaves[i].Size)
	}
	return err
}

// maxTableSize is room for the leaves of the most members that a network may have.
const maxTableSize = 6 << 20

// ReadBooksTable returns the leaves at a file's end. It returns store.ErrCorrupt unless they are the day's, and fit its size.
func ReadBooksTable(file record.Source, day history.Day) (leaves []history.BooksLeaf, _ error) {
	end := uint64(file.Size() - 8)
	trailer, err := readAt(file, end, 8)
	if err != nil {
		return nil, err
	}
	start := trailer.Uint64()
	if start > end || end-start > maxTableSize {
		return nil, store.ErrCorrupt
	}
	table, err := readAt(file, start, end-start)
	for err == nil && table.Remaining() > 0 && table.Err() == nil {
		leaves = append(leaves, history.ReadBooksLeaf(table))
		start -= leaves[len(leaves)-1].Size
	}
	if err == nil && (table.Err() != nil || start != 0 || history.BooksTree(leaves).Root() != day.Root) {
		return nil, store.ErrCorrupt
	}
	return leaves, err
}
