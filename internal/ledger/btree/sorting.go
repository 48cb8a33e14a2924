package btree

import (
	"math/bits"
	"slices"
)

// SetOf returns the set of some keys, which it overwrites. That is several times faster than adding them in any order, and
// leaves the nodes full.
func SetOf[Key Words](keys []Key) (set Set[Key]) {
	Sort(keys)
	keys = slices.Compact(keys)
	var level []*node[Key, struct{}]
	for some := range slices.Chunk(keys, fanOut) {
		leaf := set.newNode(false)
		leaf.count, level = copy(leaf.keys[:], some), append(level, leaf)
	}
	for set.size = len(keys); len(level) > 1; set.height++ {
		var above []*node[Key, struct{}]
		for children := range slices.Chunk(level, fanOut) {
			parent := set.newNode(true)
			for i, child := range children {
				parent.keys[i], parent.children[i] = child.keys[0], child
			}
			parent.count, above = len(children), append(above, parent)
		}
		level, above[0].keys[0] = above, *new(Key) // The first child also takes all lower keys.
	}
	if len(level) > 0 {
		set.root = level[0]
	}
	return set
}

// Sort sorts keys.
func Sort[Key Words](keys []Key) {
	for i := 1; i < len(keys); i++ {
		if precedes(&keys[i], &keys[i-1]) {
			sortFrom(keys, 0)
			return
		}
	}
}

// sortFrom sorts keys that are equal before one of their words. It first spreads many over 256 parts by that word.
func sortFrom[Key Words](keys []Key, word int) {
	const parts, few = 256, 48
	if len(keys) <= few {
		for i := 1; i < len(keys); i++ {
			for at := i; at > 0 && precedes(&keys[at], &keys[at-1]); at-- {
				keys[at], keys[at-1] = keys[at-1], keys[at]
			}
		}
		return
	}
	var differing uint64
	for i := range keys {
		differing |= keys[i][word] ^ keys[0][word]
	}
	if differing == 0 {
		if word+1 < len(keys[0]) {
			sortFrom(keys, word+1)
		}
		return
	}
	shift := max(bits.Len64(differing)-8, 0)
	var next, ends [parts]int
	for i := range keys {
		ends[byte(keys[i][word]>>shift)]++
	}
	for part := 1; part < parts; part++ {
		next[part], ends[part] = ends[part-1], ends[part-1]+ends[part]
	}
	for part, start := 0, 0; part < parts; part, start = part+1, ends[part] {
		for next[part] < ends[part] {
			home := &next[byte(keys[next[part]][word]>>shift)]
			keys[next[part]], keys[*home] = keys[*home], keys[next[part]]
			*home++
		}
		sortFrom(keys[start:ends[part]], word)
	}
}
