// Package hashtable has a map of numbers whose slots can be fetched ahead of their use.
package hashtable

import (
	"hash/maphash"
	"math/bits"
	"slices"
)

// Table maps 64-bit keys to non-zero 64-bit values, with linear probing. It is
// here instead of a Go map because a key's slot can be fetched into the cache
// ahead of its use.
type Table struct {
	slots []slot
	used  int
}

// slot is empty when its value is zero.
type slot struct{ key, value uint64 }

// Members choose the keys, so they must not be able to predict which ones
// collide. The order of slots never reaches an outcome or a snapshot.
var tableSecret = maphash.String(maphash.MakeSeed(), "")

func New(entries int) Table { return Table{slots: make([]slot, 2*entries+8)} }

func Scramble(key uint64) uint64 {
	high, low := bits.Mul64(key^tableSecret, 0x9e3779b97f4a7c15)
	return (high ^ low) * 0xd6e8feb86659fd93
}

func (t *Table) home(key uint64) int {
	home, _ := bits.Mul64(Scramble(key), uint64(len(t.slots)))
	return int(home)
}

func (t *Table) find(key uint64) int {
	at := t.home(key)
	for t.slots[at].key != key && t.slots[at].value != 0 {
		at++
		if at == len(t.slots) {
			at = 0
		}
	}
	return at
}

// Get returns zero for a key that is absent.
func (t *Table) Get(key uint64) uint64 {
	if t.used == 0 {
		return 0
	}
	return t.slots[t.find(key)].value
}

// Set stores a value, which must not be zero.
func (t *Table) Set(key, value uint64) {
	if t.used*2 >= len(t.slots) {
		t.grow()
	}
	at := t.find(key)
	if t.slots[at].value == 0 {
		t.used++
	}
	t.slots[at] = slot{key, value}
}

func (t *Table) grow() {
	old := t.slots
	t.slots = make([]slot, 2*len(old)+8)
	for _, entry := range old {
		if entry.value != 0 {
			t.slots[t.find(entry.key)] = entry
		}
	}
}

func (t *Table) Clone() Table { return Table{slices.Clone(t.slots), t.used} }

// Touch loads a key's slot into the cache. The caller must use the result, or the compiler drops the load.
func (t *Table) Touch(key uint64) byte {
	if t.used == 0 {
		return 0
	}
	return byte(t.slots[t.home(key)].value)
}
