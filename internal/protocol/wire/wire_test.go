package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"testing"
)

// sample has one field of every kind that a Reader reads.
type sample struct {
	tag    byte
	flag   bool
	small  uint32
	large  uint64
	varint uint64
	text   string
}

func (s sample) append() []byte {
	out := binary.BigEndian.AppendUint32(AppendBool([]byte{s.tag}, s.flag), s.small)
	return AppendBytes(binary.AppendUvarint(binary.BigEndian.AppendUint64(out, s.large), s.varint), s.text)
}

func readSample(data []byte) (sample, error) {
	r := NewReader(data)
	return sample{r.Byte(), r.Bool(), r.Uint32(), r.Uint64(), r.Uvarint(), string(r.Bytes(8))}, r.Finish()
}

var example = sample{7, true, math.MaxUint32, 1 << 63, math.MaxUint64, "bond"}

func TestOnlyTheWholeEncodingReads(t *testing.T) {
	data := example.append()
	if read, err := readSample(data); err != nil || read != example {
		t.Fatalf("read %+v, %v", read, err)
	}
	for size := range len(data) {
		if _, err := readSample(data[:size]); !errors.Is(err, ErrMalformed) {
			t.Errorf("the first %d bytes: %v", size, err)
		}
	}
	if _, err := readSample(append(data, 0)); !errors.Is(err, ErrMalformed) {
		t.Errorf("a trailing byte: %v", err)
	}
}

func TestMalformed(t *testing.T) {
	varint, count := func(r *Reader) { r.Uvarint() }, func(r *Reader) { r.Count(2) }
	for name, test := range map[string]struct {
		data []byte
		read func(*Reader)
	}{
		"boolean of 2":          {[]byte{2}, func(r *Reader) { r.Bool() }},
		"padded varint":         {[]byte{0x81, 0}, varint},
		"unfinished varint":     {[]byte{0x81}, varint},
		"65-bit varint":         {append(bytes.Repeat([]byte{0xff}, 9), 2), varint},
		"count over the limit":  {[]byte{3, 0, 0, 0}, count},
		"count over the input":  {[]byte{2, 0}, count},
		"count that wraps":      {binary.AppendUvarint(nil, math.MaxUint64), count},
		"negative size to take": {[]byte{1}, func(r *Reader) { r.Take(-1) }},
	} {
		r := NewReader(test.data)
		test.read(r)
		if !errors.Is(r.Err(), ErrMalformed) {
			t.Errorf("%s: %v", name, r.Err())
		}
	}
}

func TestTheFirstErrorSticks(t *testing.T) {
	r := NewReader([]byte{2, 1, 1, 1, 1})
	r.Bool()
	first := r.Err()
	if r.Uint32() != 0 || r.Remaining() != 0 || r.Finish() != first {
		t.Errorf("reading went on after %v", first)
	}
}

func TestAppendingToWhatWasTakenLeavesTheInputAlone(t *testing.T) {
	r := NewReader([]byte{1, 2})
	if grown := append(r.Take(1), 9); r.Byte() != 2 {
		t.Errorf("%v overwrote the next byte", grown)
	}
}

func TestFromHex(t *testing.T) {
	var into [2]byte
	if err := FromHex(into[:], []byte("0aff")); err != nil || into != [2]byte{10, 255} {
		t.Errorf("got %v, %v", into, err)
	}
	for _, text := range []string{"", "0a", "0aff00", "0afg"} {
		if FromHex(into[:], []byte(text)) == nil {
			t.Errorf("accepted %q", text)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add(example.append())
	f.Fuzz(func(t *testing.T, data []byte) {
		if read, err := readSample(data); err == nil && !bytes.Equal(read.append(), data) {
			t.Errorf("%+v has two encodings", read)
		}
	})
}

func TestAVarintIsReadAlikeWhateverFollows(t *testing.T) {
	for shift := range 64 {
		for _, value := range []uint64{1 << shift, 1<<shift - 1, 0xd3a5_96c7_1e2b_f48d >> shift} {
			for _, after := range []string{"", "\x00\x00\x00\x00\x00\x00\x00\x00", "\xff\xff\xff\xff\xff\xff\xff\xff"} {
				r := NewReader(append(AppendUvarints(nil, value), after...))
				if got := r.Uvarint(); got != value || r.Remaining() != len(after) {
					t.Errorf("%x before %x is read as %x", value, after, got)
				}
			}
		}
	}
}

func TestNumbersOfEveryLengthAreWrittenAndReadAsTheLibraryDoes(t *testing.T) {
	for shift := range 64 {
		for _, value := range []uint64{1 << shift, 1<<shift - 1, 0xdeadbeefcafef00d >> shift} {
			want := binary.AppendUvarint([]byte("eight or more"), value)
			for room := range 12 {
				if got := AppendUvarint(append(make([]byte, 0, 13+room), want[:13]...), value); !bytes.Equal(got, want) {
					t.Fatalf("%d is written as %x", value, got)
				}
			}
			if got, next := UvarintAt(want, 13); value < 1<<56 && (got != value || next != len(want)) || value >= 1<<56 && next <= len(want) {
				t.Fatalf("%d is read as %d, up to %d", value, got, next)
			}
			if _, next := UvarintAt(want[:len(want)-1], 13); next < len(want) {
				t.Fatalf("%d is read though it is cut short", value)
			}
		}
	}
}
