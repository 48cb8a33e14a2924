package replica

import (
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

// encodeRecord returns a block's record, without the summary that goes in front. A block's results cover these bytes,
// so to change them takes a new protocol version.
func encodeRecord(o *Outcomes, batches []*mempool.Batch) []byte {
	out := make([]byte, 0, 256+3*len(batches)+o.roomInRecord())
	for _, b := range batches {
		out = binary.AppendUvarint(out, uint64(b.Count))
	}
	out = binary.AppendUvarint(out, uint64(o.count))
	if o.count > 0 {
		out = append(out, o.seed[:]...)
	}
	var leaves []byte
	for _, g := range o.groups {
		root := g.tree.Root()
		leaves = appendLeaves(leaves[:0], g.leaves)
		out = wire.AppendBytes(append(out, root[:]...), leaves)
	}
	return out
}

// roomInRecord estimates, a little generously, how many bytes the block's leaves take in its record.
func (o *Outcomes) roomInRecord() (size int) {
	const usualProgressSize = 16
	for index := range o.count {
		leaf := o.leaf(index)
		size += 3
		if leaf.Progress != nil {
			size += usualProgressSize
		}
		if leaf.Source == ledger.Earlier {
			size += len(leaf.Body)
		}
	}
	return size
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
