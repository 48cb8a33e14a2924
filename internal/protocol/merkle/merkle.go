// Package merkle builds SHA-256 trees of the shape that RFC 6962 defines:
// neighbours pair up level by level, and an odd one out moves up unchanged.
package merkle

import (
	"crypto/sha256"
	"encoding/hex"
	"math/bits"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/hashqueue"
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
	nodeSize   = 1 + 2*sha256.Size
)

// Leaf hashes the contents of a leaf.
func Leaf(contents []byte) Hash {
	buffer := make([]byte, 0, 256)
	return sha256.Sum256(append(append(buffer, leafPrefix), contents...))
}

// Node hashes two neighbours.
func Node(left, right *Hash) Hash {
	buffer := [nodeSize]byte{nodePrefix}
	copy(buffer[1:], left[:])
	copy(buffer[1+sha256.Size:], right[:])
	return sha256.Sum256(buffer[:])
}

// QueueLeaf is Leaf through a queue. It returns room for the contents, as hashqueue.Queue.Add does.
func QueueLeaf(q *hashqueue.Queue, leaf *Hash, size int) []byte {
	room := q.Add((*hashqueue.Digest)(leaf), 1+size)
	room[0] = leafPrefix
	return room[1:]
}

func queueNode(q *hashqueue.Queue, parent, left, right *Hash) {
	room := q.Add((*hashqueue.Digest)(parent), nodeSize)
	room[0], *(*Hash)(room[1:]), *(*Hash)(room[1+sha256.Size:]) = nodePrefix, *left, *right
}

// queueParents returns the level above, in the memory of parents, which may be the level's own. It is whole once the
// queue has been flushed.
func queueParents(q *hashqueue.Queue, parents, level []Hash) []Hash {
	parents = parents[:(len(level)+1)/2]
	for i := range len(level) / 2 {
		queueNode(q, &parents[i], &level[2*i], &level[2*i+1])
	}
	if len(level)%2 == 1 {
		parents[len(parents)-1] = level[len(level)-1]
	}
	return parents
}

// Root returns the root over hashed leaves without keeping the tree. The root
// of no leaves is the hash of nothing.
func Root(leaves []Hash) Hash {
	switch len(leaves) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return leaves[0]
	}
	trees := [][]Hash{slices.Clone(leaves)}
	Reduce(trees)
	return trees[0][0]
}

// Reduce replaces the hashed leaves of each of some trees by its root, in the same memory. Small trees take far less
// time together than one by one.
func Reduce(trees [][]Hash) {
	q := hashqueue.New()
	defer q.Close()
	for more := true; more; q.Flush() {
		more = false
		for i, level := range trees {
			if len(level) > 1 {
				trees[i], more = queueParents(q, level, level), true
			}
		}
	}
}

// A Tree keeps every level, so that paths cost no hashing.
type Tree struct{ levels [][]Hash }

// NewTree builds the tree over hashed leaves, which it keeps.
func NewTree(leaves []Hash) *Tree {
	return &Tree{levelsOver(leaves, bits.Len(uint(max(len(leaves), 1)-1)))}
}

// NewSubtrees is NewTree for each 2^height of the leaves in turn, and then for any that are left.
func NewSubtrees(leaves []Hash, height int) []Tree {
	whole, trees := levelsOver(leaves, height), make([]Tree, (len(leaves)+1<<height-1)>>height)
	levels := make([][]Hash, 0, len(trees)*len(whole))
	for i := range trees {
		first := len(levels)
		for above, level := range whole {
			width := 1 << (height - above)
			if levels = append(levels, level[i*width:min((i+1)*width, len(level))]); len(levels[len(levels)-1]) == 1 {
				break
			}
		}
		trees[i].levels = levels[first:]
	}
	return trees
}

// levelsOver returns the leaves, and so many levels above them.
func levelsOver(leaves []Hash, height int) [][]Hash {
	levels, room, q := append(make([][]Hash, 0, 1+height), leaves), make([]Hash, len(leaves)+height), hashqueue.New()
	defer q.Close()
	for below := range height {
		level := queueParents(q, room, levels[below])
		levels, room = append(levels, level), room[len(level):]
		q.Flush()
	}
	return levels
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
