package replica

import (
	"fmt"
	"io"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// A File is a part of the history that can't be made again from the blocks. An archive that lacks one takes it from its
// bucket or from a peer, and checks it against the chain.
type File struct {
	Kind FileKind
	// Height is that of a day's books, or the last in a file from before a migration. It is 0 for the list.
	Height uint64
}

// A FileKind says what a File has.
type FileKind uint8

// The first three are those of a histories.Inheritance.
const (
	InheritedList FileKind = iota
	InheritedOutcomes
	InheritedBatches
	DaysBooks
	FileKinds
)

func (k FileKind) String() string {
	return [...]string{"inherited-list", "inherited", "inherited-batches", "books", "unknown"}[min(k, FileKinds)]
}

func (f File) String() string { return fmt.Sprintf("%v %d", f.Kind, f.Height) }

// FileTail is how much of a file's end CheckFileSize may read.
const FileTail = 8 << 20

func (s shelves) inheritedOf(kind FileKind) *histories.Inherited {
	if kind == InheritedBatches {
		return s.inherited.Batches
	}
	return s.inherited.Outcomes
}

// Files returns the files that are on this disk, and those that should be on an archive's and are not, the most needed
// first. Books that the bucket has are not needed. It never waits for the disk.
func (r *Replica) Files() (held, wanted []File) {
	note := func(file File, isHeld bool) {
		if isHeld {
			held = append(held, file)
		} else {
			wanted = append(wanted, file)
		}
	}
	if r.network.Origin.Height > 0 {
		note(File{Kind: InheritedList}, r.shelves.inherited.HasList())
	}
	for _, kind := range []FileKind{InheritedOutcomes, InheritedBatches} {
		for last, isHeld := range r.shelves.inheritedOf(kind).Listed() {
			note(File{kind, last}, isHeld)
		}
	}
	older := r.older.Load()
	for _, day := range slices.Backward(r.view.Load().commitment.past.days) {
		if isHeld := r.shelves.books.Has(day.Height); isHeld || !r.dueBooks.has(day.Height) && (older == nil || !older.MayHaveBooks(day.Height)) {
			note(File{DaysBooks, day.Height}, isHeld)
		}
	}
	return held, wanted
}

// An OpenFile must be closed.
type OpenFile interface {
	record.Source
	io.Closer
}

// IsFileInBucket reports whether OpenFile would wait for the network.
func (r *Replica) IsFileInBucket(file File) bool {
	older := r.older.Load()
	return file.Kind == DaysBooks && older != nil && !r.shelves.books.Has(file.Height) && older.MayHaveBooks(file.Height)
}

// OpenFile opens a file on the disk or in the bucket. It doesn't check the contents against the chain.
func (r *Replica) OpenFile(file File) (OpenFile, error) {
	if r.IsFileInBucket(file) {
		source, err := r.older.Load().OpenBooks(file.Height)
		return struct {
			record.Source
			io.Closer
		}{source, io.NopCloser(nil)}, err
	}
	return r.shelves.open(file)
}

func (s shelves) open(file File) (OpenFile, error) {
	switch {
	case file.Kind == DaysBooks:
		return s.books.Open(file.Height)
	case file.Kind == InheritedList:
		return s.inherited.OpenList()
	case file.Kind < FileKinds:
		return s.inheritedOf(file.Kind).Open(file.Height)
	}
	return nil, store.ErrNotFound
}

func (r *Replica) dayAt(height uint64) history.Day {
	days := r.view.Load().commitment.past.days
	if at := slices.IndexFunc(days, func(day history.Day) bool { return day.Height == height }); at >= 0 {
		return days[at]
	}
	return history.Day{}
}

// CheckFileSize returns store.ErrCorrupt if a file can't have its source's size. So a liar can't fill the disk with one.
func (r *Replica) CheckFileSize(file File, from record.Source) error {
	switch file.Kind {
	case DaysBooks:
		_, err := histories.ReadBooksTable(from, r.dayAt(file.Height))
		return err
	case InheritedList:
		return histories.CheckListSize(from.Size())
	}
	return r.shelves.inheritedOf(file.Kind).CheckSize(file.Height, from.Size())
}

// CheckFile returns store.ErrCorrupt unless a source has what the chain commits to.
func (r *Replica) CheckFile(file File, from record.Source) (err error) {
	switch file.Kind {
	case DaysBooks:
		return histories.CheckBooks(from, r.dayAt(file.Height))
	case InheritedList:
		_, err = r.shelves.inherited.CheckList(from)
		return err
	}
	return r.shelves.inheritedOf(file.Kind).Check(file.Height, from)
}

// TakeFile keeps a file that is wanted, if it passes CheckFile.
func (r *Replica) TakeFile(file File, from record.Source) error {
	switch file.Kind {
	case DaysBooks:
		return r.shelves.books.Take(r.dayAt(file.Height), from)
	case InheritedList:
		return r.shelves.inherited.TakeList(from)
	}
	if err := r.shelves.inheritedOf(file.Kind).Take(file.Height, from); err != nil {
		return err
	}
	return r.shelves.entries.Prune() // The log can now make its oldest segments, and must look for holes again.
}

// TakeFileFrom is TakeFile for a file of another archive's store.
func (r *Replica) TakeFileFrom(backup *store.Store, file File) error {
	theirs, err := openFileShelves(backup, r.network.Genesis)
	if err != nil {
		return err
	}
	opened, err := theirs.open(file)
	if err != nil {
		return err
	}
	defer opened.Close()
	return r.TakeFile(file, opened)
}

// ScrubFile reads a file on the disk. If it is damaged, it is wanted from then on.
func (r *Replica) ScrubFile(file File) error {
	opened, err := r.OpenFile(file)
	if err == nil {
		defer opened.Close()
		err = r.CheckFile(file, opened)
	}
	r.forgetIfAbsent(file, err)
	return err
}

// Surveys returns those of all the files of an archive's history.
func (r *Replica) Surveys() []store.Survey {
	held, _ := r.Files()
	return append(r.store.Surveys(), r.shelves.entries.Survey(), store.Survey{Count: len(held), Look: func(number int) {
		opened, err := r.shelves.open(held[number])
		if r.forgetIfAbsent(held[number], err); err == nil {
			opened.Close()
		}
	}})
}

func (r *Replica) forgetIfAbsent(file File, err error) {
	switch {
	case !isAbsent(err):
	case file.Kind == DaysBooks:
		r.shelves.books.Forget(file.Height)
	case file.Kind == InheritedList:
		r.shelves.inherited.ForgetList()
	default:
		r.shelves.inheritedOf(file.Kind).Forget(file.Height)
	}
}

// DropBooks removes a day's books from the disk, once the bucket has them.
func (r *Replica) DropBooks(height uint64) error { return r.shelves.books.Remove(height) }

// Days returns those whose books the chain had taken by a checkpoint. read must return a piece that it has checked.
func (m *Manifest) Days(read func(hash chain.Hash, size int) ([]byte, error)) (history.Days, error) {
	data, err := rowlog.Join(m.file.past, func(hash chain.Hash, _ []byte) ([]byte, error) {
		return read(hash, m.Sizes[slices.Index(m.Pieces, hash)])
	})
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(data)
	return readPast(r).days, r.Finish()
}
