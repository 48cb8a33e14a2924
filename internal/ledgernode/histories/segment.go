package histories

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
)

// A segment has all the members' entries for a span of heights, sorted by member, so that one member's can be read
// without the others'. It is drafted in memory, and its file is written once.
//
// The file has the number of members, and the offset of the closing heads; a place for each member, in the order of
// admission; each section, as the range before it, its rows and its details; and the closing heads, from which the next
// segment can be made again. Numbers take 8 bytes.

const fileHeaderSize, placeSize = 2 * 8, 7 * 8

// A span is the heights above after, up to and including last.
type span struct{ after, last uint64 }

const nameFormat = "%016d-%016d"

// name returns the name of the span's file, which has its first and last heights.
func (s span) name() string { return fmt.Sprintf(nameFormat, s.after+1, s.last) }

func parseName(name string) (s span, valid bool) {
	_, err := fmt.Sscanf(name, nameFormat, &s.after, &s.last)
	s.after--
	return s, err == nil && s.after < s.last && s.name() == name
}

// A Position says how far a member's history had come, in outcomes and in entries.
type Position struct {
	history.Mark
	Entries uint64
}

// PositionIn returns the position of the member with an index among some heads.
func PositionIn(heads history.Heads, member int) Position {
	head := headIn(heads, member)
	return Position{head.Mark, head.Entries.Size()}
}

// headIn returns an empty head for a member that was admitted later.
func headIn(heads history.Heads, member int) history.Head {
	if member >= len(heads) {
		return history.Head{}
	}
	return heads[member]
}

// A draft is a segment in memory.
type draft struct {
	span
	opening, closing history.Heads
	// sections are by member. They only grow, so a reader may go on using a copy of one.
	sections []draftSection
	size     int
}

type draftSection struct{ rows, details []byte }

func newDraft(height uint64, heads history.Heads) *draft {
	return &draft{span: span{height, height}, opening: heads, closing: heads}
}

// reserveLike gives each section a little more room than it took in the draft before, which saves copying it as it grows.
func (d *draft) reserveLike(before *draft) {
	room := func(like []byte) []byte { return make([]byte, 0, len(like)+len(like)/8) }
	for _, s := range before.sections {
		d.sections = append(d.sections, draftSection{room(s.rows), room(s.details)})
	}
}

// add takes the next block's entries, and the heads after it.
func (d *draft) add(heads history.Heads, cuts []Cut) {
	d.last, d.closing = d.last+1, heads
	d.sections = append(d.sections, make([]draftSection, len(heads)-len(d.sections))...)
	for i := range cuts {
		s, details := &d.sections[cuts[i].member], cuts[i].details
		s.rows = appendRow(s.rows, &cuts[i].entry, len(s.details), len(s.details)+len(details))
		if cap(s.details)-len(s.details) < len(details) {
			s.details = slices.Grow(s.details, len(s.details)) // By itself a long list grows by only a quarter.
		}
		s.details = append(s.details, details...)
		d.size += rowSize + len(details)
	}
}

func (d *draft) section(member int) *section {
	var s draftSection
	if member < len(d.sections) {
		s = d.sections[member]
	}
	return &section{before: headIn(d.opening, member).Entries, count: uint64(len(s.rows) / rowSize), rows: bytes.NewReader(s.rows), details: bytes.NewReader(s.details)}
}

func (d *draft) write(to io.Writer) error {
	var places []byte
	var pieces [][]byte
	offset := uint64(fileHeaderSize + placeSize*len(d.sections))
	for member, s := range d.sections {
		var before []byte
		if len(s.rows) > 0 {
			before = headIn(d.opening, member).Entries.Append(nil)
		}
		closing := PositionIn(d.closing, member)
		places = appendNumbers(closing.Append(places), closing.Entries, uint64(len(s.rows)/rowSize), offset, offset+uint64(len(before)))
		pieces, offset = append(pieces, before, s.rows, s.details), offset+uint64(len(before)+len(s.rows)+len(s.details))
	}
	out := bufio.NewWriter(to) // It keeps its first error for Flush.
	out.Write(appendNumbers(nil, uint64(len(d.sections)), offset))
	out.Write(places)
	for _, piece := range pieces {
		out.Write(piece)
	}
	out.Write(d.closing.Append(nil))
	return out.Flush()
}

func appendNumbers(out []byte, numbers ...uint64) []byte {
	out, _ = binary.Append(out, binary.BigEndian, numbers) // Can't fail: they have a fixed size.
	return out
}

// A place is where a member's history stood at a segment's end, and where in the file its section is.
type place struct {
	Position
	count, start, rows uint64
}

type segmentFile struct{ *store.PagedFile }

func (f segmentFile) place(member int) (place, error) {
	header, err := readAt(f, 0, fileHeaderSize)
	if err != nil || uint64(member) >= header.Uint64() {
		return place{}, err
	}
	r, err := readAt(f, fileHeaderSize+placeSize*uint64(member), placeSize)
	return place{Position{history.ReadMark(r), r.Uint64()}, r.Uint64(), r.Uint64(), r.Uint64()}, err
}

func (f segmentFile) section(member int) (*section, error) {
	at, err := f.place(member)
	if err != nil || at.count == 0 {
		return new(section), err
	}
	before, err := readAt(f, at.start, at.rows-at.start)
	from := func(offset uint64) io.ReaderAt { return io.NewSectionReader(f, int64(offset), f.Size()) }
	return &section{before: history.ReadRange(before), count: at.count, rows: from(at.rows), details: from(at.rows + at.count*rowSize)}, err
}

func (f segmentFile) closingHeads() (history.Heads, error) {
	header, err := readAt(f, 8, 8)
	if err != nil {
		return nil, err
	}
	offset := min(header.Uint64(), uint64(f.Size()))
	r, err := readAt(f, offset, uint64(f.Size())-offset)
	if err != nil {
		return nil, err
	}
	heads := history.ReadHeads(r)
	return heads, finish(r)
}
