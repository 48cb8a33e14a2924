package state

import (
	"math/bits"

	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
)

// A table has one account's positions. It is a hash table by asset, with linear probing. In one of up to listSize cells
// every search starts at the first, so that it is a plain list, and may be full.
type table []cell

const listSize = 8

// A cell takes 12 bytes. Its key is its asset plus one, or zero if it is empty.
type cell struct{ key, low, high uint32 }

func cellOf(asset uint32, quantity uint64) cell {
	return cell{asset + 1, uint32(quantity), uint32(quantity >> 32)}
}

func (c cell) isEmpty() bool    { return c.key == 0 }
func (c cell) asset() uint32    { return c.key - 1 }
func (c cell) quantity() uint64 { return uint64(c.high)<<32 | uint64(c.low) }

// sizeFor returns the size of a new table for so many positions.
func sizeFor(count int) int {
	if count <= listSize {
		return count
	}
	return 2 * count
}

// capacityOf returns how many positions a table of some size may have.
func capacityOf(size int) int { return max(min(size, listSize), size*3/4) }

func (t table) home(asset uint32) int {
	if len(t) <= listSize {
		return 0
	}
	home, _ := bits.Mul64(hashtable.Scramble(uint64(asset)), uint64(len(t)))
	return int(home)
}

func (t table) after(at int) int {
	if at+1 == len(t) {
		return 0
	}
	return at + 1
}

// find returns where an asset is, or else where it belongs if there is room.
func (t table) find(asset uint32) (at int, found bool) {
	if len(t) > listSize {
		at = t.home(asset)
	}
	for ; uint(at) < uint(len(t)); at++ {
		if key := t[at].key; key == asset+1 || key == 0 {
			return at, key != 0
		}
	}
	for at = 0; len(t) > listSize; at++ { // It has an empty cell.
		if key := t[at].key; key == asset+1 || key == 0 {
			return at, key != 0
		}
	}
	return 0, false
}

func (t table) get(asset uint32) uint64 {
	if at, found := t.find(asset); found {
		return t[at].quantity()
	}
	return 0
}

func (t table) put(c cell) {
	at, _ := t.find(c.asset())
	t[at] = c
}

// remove empties a cell, and moves back the later ones whose searches would now stop there.
func (t table) remove(hole int) {
	t[hole] = cell{}
	for at := t.after(hole); !t[at].isEmpty(); at = t.after(at) {
		if hashtable.Passes(t.home(t[at].asset()), hole, at) {
			t[hole], t[at], hole = t[at], cell{}, at
		}
	}
}

// appendSorted appends the positions from the first on, in order. It takes quadratic time.
func (t table) appendSorted(entries []Entry, first Position) []Entry {
	start := len(entries)
	for _, c := range t {
		if c.key <= first.Asset {
			continue
		}
		at := len(entries)
		for entries = append(entries, Entry{}); at > start && entries[at-1].Asset > c.asset(); at-- {
			entries[at] = entries[at-1]
		}
		entries[at] = Entry{Position{first.Account, c.asset()}, c.quantity()}
	}
	return entries
}

// mark sets a bit for each of the table's assets from the first on, which puts a large table in order without sorting.
func (t table) mark(words []uint64, first uint32) []uint64 {
	for _, c := range t {
		if word := int(c.asset() / 64); c.key > first {
			words = append(words, make([]uint64, max(word+1-len(words), 0))...)
			words[word] |= 1 << (c.asset() % 64)
		}
	}
	return words
}

// appendMarked appends the marked positions in order. It stops once there are more than limit entries.
func (t table) appendMarked(entries []Entry, account uint64, marked []uint64, limit int) []Entry {
	for i := 0; i < len(marked) && len(entries) <= limit; i++ {
		for word := marked[i]; word != 0; word &= word - 1 {
			asset := uint32(64*i + bits.TrailingZeros64(word))
			entries = append(entries, Entry{Position{account, asset}, t.get(asset)})
		}
	}
	return entries
}
