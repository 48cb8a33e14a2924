package rowlog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// PieceSize is the size at which a piece ends. The last row may take it a little beyond.
const PieceSize = 1<<20 - 4<<10

// Hash is the SHA-256 of a piece.
type Hash = merkle.Hash

// Rows are keys in rising order, each with its value. An empty value says that the row has been removed. A value is
// valid only until the next is yielded.
type Rows = iter.Seq2[uint64, []byte]

// A Put takes one row, whose value it must not keep.
type Put = func(key uint64, value []byte) error

// A Keep takes a new piece, and owns its bytes.
type Keep func(hash Hash, data []byte)

// A Fetch returns a piece's bytes, once it has checked them. It may put them in room, which is nil or what it has returned before.
type Fetch func(hash Hash, room []byte) ([]byte, error)

// A Span is the keys from First to Last, both included. It is empty if First is above Last.
type Span struct{ First, Last uint64 }

// Everything is the span of all keys.
var Everything = Span{0, math.MaxUint64}

var nothing = Span{1, 0}

func (s Span) isEmpty() bool { return s.First > s.Last }

func (s Span) within(other Span) Span {
	return Span{max(s.First, other.First), min(s.Last, other.Last)}
}

// A Piece names some bytes, which are stored, fetched and checked by themselves.
type Piece struct {
	Hash Hash
	Size int
	// keys are those of its first and last row, if it has rows.
	keys Span
}

func newPiece(data []byte, keys Span, keep Keep) Piece {
	p := Piece{sha256.Sum256(data), len(data), keys}
	keep(p.Hash, data)
	return p
}

// SizeOf adds up the sizes of some pieces.
func SizeOf(pieces []Piece) (size int) {
	for _, p := range pieces {
		size += p.Size
	}
	return size
}

// Cut makes pieces of bytes that are not rows.
func Cut(data []byte, keep Keep) (pieces []Piece) {
	for part := range slices.Chunk(data, PieceSize) {
		pieces = append(pieces, newPiece(part, Span{}, keep))
	}
	return pieces
}

// Join is the reverse of Cut.
func Join(pieces []Piece, fetch Fetch) (_ []byte, err error) {
	if len(pieces) == 1 {
		return fetch(pieces[0].Hash, nil)
	}
	var part []byte
	data := make([]byte, 0, SizeOf(pieces))
	for _, p := range pieces {
		if part, err = fetch(p.Hash, part); err != nil {
			return nil, err
		}
		data = append(data, part...)
	}
	return data, nil
}

// Pack yields rows in the form that pieces have: for each, how far its key is above the one before, its value's length,
// and its value. It yields each piece's keys with its bytes, which are the caller's to keep.
func Pack(rows Rows) iter.Seq2[Span, []byte] {
	return func(yield func(Span, []byte) bool) {
		room := packingRooms.Get().(*packingRoom)
		defer packingRooms.Put(room)
		var keys Span
		data := room[:0]
		for key, value := range rows {
			if len(data) == 0 {
				keys = Span{First: key}
			}
			data = append(binary.AppendUvarint(wire.AppendUvarint(data, key-keys.Last), uint64(len(value))), value...)
			if keys.Last = key; len(data) >= PieceSize {
				if !yield(keys, slices.Clone(data)) {
					return
				}
				data = room[:0]
			}
		}
		if len(data) > 0 {
			yield(keys, slices.Clone(data))
		}
	}
}

// A packingRoom is where a piece grows. Most are far smaller.
type packingRoom [1 << 20]byte

var packingRooms = sync.Pool{New: func() any { return new(packingRoom) }}

func piecesOf(rows Rows, keep Keep) (pieces []Piece) {
	for keys, data := range Pack(rows) {
		pieces = append(pieces, newPiece(data, keys, keep))
	}
	return pieces
}

// Unpack puts those of a piece's rows that are in a span.
func Unpack(data []byte, wanted Span, put Put) error {
	for rows := (rowReader{data: data, wanted: wanted}); ; {
		value, found := rows.next()
		if !found {
			return rows.err
		} else if err := put(rows.key, value); err != nil {
			return err
		}
	}
}

// A rowReader goes through those of a piece's rows that are in a span.
type rowReader struct {
	data   []byte
	wanted Span
	// at is where the next row starts, and key is that of the one before.
	at  int
	key uint64
	err error
}

func (r *rowReader) next() (value []byte, found bool) {
	for r.at < len(r.data) {
		step, size := codec.Uvarint(r.data[r.at:])
		length, start := uint64(0), r.at+size
		if size > 0 && start < len(r.data) && r.data[start] < 0x80 {
			length, start = uint64(r.data[start]), start+1
		} else if size > 0 {
			length, size = codec.Uvarint(r.data[start:])
			start += size
		}
		if size <= 0 || length > uint64(len(r.data)-start) || r.at > 0 && r.key+step <= r.key {
			r.err = errBadRow
			break
		}
		if r.key, r.at = r.key+step, start+int(length); r.key > r.wanted.Last {
			break
		} else if r.key >= r.wanted.First {
			return r.data[start:r.at], true
		}
	}
	return nil, false
}

var errBadRow = fmt.Errorf("%w: a row is cut short or out of order", wire.ErrMalformed)

// AppendPieces appends a list of pieces.
func AppendPieces(out []byte, pieces []Piece) []byte {
	out = wire.AppendUvarints(out, uint64(len(pieces)))
	for _, p := range pieces {
		out = wire.AppendUvarints(append(out, p.Hash[:]...), uint64(p.Size), p.keys.First, p.keys.Last-p.keys.First)
	}
	return out
}

// ReadPieces reads what AppendPieces wrote.
func ReadPieces(r *wire.Reader) []Piece {
	pieces := make([]Piece, r.Count(r.Remaining()/len(Hash{})))
	for i := range pieces {
		p := &pieces[i]
		r.Fill(p.Hash[:])
		if p.Size, p.keys.First = int(r.Uvarint()), r.Uvarint(); p.Size < 0 || p.Size > math.MaxInt32 {
			r.Fail("a piece is too large")
		}
		p.keys.Last = p.keys.First + r.Uvarint()
	}
	return pieces
}
