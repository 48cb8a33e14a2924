package refindex

import (
	"encoding/binary"
	"math/bits"
)

const (
	// offsetBits is enough for an entry's place in a table.
	offsetBits = 18
	offsetMask = 1<<offsetBits - 1
	// printBits leaves room to sort a fingerprint and an offset as one word.
	printBits = 64 - offsetBits

	// maxTableEntries bounds a table at 2 MiB.
	maxTableEntries = 1 << (offsetBits - 1)
)

// A salt is a validator's own secret, so that a member who tries many refs
// can't find ones that collide.
type salt [2]uint64

// fingerprint returns printBits evenly spread bits that depend on all of a key.
func (s salt) fingerprint(key *Key) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(key[:])^s[0], binary.LittleEndian.Uint64(key[8:])^s[1])
	return (high ^ low) * spreader >> offsetBits
}

// spreader is 2^64 divided by the golden ratio.
const spreader = 0x9e3779b97f4a7c15

// scale maps fingerprints evenly, and in order, to the numbers below count.
func scale(print, count uint64) uint64 {
	scaled, _ := bits.Mul64(print<<offsetBits, count)
	return scaled
}

// table is a hash table over the newest entries of the log.
type table struct {
	first uint64   // the number of its first entry
	words []uint64 // for each entry in order: its fingerprint in the high bits, its offset in the low
	slots []uint32 // 0 if free, or else a fingerprint's low bits in the high bits, and the offset plus one in the low
}

func newTable(first uint64, entries int) *table {
	return &table{first: first, words: make([]uint64, 0, entries), slots: make([]uint32, 2*entries)}
}

func (t *table) end() uint64 { return t.first + uint64(len(t.words)) }

func (t *table) size() uint64 { return uint64(len(t.slots)) }

func (t *table) add(print uint64) {
	t.words = append(t.words, print<<offsetBits|uint64(len(t.words)))
	slot := scale(print, t.size())
	for t.slots[slot] != 0 {
		slot = (slot + 1) % t.size()
	}
	t.slots[slot] = uint32(print<<offsetBits) | uint32(len(t.words))
}

// find appends the numbers of the entries with a fingerprint, oldest first.
func (t *table) find(numbers []uint64, print uint64) []uint64 {
	tag := uint32(print << offsetBits)
	for slot := scale(print, t.size()); t.slots[slot] != 0; slot = (slot + 1) % t.size() {
		if t.slots[slot]&^offsetMask != tag {
			continue
		}
		if offset := t.slots[slot]&offsetMask - 1; t.words[offset]>>offsetBits == print {
			numbers = append(numbers, t.first+uint64(offset))
		}
	}
	return numbers
}

// sorted returns the table's items as a source for a run.
func (t *table) sorted() source {
	// The slots are in order of fingerprint, except for the few that collided, so an insertion sort is fast.
	words := make([]uint64, 0, len(t.words))
	for _, slot := range t.slots {
		if slot != 0 {
			words = append(words, t.words[slot&offsetMask-1])
		}
	}
	for i, word := range words {
		for ; i > 0 && words[i-1] > word; i-- {
			words[i] = words[i-1]
		}
		words[i] = word
	}
	return func(items []item) ([]item, error) {
		for ; len(words) > 0 && len(items) < cap(items); words = words[1:] {
			items = append(items, item{print: words[0] >> offsetBits, number: t.first + words[0]&offsetMask})
		}
		return items, nil
	}
}
