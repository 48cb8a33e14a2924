package codec

import (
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
