package bucket

import (
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// Days' books and the history from before a migration go to the bucket as the files that they are. Old books then leave
// the disk. The other files stay, since they never grow, and a new archive copies them.

func nameOf(file replica.File) string { return vault.Numbered(file.Kind.String(), file.Height) }

// booksList says which days' books the bucket has.
type booksList struct {
	mutex sync.Mutex
	// listed is nil until the bucket has been asked.
	listed, damaged map[uint64]bool
}

func (l *booksList) note(height uint64, sound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.damaged == nil {
		l.damaged = map[uint64]bool{}
	}
	if !sound {
		l.damaged[height] = true
		return
	}
	delete(l.damaged, height)
	if l.listed != nil {
		l.listed[height] = true
	}
}

func (l *booksList) countDamaged() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.damaged)
}

func (l *booksList) nameDamaged() (names []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for height := range l.damaged {
		names = append(names, nameOf(replica.File{Kind: replica.DaysBooks, Height: height}))
	}
	return names
}

// listFiles asks only once. Books that another archive adds later are fetched from a peer if they are needed.
func (k *Keeper) listFiles() error {
	if k.books.listed != nil { // Only the keeper's goroutine sets it.
		return nil
	}
	names, err := k.vault.Names(replica.DaysBooks.String())
	if err != nil {
		return err
	}
	listed := map[uint64]bool{}
	for _, name := range names {
		if height, err := strconv.ParseUint(name, 10, 64); err == nil {
			listed[height] = true
		}
	}
	k.books.mutex.Lock()
	defer k.books.mutex.Unlock()
	k.books.listed = listed
	return nil
}

// MayHaveBooks implements replica.Older.
func (r *reader) MayHaveBooks(height uint64) bool {
	r.books.mutex.Lock()
	defer r.books.mutex.Unlock()
	return !r.books.damaged[height] && (r.books.listed[height] || r.books.listed == nil && height < r.extent.Load().height)
}

// DoubtBooks implements replica.Older. The books are then fetched from a peer, and put in the bucket again.
func (r *reader) DoubtBooks(height uint64) { r.books.note(height, false) }

// OpenBooks implements replica.Older.
func (r *reader) OpenBooks(height uint64) (record.Source, error) {
	file, err := r.vault.OpenFile(nameOf(replica.File{Kind: replica.DaysBooks, Height: height}))
	if errors.Is(err, vault.ErrDamaged) {
		r.DoubtBooks(height)
		return nil, store.ErrNotFound
	}
	return fileForDesks{file}, forDesks(err)
}

type fileForDesks struct{ *vault.File }

func (f fileForDesks) ReadAt(into []byte, offset int64) (int, error) {
	read, err := f.File.ReadAt(into, offset)
	switch {
	case err == io.EOF:
		return read, err
	case errors.Is(err, vault.ErrDamaged):
		return read, store.ErrCorrupt
	}
	return read, forDesks(err)
}

// keepFiles takes one file from the bucket, or gives it one, or else drops old books.
func (k *Keeper) keepFiles() (worked bool, _ error) {
	held, wanted := k.config.Replica.Files()
	k.notes.Confirmed = slices.DeleteFunc(k.notes.Confirmed, func(file replica.File) bool {
		return !slices.Contains(held, file) || file.Kind == replica.DaysBooks && !k.MayHaveBooks(file.Height)
	})
	for _, file := range wanted {
		if file.Kind != replica.DaysBooks && !k.config.Now().Before(k.askAgainAt[file]) {
			return true, k.takeFile(file)
		}
	}
	for _, file := range held {
		// Books wait for their height's volume, which shows that this node is on the bucket's side of any fork.
		if !slices.Contains(k.notes.Confirmed, file) && file.Height <= max(k.extent.Load().height, k.network.Origin.Height) {
			return true, k.giveFile(file)
		}
	}
	// The newest books from before the oldest block stay, since a statement of recent days starts from them.
	old := slices.DeleteFunc(held, func(file replica.File) bool {
		return file.Kind != replica.DaysBooks || file.Height > k.config.Store.Offloaded()
	})
	if len(old) < 2 {
		return false, nil
	}
	oldest := old[len(old)-1]
	if err := k.recheckFile(oldest); err != nil { // It may have gone up days ago, and the disk may have the last sound copy.
		return isFalse(err), ignoreFalse(err)
	}
	return true, k.config.Replica.DropBooks(oldest.Height)
}

// recheckFile notes whether the bucket's copy is sound. One that can't be read is in doubt until it can.
func (k *Keeper) recheckFile(file replica.File) error {
	err := k.checkFile(file)
	k.noteFile(file, err == nil)
	return err
}

// recheckBooks reads those that are in doubt, since the store or another archive may have brought them back.
func (k *Keeper) recheckBooks() (worked bool, _ error) {
	k.books.mutex.Lock()
	heights := slices.Sorted(maps.Keys(k.books.damaged))
	k.books.mutex.Unlock()
	for _, height := range heights {
		if err := ignoreFalse(k.recheckFile(replica.File{Kind: replica.DaysBooks, Height: height})); err != nil {
			return false, err
		}
	}
	return false, nil
}

func ignoreFalse(err error) error {
	if isFalse(err) {
		return nil
	}
	return err
}

func isFalse(err error) bool {
	return errors.Is(err, vault.ErrDamaged) || errors.Is(err, store.ErrCorrupt)
}

func (k *Keeper) takeFile(file replica.File) error {
	stored, err := k.vault.OpenFile(nameOf(file))
	if err == nil {
		err = k.config.Replica.TakeFile(file, stored)
	}
	if isFalse(err) { // It is left to peers for a while.
		k.askAgainAt[file] = k.config.Now().Add(time.Minute)
		return nil
	} else if err == nil {
		k.notes.Confirmed = append(k.notes.Confirmed, file)
	}
	return err
}

// checkFile checks the bucket's copy of a file against the chain.
func (k *Keeper) checkFile(file replica.File) error {
	stored, err := k.vault.OpenFile(nameOf(file))
	if err != nil {
		return err
	}
	return k.config.Replica.CheckFile(file, stored)
}

func (k *Keeper) giveFile(file replica.File) error {
	err := k.checkFile(file)
	if isFalse(err) {
		if k.config.Replica.ScrubFile(file) != nil { // It is wanted now, or else the disk has failed.
			return k.config.Store.Err()
		}
		err = k.putFile(file)
	}
	if err != nil {
		return err
	}
	if k.notes.Confirmed = append(k.notes.Confirmed, file); file.Kind == replica.DaysBooks {
		k.books.note(file.Height, true)
	}
	return nil
}

func (k *Keeper) putFile(file replica.File) error {
	own, err := k.config.Replica.OpenFile(file)
	if err != nil {
		return err
	}
	defer own.Close()
	// If it reads back otherwise, another archive may have put it just then.
	if err = k.vault.PutFile(nameOf(file), own); errors.Is(err, vault.ErrDamaged) {
		err = k.checkFile(file)
	}
	return err
}

// storedFiles returns those that the bucket is taken to have.
func (k *Keeper) storedFiles() []replica.File {
	files := slices.Clone(k.notes.Confirmed)
	k.books.mutex.Lock()
	for height := range k.books.listed {
		if file := (replica.File{Kind: replica.DaysBooks, Height: height}); !slices.Contains(files, file) {
			files = append(files, file)
		}
	}
	k.books.mutex.Unlock()
	return files
}

func (k *Keeper) noteFile(file replica.File, sound bool) {
	if file.Kind == replica.DaysBooks {
		k.books.note(file.Height, sound)
	} else if !sound {
		k.notes.Confirmed = slices.DeleteFunc(k.notes.Confirmed, func(other replica.File) bool { return other == file })
	}
}

// scrubFiles checks the bucket's copies of the files that go with a volume's heights.
func (k *Keeper) scrubFiles(v *volume) error {
	for _, file := range k.storedFiles() {
		if height := max(file.Height, 1); height <= v.after || height > v.last {
			continue
		}
		if err := ignoreFalse(k.recheckFile(file)); err != nil {
			return err
		}
	}
	return nil
}
