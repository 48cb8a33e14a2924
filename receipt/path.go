package receipt

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// maxPathLength allows for a billion leaves in a tree.
const maxPathLength = 30

// A path is a leaf's way up a Merkle tree: the siblings, and on which side each lies. It doesn't hold the leaf's index and the
// tree's size, because several such pairs give the same sides. Anyone could then alter them, and the receipt would still verify.
type path struct {
	// sides are the leaf's index in a full tree as deep as the path.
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
