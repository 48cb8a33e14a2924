package store

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Batches and final blocks share one log, so that one sync covers both and a
// block can point at batches that were written as they arrived. The log is cut
// into numbered segments. Each begins with three records that sum up all that
// went before, so that starting up reads only the last segment, and finding a
// height needs no list of segments in memory.
const (
	kindOpening    byte = iota + 1 // an opening
	kindTable                      // the offsets of the previous segment's blocks
	kindHeld                       // the batches in earlier segments that later blocks may name
	kindBatch                      // a digest and a batch
	kindBlock                      // a storedBlock
	kindDifference                 // what one height's block did

	// These are each alone in a file.
	kindMended
	kindPiece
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

// An opening describes a segment.
type opening struct {
	first uint64 // the height of its first block
	start uint64 // the lowest height from which there is no gap up to first
	needs uint64 // the oldest segment that this one or a later one may point into
}

func (o opening) encode() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, o.first), o.start), o.needs)
}

func decodeOpening(data []byte) (opening, error) {
	r := wire.NewReader(data)
	o := opening{r.Uvarint(), r.Uvarint(), r.Uvarint()}
	if o.start == 0 || o.start > o.first {
		r.Fail("heights out of order")
	}
	return o, finish(r)
}

func finish(r *wire.Reader) error {
	if err := r.Finish(); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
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

// A heldBatch can be found by its digest.
type heldBatch struct {
	location
	since uint64 // the final height when it was written, or that of the last block to name it
	final bool
}

func encodeHeld(held map[chain.Hash]heldBatch) []byte {
	out := binary.AppendUvarint(nil, uint64(len(held)))
	for digest, batch := range held {
		out = batch.appendTo(append(out, digest[:]...))
		out = wire.AppendBool(binary.AppendUvarint(out, batch.since), batch.final)
	}
	return out
}

func decodeHeld(data []byte) (map[chain.Hash]heldBatch, error) {
	r := wire.NewReader(data)
	held := map[chain.Hash]heldBatch{}
	for range r.Count(math.MaxInt) {
		digest := chain.ReadHash(r)
		held[digest] = heldBatch{readLocation(r), r.Uvarint(), r.Bool()}
	}
	return held, finish(r)
}

// A storedBlock ends a leg. It is a final block, where the leg's differences are
// and, unless it is unfilled, where its batches are, and its outcomes.
type storedBlock struct {
	chain.FinalBlock
	outline     []byte
	differences []location
	unfilled    bool
	locations   []location
	outcomes    []byte
}

// first returns the first height of the leg.
func (b storedBlock) first() uint64 { return b.Height + 1 - uint64(len(b.differences)) }

func (b storedBlock) encode() []byte {
	out := wire.AppendBytes(b.FinalBlock.Append(nil), b.outline)
	out = binary.AppendUvarint(wire.AppendBool(out, b.unfilled), uint64(len(b.differences)))
	for _, location := range slices.Concat(b.differences, b.locations) {
		out = location.appendTo(out)
	}
	return append(out, b.outcomes...)
}

func decodeBlock(data []byte) (storedBlock, error) {
	r := wire.NewReader(data)
	block := storedBlock{FinalBlock: chain.ReadFinalBlock(r), outline: r.Bytes(math.MaxInt), unfilled: r.Bool()}
	for range r.Count(math.MaxInt) {
		block.differences = append(block.differences, readLocation(r))
	}
	for i := 0; i < len(block.Batches) && !block.unfilled; i++ {
		block.locations = append(block.locations, readLocation(r))
	}
	block.outcomes = r.Take(r.Remaining())
	return block, finish(r)
}
