package histories

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// An Inheritance is the files that have the history from before a migration: its outcomes, and its batches for the sake of
// desks' signatures. The genesis commits to a list of those files and their hashes. So an archive that lacks some can take
// them from anyone, and check each alone. It is safe for concurrent use.
type Inheritance struct {
	Outcomes, Batches *Inherited
	shelf             store.Shelf
	// hash is what the genesis has for the list's file.
	hash merkle.Hash

	mutex  sync.Mutex
	listed bool
}

// listName is that of the list's file. It has the heads and days that the new chain begins with, and then the list.
const listName = "list"

// maxListSize is room for 65,536 members and 30 TB of history.
const maxListSize = 256 << 20

// OpenInheritance reads the list, if there is one with that hash, and none of the files.
func OpenInheritance(in *store.Store, hash merkle.Hash) (_ *Inheritance, err error) {
	i := &Inheritance{hash: hash}
	if i.Outcomes, err = openInherited(in, "inherited"); err != nil {
		return nil, err
	}
	if i.Batches, err = openInherited(in, "inherited-batches"); err != nil {
		return nil, err
	}
	i.shelf = i.Outcomes.shelf
	file, err := i.OpenList()
	if err == nil {
		defer file.Close()
		_, err = i.readList(file)
	}
	if isLost(err) {
		err = nil
	}
	return i, err
}

// ReadInheritance returns an inheritance that has only its list. It can name files and check them, but not keep any.
func ReadInheritance(list record.Source, hash merkle.Hash) (*Inheritance, error) {
	i := &Inheritance{Outcomes: new(Inherited), Batches: new(Inherited), hash: hash}
	_, err := i.readList(list)
	return i, err
}

// OpenList opens the list's file.
func (i *Inheritance) OpenList() (*store.PagedFile, error) { return i.shelf.Open(listName) }

// CheckListSize returns store.ErrCorrupt for a size that no list has.
func CheckListSize(size int64) error {
	if size > maxListSize {
		return store.ErrCorrupt
	}
	return nil
}

// CheckList returns the contents of a file, or store.ErrCorrupt if it is not the list.
func (i *Inheritance) CheckList(from record.Source) ([]byte, error) {
	if err := CheckListSize(from.Size()); err != nil {
		return nil, err
	}
	contents := make([]byte, from.Size())
	if err := record.ReadFull(from, contents, 0); err != nil {
		return nil, err
	} else if sha256.Sum256(contents) != i.hash {
		return nil, store.ErrCorrupt
	}
	return contents, nil
}

func (i *Inheritance) readList(from record.Source) ([]byte, error) {
	contents, err := i.CheckList(from)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(contents)
	history.ReadHeads(r)
	history.ReadDays(r)
	i.Outcomes.readList(r)
	i.Batches.readList(r)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.listed = true
	return contents, finish(r)
}

// TakeList checks the list's file, and keeps it.
func (i *Inheritance) TakeList(from record.Source) error {
	contents, err := i.readList(from)
	if err != nil {
		return err
	}
	return i.saveList(contents)
}

func (i *Inheritance) saveList(contents []byte) error {
	return i.shelf.Write(listName, func(to io.Writer) error {
		_, err := to.Write(contents)
		return err
	})
}

// Finish writes the last files and the list, and returns the list's contents.
func (i *Inheritance) Finish(heads history.Heads, days history.Days) ([]byte, error) {
	if err := errors.Join(i.Outcomes.Flush(), i.Batches.Flush()); err != nil {
		return nil, err
	}
	contents := i.Batches.appendList(i.Outcomes.appendList(days.Append(heads.Append(nil))))
	return contents, i.saveList(contents)
}

// HasList reports whether the list has been read.
func (i *Inheritance) HasList() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.listed
}

// ForgetList says that the list's file is damaged.
func (i *Inheritance) ForgetList() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.listed = false
}

// IsWhole reports whether the list and all its files are there, as far as is known.
func (i *Inheritance) IsWhole() bool {
	return i.HasList() && i.Outcomes.isWhole() && i.Batches.isWhole()
}

// AddBatches stores the batches of the next height, as the old chain stored them. Each takes the place of an outcome.
func (i *Inheritance) AddBatches(height uint64, batches [][]byte) error {
	block := InheritedBlock{Height: height}
	for _, batch := range batches {
		block.Outcomes = append(block.Outcomes, InheritedOutcome{Leaf: batch})
	}
	return i.Batches.Add(block)
}

// BatchesOf returns the batches of a height.
func (i *Inheritance) BatchesOf(height uint64) (batches [][]byte, _ error) {
	block, err := i.Batches.Block(height)
	for _, stored := range block.Outcomes {
		batches = append(batches, stored.Leaf)
	}
	return batches, err
}

// A listedFile is what the list says of a file.
type listedFile struct {
	span
	size int64
	hash merkle.Hash
}

func (in *Inherited) appendList(out []byte) []byte {
	out = binary.AppendUvarint(out, uint64(len(in.listed)))
	for _, file := range in.listed {
		out = append(appendNumbers(out, file.after, file.last, uint64(file.size)), file.hash[:]...)
	}
	return out
}

func (in *Inherited) readList(r *wire.Reader) {
	var listed []listedFile
	for range r.Count(math.MaxInt32) {
		listed = append(listed, listedFile{span{r.Uint64(), r.Uint64()}, int64(r.Uint64()), chain.ReadHash(r)})
	}
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.listed = listed
	maps.DeleteFunc(in.held, func(name span, _ bool) bool { file, _ := in.find(name.last); return file.span != name })
}
