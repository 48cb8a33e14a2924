package btree

import "math/bits"

// SetOf returns the set of some keys, which it sorts. That is several times faster than adding them in any order, and
// leaves the nodes full.
func SetOf[Key Words](keys []Key) (set Set[Key]) {
	sortFrom(keys, 0)
	for _, key := range keys {
		set.Add(key)
	}
	return set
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
