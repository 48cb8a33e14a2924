package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/record"
)

const (
	bundleHeights = 256
	indexSuffix   = ".index"
	sectorSize    = 4096
)

// A bundle is the repaired blocks of 256 heights in a row, in the order in which they came. A new archive repairs its whole
// history, and a file for each block would make 31 million a year.
//
// A bundle is two files, which are only appended to. One has the blocks, and is named after the first height. The other is
// an index of their places, and gets an entry once the block is synced. So each can make up for damage to the other: the
// index leads past a torn or damaged block, and a damaged index is made again from the blocks.
type bundle struct {
	store       *Store
	path, index string
}

// A place is where in a bundle a copy of a height's block begins.
type place struct {
	height uint64
	offset int64
}

func (p place) appendTo(out []byte) []byte {
	return record.Append(out, kindPlace, binary.AppendUvarint(binary.AppendUvarint(nil, p.height), uint64(p.offset)))
}

func (s *Store) bundleOf(height uint64) bundle {
	path := s.path(repairedFolder, height-(height-1)%bundleHeights)
	return bundle{s, path, path + indexSuffix}
}

// add durably appends a block.
func (b bundle) add(height uint64, contents []byte) error {
	s := b.store
	s.repairing.Lock()
	defer s.repairing.Unlock()
	// This mends the index, since nothing could be read after a torn entry.
	places, err := b.places()
	if err != nil || s.Err() != nil {
		return cmp.Or(err, s.Err())
	}
	offset, err := b.appendSynced(b.path, record.Append(nil, kindRepaired, contents))
	if err == nil {
		err = b.list(places, place{height, offset})
	}
	if err == nil {
		err = s.fs.SyncDirectory(s.folderPath(repairedFolder))
	}
	return s.fail(err)
}

// list adds a place to the index. It writes the index afresh if that has nothing sound, or has places that were cut off
// and that now lie within the new block.
func (b bundle) list(listed []place, added place) error {
	if len(listed) > 0 && listed[len(listed)-1].offset < added.offset {
		_, err := b.appendSynced(b.index, added.appendTo(nil))
		return err
	}
	return b.writeIndex(append(slices.DeleteFunc(listed, func(at place) bool { return at.offset >= added.offset }), added))
}

func (b bundle) writeIndex(places []place) error {
	var contents []byte
	for _, at := range places {
		contents = at.appendTo(contents)
	}
	return disk.WriteFile(b.store.fs, b.index, contents)
}

func (b bundle) appendSynced(path string, data []byte) (offset int64, err error) {
	file, err := b.store.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = b.store.fs.Create(path)
	}
	if err != nil {
		return 0, err
	}
	defer file.Close()
	// The system can't append to a sector that it can't read.
	if last := file.Size() - 1; errors.Is(record.ReadFull(file, make([]byte, 1), last), ErrUnreadable) {
		if err := file.Truncate(last - last%sectorSize); err != nil {
			return 0, err
		}
	}
	offset = file.Size()
	if _, err := file.Write(data); err != nil {
		return 0, err
	}
	return offset, file.Sync()
}

// read returns the newest sound copy of a block. If there never was a copy, the error is ErrMissing.
func (b bundle) read(height uint64) (block storedBlock, batches [][]byte, err error) {
	b.store.repairing.Lock()
	places, err := b.places()
	b.store.repairing.Unlock()
	err = cmp.Or(err, ErrMissing)
	for _, at := range slices.Backward(places) {
		if at.height == height && IsGap(err) {
			block, batches, err = b.readAt(at)
		}
	}
	return block, batches, err
}

func (b bundle) readAt(at place) (block storedBlock, batches [][]byte, err error) {
	contents, err := b.store.readRecord(b.path, at.offset)
	if err == nil {
		block, batches, err = decodeRepaired(contents)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && block.Height != at.height { // The file has been removed, or cut short.
		err = ErrCorrupt
	}
	if err == nil {
		err = b.store.checkOutcomes(block.FinalBlock, block.outcomes)
	}
	return block, batches, err
}

// places returns the index, oldest first, after mending it if need be. The caller holds the lock repairing.
func (b bundle) places() ([]place, error) {
	listed, whole, err := b.scan(b.index, func(_ int64, r *wire.Reader) place { return place{r.Uvarint(), int64(r.Uvarint())} })
	if whole || err != nil {
		return listed, err
	}
	found, _, err := b.scan(b.path, func(offset int64, r *wire.Reader) place { return place{chain.ReadFinalBlock(r).Height, offset} })
	if err != nil {
		return nil, err
	}
	places := append(listed, found...)
	slices.SortStableFunc(places, func(x, y place) int { return cmp.Compare(x.offset, y.offset) })
	places = slices.Compact(places)
	if len(places) == 0 || b.store.Err() != nil {
		return places, nil
	}
	// The blocks that were found may be a killed process's, and not synced.
	if len(found) > 0 {
		err = b.store.syncFile(b.path)
	}
	return places, b.store.fail(errors.Join(err, b.writeIndex(places)))
}

// scan reads a place from each sound record of one of the bundle's files, and reports whether the file is there and whole.
func (b bundle) scan(path string, read func(offset int64, r *wire.Reader) place) (places []place, whole bool, err error) {
	file, err := b.store.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	defer file.Close()
	if path == b.path { // The index lists only blocks that were synced, but here may be one whose sync failed.
		disk.DropCache(file)
	}
	whole = file.Size() > 0
	err = record.Salvage(file, func(offset int64, _ byte, payload []byte) error {
		places = append(places, read(offset, wire.NewReader(payload)))
		return nil
	}, func(int64) { whole = false })
	return places, whole, err
}

func (b bundle) remove() error {
	if err := b.store.fs.Remove(b.index); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return b.store.fs.Remove(b.path)
}
