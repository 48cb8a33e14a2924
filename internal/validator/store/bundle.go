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
	spareSuffix   = ".spare"
	sectorSize    = 4096
)

// A bundle is the repaired blocks of 256 heights in a row, in the order in which they came. A new archive repairs its whole
// history, and a file for each block would make 31 million a year.
//
// A bundle is two files, which are only appended to. One has the blocks, and is named after the first height. The other is
// an index of their places, and gets an entry once the block is synced. So each can make up for damage to the other: the
// index leads past a torn or damaged block, and a damaged index is made again from the blocks.
//
// If both have faults and one of those is a read error, which may pass, a new index could lack places that only the old one
// has. So the old one is kept, and new places go into a spare index until the two can be merged.
type bundle struct {
	store              *Store
	path, index, spare string
}

// A place is where in a bundle a copy of a height's block begins.
type place struct {
	height uint64
	offset int64
}

func (p place) appendTo(out []byte) []byte {
	return record.Append(out, kindPlace, binary.AppendUvarint(binary.AppendUvarint(nil, p.height), uint64(p.offset)))
}

func readPlace(_ int64, r *wire.Reader) place { return place{r.Uvarint(), int64(r.Uvarint())} }

func (s *Store) bundleOf(height uint64) bundle {
	path := s.path(repairedFolder, height-(height-1)%bundleHeights)
	return bundle{s, path, path + indexSuffix, path + spareSuffix}
}

// add durably appends a block.
func (b bundle) add(height uint64, contents []byte) error {
	s := b.store
	s.repairing.Lock()
	defer s.repairing.Unlock()
	// This mends the index, since nothing could be read after a torn entry.
	places, sound, err := b.mend()
	if err != nil || s.Err() != nil {
		return cmp.Or(err, s.Err())
	}
	offset, err := b.appendSynced(b.path, record.Append(nil, kindRepaired, contents))
	if err == nil {
		err = b.list(places, sound, place{height, offset})
	}
	if err == nil {
		err = s.fs.SyncDirectory(s.folderPath(repairedFolder))
	}
	return s.fail(err)
}

// list adds a place to the index. It writes the index afresh if that has nothing sound, or has places that were cut off
// and that now lie within the new block.
func (b bundle) list(listed []place, sound bool, added place) error {
	path := b.index
	if !sound {
		path = b.spare
	} else if len(listed) > 0 && listed[len(listed)-1].offset < added.offset {
		_, err := b.appendSynced(b.index, added.appendTo(nil))
		return err
	}
	return b.writePlaces(path, append(slices.DeleteFunc(listed, func(at place) bool { return at.offset >= added.offset }), added))
}

func (b bundle) writePlaces(path string, places []place) error {
	var contents []byte
	for _, at := range places {
		contents = at.appendTo(contents)
	}
	return disk.WriteFile(b.store.fs, path, contents)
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
//
// An older copy may lack only signatures, or may be a false block that the newest replaced. So it counts only if its child
// names it.
func (b bundle) read(height uint64) (block storedBlock, batches [][]byte, err error) {
	b.store.repairing.Lock()
	places, err := b.places()
	b.store.repairing.Unlock()
	places = slices.DeleteFunc(places, func(at place) bool { return at.height != height })
	if err != nil || len(places) == 0 {
		return block, nil, cmp.Or(err, ErrMissing)
	}
	newest := len(places) - 1
	if block, batches, err = b.readAt(places[newest]); !IsGap(err) || newest == 0 {
		return block, batches, err
	}
	child, found, childErr := b.store.neighbour(height + 1)
	for _, at := range slices.Backward(places[:newest]) {
		if block, batches, err := b.readAt(at); err == nil && found && IsParent(block.FinalBlock, child.FinalBlock) || err != nil && !IsGap(err) {
			return block, batches, err
		}
	}
	return storedBlock{}, nil, cmp.Or(childErr, err)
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
	places, _, err := b.mend()
	return places, err
}

// mend is like places, but also reports whether the index is now sound. It is left as it is while a read error may hide places.
func (b bundle) mend() (places []place, sound bool, err error) {
	index, indexErr := b.scan(b.index, readPlace)
	spare, spareErr := b.scan(b.spare, readPlace)
	if err := errors.Join(indexErr, spareErr); err != nil || index.whole && !spare.exists {
		return index.places, err == nil, err
	}
	blocks, err := b.scan(b.path, func(offset int64, r *wire.Reader) place { return place{chain.ReadFinalBlock(r).Height, offset} })
	if err != nil {
		return nil, false, err
	}
	places = slices.Concat(index.places, spare.places, blocks.places)
	slices.SortStableFunc(places, func(x, y place) int { return cmp.Compare(x.offset, y.offset) })
	places = slices.Compact(places)
	sound = blocks.whole || !index.unreadable && !spare.unreadable && (index.whole || !blocks.unreadable)
	if !sound || len(places) == 0 && !spare.exists || b.store.Err() != nil {
		return places, sound, nil
	}
	// The blocks that were found may be a killed process's, and not synced.
	if len(blocks.places) > 0 {
		err = b.store.syncFile(b.path)
	}
	if err = errors.Join(err, b.writePlaces(b.index, places)); err == nil {
		err = b.removeFile(b.spare)
	}
	return places, true, b.store.fail(err)
}

// scanned is what could be read of one of a bundle's files.
type scanned struct {
	places                    []place
	exists, whole, unreadable bool
}

// scan reads a place from each sound record of one of the bundle's files.
func (b bundle) scan(path string, read func(offset int64, r *wire.Reader) place) (scanned, error) {
	file, err := b.store.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return scanned{}, nil
	} else if err != nil {
		return scanned{}, err
	}
	defer file.Close()
	if path == b.path { // The index lists only blocks that were synced, but here may be one whose sync failed.
		disk.DropCache(file)
	}
	found, source := scanned{exists: true, whole: file.Size() > 0}, &record.Watched{Source: file}
	err = record.Salvage(source, func(offset int64, _ byte, payload []byte) error {
		found.places = append(found.places, read(offset, wire.NewReader(payload)))
		return nil
	}, func(int64) { found.whole = false })
	found.unreadable = source.Failed
	return found, err
}

func (b bundle) remove() error {
	if err := errors.Join(b.removeFile(b.spare), b.removeFile(b.index)); err != nil {
		return err
	}
	return b.store.fs.Remove(b.path)
}

func (b bundle) removeFile(path string) error {
	if err := b.store.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
