package receipt

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// maxPathLength allows for a billion leaves in a tree.
const maxPathLength = 30

// A path is a leaf's way up a Merkle tree: the siblings, and on which side each lies. It doesn't hold the leaf's index
// or the tree's size, because different indexes and sizes can give the same sides. If it did, anyone could alter those
// two numbers, and the receipt would still verify.
type path struct {
	// sides has a bit for each sibling, from the lowest, which is set if that sibling is on the left.
	sides    uint64
	siblings []merkle.Hash
}

func appendPath(out []byte, index, count int, siblings []merkle.Hash) []byte {
	var sides uint64
	for step := 0; count > 1; index, count = index/2, (count+1)/2 {
		if index^1 < count {
			sides |= uint64(index%2) << step
			step++
		}
	}
	return chain.AppendHashes(binary.AppendUvarint(out, sides), siblings)
}

func readPath(r *wire.Reader) path { return path{r.Uvarint(), chain.ReadHashes(r, maxPathLength)} }

// climb returns the root that the path claims for a leaf.
func (p path) climb(leaf merkle.Hash) (root merkle.Hash, ok bool) {
	return merkle.Climb(leaf, p.sides, p.siblings), p.sides < 1<<len(p.siblings)
}
