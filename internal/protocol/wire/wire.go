// Package wire reads the canonical binary encoding that everything signed or
// hashed uses. Fixed-width integers are big-endian and varints are minimal, so
// a value has exactly one encoding. Writers use encoding/binary's Append
// functions and the few here.
package wire

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
)

// ErrMalformed is wrapped by every error of a Reader.
var ErrMalformed = errors.New("malformed encoding")

// AppendBytes appends a value after its length.
func AppendBytes[Bytes []byte | string](out []byte, value Bytes) []byte {
	return append(binary.AppendUvarint(out, uint64(len(value))), value...)
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(out []byte, value bool) []byte {
	if value {
		return append(out, 1)
	}
	return append(out, 0)
}

// A Reader decodes untrusted bytes. After the first error every read returns
// zero, so a decoder reads all its fields and checks once, with Finish.
type Reader struct {
	data []byte
	// at is how much of data has been read. Moving an index costs less than cutting the slice.
	at  int
	err error
}

// NewReader reads from data. Slices that the Reader returns alias it.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Fail marks the input as malformed, unless it already is.
func (r *Reader) Fail(reason string) {
	if r.err == nil {
		r.at, r.err = len(r.data), fmt.Errorf("%w: %s", ErrMalformed, reason)
	}
}

// FailWith is like Fail, but wraps an error, so that callers can test for it with errors.Is.
func (r *Reader) FailWith(reason error) {
	if r.err == nil {
		r.at, r.err = len(r.data), fmt.Errorf("%w: %w", ErrMalformed, reason)
	}
}

// Err returns the first error so far.
func (r *Reader) Err() error { return r.err }

// Remaining returns the number of unread bytes.
func (r *Reader) Remaining() int { return len(r.data) - r.at }

// Finish returns the first error. It is an error if any bytes are left unread.
func (r *Reader) Finish() error {
	if r.Remaining() > 0 {
		r.Fail("trailing bytes")
	}
	return r.err
}

// Take returns the next size bytes, or nil if there are fewer.
func (r *Reader) Take(size int) []byte {
	if size < 0 || size > r.Remaining() {
		r.Fail("too short")
		return nil
	}
	r.at += size
	return r.data[r.at-size : r.at : r.at]
}

// Fill copies the next len(into) bytes.
func (r *Reader) Fill(into []byte) { copy(into, r.Take(len(into))) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if taken := r.Take(1); taken != nil {
		return taken[0]
	}
	return 0
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool {
	value := r.Byte()
	if value > 1 {
		r.Fail("not a boolean")
	}
	return value == 1
}

// Uint32 reads four bytes.
func (r *Reader) Uint32() uint32 {
	var value [4]byte
	r.Fill(value[:])
	return binary.BigEndian.Uint32(value[:])
}

// Uint64 reads eight bytes.
func (r *Reader) Uint64() uint64 {
	var value [8]byte
	r.Fill(value[:])
	return binary.BigEndian.Uint64(value[:])
}

// Uvarint reads a varint and refuses one that is longer than it need be.
func (r *Reader) Uvarint() uint64 {
	rest := r.data[r.at:]
	if len(rest) > 0 && rest[0] < 0x80 {
		r.at++
		return uint64(rest[0])
	}
	value, size := uvarint(rest)
	if size <= 0 || rest[size-1] == 0 {
		r.Fail("bad varint")
		return 0
	}
	r.at += size
	return value
}

// uvarint is binary.Uvarint, without a loop for up to eight bytes. An instruction has several times of six bytes, and
// amounts whose lengths no branch predictor can guess.
func uvarint(data []byte) (value uint64, size int) {
	if len(data) < 8 || binary.LittleEndian.Uint64(data)&continuing == continuing {
		return binary.Uvarint(data)
	}
	return uvarintIn(binary.LittleEndian.Uint64(data))
}

const continuing = 0x8080808080808080

// uvarintIn gives a size of nine if the number doesn't end within the word.
func uvarintIn(value uint64) (_ uint64, size int) {
	ends := ^value & continuing
	value &= (ends ^ (ends - 1)) &^ continuing
	value = value&0x007f007f007f007f | value&0x7f007f007f007f00>>1
	value = value&0x00003fff00003fff | value&0x3fff00003fff0000>>2
	return value&0x0fffffff | value>>32<<28, bits.TrailingZeros64(ends)/8 + 1
}

// UvarintAt and ShortTextAt read from a place in at least eight bytes, and return the next place. That is beyond the end if they
// fail, which they also do for a number of over eight bytes, or a text of over 127.
func UvarintAt(data []byte, at int) (value uint64, next int) {
	if uint(at) >= uint(len(data)) {
		return 0, len(data) + 1
	}
	if data[at] < 0x80 {
		return uint64(data[at]), at + 1
	}
	first := min(at, len(data)-8)
	value, size := uvarintIn(binary.LittleEndian.Uint64(data[first:]) >> (8 * uint(at-first) & 63))
	if size > 8 || value>>(7*uint(size-1)&63) == 0 {
		return 0, len(data) + 1
	}
	return value, at + size
}

// ShortTextAt reads what AppendBytes wrote: see UvarintAt.
func ShortTextAt(data string, at int) (text string, next int) {
	if uint(at) < uint(len(data)) {
		if next = at + 1 + int(data[at]); next <= min(len(data), at+0x80) {
			return data[at+1 : next], next
		}
	}
	return "", len(data) + 1
}

// Count reads the length of a list, which may not exceed limit. Each element
// takes a byte at least, so a short message can't cause a large allocation.
func (r *Reader) Count(limit int) int {
	count := r.Uvarint()
	if count > uint64(min(limit, r.Remaining())) {
		r.Fail("too many elements")
		return 0
	}
	return int(count)
}

// Bytes reads what AppendBytes wrote, of at most limit bytes.
func (r *Reader) Bytes(limit int) []byte {
	if rest := r.data[r.at:]; len(rest) > 0 && int(rest[0]) <= min(limit, len(rest)-1, 0x7f) { // Nearly all are that short.
		end := 1 + int(rest[0])
		r.at += end
		return rest[1:end:end]
	}
	return r.Take(r.Count(limit))
}

// FromHex fills into from exactly as many hexadecimal digits as it has room for.
func FromHex(into, text []byte) error {
	if len(text) != hex.EncodedLen(len(into)) {
		return fmt.Errorf("want %d hexadecimal digits, got %d", hex.EncodedLen(len(into)), len(text))
	}
	_, err := hex.Decode(into, text)
	return err
}

// AppendUvarint is binary.AppendUvarint, for numbers whose lengths no branch predictor can guess. It may overwrite eight bytes of
// the list's spare room.
func AppendUvarint(out []byte, value uint64) []byte {
	if value >= 1<<56 || cap(out)-len(out) < 8 {
		return binary.AppendUvarint(out, value)
	}
	value = value&0x0fffffff | value>>28<<32
	value = value&0x00003fff00003fff | value&0x0fffc0000fffc000<<2
	value = value&0x007f007f007f007f | value&0x3f803f803f803f80<<1
	last := uint(bits.Len64(value|1)) & 56
	binary.LittleEndian.PutUint64(out[len(out):cap(out)], value|continuing&(1<<last-1))
	return out[:len(out)+int(last/8)+1]
}

// AppendUvarints appends each number as a varint.
func AppendUvarints(out []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		out = binary.AppendUvarint(out, number)
	}
	return out
}
