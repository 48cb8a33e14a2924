// Package keycache keeps the keys of the refs that one member has used, as its proven history gave them.
//
// A missing key would let the member pay twice, so the cache is always a whole prefix of the history. Each stretch that
// it holds names the history's root before and after it, and must continue the one before. The file says nothing of how
// new it is: that takes one more stretch from the chain, which also shows that the file is of this history. So the file
// may be lost, cut short or damaged at any time, and needs no sync.
package keycache

import (
	"errors"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// ErrOtherHistory means that a page does not continue what the cache holds.
var ErrOtherHistory = errors.New("the page does not continue the cached history")

// A Cache is not safe for concurrent use. Any number of processes may share its file.
type Cache struct {
	index index
	// next is the number of the first outcome that the cache lacks, and root the history's root before that.
	next   uint64
	root   genesis.Hash
	height uint64
	file   file
}

// Open reads the file at a path, as far as it is sound. With no path, or one that can't be used, the cache is only in
// memory.
func Open(path string) *Cache {
	c := &Cache{file: file{path: path}}
	c.file.read(c.extend)
	return c
}

// Next is the cursor from which to read the next page.
func (c *Cache) Next() receipt.Cursor { return receipt.Cursor{Number: c.next} }

// Height is the height up to which the cache has every key. It is 0 until a page has been added.
func (c *Cache) Height() uint64 { return c.height }

// Uses returns the heights at which a ref was used. There can be several only from before a migration.
func (c *Cache) Uses(key instruction.RefKey) []uint64 { return c.index.find(key) }

// Add takes the page of keys that was read from Next.
func (c *Cache) Add(page *receipt.FeedPage) error {
	next := stretch{before: page.Before, after: page.After, next: page.Next.Number, entries: page.Entries}
	if !c.extend(next) {
		return ErrOtherHistory
	}
	c.height = max(c.height, page.Complete.Height)
	if len(page.Entries) > 0 {
		c.file.append(next)
	}
	return nil
}

func (c *Cache) extend(s stretch) (continues bool) {
	if s.before != c.root {
		return false
	}
	for _, entry := range s.entries {
		c.index.add(entry.Height, entry.Keys)
	}
	c.next, c.root = s.next, s.after
	return true
}

// Discard empties the cache and its file.
func (c *Cache) Discard() {
	c.file.remove()
	*c = Cache{file: file{path: c.file.path}}
}
