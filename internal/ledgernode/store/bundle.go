package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

const (
	bundleHeights = 256
	indexSuffix   = ".index"
)

// A bundle is the repaired blocks of 256 heights in a row, in the order in which they came. A new archive repairs its whole
// history, and a file for each block would make 31 million a year.
//
// A bundle is two files, which are only appended to. One has the blocks, and is named after the first height. The other is
// an index of their places, and gets an entry once the block is synced. So each can make up for damage to the other: the
// index leads past a torn or damaged block, and a damaged index is made again from the blocks.
//
// A read error may pass, so nothing is cut off or written over on its account. But the system can't append to a sector that it
// can't read, and an index can't be made again while such an error may hide places. New blocks then go into a sequel, which
// is another bundle for the same heights.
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

func readPlace(_ int64, r *wire.Reader) place { return place{r.Uvarint(), int64(r.Uvarint())} }

func heightsOfBundle(with uint64) Gap {
	first := with - (with-1)%bundleHeights
	return Gap{first, first + bundleHeights - 1}
}

func (s *Store) bundleOf(height uint64) bundle {
	path := s.path(repairedFolder, heightsOfBundle(height).First)
	return bundle{s, path, path + indexSuffix}
}

// sequel returns a first bundle's sequel of some number, from 1 on.
func (b bundle) sequel(number int) bundle {
	path := fmt.Sprintf("%s.%d", b.path, number)
	return bundle{b.store, path, path + indexSuffix}
}

// series returns a first bundle and the sequels that it has, oldest first.
func (b bundle) series() ([]bundle, error) {
	for series := []bundle{b}; ; {
		next := b.sequel(len(series))
		file, err := b.store.fs.Open(next.path)
		if errors.Is(err, fs.ErrNotExist) {
			return series, nil
		} else if err != nil {
			return nil, err
		}
		file.Close()
		series = append(series, next)
	}
}

// add durably appends blocks to a first bundle's series.
func (b bundle) add(blocks []WholeBlock) error {
	var records []byte
	var added []place
	for _, block := range blocks {
		added = append(added, place{block.Final.Height, int64(len(records))})
		records = record.Append(records, kindRepaired, block.Append(nil))
	}
	s := b.store
	s.repairing.Lock()
	defer s.repairing.Unlock()
	last, places, err := b.appendable()
	if err != nil || s.Err() != nil {
		return cmp.Or(err, s.Err())
	}
	offset, err := last.appendSynced(last.path, records)
	for i := range added {
		added[i].offset += offset
	}
	if err == nil {
		err = last.list(places, added)
	}
	if err == nil {
		err = s.fs.SyncDirectory(s.folderPath(repairedFolder))
	}
	return s.fail(err)
}

// appendable returns the last of a series with its places, or a new sequel if a read error is in the way.
func (b bundle) appendable() (bundle, []place, error) {
	series, err := b.series()
	if err != nil {
		return bundle{}, nil, err
	}
	last := series[len(series)-1]
	// This mends the index, since nothing could be read after a torn entry.
	places, sound, err := last.mend()
	if !sound || last.endsUnreadable() {
		return b.sequel(len(series)), nil, err
	}
	return last, places, err
}

func (b bundle) endsUnreadable() bool {
	file, err := b.store.fs.Open(b.path)
	if err != nil {
		return false // It is yet to be made, or appending will fail too.
	}
	defer file.Close()
	return isUnreadable(file, file.Size()-1)
}

// list adds places to the index. It writes the index afresh if that has nothing sound, or has places that were cut off
// and that now lie within the new blocks.
func (b bundle) list(listed, added []place) error {
	if len(listed) > 0 && listed[len(listed)-1].offset < added[0].offset {
		_, err := b.appendSynced(b.index, encodePlaces(added))
		return err
	}
	return b.writeIndex(append(slices.DeleteFunc(listed, func(at place) bool { return at.offset >= added[0].offset }), added...))
}

func (b bundle) writeIndex(places []place) error {
	return disk.WriteFile(b.store.fs, b.index, encodePlaces(places))
}

func encodePlaces(places []place) (contents []byte) {
	for _, at := range places {
		contents = at.appendTo(contents)
	}
	return contents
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
	copies, err := b.copiesOf(height)
	if err != nil || len(copies) == 0 {
		return block, nil, cmp.Or(err, ErrMissing)
	}
	newest := len(copies) - 1
	if block, batches, err = copies[newest].read(); !IsGap(err) || newest == 0 {
		return block, batches, err
	}
	child, found, childErr := b.store.neighbour(height + 1)
	for _, older := range slices.Backward(copies[:newest]) {
		if block, batches, err := older.read(); err == nil && found && IsParent(block.FinalBlock, child.FinalBlock) || err != nil && !IsGap(err) {
			return block, batches, err
		}
	}
	return storedBlock{}, nil, cmp.Or(childErr, err)
}

// A blockCopy is one of the copies of a block in a series of bundles.
type blockCopy struct {
	in bundle
	place
}

// copiesOf returns the copies of a block in a first bundle's series, oldest first.
func (b bundle) copiesOf(height uint64) (copies []blockCopy, err error) {
	b.store.repairing.Lock()
	defer b.store.repairing.Unlock()
	series, err := b.series()
	for _, each := range series {
		places, err := each.places()
		if err != nil {
			return nil, err
		}
		for _, at := range places {
			if at.height == height {
				copies = append(copies, blockCopy{each, at})
			}
		}
	}
	return copies, err
}

func (c blockCopy) read() (block storedBlock, batches [][]byte, err error) {
	contents, err := c.in.store.readRecord(c.in.path, c.offset)
	if err == nil {
		block, batches, err = decodeRepaired(contents)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && block.Height != c.height { // The file has been removed, or cut short.
		err = ErrCorrupt
	}
	if err == nil {
		err = c.in.store.checkOutcomes(block.FinalBlock, block.outcomes)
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
	index, err := b.scan(b.index, readPlace)
	if err != nil || index.whole {
		return index.places, err == nil, err
	}
	blocks, err := b.scan(b.path, func(offset int64, r *wire.Reader) place { return place{chain.ReadFinalBlock(r).Height, offset} })
	if err != nil {
		return nil, false, err
	}
	places = slices.Concat(index.places, blocks.places)
	slices.SortStableFunc(places, func(x, y place) int { return cmp.Compare(x.offset, y.offset) })
	places = slices.Compact(places)
	sound = blocks.whole || !index.unreadable && !blocks.unreadable
	if !sound || len(places) == 0 || b.store.Err() != nil {
		return places, sound, nil
	}
	// The blocks that were found may be a killed process's, and not synced.
	if len(blocks.places) > 0 {
		err = b.store.syncFile(b.path)
	}
	return places, true, b.store.fail(errors.Join(err, b.writeIndex(places)))
}

// scanned is what could be read of one of a bundle's files.
type scanned struct {
	places            []place
	whole, unreadable bool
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
	found, source := scanned{whole: file.Size() > 0}, &record.Watched{Source: file}
	err = record.Salvage(source, func(offset int64, _ byte, payload []byte) error {
		found.places = append(found.places, read(offset, wire.NewReader(payload)))
		return nil
	}, func(int64) { found.whole = false })
	found.unreadable = source.Failed
	return found, err
}

// remove removes a first bundle's series. The newest goes first, since each is found by way of the one before it.
func (b bundle) remove() error {
	series, err := b.series()
	for _, each := range slices.Backward(series) {
		if err == nil {
			err = b.removeFile(each.index)
		}
		if err == nil {
			err = b.removeFile(each.path)
		}
	}
	return err
}

func (b bundle) removeFile(path string) error {
	if err := b.store.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
