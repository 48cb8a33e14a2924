//go:build !purego

package shortwords

import (
	"math/bits"
	"unsafe"

	"golang.org/x/sys/cpu"
)

var hasVectors = cpu.X86.HasSSSE3

// These have a word's length by the bits of its bytes that are zero. By a pair's byte of lengths, they have the sum of those, and the
// shuffle that spreads the pair's bytes over two words.
var (
	lengths, sums [256]byte
	spreads       [256][16]byte
)

func init() {
	const zero = 0x80
	for i := range 256 {
		lengths[i], sums[i] = byte(bits.Len8(^uint8(i))), byte(i&15+i>>4)
		for at := range 8 {
			first, second := &spreads[i][at], &spreads[i][8+at]
			if *first, *second = zero, zero; at < i&15 {
				*first = byte(at)
			}
			if at < i>>4 {
				*second = byte(i&15 + at)
			}
		}
	}
}

// writePairs and readPairs take at least one pair, and return how many bytes those take.
//
//go:noescape
func writePairs(out, sizes *byte, words *uint64, pairs int) int

//go:noescape
func readPairs(words *uint64, sizes *byte, at unsafe.Pointer, pairs int) int
