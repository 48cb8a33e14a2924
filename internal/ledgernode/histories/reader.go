package histories

import (
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// entriesPerRead is how many entries are read from a section at once.
const entriesPerRead = 64

// maxSubtrees bounds the subtrees that a Log remembers.
const maxSubtrees = 4096

type memberSubtree struct {
	member int
	history.Subtree
}

// A Proof ties some entries to a head, as in a history.Page.
type Proof struct {
	Before history.Range
	After  []merkle.Hash
	// IsOlder says that some of it, or of the entries, came from Older and is yet to be checked.
	IsOlder bool
}

// Read offers a member's entries to take, from a cursor up to a head, until take says that it has enough. It returns
// the proof of the entries that were taken. member is an index among the heads. Entries from Older come with their
// outcomes if the detail shows those.
//
// It fails with store.ErrPruned if the log will never have what it takes, and with store.ErrMissing if it may yet.
func (l *Log) Read(member int, head history.Head, from history.Cursor, detail history.Detail, take func(*Stored) (more bool, _ error)) (proof Proof, err error) {
	if from.HasPassed(head.Mark) {
		return Proof{Before: head.Entries}, nil
	}
	r := l.newReader(member)
	defer r.close()
	defer func() { l.noteFailure(err) }()
	r.withLeaves = detail != history.Keys
	if proof.Before, err = r.seek(from); err != nil {
		return proof, err
	}
	end, err := r.offer(proof.Before.Size(), head.Entries.Size(), take)
	if err == nil {
		proof.After, err = r.hashesOf(slices.Collect(history.Between(end, head.Entries.Size())))
	}
	proof.IsOlder = r.usedOlder
	return proof, err
}

// NeedsOlder reports whether a Read from a cursor would begin in Older. It reads only the disk.
func (l *Log) NeedsOlder(member int, from history.Cursor) bool {
	r := l.newReader(member)
	defer r.close()
	isBeyond := func(p Position) bool { return !from.HasPassed(p.Mark) }
	return r.isInOlder(isBeyond) && (r.enterOwn(isBeyond) != nil || !r.hasWithItsBlock(isBeyond))
}

// A reader reads one member's entries from the log as it was at one moment.
type reader struct {
	log      *Log
	member   int
	segments []segment
	// tail is the member's section of the log's tail, if there is one. It starts at tailStart.
	tail      *section
	tailStart Position
	// lacking is the error for an entry that no segment has.
	lacking error
	// closings has, by index in segments, those that have been looked up.
	closings map[int]Position
	// oldest is the lowest height whose block is on disk.
	oldest                uint64
	older                 reliance
	withLeaves, usedOlder bool

	// section is the one in use. If it is on disk, it is in file, which has the heights of span.
	section *section
	file    io.Closer
	span    span
}

func (l *Log) newReader(member int) *reader {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r := &reader{log: l, member: member, segments: l.segments, lacking: store.ErrPruned, closings: map[int]Position{}, oldest: l.oldest, older: l.older}
	if l.tail != nil {
		r.tail, r.tailStart = l.tail.section(member), PositionIn(l.tail.opening, member)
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

// enter moves to the first section that ends beyond some position. It turns to Older only for what the disk lacks.
func (r *reader) enter(isBeyond func(Position) bool) error {
	if err := r.enterOwn(isBeyond); !r.isInOlder(isBeyond) || err == nil && r.hasWithItsBlock(isBeyond) {
		return err
	}
	r.close()
	portion, err := r.older.Portion(r.member, isBeyond, r.withLeaves)
	if err == nil {
		r.section, r.usedOlder = &portion.section, true
	}
	return err
}

func (r *reader) isInOlder(isBeyond func(Position) bool) bool {
	return r.older.Older != nil && isBeyond(PositionIn(r.older.heads, r.member))
}

// hasWithItsBlock reports whether the section has the first entry that ends beyond some position, and the disk its block.
func (r *reader) hasWithItsBlock(isBeyond func(Position) bool) (has bool) {
	_, err := search(int(r.section.count), func(i int) (bool, error) {
		index := r.section.before.Size() + uint64(i)
		entries, err := r.section.read(index, 1)
		if err != nil || !isBeyond(Position{entries[0].To, index + 1}) {
			return false, err
		}
		has = !isBeyond(Position{entries[0].From, index}) && entries[0].To.Height >= r.oldest
		return true, nil
	})
	return has && err == nil
}

// enterOwn is enter for the log's own sections. A feed that is following finds its section in memory.
func (r *reader) enterOwn(isBeyond func(Position) bool) (err error) {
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
func (r *reader) closing(index int) (Position, error) {
	s := r.segments[index]
	if known, found := r.closings[index]; found {
		return known, nil
	} else if s.draft != nil {
		return PositionIn(s.draft.closing, r.member), nil
	}
	file, err := r.log.shelf.Open(s.name())
	if err != nil {
		return Position{}, r.log.check(s.span, err)
	}
	defer file.Close()
	at, err := segmentFile{file}.place(r.member)
	r.closings[index] = at.Position
	return at.Position, r.log.check(s.span, err)
}

// read returns at least one entry, from an index on.
func (r *reader) read(index, limit uint64) ([]Stored, error) {
	if !r.section.has(index) {
		if err := r.enter(func(p Position) bool { return p.Entries > index }); err != nil {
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
	if err := r.enter(func(p Position) bool { return !from.HasPassed(p.Mark) }); err != nil {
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

// hashesOf returns the hashes of subtrees that are in order. It asks Older for all of its own together.
func (r *reader) hashesOf(subtrees []history.Subtree) (hashes []merkle.Hash, err error) {
	if r.usedOlder {
		end := PositionIn(r.older.heads, r.member).Entries
		count := sort.Search(len(subtrees), func(i int) bool { return subtrees[i].End > end })
		hashes, err = r.older.Subtrees(r.member, subtrees[:count])
		subtrees = subtrees[count:]
	}
	for _, subtree := range subtrees {
		if err == nil {
			hashes = append(hashes, merkle.Hash{})
			hashes[len(hashes)-1], err = r.rememberedHashOf(subtree)
		}
	}
	return hashes, err
}

func (r *reader) rememberedHashOf(subtree history.Subtree) (merkle.Hash, error) {
	l, key := r.log, memberSubtree{r.member, subtree}
	l.mutex.Lock()
	hash, known := l.subtrees[key]
	l.mutex.Unlock()
	if known {
		return hash, nil
	}
	hash, err := r.hashOf(subtree)
	if err == nil && r.file != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if len(l.subtrees) >= maxSubtrees {
			clear(l.subtrees)
		}
		l.subtrees[key] = hash
	}
	return hash, err
}

// hashOf finds a subtree's hash with the entry that completed it.
func (r *reader) hashOf(subtree history.Subtree) (merkle.Hash, error) {
	entries, err := r.read(subtree.End-1, 1)
	if err != nil {
		return merkle.Hash{}, err
	}
	return entries[0].subtree(subtree.Level), nil
}
