package histories

import (
	"fmt"
	"io"
	"sort"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// entriesPerRead is how many entries are read from a section at once.
const entriesPerRead = 64

// Read offers a member's entries to take, from a cursor up to a head, until take says that it has enough. It returns
// the proof of the entries that were taken, as history.Page has it. member is an index among the heads.
//
// It fails with store.ErrPruned if the log will never have what it takes, and with store.ErrMissing if it may yet.
func (l *Log) Read(member int, head history.Head, from history.Cursor, take func(*Stored) (more bool, _ error)) (before history.Range, after []merkle.Hash, err error) {
	if from.HasPassed(head.Mark) {
		return head.Entries, nil, nil
	}
	r := l.newReader(member)
	defer r.close()
	if before, err = r.seek(from); err != nil {
		return before, nil, err
	}
	end, err := r.offer(before.Size(), head.Entries.Size(), take)
	for subtree := range history.Between(end, head.Entries.Size()) {
		if err == nil {
			after = append(after, merkle.Hash{})
			after[len(after)-1], err = r.hashOf(subtree)
		}
	}
	return before, after, err
}

// A reader reads one member's entries from the log as it was at one moment.
type reader struct {
	log      *Log
	member   int
	segments []segment
	// tail is the member's section of the log's tail, if there is one. It starts at tailStart.
	tail      *section
	tailStart position
	// lacking is the error for an entry that no segment has.
	lacking error
	// closings has, by index in segments, those that have been looked up.
	closings map[int]position

	// section is the one in use. If it is on disk, it is in file, which has the heights of span.
	section *section
	file    io.Closer
	span    span
}

func (l *Log) newReader(member int) *reader {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r := &reader{log: l, member: member, segments: l.segments, lacking: store.ErrPruned, closings: map[int]position{}}
	if l.tail != nil {
		r.tail, r.tailStart = l.tail.section(member), positionIn(l.tail.opening, member)
	}
	if len(l.holes) > 0 {
		r.lacking = fmt.Errorf("some of the member's entries: %w", store.ErrMissing)
	}
	return r
}

func (r *reader) close() {
	if r.file != nil {
		r.file.Close()
	}
	r.section, r.file, r.span = nil, nil, span{}
}

// search returns the first of count indexes that a test holds for, which must hold for all the later ones.
func search(count int, holds func(int) (bool, error)) (first int, err error) {
	first = sort.Search(count, func(i int) (found bool) {
		if err == nil {
			found, err = holds(i)
		}
		return found
	})
	return first, err
}

// enter moves to the first section that ends beyond some position. A feed that is following finds it in memory.
func (r *reader) enter(isBeyond func(position) bool) (err error) {
	r.close()
	at := len(r.segments)
	if r.tail == nil || isBeyond(r.tailStart) {
		at, err = search(len(r.segments), func(i int) (bool, error) {
			closing, err := r.closing(i)
			return isBeyond(closing), err
		})
	}
	switch {
	case err != nil:
		return err
	case at == len(r.segments) && r.tail == nil:
		return r.lacking
	case at == len(r.segments):
		r.section = r.tail
	case r.segments[at].draft != nil:
		r.section = r.segments[at].draft.section(r.member)
	default:
		return r.open(r.segments[at].span)
	}
	return nil
}

func (r *reader) open(heights span) error {
	file, err := r.log.shelf.Open(heights.name())
	if err == nil {
		r.file, r.span = file, heights
		r.section, err = segmentFile{file}.section(r.member)
	}
	return r.log.check(heights, err)
}

// closing returns where the member's history stood at the end of a segment.
func (r *reader) closing(index int) (position, error) {
	s := r.segments[index]
	if known, found := r.closings[index]; found {
		return known, nil
	} else if s.draft != nil {
		return positionIn(s.draft.closing, r.member), nil
	}
	file, err := r.log.shelf.Open(s.name())
	if err != nil {
		return position{}, r.log.check(s.span, err)
	}
	defer file.Close()
	at, err := segmentFile{file}.place(r.member)
	r.closings[index] = at.position
	return at.position, r.log.check(s.span, err)
}

// read returns at least one entry, from an index on.
func (r *reader) read(index, limit uint64) ([]Stored, error) {
	if !r.section.has(index) {
		if err := r.enter(func(p position) bool { return p.entries > index }); err != nil {
			return nil, err
		}
	}
	if !r.section.has(index) {
		return nil, r.lacking
	}
	entries, err := r.section.read(index, limit)
	return entries, r.log.check(r.span, err)
}

// seek returns the range of the entries that a cursor has passed.
func (r *reader) seek(from history.Cursor) (before history.Range, _ error) {
	if err := r.enter(func(p position) bool { return !from.HasPassed(p.Mark) }); err != nil {
		return before, err
	}
	before = r.section.before
	reached, err := search(int(r.section.count), func(i int) (bool, error) {
		entries, err := r.read(before.Size()+uint64(i), 1)
		return err == nil && !from.HasPassed(entries[0].From), err
	})
	if err != nil {
		return before, err
	} else if reached == 0 {
		return before, r.lacking
	}
	for subtree := range history.Between(before.Size(), before.Size()+uint64(reached-1)) {
		hash, err := r.hashOf(subtree)
		if err != nil {
			return before, err
		}
		before = before.With(subtree.Level, hash, nil)
	}
	return before, nil
}

// offer returns the index of the entry after the last that was taken.
func (r *reader) offer(index, end uint64, take func(*Stored) (bool, error)) (uint64, error) {
	for index < end {
		entries, err := r.read(index, min(entriesPerRead, end-index))
		if err != nil {
			return index, err
		}
		for i := range entries {
			index++
			if more, err := take(&entries[i]); err != nil || !more {
				return index, err
			}
		}
	}
	return index, nil
}

// hashOf finds a subtree's hash with the entry that completed it.
func (r *reader) hashOf(subtree history.Subtree) (merkle.Hash, error) {
	entries, err := r.read(subtree.End-1, 1)
	if err != nil {
		return merkle.Hash{}, err
	}
	return entries[0].subtree(subtree.Level), nil
}
