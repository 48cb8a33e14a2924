package shortwords

import (
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"
)

func TestBothWaysWriteAndReadTheSame(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		words := make([]uint64, 2+2*random.IntN(20))
		for i := range words {
			words[i] = random.Uint64() >> random.IntN(72) &^ (0xff << (8 * random.IntN(9)))
		}
		out, sizes := make([]byte, 8*len(words)+Overrun), make([]byte, len(words)/2)
		plain, plainSizes := slices.Clone(out), slices.Clone(sizes)
		end := Write(out, sizes, words)
		if !slices.Equal(out[:end], plain[:writePlainly(plain, plainSizes, words)]) || !slices.Equal(sizes, plainSizes) {
			t.Fatalf("%x is written in two ways", words)
		}
		for i := end; i < len(out); i++ {
			out[i] = 0xff
		}
		for _, read := range []func([]uint64, []byte, unsafe.Pointer) unsafe.Pointer{Read, readPlainly} {
			back := make([]uint64, len(words))
			if read(back, sizes, unsafe.Pointer(&out[0])) != unsafe.Pointer(&out[end]) || !slices.Equal(back, words) {
				t.Fatalf("%x comes back as %x", words, back)
			}
		}
	}
}
