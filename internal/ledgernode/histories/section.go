package histories

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// A section is one member's entries in one segment, in memory or on disk. It has a row of fixed size for each entry, so
// that they can be searched, and apart from the rows the entries' details.
//
// A row is the entry, and where its details start and end. The details are the hashes of the subtrees that the entry
// completed, from level 1 up; the keys of its refs; and the places of its outcomes in their block.
type section struct {
	// before is the range of the member's earlier entries.
	before        history.Range
	count         uint64
	rows, details io.ReaderAt
	// held takes the place of those two in a Portion.
	held []Stored
}

const rowSize = history.EntrySize + 2*4

// A Stored is an entry with its details.
type Stored struct {
	history.Entry
	UsedKeys []history.Key
	// Places are the indexes of its outcomes among its block's.
	Places []int
	// IsOlder says that it came from Older. It then has its Outcomes, if those were asked for.
	IsOlder  bool
	Outcomes [][]byte

	subtrees []merkle.Hash
}

func appendRow(rows []byte, entry *history.Entry, start, end int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(entry.Append(rows), uint32(start)), uint32(end))
}

// appendPlaces appends each place's distance from the one before, which usually takes a byte.
func appendPlaces(out []byte, places []int) []byte {
	previous := 0
	for _, place := range places {
		out, previous = binary.AppendUvarint(out, uint64(place-previous)), place
	}
	return out
}

// end returns the index of the entry after the section's last.
func (s *section) end() uint64 { return s.before.Size() + s.count }

func (s *section) has(index uint64) bool { return s.before.Size() <= index && index < s.end() }

// read returns the entries from an index that the section has, up to a limit. It takes two reads of the disk.
func (s *section) read(index, limit uint64) ([]Stored, error) {
	count := min(limit, s.end()-index)
	if s.held != nil {
		return s.held[index-s.before.Size():][:count], nil
	}
	entries := make([]Stored, count)
	rows, err := readAt(s.rows, (index-s.before.Size())*rowSize, uint64(len(entries))*rowSize)
	if err != nil {
		return nil, err
	}
	var bounds []uint32
	for i := range entries {
		entries[i].Entry = history.ReadEntry(rows)
		bounds = append(bounds, rows.Uint32(), rows.Uint32())
	}
	details, err := readAt(s.details, uint64(bounds[0]), uint64(bounds[len(bounds)-1]-bounds[0]))
	if err != nil {
		return nil, err
	}
	for i := range entries {
		entries[i].readDetails(details, index+uint64(i))
	}
	return entries, finish(details)
}

func (s *Stored) readDetails(r *wire.Reader, index uint64) {
	for range bits.TrailingZeros64(index + 1) {
		s.subtrees = append(s.subtrees, chain.ReadHash(r))
	}
	s.UsedKeys, s.Places = history.ReadKeys(r), make([]int, min(s.Count(), history.MaxEntryOutcomes))
	place := 0
	for i := range s.Places {
		place += int(r.Uvarint())
		s.Places[i] = place
	}
}

// subtree returns the hash of the subtree of a level that ends with this entry.
func (s *Stored) subtree(level int) merkle.Hash {
	if level == 0 {
		return s.Hash()
	}
	return s.subtrees[level-1]
}

func readAt(source io.ReaderAt, offset, size uint64) (*wire.Reader, error) {
	data := make([]byte, size)
	return wire.NewReader(data), record.ReadFull(source, data, int64(offset))
}

func finish(r *wire.Reader) error {
	if err := r.Finish(); err != nil {
		return fmt.Errorf("%w: %w", store.ErrUnusable, err)
	}
	return nil
}
