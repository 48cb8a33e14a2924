package refindex

import (
	"encoding/binary"
	"errors"
	"slices"
)

// Key is a hash that names an instruction.
type Key = [16]byte

// Entry says where the instruction with a key got its outcome.
type Entry struct {
	Key    Key
	Terms  [16]byte
	Height uint64
	Leaf   uint32 // its index in the block
}

// EntrySize is the size of an entry's encoding.
const EntrySize = 40

// leafBits is how many bits of a word hold a leaf's index, with the height in the other 38. The largest block that the
// parameters allow has fewer than 2^26 leaves, and 2^38 heights last for millennia.
const leafBits = 26

// AppendEntry appends an entry's canonical encoding.
func AppendEntry(buffer []byte, entry Entry) []byte {
	buffer = append(buffer, entry.Key[:]...)
	buffer = append(buffer, entry.Terms[:]...)
	return binary.BigEndian.AppendUint64(buffer, entry.Height<<leafBits|uint64(entry.Leaf))
}

// DecodeEntries decodes a sequence of entries.
func DecodeEntries(data []byte) ([]Entry, error) {
	if len(data)%EntrySize != 0 {
		return nil, errors.New("ref entries: not a whole number of them")
	}
	entries := make([]Entry, 0, len(data)/EntrySize)
	for encoded := range slices.Chunk(data, EntrySize) {
		entries = append(entries, decodeEntry(encoded))
	}
	return entries, nil
}

func decodeEntry(data []byte) Entry {
	place := binary.BigEndian.Uint64(data[32:])
	return Entry{Key: Key(data), Terms: [16]byte(data[16:]), Height: place >> leafBits, Leaf: uint32(place % (1 << leafBits))}
}
