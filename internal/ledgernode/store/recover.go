package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// Recovery never cuts or removes a segment. A record that fails its checksum may be a write that a power loss tore, or
// an old record that the disk has damaged, with confirmed blocks after it. The two look alike, so both are handled
// alike: we take what is sound, leave the file as it is, and write on in a new segment.

// asideSuffix ends the name of a segment that is no longer part of the log.
const asideSuffix = ".aside"

// segmentsCheckedAtStart is how many of the newest segments every start checks for their order.
const segmentsCheckedAtStart = 256

// recoverLog finds where the log ends, and which heights before that are missing.
func (s *Store) recoverLog() error {
	segments, err := s.prepare(segmentFolder)
	if err != nil {
		return err
	}
	if len(segments) == 0 {
		s.oldest.segment, s.oldest.height = 1, s.options.Origin+1
		return errors.Join(s.removeFile(offloadedFile), s.beginSegment(1, s.firstHeader(), new(tail)))
	}
	if err := s.recoverTail(segments); err != nil {
		return err
	}
	if err := s.checkOrder(segments); err != nil {
		return err
	}
	if s.options.Archive {
		segments, err = s.recoverOffloaded(segments)
	} else {
		err = s.findOldest(segments[0])
	}
	if err != nil {
		return err
	}
	return s.noteMissingSegments(segments)
}

func (s *Store) firstHeader() segmentHeader {
	return segmentHeader{first: s.options.Origin + 1, start: s.options.Origin + 1}
}

// checkOrder refuses a segment that begins below the one before it. Segments are numbered as they are written, so one
// from a backup that was made before the disk was lost has other heights than its number says. It would be taken for the
// log's end, or mislead the search for a height, and hide sound blocks either way.
//
// An archive has too many segments to open at each start. So all are checked only if the log ends below a checkpoint, as
// it does when older segments have been put after the newest.
func (s *Store) checkOrder(segments []uint64) error {
	if !slices.ContainsFunc(s.checkpoints, func(height uint64) bool { return height > s.tail.height() }) {
		segments = segments[max(0, len(segments)-segmentsCheckedAtStart):]
	}
	var before, reached uint64
	for _, segment := range segments {
		first, err := s.firstHeightOf(segment)
		switch {
		case errors.Is(err, ErrCorrupt): // Its heights are a gap.
		case err != nil:
			return err
		case first < reached:
			return fmt.Errorf("%w: %s begins at height %d, but %s before it at %d. Move aside any files that were copied into that folder: see \"Backups\" in docs/recovery.md",
				ErrUnusable, s.path(segmentFolder, segment), first, s.path(segmentFolder, before), reached)
		default:
			before, reached = segment, first
		}
	}
	return nil
}

func (s *Store) firstHeightOf(segment uint64) (uint64, error) {
	reader := s.newReader()
	defer reader.close()
	header, err := reader.readHeader(segment)
	return header.first, err
}

// recoverTail chooses where writing goes on: in the last segment if all of that is sound, and otherwise in a new
// segment.
func (s *Store) recoverTail(segments []uint64) error {
	last := segments[len(segments)-1]
	for i, segment := range slices.Backward(segments) {
		t, err := s.scanSegment(segment)
		switch {
		case err != nil:
			return err
		case segment == last && t.whole && len(t.damaged) == 0:
			return s.resume(t)
		case t.first != 0:
			if err := s.setAside(segments[i+1:]); err != nil {
				return err
			}
			return s.continueAfterDamage(t, last)
		case segment != last && t.unreadable:
			// This is more likely a volume that is away than a bad sector. Going on from an older segment would put the
			// blocks of all the later ones out of reach for good.
			return fmt.Errorf("%s has been left as it is: %w. If that lasts, move it and the later files aside", s.path(segmentFolder, segment), ErrUnreadable)
		}
	}
	if err := s.setAside(segments); err != nil {
		return err
	}
	return s.beginSegment(last+1, s.firstHeader(), new(tail))
}

// setAside renames segments of which nothing could be read, and leaves empty files in their place. The log is about to go on
// from a height that may be below theirs, so they would be out of order if they could be read again.
func (s *Store) setAside(segments []uint64) error {
	for _, segment := range segments {
		path := s.path(segmentFolder, segment)
		file, err := s.fs.Open(path)
		if err != nil {
			return err
		}
		empty := file.Size() == 0
		if err = file.Close(); err == nil && !empty {
			if err = s.fs.Rename(path, path+asideSuffix); err == nil {
				err = disk.WriteFile(s.fs, path, nil)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// continueAfterDamage begins a new segment after the last file. The new segment carries on from the sound records of a
// damaged segment. Blocks that were lost from the middle of the damaged segment become gaps.
func (s *Store) continueAfterDamage(damaged *tail, last uint64) error {
	// A killed process may have left the file unsynced, and we are about to rely on its contents.
	if err := s.syncFile(s.path(segmentFolder, damaged.segment)); err != nil {
		return err
	}
	for i, offset := range damaged.blocks {
		if offset == lostBlock {
			s.gaps.add(Gap{damaged.first + uint64(i), damaged.first + uint64(i)})
		}
	}
	if err := s.saveGaps(); err != nil {
		return err
	}
	header := segmentHeader{first: damaged.height() + 1, start: max(damaged.start, 1)}
	if damaged.segment != last {
		damaged.blocks = nil
	}
	return s.beginSegment(last+1, header, damaged)
}

// resume makes a sound segment the one that is written to.
func (s *Store) resume(t *tail) (err error) {
	if t.file, err = s.fs.Open(s.path(segmentFolder, t.segment)); err != nil {
		return err
	}
	if err := t.file.Sync(); err != nil {
		return errors.Join(err, t.file.Close())
	}
	// The size limit is partly random, so that validators don't all begin a segment at the same moment.
	size := cmp.Or(s.options.SegmentSize, defaultSegmentSize)
	t.limit, t.started, t.synced = size-s.random.Int64N(size/4+1), t.file.Size(), t.file.Size()
	old := s.tail
	s.tail = t
	if old != nil {
		return old.file.Close()
	}
	return nil
}

// scanSegment reads all of a segment's sound records. The result's first height is 0 if neither the header nor any
// block could be read.
func (s *Store) scanSegment(segment uint64) (*tail, error) {
	t := &tail{segment: segment, held: map[chain.Hash]heldBatch{}}
	path := s.path(segmentFolder, segment)
	file, err := s.fs.Open(path)
	if t.unreadable = errors.Is(record.AsUnreadable(err), ErrUnreadable); t.unreadable || errors.Is(err, fs.ErrNotExist) {
		return t, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	disk.DropCache(file)
	t.unreadable = isUnreadable(file, 0) && isUnreadable(file, file.Size()-1)
	if err := record.Salvage(file, t.replay, func(offset int64) { t.damaged = append(t.damaged, offset) }); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

func isUnreadable(file disk.File, offset int64) bool {
	return errors.Is(record.ReadFull(file, make([]byte, 1), offset), ErrUnreadable)
}

// replay takes in one sound record of the segment.
func (t *tail) replay(offset int64, kind byte, payload []byte) (err error) {
	switch {
	case kind == kindHeader && offset == 0:
		t.segmentHeader, err = decodeHeader(payload)
	case kind == kindDescendant:
		t.replayDescendant(payload)
	case kind == kindHeld:
		t.held, err = decodeHeld(payload)
		t.whole = t.first != 0
	case kind == kindBatch && len(payload) >= len(chain.Hash{}):
		t.noteBatch(chain.Hash(payload), location{t.segment, offset})
	case kind == kindVouched:
		err = t.replayVouched(payload)
	case kind == kindBlock:
		err = t.replayBlock(offset, payload)
	default:
		err = fmt.Errorf("%w: a record of kind %d at offset %d", ErrUnusable, kind, offset)
	}
	return err
}

func (t *tail) replayVouched(payload []byte) error {
	vouched, err := decodeHeld(payload)
	maps.DeleteFunc(vouched, func(_ chain.Hash, batch heldBatch) bool { return t.isDamaged(batch.location) })
	maps.Copy(t.held, vouched)
	return err
}

func (t *tail) isDamaged(at location) bool {
	return at.segment == t.segment && slices.Contains(t.damaged, at.offset)
}

func (t *tail) replayBlock(offset int64, payload []byte) error {
	block, err := decodeBlock(payload)
	if err != nil {
		return err
	}
	t.first = cmp.Or(t.first, block.Height)
	if block.Height <= t.height() {
		return fmt.Errorf("%w: height %d follows height %d", ErrUnusable, block.Height, t.height())
	}
	if slices.ContainsFunc(block.locations, t.isDamaged) {
		return nil // One of the block's batches is damaged, so the block counts as lost.
	}
	for t.height()+1 < block.Height {
		t.blocks = append(t.blocks, lostBlock)
	}
	t.noteBlock(block, offset)
	return nil
}

// noteMissingSegments records a gap for each run of segment files that is absent. It leaves empty files in their place,
// so that the next start doesn't record the same gap again.
func (s *Store) noteMissingSegments(present []uint64) error {
	var missing []uint64
	next := s.oldest.segment
	for _, segment := range present {
		if next < segment {
			gap, err := s.heightsTouching(next, segment-1)
			if err != nil {
				return err
			}
			s.gaps.add(gap)
		}
		for ; next < segment; next++ {
			missing = append(missing, next)
		}
		next = segment + 1
	}
	if err := s.saveGaps(); err != nil {
		return err
	}
	for _, segment := range missing {
		file, err := s.fs.Create(s.path(segmentFolder, segment))
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return err
		}
	}
	return s.fs.SyncDirectory(s.folderPath(segmentFolder))
}

// heightsTouching returns a range that includes the blocks of some segments, and
// the later blocks whose batches may be in them.
func (s *Store) heightsTouching(first, last uint64) (Gap, error) {
	before, err := s.scanSegment(first - 1)
	if err != nil {
		return Gap{}, err
	}
	reader := s.newReader()
	defer reader.close()
	gap := Gap{reader.oldest.height, reader.tail.end - 1}
	if before.first != 0 {
		gap.First = before.height() + 1
	}
	for next := last + 1; next <= reader.tail.segment; {
		segment, h, err := reader.nextHeader(next)
		if err != nil {
			return Gap{}, err
		}
		if h.needs > last {
			return Gap{gap.First, h.first - 1}, nil
		}
		next = segment + 1
	}
	return gap, nil
}
