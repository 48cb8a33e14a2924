// Package hashtable has a map of numbers whose slots can be fetched ahead of their use.
package hashtable

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

// A Map maps 64-bit keys to values that are not zero, with linear probing. It is here instead of a Go map because a key's
// slot can be fetched into the cache ahead of its use.
type Map[Value comparable] struct {
	slots []slot[Value]
	used  int
}

// A Table is a Map of numbers.
type Table = Map[uint64]

type slot[Value comparable] struct {
	key   uint64
	value Value
}

func (s *slot[Value]) isEmpty() bool { return s.value == *new(Value) }

// Members choose the keys, so they must not be able to predict which ones
// collide. The order of slots never reaches an outcome or a snapshot.
var tableSecret = maphash.String(maphash.MakeSeed(), "")

func New(entries int) Table { return Table{slots: Zeros[slot[uint64]](slotsFor(entries))} }

// Reserve makes room for so many more keys.
func (t *Map[Value]) Reserve(keys int) { t.resize(slotsFor(t.used + keys)) }

func slotsFor(keys int) int { return max(min(2*keys+8, large), keys+keys*2/5) }

// Zeros makes the slots of a table, and writes to each page of them. A fresh page that a search reads first would fault twice.
func Zeros[Slot any](count int) []Slot {
	const page = 4096
	var zero Slot
	slots := make([]Slot, count)
	for i := 0; i < count; i += max(page/int(unsafe.Sizeof(zero)), 1) {
		slots[i] = zero
	}
	return slots
}

func Scramble(key uint64) uint64 {
	high, low := bits.Mul64(key^tableSecret, 0x9e3779b97f4a7c15)
	return (high ^ low) * 0xd6e8feb86659fd93
}

func (t *Map[Value]) home(key uint64) int {
	home, _ := bits.Mul64(Scramble(key), uint64(len(t.slots)))
	return int(home)
}

func (t *Map[Value]) after(at int) int {
	if at+1 == len(t.slots) {
		return 0
	}
	return at + 1
}

func (t *Map[Value]) find(key uint64) int {
	at := t.home(key)
	for t.slots[at].key != key && !t.slots[at].isEmpty() {
		at = t.after(at)
	}
	return at
}

// Len counts the keys.
func (t *Map[Value]) Len() int { return t.used }

// Get returns zero for a key that is absent.
func (t *Map[Value]) Get(key uint64) (value Value) {
	if t.used == 0 {
		return value
	}
	return t.slots[t.find(key)].value
}

// From large slots on, a map is fuller: its searches wait for memory however short they are, and it takes much of that.
const large = 1 << 18

// Set stores a value. Zero removes the key.
func (t *Map[Value]) Set(key uint64, value Value) {
	t.makeRoom()
	t.setAt(t.find(key), slot[Value]{key, value})
}

// A Spot is where a key is, or would be. It is good until the map is changed.
type Spot int

// Seek is Get for a key that is about to be changed, with SetAt.
func (t *Map[Value]) Seek(key uint64) (Value, Spot) {
	t.makeRoom()
	at := t.find(key)
	return t.slots[at].value, Spot(at)
}

func (t *Map[Value]) SetAt(at Spot, key uint64, value Value) {
	t.setAt(int(at), slot[Value]{key, value})
}

// Add adds to a key's number, and returns what that was.
func Add[Number int | uint64](t *Map[Number], key uint64, more Number) (before Number) {
	t.makeRoom()
	at := t.find(key)
	before = t.slots[at].value
	t.setAt(at, slot[Number]{key, before + more})
	return before
}

// MostAdded is how many keys AddAll takes.
const MostAdded = 128

// AddAll is Add for several keys, whose misses of the cache overlap. It replaces each of more by what Add returns.
func AddAll(t *Table, keys, more []uint64) {
	if 4*(t.used+len(keys)) > 3*len(t.slots) {
		t.Reserve(t.used/2 + 2*len(keys))
	}
	var homes [MostAdded]*slot[uint64]
	slots := t.slots
	for i, key := range keys {
		homes[i] = &slots[t.home(key)]
	}
	prefetch.Each(homes[:len(keys)])
	for i, key := range keys {
		found := homes[i]
		if found.key != key && found.value != 0 {
			found = &slots[t.find(key)]
		}
		before := found.value
		if before+more[i] == 0 { // A removal moves other keys, and may move the table.
			t.setAt(t.find(key), slot[uint64]{})
			for more[i] = before; i+1 < len(keys); i++ {
				more[i+1] = Add(t, keys[i+1], more[i+1])
			}
			return
		}
		*found, more[i] = slot[uint64]{key, before + more[i]}, before
		t.used += int((before - 1) &^ before >> 63) // That is one if it was zero.
	}
}

// All yields the keys and their values, in an order that differs between processes.
func (t *Map[Value]) All() iter.Seq2[uint64, Value] {
	return func(yield func(uint64, Value) bool) {
		for i := range t.slots {
			if s := &t.slots[i]; !s.isEmpty() && !yield(s.key, s.value) {
				return
			}
		}
	}
}

func (t *Map[Value]) makeRoom() {
	switch size := len(t.slots); {
	case 2*t.used < size:
	case size < large:
		t.resize(2*size + 8)
	case 4*t.used >= 3*size:
		t.resize(size + size/3)
	}
}

func (t *Map[Value]) setAt(at int, next slot[Value]) {
	switch was := &t.slots[at]; {
	case !next.isEmpty():
		if was.isEmpty() {
			t.used++
		}
		*was = next
	case !was.isEmpty():
		t.remove(at)
	}
}

// remove empties a slot, and moves back the later ones whose searches would now stop there.
func (t *Map[Value]) remove(hole int) {
	for at := t.after(hole); !t.slots[at].isEmpty(); at = t.after(at) {
		if Passes(t.home(t.slots[at].key), hole, at) {
			t.slots[hole], hole = t.slots[at], at
		}
	}
	t.slots[hole] = slot[Value]{}
	if t.used--; len(t.slots) > 16*(t.used+8) {
		t.resize(4 * (t.used + 8))
	}
}

// Passes reports whether a linear probe from home, which goes round the table's end, comes to a hole before another slot.
func Passes(home, hole, other int) bool { return uint(hole-home) < uint(other-home) }

func (t *Map[Value]) resize(slots int) {
	old := t.slots
	t.slots = Zeros[slot[Value]](slots)
	for i := range old {
		if !old[i].isEmpty() {
			t.slots[t.find(old[i].key)] = old[i]
		}
	}
}

// Clear removes all keys, and keeps the memory.
func (t *Map[Value]) Clear() {
	clear(t.slots)
	t.used = 0
}

func (t *Map[Value]) Clone() Map[Value] { return Map[Value]{slices.Clone(t.slots), t.used} }

// Prefetch asks for a key's slot, ahead of its use.
func (t *Map[Value]) Prefetch(key uint64) {
	if t.used > 0 {
		at := t.home(key)
		prefetch.Slice(t.slots[at:min(at+3, len(t.slots))])
	}
}
