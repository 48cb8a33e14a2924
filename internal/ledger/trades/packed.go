package trades

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Trades that are short or on hold can wait for weeks, in their millions, and most of a trade's 384 bytes are zero. So the
// register keeps each such trade packed: about 120 bytes and its bodies, in one allocation that the collector needn't scan.
// Whoever asks for it gets a new copy, so two pointers to such a trade may differ.
//
// A packed trade has a header, half a byte for the length of each of its plain words, those words without their leading zeros,
// and its instructions. That form never leaves the process.

// A record points to a trade's number, or to a packed trade's header. The zero record stands for no trade.
type record struct{ first *uint64 }

// A header has the packed trade's size in words above its number, so it is larger than any number.
const _ = uint16(2 * (instruction.MaxSize + unsafe.Sizeof(trade{})) / 8)

// plainWords counts the words of a trade from seller up to sides. They hold no pointers.
const plainWords = (unsafe.Offsetof(trade{}.sides) - unsafe.Offsetof(trade{}.seller)) / 8

const headerSize, lengthsSize = 8, (plainWords + 1) / 2

func (t *trade) plain() *[plainWords]uint64 { return (*[plainWords]uint64)(unsafe.Pointer(&t.seller)) }

// isIdle reports whether a trade is kept packed. The queues point to those that are unmatched, dated or fresh.
func (t *trade) isIdle() bool {
	waits := t.step == instruction.AwaitingSecurities || t.step == instruction.AwaitingCash || t.step == instruction.OnHold
	return waits && !t.fresh && t.extras == nil && t.request == nil
}

// recordOf keeps no reference to an idle trade, or to its bodies.
func recordOf(t *trade) record {
	if !t.isIdle() {
		return record{&t.number}
	}
	return t.pack()
}

func (t *trade) pack() record {
	var room [512]byte
	end := int(headerSize + lengthsSize)
	for i, word := range t.plain() {
		length := (bits.Len64(word) + 7) / 8
		room[headerSize+i/2] |= byte(length << (i % 2 * 4))
		binary.LittleEndian.PutUint64(room[end:], word)
		end += length
	}
	data := room[:end]
	for i := range t.instructions() {
		open := &t.sides[i]
		data = wire.AppendUvarints(data, open.Newest.Height, uint64(open.Newest.Leaf), uint64(open.Sender), uint64(open.User), uint64(len(open.Body)))
		data = append(append(data, open.Newest.Key[:]...), open.Body...)
	}
	words := make([]uint64, (len(data)+7)/8)
	words[0] = uint64(len(words))<<numberBits | t.number
	packed := record{&words[0]}
	copy(packed.bytes()[headerSize:], data[headerSize:])
	return packed
}

func (r record) isPacked() bool { return r.first != nil && *r.first>>numberBits != 0 }

func (r record) bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(r.first)), *r.first>>numberBits*8)
}

// trade returns nil for the zero record.
func (r record) trade() *trade {
	if !r.isPacked() {
		return r.in(nil)
	}
	return r.in(new(trade))
}

// in is trade, but unpacks into some room.
func (r record) in(t *trade) *trade {
	if !r.isPacked() {
		return (*trade)(unsafe.Pointer(r.first))
	}
	*t = trade{}
	t.number = *r.first % (1 << numberBits)
	data, end, words := r.bytes(), uint(headerSize+lengthsSize), t.plain()
	for i := range uint(plainWords) {
		length := uint(data[headerSize+i/2]) >> (i % 2 * 4) % 16
		words[i] = binary.LittleEndian.Uint64(data[end:end+8]) & (1<<(8*length) - 1) // A ref's key follows, so there are 8 bytes.
		end += length
	}
	d := codec.DecoderOf(data[end:])
	for i := range t.instructions() {
		open := &t.sides[i]
		var n [5]uint64
		d.Words(n[:])
		open.Newest.Height, open.Newest.Leaf, open.Sender, open.User = n[0], uint32(n[1]), uint32(n[2]), uint32(n[3])
		rest := d.Borrow(len(open.Newest.Key) + int(n[4]))
		open.Newest.Key, open.Body = instruction.RefKey(rest), slices.Clip(rest[len(open.Newest.Key):])
	}
	return t
}

func (r record) prefetch() {
	if r.first != nil {
		prefetch.Bytes(r.first, unsafe.Sizeof(trade{}))
	}
}

// inBatches yields all trades in order, a few at a time, so that their cache misses can overlap. An idle one is valid only until
// the next batch.
func (r *Register) inBatches() iter.Seq[[]*trade] {
	const atOnce = 32
	return func(yield func([]*trade) bool) {
		var rooms [atOnce]trade
		var batch [atOnce]*trade
		records := make([]record, 0, atOnce)
		flush := func() bool {
			for i, each := range records {
				batch[i] = each.in(&rooms[i])
			}
			return yield(batch[:len(records)])
		}
		for _, each := range r.byNumber.All() {
			each.prefetch()
			if records = append(records, each); len(records) == atOnce {
				if !flush() {
					return
				}
				records = records[:0]
			}
		}
		flush()
	}
}
