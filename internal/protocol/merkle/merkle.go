// Package merkle builds SHA-256 trees of the shape that RFC 6962 defines:
// neighbours pair up level by level, and an odd one out moves up unchanged.
package merkle

import (
	"crypto/sha256"
	"encoding/hex"
	"math/bits"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Hash is a SHA-256 digest. As text it is hexadecimal.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return wire.FromHex(h[:], text) }

// The prefixes keep an inner node from passing for a leaf.
const (
	leafPrefix = 0
	nodePrefix = 1
)

// Leaf hashes the contents of a leaf.
func Leaf(contents []byte) Hash {
	buffer := make([]byte, 0, 256)
	return sha256.Sum256(append(append(buffer, leafPrefix), contents...))
}

// Node hashes two neighbours.
func Node(left, right *Hash) Hash {
	buffer := [1 + 2*sha256.Size]byte{nodePrefix}
	copy(buffer[1:], left[:])
	copy(buffer[1+sha256.Size:], right[:])
	return sha256.Sum256(buffer[:])
}

// appendParents appends the level above; parents may be level[:0].
func appendParents(parents, level []Hash) []Hash {
	for ; len(level) >= 2; level = level[2:] {
		parents = append(parents, Node(&level[0], &level[1]))
	}
	return append(parents, level...)
}

// Root returns the root over hashed leaves without keeping the tree. The root
// of no leaves is the hash of nothing.
func Root(leaves []Hash) Hash {
	if len(leaves) == 0 {
		return sha256.Sum256(nil)
	}
	level := appendParents(make([]Hash, 0, (len(leaves)+1)/2), leaves)
	for len(level) > 1 {
		level = appendParents(level[:0], level)
	}
	return level[0]
}

// A Tree keeps every level, so that paths cost no hashing.
type Tree struct{ levels [][]Hash }

// NewTree builds the tree over hashed leaves, which it keeps.
func NewTree(leaves []Hash) *Tree {
	levels := append(make([][]Hash, 0, 1+bits.Len(uint(len(leaves)))), leaves)
	for level := leaves; len(level) > 1; {
		level = appendParents(make([]Hash, 0, (len(level)+1)/2), level)
		levels = append(levels, level)
	}
	return &Tree{levels}
}

// Root returns the tree's root.
func (t *Tree) Root() Hash { return Root(t.levels[len(t.levels)-1]) }

// Path returns the siblings of the leaf at index, from the bottom up.
func (t *Tree) Path(index int) []Hash { return t.AppendPath(make([]Hash, 0, len(t.levels)), index) }

// AppendPath appends what Path returns.
func (t *Tree) AppendPath(path []Hash, index int) []Hash {
	for _, level := range t.levels {
		if sibling := index ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		index /= 2
	}
	return path
}

// Sides returns the bits that Climb takes with the path of the leaf at index: for each step, which side the sibling is
// on.
func (t *Tree) Sides(index int) (sides uint64) {
	step := 0
	for _, level := range t.levels {
		if index^1 < len(level) {
			sides |= uint64(index%2) << step
			step++
		}
		index /= 2
	}
	return sides
}

// Verify reports whether path leads from leaf, at index among count leaves, to root. It proves that the leaf is in the
// tree. It does not prove index or count, so if a leaf's position matters, the position must be among the leaf's
// contents.
func Verify(root, leaf Hash, index, count int, path []Hash) bool {
	if index < 0 || index >= count {
		return false
	}
	for ; count > 1; index, count = index/2, count/2+count%2 {
		if index^1 >= count {
			continue
		}
		if len(path) == 0 {
			return false
		}
		if index%2 == 0 {
			leaf = Node(&leaf, &path[0])
		} else {
			leaf = Node(&path[0], &leaf)
		}
		path = path[1:]
	}
	return len(path) == 0 && leaf == root
}

// Climb returns the root above a leaf. Each bit of sides, from the lowest, is set if that step's sibling is on the left.
func Climb(leaf Hash, sides uint64, path []Hash) Hash {
	for step := range path {
		if sides>>step&1 == 1 {
			leaf = Node(&path[step], &leaf)
		} else {
			leaf = Node(&leaf, &path[step])
		}
	}
	return leaf
}
