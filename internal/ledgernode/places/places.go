// Package places finds the recent outcomes under a ref, so that a node can answer a retry with the first receipt.
//
// It is only a shortcut, in memory, and no part of the ledger's state. It keeps 22 bits of each key, so about one search
// in 100,000 also returns the place of another ref's outcome. The caller reads the outcome, and so finds out.
package places

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

const (
	// A slot has, from its lowest bit: the leaf's index, the low bits of its height, and some of its key's hash.
	leafBits, heightBits = 26, 16
	placeMask            = 1<<(leafBits+heightBits) - 1
	// Places are dropped a table at a time, so a table has at most this part of them.
	tablesWhenFull = 8
	// maxTables bounds a search on a quiet network, where a table ends for its range of heights before it is full.
	maxTables     = 32
	smallestTable = 256
)

// Index has the places of the newest outcomes, from a run of blocks without a gap. It is safe for concurrent use.
type Index struct {
	capacity int
	dropped  atomic.Uint64

	mutex  sync.RWMutex
	tables []*table // oldest first
	count  int
}

// A table is a hash table with linear probing. A free slot is zero.
type table struct {
	slots []uint64
	count int
	// anchor is the height of its first place. All others are within 2^15 of it, and none is above newest.
	anchor, newest uint64
}

// New returns an index that keeps at least the newest capacity places. Each takes 12 bytes.
func New(capacity int) *Index { return &Index{capacity: capacity} }

// Add takes the places of the block after the newest.
func (x *Index) Add(refs []ledger.Ref) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for i := range refs {
		if len(x.tables) == 0 || !x.tables[len(x.tables)-1].takes(&refs[i]) {
			x.tables = append(x.tables, x.newTable(refs[i].Height))
		}
		t := x.tables[len(x.tables)-1]
		if ahead := i + 12; ahead < len(refs) {
			at, _ := t.home(hashOf(refs[ahead].Key))
			prefetch.Start(&t.slots[at])
		}
		x.enter(t, &refs[i])
	}
	for len(x.tables) > maxTables || len(x.tables) > 1 && x.count-x.tables[0].count >= x.capacity {
		x.count -= x.tables[0].count
		x.dropped.Store(x.tables[0].newest)
		x.tables = slices.Delete(x.tables, 0, 1)
	}
}

// Dropped returns the greatest height of the places that have made room for others, or 0. It never waits.
func (x *Index) Dropped() uint64 { return x.dropped.Load() }

// AddEarlier takes the places of the block before the oldest. It reports false, and does nothing, if the index is full.
func (x *Index) AddEarlier(refs []ledger.Ref) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.count >= x.capacity || len(x.tables) >= maxTables {
		return false
	}
	for i := range slices.Backward(refs) {
		if len(x.tables) == 0 || !x.tables[0].takes(&refs[i]) {
			x.tables = slices.Insert(x.tables, 0, x.newTable(refs[i].Height))
		}
		x.enter(x.tables[0], &refs[i])
	}
	return true
}

func (x *Index) newTable(anchor uint64) *table {
	places := max(min(x.count, x.capacity/tablesWhenFull), smallestTable)
	return &table{slots: make([]uint64, places*3/2), anchor: anchor}
}

func (t *table) takes(ref *ledger.Ref) bool {
	return t.count < len(t.slots)*2/3 && max(ref.Height, t.anchor)-min(ref.Height, t.anchor) <= math.MaxInt16
}

// hashOf keeps senders from knowing which keys collide. Its low bits, which make the tag, depend on the whole key.
func hashOf(key instruction.RefKey) uint64 {
	return hashtable.Scramble(hashtable.Scramble(binary.LittleEndian.Uint64(key[:])) ^ binary.LittleEndian.Uint64(key[8:]))
}

// home returns where the search for a hash begins, and the bits that its slots have. Those are never all zero.
func (t *table) home(hash uint64) (at int, tag uint64) {
	home, _ := bits.Mul64(hash, uint64(len(t.slots)))
	return int(home), max(hash<<(leafBits+heightBits), placeMask+1)
}

func (t *table) after(at int) int {
	if at+1 == len(t.slots) {
		return 0
	}
	return at + 1
}

func (x *Index) enter(t *table, ref *ledger.Ref) {
	at, tag := t.home(hashOf(ref.Key))
	for t.slots[at] != 0 {
		at = t.after(at)
	}
	t.slots[at] = tag | uint64(uint16(ref.Height-t.anchor))<<leafBits | uint64(ref.Leaf)
	t.newest = max(t.newest, ref.Height)
	t.count++
	x.count++
}

// Find returns the places that may be a key's, in no order.
func (x *Index) Find(key instruction.RefKey) (found []ledger.Ref) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	hash := hashOf(key)
	for _, t := range x.tables {
		for at, tag := t.home(hash); t.slots[at] != 0; at = t.after(at) {
			if slot := t.slots[at]; slot&^placeMask == tag {
				found = append(found, ledger.Ref{Key: key, Height: t.anchor + uint64(int16(slot>>leafBits)), Leaf: uint32(slot % (1 << leafBits))})
			}
		}
	}
	return found
}
