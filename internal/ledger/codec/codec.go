// Package codec writes and reads the numbers and bytes that a snapshot of the ledger is made of.
package codec

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const BufferSize = 64 << 10

// Encoder gathers the parts of a snapshot in memory, so no write fails.
type Encoder struct{ *bytes.Buffer }

func NewEncoder() Encoder { return Encoder{new(bytes.Buffer)} }

func (e Encoder) Number(n int) { e.Numbers(uint64(n)) }

func (e Encoder) Numbers(values ...uint64) {
	e.Grow(len(values) * binary.MaxVarintLen64)
	e.Write(wire.AppendUvarints(e.AvailableBuffer(), values...))
}

func (e Encoder) Sized(data []byte) {
	e.Number(len(data))
	e.Write(data)
}

func PackFlags(flags ...bool) (packed uint64) {
	for i, set := range flags {
		if set {
			packed |= 1 << i
		}
	}
	return packed
}

// Decoder reads a stream that is too large to hold in memory beside the ledger
// it describes. After its first error it reads zeros.
type Decoder struct {
	source    *bufio.Reader
	Window    []byte // the unread end of what source has buffered
	Remaining int64
	Err       error
}

func NewDecoder(source io.Reader, size int64) *Decoder {
	return &Decoder{source: bufio.NewReaderSize(source, BufferSize), Remaining: size}
}

// DecoderOf returns a decoder of bytes that are in memory.
func DecoderOf(data []byte) Decoder { return Decoder{Window: data, Remaining: int64(len(data))} }

func (d *Decoder) Fail(format string, args ...any) {
	if d.Err == nil {
		d.Window, d.Err = nil, fmt.Errorf("%w: %s", wire.ErrMalformed, fmt.Sprintf(format, args...))
	}
}

// Want makes the window at least size bytes long, unless the stream ends sooner.
func (d *Decoder) Want(size int) {
	if len(d.Window) >= size || d.Err != nil || d.source == nil {
		return
	}
	_, _ = d.source.Discard(d.source.Buffered() - len(d.Window)) // can't fail: they are buffered
	var err error
	if d.Window, err = d.source.Peek(BufferSize); err != nil && err != io.EOF {
		d.Window, d.Err = nil, err
	}
}

// Take returns a copy of the next bytes.
func (d *Decoder) Take(size int) []byte { return bytes.Clone(d.Borrow(size)) }

// Borrow returns the next bytes in the decoder's own buffer, which any further read may overwrite. It is only for
// what a snapshot has millions of.
func (d *Decoder) Borrow(size int) []byte {
	d.Want(size)
	if len(d.Window) < size {
		d.Fail("too short")
		return make([]byte, size)
	}
	taken := d.Window[:size]
	d.Window, d.Remaining = d.Window[size:], d.Remaining-int64(size)
	return taken
}

func (d *Decoder) Number() uint64 {
	if len(d.Window) > 0 && d.Window[0] < 0x80 {
		value := uint64(d.Window[0])
		d.Window, d.Remaining = d.Window[1:], d.Remaining-1
		return value
	}
	if len(d.Window) < binary.MaxVarintLen64 {
		d.Want(binary.MaxVarintLen64)
	}
	value, size := Uvarint(d.Window)
	if size <= 0 {
		d.Fail("bad number")
		return 0
	}
	d.Window, d.Remaining = d.Window[size:], d.Remaining-int64(size)
	return value
}

// Uvarint is binary.Uvarint. It takes eight bytes at once, so the processor needn't guess the number's length. They may lie beyond
// the data's end, if they are within its capacity.
func Uvarint(data []byte) (value uint64, size int) {
	const marks = 0x8080808080808080
	if cap(data) >= 8 {
		word := binary.LittleEndian.Uint64(data[:8])
		ends := ^word & marks
		if size = bits.TrailingZeros64(ends)/8 + 1; size <= min(len(data), 8) {
			word &= (ends - 1) ^ ends
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4, size
		}
	}
	return binary.Uvarint(data)
}

// Unlimited is the bound for decoding a list whose length only the Limits restrict. Execution enforces the Limits, and
// decoding must not: see Limits.
const Unlimited = math.MaxInt

// Count reads the length of a list. It refuses one longer than the rest of the
// stream, so that a few bytes can't make us allocate much.
func (d *Decoder) Count(limit int) int {
	count := d.Number()
	if count > uint64(max(0, min(int64(limit), d.Remaining))) {
		d.Fail("too many elements")
		return 0
	}
	return int(count)
}

func (d *Decoder) Finish() error {
	d.Want(1)
	if len(d.Window) > 0 {
		d.Fail("trailing bytes")
	}
	return d.Err
}

// Sized reads a length, and then that many bytes, which may be more than the decoder buffers at once.
func (d *Decoder) Sized() (data []byte) {
	for size := d.Count(Unlimited); len(data) < size && d.Err == nil; {
		data = append(data, d.Borrow(min(size-len(data), BufferSize))...)
	}
	return data
}

func (d *Decoder) Flags(into ...*bool) {
	packed := d.Number()
	for i, flag := range into {
		*flag = packed>>i&1 != 0
	}
}

// Words reads so many numbers, and keeps its place in a register meanwhile.
func (d *Decoder) Words(into []uint64) {
	window, at := d.Window, 0
	for i := range into {
		if at < len(window) && window[at] < 0x80 {
			into[i], at = uint64(window[at]), at+1
		} else if value, size := Uvarint(window[at:]); size > 0 {
			into[i], at = value, at+size
		} else {
			d.Window, d.Remaining = window[at:], d.Remaining-int64(at)
			into[i] = d.Number()
			window, at = d.Window, 0
		}
	}
	d.Window, d.Remaining = window[at:], d.Remaining-int64(at)
}
