package ledger

import (
	"hash/maphash"
	"math/bits"
	"slices"
)

// table maps 64-bit keys to non-zero 64-bit values, with linear probing. It is
// here instead of a Go map because a key's slot can be fetched into the cache
// ahead of its use, and because it grows by a quarter instead of doubling.
type table struct {
	slots []slot
	used  int
}

// slot is empty when its value is zero.
type slot struct{ key, value uint64 }

// Members choose their account numbers, so they must not be able to predict
// which ones collide. The order of slots never reaches an outcome or a snapshot.
var (
	tableSeed   = maphash.MakeSeed()
	tableSecret = maphash.String(tableSeed, "")
)

// newTable leaves a quarter to a half to spare. The share varies so that tables
// which fill at one rate don't all grow in the same block on every validator.
func newTable(entries int) table {
	spare := entries/4 + int(maphash.Comparable(tableSeed, entries)%uint64(entries/4+1))
	return table{slots: make([]slot, entries+spare+8)}
}

func (t *table) home(key uint64) int {
	high, low := bits.Mul64(key^tableSecret, 0x9e3779b97f4a7c15)
	home, _ := bits.Mul64((high^low)*0xd6e8feb86659fd93, uint64(len(t.slots)))
	return int(home)
}

// find returns the slot that holds key, or the empty one where it belongs.
func (t *table) find(key uint64) int {
	at := t.home(key)
	for t.slots[at].key != key && t.slots[at].value != 0 {
		if at++; at == len(t.slots) {
			at = 0
		}
	}
	return at
}

// get returns zero for a key that is absent.
func (t *table) get(key uint64) uint64 {
	if t.used == 0 {
		return 0
	}
	return t.slots[t.find(key)].value
}

// set stores value under key, or removes key if value is zero, and returns the
// value that was there.
func (t *table) set(key, value uint64) uint64 {
	if t.used*7 >= len(t.slots)*6 {
		t.grow()
	}
	at := t.find(key)
	before := t.slots[at].value
	switch {
	case value != 0:
		t.slots[at] = slot{key, value}
		if before == 0 {
			t.used++
		}
	case before != 0:
		t.remove(at)
	}
	return before
}

// remove closes the gap with later slots that would otherwise be cut off from
// their homes, so the table needs no tombstones and never silts up.
func (t *table) remove(gap int) {
	t.used--
	for at := gap; ; {
		if at++; at == len(t.slots) {
			at = 0
		}
		if t.slots[at].value == 0 {
			t.slots[gap] = slot{}
			return
		}
		if t.distance(t.home(t.slots[at].key), at) >= t.distance(gap, at) {
			t.slots[gap], gap = t.slots[at], at
		}
	}
}

func (t *table) distance(from, to int) int {
	if to < from {
		to += len(t.slots)
	}
	return to - from
}

func (t *table) grow() {
	old := t.slots
	t.slots = make([]slot, len(old)+len(old)/4+8)
	for _, entry := range old {
		if entry.value != 0 {
			t.slots[t.find(entry.key)] = entry
		}
	}
}

func (t *table) clone() table { return table{slices.Clone(t.slots), t.used} }

// drain returns the entries in order of key, and leaves the table unusable. It
// sorts by radix, since a snapshot sorts every position there is.
func (t *table) drain() []slot {
	const digitBits = 11
	from := t.slots[:0]
	var allKeys uint64
	for _, entry := range t.slots {
		if entry.value != 0 {
			from = append(from, entry)
			allKeys |= entry.key
		}
	}
	to := make([]slot, len(from))
	for shift := 0; allKeys>>shift != 0; shift += digitBits {
		var next [1 << digitBits]uint32
		for _, entry := range from {
			next[entry.key>>shift%(1<<digitBits)]++
		}
		var start uint32
		for digit, count := range next {
			next[digit], start = start, start+count
		}
		for _, entry := range from {
			digit := entry.key >> shift % (1 << digitBits)
			to[next[digit]] = entry
			next[digit]++
		}
		from, to = to, from
	}
	return from
}
