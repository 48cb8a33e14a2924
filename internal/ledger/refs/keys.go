package refs

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

// chunkSize is how many keys are allocated together.
const chunkSize = 1024

// A keyList is a queue of keys that can be searched. Keys are numbered in the order of their arrival.
//
// A copy of the list shares its storage and its hash table with the original, and only ever writes beyond the
// original's end. Nothing is deleted from the table: a search ignores a slot whose number is outside its own list's
// bounds, or now belongs to another key. So undoing a block or forgetting a page costs nothing, and admission reads the
// final block's list, without a lock, while later blocks are executed.
type keyList struct {
	// first and end bound the keys' numbers.
	first, end uint64
	// full begins with the chunk of the key numbered first, unless that is in last.
	full  []*[chunkSize]instruction.RefKey
	last  []instruction.RefKey
	table *keyTable
}

// A keyTable finds a key's number, by linear probing. A free slot is zero. Any other has the key's number less base,
// plus one, in the bits of numberMask, and some of the key's hash in the rest.
type keyTable struct {
	slots      []uint32
	base       uint64
	numberMask uint32
	// room is how many more slots may be filled. Only the writer uses it.
	room int
}

// A home is the slot at which the search for a key begins, and the bits of its hash that its slot has.
type home struct {
	at  int
	tag uint32
}

func (t *keyTable) homeOf(key *instruction.RefKey) home {
	hash := hashtable.Scramble(binary.LittleEndian.Uint64(key[:])) // Senders must not know which keys collide.
	at, _ := bits.Mul64(hash, uint64(len(t.slots)))
	return home{int(at), uint32(hash) &^ t.numberMask}
}

func (t *keyTable) after(at int) int {
	if at+1 == len(t.slots) {
		return 0
	}
	return at + 1
}

// take returns a free slot for a key, and what to store in it.
func (t *keyTable) take(h home, number uint64) (*uint32, uint32) {
	at := h.at
	for t.slots[at] != 0 {
		at = t.after(at)
	}
	t.room--
	return &t.slots[at], h.tag | uint32(number-t.base+1)
}

func (l *keyList) len() int { return int(l.end - l.first) }

func (l *keyList) at(number uint64) *instruction.RefKey {
	if chunk := number/chunkSize - l.first/chunkSize; chunk < uint64(len(l.full)) {
		return &l.full[chunk][number%chunkSize]
	}
	return &l.last[number%chunkSize]
}

func (l *keyList) has(key instruction.RefKey) bool {
	_, found := l.numberOf(key)
	return found
}

func (l *keyList) numberOf(key instruction.RefKey) (_ uint64, found bool) {
	t := l.table
	if t == nil {
		return 0, false
	}
	h := t.homeOf(&key)
	for at := h.at; ; at = t.after(at) {
		slot := atomic.LoadUint32(&t.slots[at])
		if slot == 0 {
			return 0, false
		}
		number := t.base + uint64(slot&t.numberMask) - 1
		if slot&^t.numberMask == h.tag && number >= l.first && number < l.end && *l.at(number) == key {
			return number, true
		}
	}
}

func (l *keyList) add(key instruction.RefKey) {
	if l.table == nil || l.table.room == 0 {
		l.index()
	}
	atomic.StoreUint32(l.table.take(l.table.homeOf(&key), l.end))
	l.addUnindexed(key)
}

func (l *keyList) addUnindexed(key instruction.RefKey) {
	l.last = append(l.last, key)
	prefetch.Soon(l.last)
	l.end++
	if len(l.last) == chunkSize {
		l.full = append(l.full, (*[chunkSize]instruction.RefKey)(l.last))
		l.last = make([]instruction.RefKey, 0, chunkSize)
	}
}

// index gives the list a new table, a third full, which lasts until it is two-thirds full. Earlier copies keep theirs.
func (l *keyList) index() {
	size := 3*l.len() + 48
	l.table = &keyTable{slots: make([]uint32, size), base: l.first, numberMask: 1<<bits.Len(uint(size)) - 1, room: size * 2 / 3}
	l.enterFrom(l.first, false)
}

// indexFrom follows addUnindexed, for the keys from a number on.
func (l *keyList) indexFrom(first uint64) {
	if l.table == nil || uint64(l.table.room) < l.end-first {
		l.index()
	} else {
		l.enterFrom(first, true)
	}
}

func (l *keyList) enterFrom(first uint64, isShared bool) {
	// Each key's slot is a cache miss. So the slots of a batch are loaded first, and the misses overlap.
	var homes [128]home
	for t := l.table; first < l.end; first += uint64(len(homes)) {
		batch := homes[:min(uint64(len(homes)), l.end-first)]
		for i := range batch {
			batch[i] = t.homeOf(l.at(first + uint64(i)))
			prefetch.Start(&t.slots[batch[i].at])
		}
		for i, h := range batch {
			if slot, value := t.take(h, first+uint64(i)); isShared {
				atomic.StoreUint32(slot, value)
			} else {
				*slot = value
			}
		}
	}
}

func (l *keyList) dropOldest(count int) {
	first := l.first + uint64(count)
	l.full, l.first = l.full[first/chunkSize-l.first/chunkSize:], first
}
