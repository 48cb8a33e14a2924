package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestUvarintReadsAsTheLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		data := make([]byte, random.IntN(14))
		for i := range data {
			data[i] = byte(random.Uint32()) | byte(min(random.IntN(3), 1)<<7)
		}
		data = data[:random.IntN(len(data)+1)]
		want, wantSize := binary.Uvarint(data)
		if got, size := Uvarint(data); got != want || size != wantSize {
			t.Fatalf("%x is %d in %d bytes, and not %d in %d", data, want, wantSize, got, size)
		}
	}
}

func TestWhatIsTakenOutlastsARefillOfTheBuffer(t *testing.T) {
	stream := append([]byte("key"), make([]byte, 2*BufferSize)...)
	d := NewDecoder(bytes.NewReader(stream), int64(len(stream)))
	key := d.Take(3)
	for range 2 * BufferSize {
		d.Number()
	}
	if string(key) != "key" || d.Err != nil {
		t.Errorf("it has become %q: %v", key, d.Err)
	}
}
