package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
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

// recordReader fills in an excerpt group by group, checking each against the
// block's final results.
type recordReader struct {
	Excerpt
	roots   []merkle.Hash
	encoded [][]byte // by group
	// starts has the number of instructions before each batch, then in all.
	starts []uint64
	bodies [][][]byte // by batch, and nil until read
	// size is about how much memory it holds.
	size int
	// readFrom returns at least one batch, beginning with the given one.
	readFrom func(index int) ([][]byte, error)
}

func readRecord(final chain.FinalBlock, record []byte, readFrom func(int) ([][]byte, error)) (*recordReader, error) {
	d := &recordReader{starts: []uint64{0}, bodies: make([][][]byte, len(final.Batches)), size: 2 * len(record), readFrom: readFrom}
	r := wire.NewReader(record)
	summary := ReadSummary(r)
	for i := range final.Batches {
		d.starts = append(d.starts, d.starts[i]+min(r.Uvarint(), mempool.MaxSize))
	}
	count := r.Count(math.MaxInt32)
	var seed saltSeed
	if count > 0 {
		r.Fill(seed[:])
	}
	for first := 0; first < count && r.Err() == nil; first += groupSize {
		d.roots, d.encoded = append(d.roots, chain.ReadHash(r)), append(d.encoded, r.Bytes(len(record)))
	}
	d.Excerpt = Excerpt{final, count, seed, make([]group, len(d.roots)), merkle.NewTree(d.roots)}
	if r.Finish() != nil || !summary.Describes(final) || d.crown.Root() != final.Finality.Results().Outcomes {
		return nil, d.corrupt()
	}
	return d, nil
}

func (d *recordReader) corrupt() error {
	return fmt.Errorf("the outcomes of height %d: %w", d.Final.Height, store.ErrCorrupt)
}

// include reads and checks the group that a leaf is in, unless that group has been read already.
func (d *recordReader) include(leaf int) error {
	if leaf < 0 || leaf >= d.count {
		return fmt.Errorf("leaf %d of height %d: %w", leaf, d.Final.Height, store.ErrNotFound)
	}
	at := leaf / groupSize
	if d.groups[at].tree != nil {
		return nil
	}
	leaves, err := d.readLeaves(d.encoded[at], min(groupSize, d.count-at*groupSize))
	if err != nil {
		return err
	}
	read := d.newGroup(at, leaves)
	if read.tree.Root() != d.roots[at] {
		return d.corrupt()
	}
	d.groups[at], d.size = read, d.size+groupBytes
	return nil
}

func (d *recordReader) readLeaves(encoded []byte, count int) (leaves []ledger.Leaf, err error) {
	r := wire.NewReader(encoded)
	leaves = make([]ledger.Leaf, count)
	var passed uint64
	for i := range leaves {
		leaves[i].Outcome = instruction.Outcome(r.Byte())
		if leaves[i].Outcome == withProgress { // The group's root will show any damage to it.
			leaves[i].Progress = new(instruction.ReadProgress(wire.NewReader(r.Bytes(instruction.MaxProgressSize))))
			leaves[i].Outcome = instruction.Outcome(r.Byte())
		}
		step := r.Uvarint()
		passed += step
		leaves[i].Source = int32(passed - 1)
		if step == 0 {
			leaves[i].Source = ledger.Earlier
			leaves[i].Body = r.Bytes(instruction.MaxSize)
		} else if err == nil {
			leaves[i].Body, err = d.body(passed - 1)
		}
	}
	if r.Finish() != nil {
		return nil, d.corrupt()
	}
	return leaves, err
}

func (d *recordReader) body(index uint64) ([]byte, error) {
	if index >= d.starts[len(d.bodies)] {
		return nil, d.corrupt()
	}
	after, _ := slices.BinarySearch(d.starts, index+1)
	at := after - 1
	if d.bodies[at] == nil {
		encoded, err := d.readFrom(at)
		if err != nil {
			return nil, err
		}
		b, err := mempool.Decode(encoded[0])
		if err != nil || uint64(b.Count) != d.starts[after]-d.starts[at] {
			return nil, d.corrupt()
		}
		d.bodies[at], d.size = mempool.BodiesOf(b), d.size+len(encoded[0])
	}
	return d.bodies[at][index-d.starts[at]], nil
}

// Listing returns a final block from the store, with its summary but without its contents.
func (r *Replica) Listing(height uint64) (PastBlock, error) {
	listing, err := r.store.Listing(height)
	return pastBlockOf(listing), err
}

func pastBlockOf(listing store.Listing) PastBlock {
	return PastBlock{Final: listing.Final, Summary: ReadSummary(wire.NewReader(listing.Outcomes))}
}

// StoredOutcomes returns a final block's outcomes as CheckOutcomes takes them.
func (r *Replica) StoredOutcomes(height uint64) ([]byte, error) { return r.store.Outcomes(height) }

func decodeOutcomes(final chain.FinalBlock, encodedBatches [][]byte, record []byte) (*Outcomes, error) {
	reader, err := readRecord(final, record, func(index int) ([][]byte, error) { return encodedBatches[index:], nil })
	for leaf := 0; err == nil && leaf < reader.count; leaf += groupSize {
		err = reader.include(leaf)
	}
	if err != nil {
		return nil, err
	}
	return &Outcomes{Excerpt: reader.Excerpt}, nil
}
