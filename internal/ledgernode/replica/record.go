package replica

import (
	"bytes"
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A record is a block's outcomes as the store keeps them. It has, in order: the block's Summary, the number of
// instructions in each batch, the number of leaves, the seed of the salts if there are any leaves, and then the root
// and the leaves of each group of 64. So to make one receipt we read only its own group, and the batches that the group
// refers to.
//
// The store has the batches, so most leaves take only two bytes: the outcome, and how far the leaf's instruction is in
// the block beyond that of the leaf before. For an instruction from an earlier block that distance is 0, and the
// instruction's body follows. A leaf that has a Progress starts with the byte withProgress, which is no outcome's code,
// and then the Progress.

const withProgress = 0

// encodeRecord returns a block's record, without the summary that goes in front. It takes what appendGroup has made of
// the block's groups. A block's results cover these bytes, so to change them takes a new protocol version.
func encodeRecord(o *Outcomes, batches []*mempool.Batch, groups [][]byte) []byte {
	var start []byte
	for _, b := range batches {
		start = binary.AppendUvarint(start, uint64(b.Count))
	}
	start = binary.AppendUvarint(start, uint64(o.count))
	if o.count > 0 {
		start = append(start, o.seed[:]...)
	}
	return bytes.Join(append([][]byte{start}, groups...), nil)
}

// appendGroup appends a group as a record has it.
func appendGroup(out []byte, g *group) []byte {
	root, leaves := g.tree.Root(), appendLeaves(make([]byte, 0, 8<<10), g.leaves)
	return wire.AppendBytes(append(out, root[:]...), leaves)
}

func appendLeaves(out []byte, leaves []ledger.Leaf) []byte {
	previous := int32(-1)
	for _, leaf := range leaves {
		if leaf.Progress != nil {
			var buffer [instruction.MaxProgressSize]byte
			out = wire.AppendBytes(append(out, withProgress), leaf.Progress.Append(buffer[:0]))
		}
		out = append(out, byte(leaf.Outcome))
		if leaf.Source == ledger.Earlier {
			out = wire.AppendBytes(append(out, 0), leaf.Body)
		} else {
			out, previous = binary.AppendUvarint(out, uint64(leaf.Source-previous)), leaf.Source
		}
	}
	return out
}
