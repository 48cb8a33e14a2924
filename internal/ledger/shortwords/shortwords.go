// Package shortwords keeps of each word only the bytes up to its highest that is not zero. It takes words in pairs, and
// gives the two lengths of each pair one byte.
package shortwords

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// Overrun is how many bytes Read may look at beyond the words' end.
const Overrun = 16

// Write writes the lengths of an even number of words to sizes, and their bytes to out, which needs room for all eight of each.
// It returns how many bytes it has used.
func Write(out, sizes []byte, words []uint64) int {
	out, sizes = out[:8*len(words)], sizes[:len(words)/2]
	if !hasVectors {
		return writePlainly(out, sizes, words)
	}
	return writePairs(&out[0], &sizes[0], &words[0], len(sizes))
}

// Read fills an even number of words from what Write has written, and returns where their bytes end.
func Read(words []uint64, sizes []byte, at unsafe.Pointer) unsafe.Pointer {
	if sizes = sizes[:len(words)/2]; !hasVectors {
		return readPlainly(words, sizes, at)
	}
	return unsafe.Add(at, readPairs(&words[0], &sizes[0], at, len(sizes)))
}

func writePlainly(out, sizes []byte, words []uint64) (end int) {
	for i := range sizes {
		a, b := words[2*i], words[2*i+1]
		sizeA, sizeB := (bits.Len64(a)+7)>>3, (bits.Len64(b)+7)>>3
		binary.LittleEndian.PutUint64(out[end:], a)
		binary.LittleEndian.PutUint64(out[end+sizeA:], b)
		sizes[i], end = byte(sizeA|sizeB<<4), end+sizeA+sizeB
	}
	return end
}

// masks keep so many of a word's bytes.
var masks = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

func readPlainly(words []uint64, sizes []byte, at unsafe.Pointer) unsafe.Pointer {
	for i, both := range sizes {
		pair, second := (*[2]uint64)(words[2*i:]), unsafe.Add(at, both&15)
		pair[0] = binary.LittleEndian.Uint64((*[8]byte)(at)[:]) & masks[both&15]
		pair[1] = binary.LittleEndian.Uint64((*[8]byte)(second)[:]) & masks[both>>4]
		at = unsafe.Add(second, both>>4)
	}
	return at
}
