package refindex

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

const (
	segmentNameFormat = "log-%d"
	storedSize        = EntrySize + record.ChecksumSize
	// entriesPerTransfer bounds the buffer of one read or write of the log.
	entriesPerTransfer = 2048
	// maxDirtyEntries is how many entries are written between write-backs.
	maxDirtyEntries = 16384
	// segmentsPerLog keeps a long log from having many files: a file is ended only once it has at least 1/32 of the
	// log's entries.
	segmentsPerLog = 32
)

// entryLog is the entries that have not been forgotten, each with a checksum. An entry's number
// counts from the start of the chain. The log is split into files so that its old end can be removed.
type entryLog struct {
	fs             disk.FS
	directory      string
	segmentEntries uint64
	// segments follow each other without a gap, and there is at least one. The list is replaced, never changed.
	segments atomic.Pointer[[]segment]
	// files is held while segments are synced, cut or closed. No other lock is taken under it.
	files sync.Mutex
	// synced says from which segment on sync has work to do. It is one more than the first entry's number in the
	// segment that was newest at the last sync, or 0 if every segment must be synced.
	synced uint64

	buffer []byte
	dirty  int
}

// A segment is one file of the log.
type segment struct {
	disk.File
	first uint64
}

func (s segment) end() uint64 { return s.first + uint64(s.Size())/storedSize }

func segmentName(first uint64) string { return fmt.Sprintf(segmentNameFormat, first) }

func parseSegmentName(name string) (first uint64, ok bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, &first)
	return first, err == nil && name == segmentName(first)
}

func (l *entryLog) path(name string) string { return filepath.Join(l.directory, name) }

func (l *entryLog) list() []segment { return *l.segments.Load() }

func (l *entryLog) first() uint64 { return l.list()[0].first }

func (l *entryLog) end() uint64 {
	segments := l.list()
	return segments[len(segments)-1].end()
}

// open takes up the segments as far as they follow each other, and sets the others aside.
func (l *entryLog) open() error {
	var segments []segment
	l.segments.Store(&segments)
	firsts, err := l.segmentsOnDisk()
	if err != nil {
		return err
	}
	for _, first := range firsts {
		file, err := l.fs.Open(l.path(segmentName(first)))
		if err != nil {
			return err
		}
		disk.DropCache(file)
		next := segment{file, first}
		if len(segments) == 0 || segments[len(segments)-1].end() == first {
			segments = append(segments, next)
		} else if err := l.moveAside(next); err != nil {
			return err
		}
	}
	if len(segments) == 0 {
		return l.beginSegment(0)
	}
	return nil
}

func (l *entryLog) segmentsOnDisk() (firsts []uint64, err error) {
	names, err := l.fs.List(l.directory)
	for _, name := range names {
		if first, ok := parseSegmentName(name); ok {
			firsts = append(firsts, first)
		}
	}
	slices.Sort(firsts)
	return firsts, err
}

func (l *entryLog) close() (err error) {
	l.files.Lock()
	defer l.files.Unlock()
	for _, s := range l.list() {
		err = errors.Join(err, s.Close())
	}
	return err
}

// beginSegment adds a segment, without waiting for any sync. If a crash then loses the end of the segment before it,
// open sets the new segment aside.
func (l *entryLog) beginSegment(first uint64) error {
	file, err := l.fs.Create(l.path(segmentName(first)))
	if err == nil {
		l.segments.Store(new(append(slices.Clip(l.list()), segment{file, first})))
	}
	return err
}

func (l *entryLog) append(entries []Entry) error {
	for part := range slices.Chunk(entries, entriesPerTransfer) {
		last := l.list()[len(l.list())-1]
		if end := last.end(); end-last.first >= max(l.segmentEntries, (end-l.first())/segmentsPerLog) {
			last.StartSync()
			if err := l.beginSegment(end); err != nil {
				return err
			}
		}
		if err := l.write(l.list()[len(l.list())-1], part); err != nil {
			return err
		}
	}
	return nil
}

func (l *entryLog) write(to segment, entries []Entry) error {
	first := to.end()
	l.buffer = l.buffer[:0]
	for i, entry := range entries {
		l.buffer = record.AppendChecksum(AppendEntry(l.buffer, entry), i*storedSize, first+uint64(i))
	}
	_, err := to.Write(l.buffer)
	l.dirty += len(entries)
	if l.dirty > maxDirtyEntries {
		l.dirty = 0
		to.StartSync()
	}
	return err
}

// sync makes the log durable, and returns the number of the entry up to which it surely is.
func (l *entryLog) sync() (end uint64, err error) {
	l.files.Lock()
	defer l.files.Unlock()
	segments := l.list()
	last := segments[len(segments)-1]
	end = last.end()
	for _, s := range segments {
		if s.first+1 >= l.synced {
			err = errors.Join(err, s.Sync())
		}
	}
	if l.synced != last.first+1 {
		l.synced, err = last.first+1, errors.Join(err, l.fs.SyncDirectory(l.directory))
	}
	return end, err
}

// segmentOf returns the index of the segment that holds a number, which must not be forgotten.
func segmentOf(segments []segment, number uint64) int {
	after, _ := slices.BinarySearchFunc(segments, number+1, func(s segment, number uint64) int { return cmp.Compare(s.first, number) })
	return after - 1
}

// read appends count entries to a slice, or those before the first corrupt one.
func (l *entryLog) read(entries []Entry, first uint64, count int) ([]Entry, error) {
	buffer, segments := make([]byte, min(count, entriesPerTransfer)*storedSize), l.list()
	for number, end, atOnce := first, first+uint64(count), uint64(entriesPerTransfer); number < end; {
		s := segments[segmentOf(segments, number)]
		if number >= s.end() {
			return entries, record.ErrCorrupt // The log has been cut short.
		}
		part := buffer[:min(end-number, s.end()-number, atOnce)*storedSize]
		if err := record.ReadFull(s, part, int64((number-s.first)*storedSize)); errors.Is(err, record.ErrUnreadable) && atOnce > 1 {
			atOnce = 1 // to get the entries before the bad sector
			continue
		} else if err != nil {
			return entries, err
		}
		for stored := range slices.Chunk(part, storedSize) {
			encoded, err := record.CheckPage(stored, number)
			if err != nil {
				return entries, err
			}
			entries = append(entries, decodeEntry(encoded))
			number++
		}
	}
	return entries, nil
}

// copyFrom writes the log from a number on, as it is stored.
func (l *entryLog) copyFrom(out io.Writer, number uint64) error {
	buffer, segments := make([]byte, entriesPerTransfer*storedSize), l.list()
	for _, s := range segments[segmentOf(segments, number):] {
		for from := max(number, s.first); from < s.end(); from += entriesPerTransfer {
			part := buffer[:min(s.end()-from, entriesPerTransfer)*storedSize]
			if err := s.salvage(part, from); err != nil {
				return err
			}
			if _, err := out.Write(part); err != nil {
				return err
			}
		}
	}
	return nil
}

// salvage reads entries as they are stored, with zeros for each that the disk can't read.
func (s segment) salvage(into []byte, number uint64) error {
	err := record.ReadFull(s, into, int64((number-s.first)*storedSize))
	switch half := len(into) / storedSize / 2; {
	case !errors.Is(err, record.ErrUnreadable):
		return err
	case half == 0:
		clear(into)
		return nil
	default:
		return errors.Join(s.salvage(into[:half*storedSize], number), s.salvage(into[half*storedSize:], number+uint64(half)))
	}
}

// truncate drops the entries from a number on. The lock on files is held.
func (l *entryLog) truncate(number uint64) error {
	segments := l.list()
	kept := segments[:segmentOf(segments, number)+1]
	l.segments.Store(&kept)
	l.synced = 0
	if err := l.remove(segments[len(kept):]); err != nil {
		return err
	}
	last := kept[len(kept)-1]
	if size := int64((number - last.first) * storedSize); size < last.Size() {
		if err := last.Truncate(size); err != nil {
			return err
		}
	}
	return last.Sync()
}

// detach takes the segments whose entries are all below a number out of the list, and returns them to be removed. The
// last segment always stays.
func (l *entryLog) detach(before uint64) []segment {
	segments := l.list()
	count := max(segmentOf(segments, before), 0)
	l.segments.Store(new(segments[count:]))
	return segments[:count]
}

// remove deletes segments' files. It goes in order and syncs each removal, so that a crash while the oldest are being
// removed leaves no hole in the log. The caller holds the lock files.
func (l *entryLog) remove(segments []segment) error {
	for _, s := range segments {
		if err := errors.Join(s.Close(), l.fs.Remove(l.path(segmentName(s.first))), l.fs.SyncDirectory(l.directory)); err != nil {
			return err
		}
	}
	return nil
}

// beginAfresh replaces the log with an empty one that begins at a number outside it. If that is below the old log, the
// old entries are about to be recomputed. That may not succeed, so they are set aside.
func (l *entryLog) beginAfresh(first uint64) error {
	l.files.Lock()
	defer l.files.Unlock()
	discard := l.remove
	if first < l.first() {
		discard = l.moveAllAside
	}
	if err := discard(l.list()); err != nil {
		return err
	}
	file, err := l.fs.Create(l.path(segmentName(first)))
	if err == nil {
		l.segments.Store(&[]segment{{file, first}})
		l.synced = 0
	}
	return err
}
