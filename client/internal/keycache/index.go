package keycache

import (
	"encoding/binary"
	"math/bits"

	"github.com/tidewater-clearing/tidewater/instruction"
)

const (
	// A shelf holds about 1/4,096 of the keys. So growing one never stops the desk for long: with a billion keys it
	// moves 4 MB.
	shelfBits = 12
	// scannedKeys is how many of a shelf's newest keys may be searched one by one.
	scannedKeys = 16
)

// An index says at which heights a key was used. It takes about 30 bytes a key, half of what a map does. And it hashes a
// shelf only once somebody looks there, so a command that asks for one ref among ten million doesn't wait for the rest.
type index struct {
	shelves []shelf
	// heights has each height that used a key, in order.
	heights []uint64
}

type use struct {
	key instruction.RefKey
	// height is a place in index.heights.
	height uint32
}

// A shelf has the uses whose keys start alike, oldest first.
type shelf struct {
	uses []use
	// slots is a hash table, with linear probing, of the first `hashed` uses. A slot holds a place in uses plus one.
	slots  []uint32
	hashed int
}

func (x *index) shelfOf(key instruction.RefKey) *shelf {
	if x.shelves == nil {
		x.shelves = make([]shelf, 1<<shelfBits)
	}
	return &x.shelves[binary.BigEndian.Uint16(key[:])>>(16-shelfBits)]
}

func (x *index) add(height uint64, keys []instruction.RefKey) {
	if len(keys) == 0 {
		return
	}
	x.heights = append(x.heights, height)
	for _, key := range keys {
		s := x.shelfOf(key)
		s.uses = append(s.uses, use{key, uint32(len(x.heights) - 1)})
	}
}

func (x *index) find(key instruction.RefKey) (heights []uint64) {
	s := x.shelfOf(key)
	if len(s.uses)-s.hashed > scannedKeys {
		s.hash()
	}
	note := func(u use) {
		if u.key == key {
			heights = append(heights, x.heights[u.height])
		}
	}
	for slot := s.firstSlot(key); s.slots != nil && s.slots[slot] != 0; slot = s.after(slot) {
		note(s.uses[s.slots[slot]-1])
	}
	for _, u := range s.uses[s.hashed:] {
		note(u)
	}
	return heights
}

// hash puts all the shelf's uses in its table, which it keeps at most three quarters full.
func (s *shelf) hash() {
	if wanted := len(s.uses) * 4 / 3; wanted >= len(s.slots) {
		s.slots, s.hashed = make([]uint32, 1<<bits.Len(uint(wanted))), 0
	}
	for ; s.hashed < len(s.uses); s.hashed++ {
		slot := s.firstSlot(s.uses[s.hashed].key)
		for s.slots[slot] != 0 {
			slot = s.after(slot)
		}
		s.slots[slot] = uint32(s.hashed + 1)
	}
}

// firstSlot needs no hash function, since a key is a hash.
func (s *shelf) firstSlot(key instruction.RefKey) int {
	return int(binary.BigEndian.Uint32(key[8:])) & (len(s.slots) - 1)
}

func (s *shelf) after(slot int) int { return (slot + 1) & (len(s.slots) - 1) }
