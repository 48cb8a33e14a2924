package stored

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// groupSize is how many of a block's stored outcomes share a root.
const groupSize = 64

// A Block is a final block with its outcomes.
type Block struct {
	*RawBlock
	Leaves []Leaf
}

// A Leaf is one outcome.
type Leaf struct {
	format1.Leaf
	// First is set unless its instruction had had an outcome before, or is a payout's proceeds.
	First bool
}

// IsVoid reports whether the leaf only turned away a copy that was late, or whose ref was taken. It moved nothing, and
// used no ref.
func (l *Leaf) IsVoid() bool { return l.Outcome == instruction.Expired || l.Outcome == format1.RefUsed }

// HadOutcomes reports whether the block that gave some results had any.
func HadOutcomes(results chain.Results) bool { return results.Outcomes != merkle.Root(nil) }

// A summary is what a block's state hash covers.
type summary struct {
	Running, Record chain.Hash
	// Checkpoint is the height of the checkpoint that has these two roots.
	Checkpoint     uint64
	Root, Holdings chain.Hash
}

// readSummary fails unless the summary is that of the block.
func readSummary(r *wire.Reader, of chain.FinalBlock) (s summary) {
	encoded := r.Take(binary.Size(s))
	_, _ = binary.Decode(encoded, binary.BigEndian, &s) // The reader keeps the error.
	rest := sha256.Sum256(slices.Concat([]byte("tidewater/summary"), encoded))
	if r.Err() == nil && format1.State(rest, s.Holdings) != of.Finality.Results().State {
		r.Fail("it is not what its block commits to")
	}
	return s
}

// hashPieces returns a domain followed by the hash of each MiB of some data.
func hashPieces(domain string, data []byte) []byte {
	var hashes []chain.Hash
	for piece := range slices.Chunk(data, 1<<20) {
		hashes = append(hashes, sha256.Sum256(piece))
	}
	return chain.AppendHashes([]byte(domain), hashes)
}

// Decode reads the block's outcomes, and checks them against the results in its proof.
func (b *RawBlock) Decode() (*Block, error) {
	r := wire.NewReader(b.record)
	if s := readSummary(r, b.FinalBlock); s.Record != sha256.Sum256(hashPieces("tidewater/record", b.record[len(b.record)-r.Remaining():])) {
		r.Fail("they are not what the block commits to")
	}
	d := leafDecoder{}
	for _, data := range b.Batches {
		batch, err := format1.ParseBatch(data)
		if err != nil || uint64(len(batch.Bodies)) != r.Uvarint() {
			r.Fail("a batch is not the block's")
		}
		d.bodies = append(d.bodies, batch.Bodies...)
	}
	count := r.Count(math.MaxInt32)
	if count > 0 {
		d.seed, d.leaves, d.hashes = chain.ReadHash(r), make([]Leaf, 0, count), make([]merkle.Hash, 0, count)
	}
	for len(d.leaves) < count && r.Err() == nil {
		chain.ReadHash(r) // The group's root.
		if err := d.readGroup(wire.NewReader(r.Bytes(math.MaxInt)), min(groupSize, count-len(d.leaves))); err != nil {
			r.FailWith(err)
		}
	}
	if merkle.Root(d.hashes) != b.Finality.Results().Outcomes {
		r.Fail("they don't have the block's root")
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("the outcomes of height %d: %w", b.Height, err)
	}
	return &Block{b, d.leaves}, nil
}

type leafDecoder struct {
	bodies [][]byte
	seed   chain.Hash
	leaves []Leaf
	hashes []merkle.Hash
}

// readGroup reads leaves. Each names its instruction by how far that is in the block beyond the last one named. A
// distance of 0 is followed by the body itself.
func (d *leafDecoder) readGroup(r *wire.Reader, count int) error {
	const withProgress = 0
	var passed uint64
	for range count {
		var progress, body []byte
		outcome := r.Byte()
		if outcome == withProgress {
			progress, outcome = r.Bytes(format1.MaxSize), r.Byte()
		}
		distance := r.Uvarint()
		if passed += distance; distance == 0 {
			body = r.Bytes(format1.MaxSize)
		} else if passed-1 < uint64(len(d.bodies)) {
			body = d.bodies[passed-1]
		}
		var buffer [len(d.seed) + 4]byte
		salt := sha256.Sum256(binary.BigEndian.AppendUint32(append(buffer[:0], d.seed[:]...), uint32(len(d.leaves))))
		encoded := slices.Concat([]byte{outcome}, salt[:len(instruction.Salt{})], body, progress)
		leaf, err := format1.ParseLeaf(encoded)
		if err != nil {
			return err
		}
		d.leaves, d.hashes = append(d.leaves, Leaf{leaf, distance > 0}), append(d.hashes, merkle.Leaf(encoded))
	}
	return r.Finish()
}
