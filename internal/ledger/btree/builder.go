package btree

import (
	"math/bits"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

// A Builder makes a tree of keys that come in any order, each once. That is several times faster than putting them in one by one,
// and leaves the nodes full. The zero value is ready.
//
// It sorts by radix, and needs hardly any memory beside the tree's, since fresh memory costs more than the sorting. So the keys
// wait in leaves, and each leaf that has been emptied takes others.
type Builder[Key Words, Value any] struct {
	added, sorted pile[Key, Value]
	emptied       []*node[Key, Value]
	flat          []entry[Key, Value]
}

// A pile is some leaves, of which only the last has room.
type pile[Key Words, Value any] struct {
	leaves []*node[Key, Value]
	last   *node[Key, Value]
}

// Add adds a key to a set.
func (b *Builder[Key, Value]) Add(key Key) { b.Put(key, *new(Value)) }

// Put adds a key with its value.
func (b *Builder[Key, Value]) Put(key Key, value Value) { b.push(&b.added, &key, &value) }

func (b *Builder[Key, Value]) push(p *pile[Key, Value], key *Key, value *Value) {
	if p.last == nil || p.last.count == fanOut {
		b.grow(p)
	}
	leaf := p.last
	leaf.keys[leaf.count], leaf.values[leaf.count] = *key, *value
	leaf.count++
}

func (b *Builder[Key, Value]) grow(p *pile[Key, Value]) {
	if last := len(b.emptied) - 1; last >= 0 {
		p.last, b.emptied = b.emptied[last], b.emptied[:last]
		p.last.truncate(0)
	} else {
		p.last = new(node[Key, Value])
	}
	p.leaves = append(p.leaves, p.last)
}

// Tree returns the tree, and leaves the builder empty.
func (b *Builder[Key, Value]) Tree() (tree Tree[Key, Value]) {
	b.sort(b.added.leaves)
	level := b.sorted.leaves
	if *b = (Builder[Key, Value]{}); len(level) == 0 {
		return tree
	}
	for tree.size = (len(level)-1)*fanOut + level[len(level)-1].count; len(level) > 1; tree.height++ {
		var above []*node[Key, Value]
		for children := range slices.Chunk(level, fanOut) {
			parent := tree.newNode(true)
			for i, child := range children {
				parent.keys[i], parent.children[i] = child.keys[0], child
			}
			parent.count, above = len(children), append(above, parent)
		}
		level, above[0].keys[0] = above, *new(Key) // The first child also takes all lower keys.
	}
	tree.root = level[0]
	return tree
}

// mostFlattened is how many leaves are sorted in two flat lists, which stay in the cache.
const mostFlattened = 512

// sort moves the keys of some leaves to the end of the sorted ones.
func (b *Builder[Key, Value]) sort(leaves []*node[Key, Value]) {
	if len(leaves) <= mostFlattened {
		b.sortFlat(leaves)
		return
	}
	if areInOrder(leaves) {
		b.spread(leaves, digit{shift: 64}, &[parts]*pile[Key, Value]{&b.sorted})
		return
	}
	var piles [parts]pile[Key, Value]
	var places [parts]*pile[Key, Value]
	for i := range piles {
		places[i] = &piles[i]
	}
	b.spread(leaves, firstDifference(leaves), &places)
	for i := range piles {
		b.sort(piles[i].leaves)
	}
}

// spread empties some leaves.
func (b *Builder[Key, Value]) spread(leaves []*node[Key, Value], by digit, piles *[parts]*pile[Key, Value]) {
	for at, leaf := range leaves {
		prefetch.Whole(leaves[min(at+2, len(leaves)-1)])
		for i := range leaf.count {
			p := piles[byte(leaf.keys[i][by.word]>>by.shift)]
			if p.last == nil || p.last.count == fanOut {
				b.grow(p)
			}
			to := p.last
			to.keys[to.count], to.values[to.count] = leaf.keys[i], leaf.values[i]
			to.count++
		}
		b.emptied = append(b.emptied, leaf)
	}
}

func areInOrder[Key Words, Value any](leaves []*node[Key, Value]) bool {
	last := &leaves[0].keys[0]
	for _, leaf := range leaves {
		for i := range leaf.count {
			if precedes(&leaf.keys[i], last) {
				return false
			}
			last = &leaf.keys[i]
		}
	}
	return true
}

// firstDifference takes keys that are not all equal. It looks at two words in each pass.
func firstDifference[Key Words, Value any](leaves []*node[Key, Value]) digit {
	first := leaves[0].keys[0]
	for word := 0; ; word += 2 {
		var high, low uint64
		next := min(word+1, len(first)-1)
		for at, leaf := range leaves {
			prefetch.Whole(leaves[min(at+2, len(leaves)-1)])
			for i := range leaf.count {
				high, low = high|(leaf.keys[i][word]^first[word]), low|(leaf.keys[i][next]^first[next])
			}
		}
		if high != 0 {
			return highestDigit(word, high)
		} else if low != 0 {
			return highestDigit(next, low)
		}
	}
}

func (b *Builder[Key, Value]) sortFlat(leaves []*node[Key, Value]) {
	if most := 2 * fanOut * len(leaves); most > len(b.flat) {
		b.flat = make([]entry[Key, Value], min(2*most, 2*fanOut*mostFlattened))
	}
	count := 0
	for _, leaf := range leaves {
		for i := range leaf.count {
			b.flat[count+i] = entry[Key, Value]{leaf.values[i], leaf.keys[i]}
		}
		count, b.emptied = count+leaf.count, append(b.emptied, leaf)
	}
	sortFrom(b.flat[:count], b.flat[count:2*count], 0, false)
	for i := range b.flat[:count] {
		b.push(&b.sorted, &b.flat[i].key, &b.flat[i].value)
	}
}

type entry[Key Words, Value any] struct {
	value Value
	key   Key
}

// A digit is the byte of their keys by which entries are spread over parts. That keeps their order within each part. Most keys
// end with a number and come in the order of that, so their last word needs no sorting.
type digit struct {
	word  int
	shift uint8
}

const parts = 256

func highestDigit(word int, differing uint64) digit {
	return digit{word, uint8(max(bits.Len64(differing)-8, 0))}
}

// sortFrom sorts entries whose keys are equal before one of their words. The result is in entries, or in spare if moves is set.
func sortFrom[Key Words, Value any](entries, spare []entry[Key, Value], word int, moves bool) {
	const few = 24
	if len(entries) <= few || isInOrder(entries) {
		if moves {
			entries = spare[:copy(spare, entries)]
		}
		if len(entries) <= few {
			sortFew(entries)
		}
		return
	}
	var differing uint64
	for word--; differing == 0; { // Some differ, since they are not in order.
		word++
		for i, first := 1, entries[0].key[word]; i < len(entries); i++ {
			differing |= entries[i].key[word] ^ first
		}
	}
	shift := highestDigit(word, differing).shift & 63
	var next [parts]int32
	for i := range entries {
		next[byte(entries[i].key[word]>>shift)]++
	}
	var sum, start int32
	for part, count := range &next {
		next[part], sum = sum, sum+count
	}
	for i := range entries {
		place := &next[byte(entries[i].key[word]>>shift)]
		spare[*place] = entries[i]
		*place++
	}
	for _, end := range &next {
		if end > start {
			sortFrom(spare[start:end], entries[start:end], word, !moves)
		}
		start = end
	}
}

func isInOrder[Key Words, Value any](entries []entry[Key, Value]) bool {
	for i := 1; i < len(entries); i++ {
		if precedes(&entries[i].key, &entries[i-1].key) {
			return false
		}
	}
	return true
}

func sortFew[Key Words, Value any](entries []entry[Key, Value]) {
	for i := 1; i < len(entries); i++ {
		for at := i; at > 0 && precedes(&entries[at].key, &entries[at-1].key); at-- {
			entries[at], entries[at-1] = entries[at-1], entries[at]
		}
	}
}
