package store

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Batches and final blocks share one log, so that one sync covers both and a block can point at batches that were
// written as they arrived. The log is cut into numbered segments. Each begins with three records that sum up the
// earlier segments: a header, the offsets of the previous segment's blocks, and the earlier batches that later blocks
// may still name. So starting up reads only the last segment, and finding a height needs no list of segments in memory.
//
// For example, a batch is written near the end of segment 7, and the block that names it goes into segment 8. Segment 8
// then begins with a header that says that it needs segment 7, the offsets of segment 7's blocks, and the place of that
// batch. Pruning keeps segment 7 for as long as it keeps that block.
const (
	kindHeader byte = iota + 1 // a segmentHeader
	kindTable                  // the offsets of the previous segment's blocks
	kindHeld                   // the batches in earlier segments that later blocks may name
	kindBatch                  // a digest and a batch
	kindBlock                  // a storedBlock

	// kindRepaired is a block in a bundle: see bundle.go.
	kindRepaired
	// kindGaps is a list of gaps, which is the only record in its file.
	kindGaps

	// kindVouched is a record of the log: the held batches that a Check vote depends on, encoded as in kindHeld.
	kindVouched
	// kindPlace is an entry of a bundle's index.
	kindPlace
	// kindIdentity is the only record of the file by which an archive tells that it is a copy: see copies.go.
	kindIdentity
	// kindOffloaded is the only record of the file that says what has been left to a bucket: see offload.go.
	kindOffloaded
)

// A location is where a record begins.
type location struct {
	segment uint64
	offset  int64
}

func (l location) appendTo(out []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(out, l.segment), uint64(l.offset))
}

func readLocation(r *wire.Reader) location { return location{r.Uvarint(), int64(r.Uvarint())} }

// A segmentHeader is the first record of a segment.
type segmentHeader struct {
	first uint64 // the height of its first block
	start uint64 // the height at which a snapshot sync last began the history afresh, or 1
	needs uint64 // the oldest segment that this one or a later one may point into
}

func (h segmentHeader) encode() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, h.first), h.start), h.needs)
}

func decodeHeader(data []byte) (segmentHeader, error) {
	r := wire.NewReader(data)
	h := segmentHeader{r.Uvarint(), r.Uvarint(), r.Uvarint()}
	if h.start == 0 || h.start > h.first {
		r.Fail("heights out of order")
	}
	return h, finish(r)
}

func finish(r *wire.Reader) error {
	if err := r.Finish(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	return nil
}

func encodeOffsets(offsets []int64) []byte {
	out := binary.AppendUvarint(nil, uint64(len(offsets)))
	for _, offset := range offsets {
		out = binary.AppendUvarint(out, uint64(offset))
	}
	return out
}

func decodeOffsets(data []byte) (offsets []int64, err error) {
	r := wire.NewReader(data)
	for range r.Count(math.MaxInt) {
		offsets = append(offsets, int64(r.Uvarint()))
	}
	return offsets, finish(r)
}

// A heldBatch is a batch that the store can find by its digest, because it is in no final block yet, or in a recent
// one.
type heldBatch struct {
	location
	since uint64 // the final height when it was written, or that of the last block to name it
	final bool
	// vouchedAt is the height of the highest block for which Vouch was given the batch, or 0.
	vouchedAt uint64
}

// isOwed reports whether a block above the final height may need the batch, with this store as the only place to get it.
func (b heldBatch) isOwed(final uint64) bool { return b.vouchedAt > final }

func encodeHeld(held map[chain.Hash]heldBatch) []byte {
	out := binary.AppendUvarint(nil, uint64(len(held)))
	for _, digest := range oldestFirst(held) {
		batch := held[digest]
		out = batch.appendTo(append(out, digest[:]...))
		out = wire.AppendBool(binary.AppendUvarint(out, batch.since), batch.final)
		out = binary.AppendUvarint(out, batch.vouchedAt)
	}
	return out
}

func decodeHeld(data []byte) (map[chain.Hash]heldBatch, error) {
	r := wire.NewReader(data)
	held := map[chain.Hash]heldBatch{}
	for range r.Count(math.MaxInt) {
		digest := chain.ReadHash(r)
		held[digest] = heldBatch{readLocation(r), r.Uvarint(), r.Bool(), r.Uvarint()}
	}
	return held, finish(r)
}

// A storedBlock is a final block, where its batches are, and its outcomes.
type storedBlock struct {
	chain.FinalBlock
	locations []location
	outcomes  []byte
	// repaired is set if it is a bundle's copy, and not the log's.
	repaired bool
}

// encodeHead encodes the part of a block's record that comes before the outcomes. The outcomes are left to the caller,
// since they may be too large to be worth copying.
func (b storedBlock) encodeHead() []byte {
	out := b.FinalBlock.Append(nil)
	for _, location := range b.locations {
		out = location.appendTo(out)
	}
	return out
}

func decodeBlock(data []byte) (storedBlock, error) {
	r := wire.NewReader(data)
	block := storedBlock{FinalBlock: chain.ReadFinalBlock(r)}
	for range block.Batches {
		block.locations = append(block.locations, readLocation(r))
	}
	block.outcomes = r.Take(r.Remaining())
	return block, finish(r)
}
