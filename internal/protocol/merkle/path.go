package merkle

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// MaxPathLength allows for a billion leaves in a tree.
const MaxPathLength = 30

// A Path is a leaf's way up a tree: the siblings, and on which side each lies. It doesn't hold the leaf's index or the
// tree's size, because different indexes and sizes can give the same sides. If it did, anyone could alter those two
// numbers, and the proof would still verify.
type Path struct {
	// Sides has a bit for each sibling, from the lowest, which is set if that sibling is on the left.
	Sides    uint64
	Siblings []Hash
}

// NewPath returns the path of the leaf at index among count.
func NewPath(index, count int, siblings []Hash) Path {
	path := Path{Siblings: siblings}
	for step := 0; count > 1; index, count = index/2, (count+1)/2 {
		if index^1 < count {
			path.Sides |= uint64(index%2) << step
			step++
		}
	}
	return path
}

// Leaf returns the hash of the leaf at index.
func (t *Tree) Leaf(index int) Hash { return t.levels[0][index] }

// PathOf returns the path of the leaf at index.
func (t *Tree) PathOf(index int) Path { return Path{t.Sides(index), t.Path(index)} }

// Append appends the path's encoding.
func (p Path) Append(out []byte) []byte {
	out = binary.AppendUvarint(binary.AppendUvarint(out, p.Sides), uint64(len(p.Siblings)))
	for i := range p.Siblings {
		out = append(out, p.Siblings[i][:]...)
	}
	return out
}

// ReadPath reads what Path.Append wrote.
func ReadPath(r *wire.Reader) Path {
	p := Path{r.Uvarint(), make([]Hash, r.Count(MaxPathLength))}
	for i := range p.Siblings {
		r.Fill(p.Siblings[i][:])
	}
	if p.Sides >= 1<<len(p.Siblings) {
		r.Fail("a path has more sides than siblings")
	}
	return p
}

// Climb returns the root that the path claims for a leaf.
func (p Path) Climb(leaf Hash) Hash { return Climb(leaf, p.Sides, p.Siblings) }
