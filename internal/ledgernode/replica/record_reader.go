package replica

import (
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

const (
	// groupBytes is what a group's leaves and tree take, without their bodies.
	groupBytes = groupSize * 112
	// outlineBytes is what a reader holds for a group that it has not read.
	outlineBytes = 160
)

// A recordReader fills in an excerpt group by group. It checks each group against the block's final results, so it need
// hash neither the record nor the batches.
type recordReader struct {
	*Excerpt
	source store.Parts
	// places says where in the record each group's leaves are.
	places []extent
	// starts has the number of instructions before each batch, then in all.
	starts []uint64
	bodies [][][]byte // by batch, and nil until read
	// filled is about how much memory the groups and bodies take.
	filled int
}

type extent struct{ offset, size int }

// readRecord keeps nothing of record but its outline. It reads the rest from source, as it is needed.
func readRecord(final chain.FinalBlock, record []byte, source store.Parts) (*recordReader, error) {
	d := &recordReader{source: source, starts: []uint64{0}, bodies: make([][][]byte, len(final.Batches))}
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
	var roots []merkle.Hash
	for first := 0; first < count && r.Err() == nil; first += groupSize {
		roots = append(roots, chain.ReadHash(r))
		size := len(r.Bytes(len(record)))
		d.places = append(d.places, extent{len(record) - r.Remaining() - size, size})
	}
	d.Excerpt = &Excerpt{Final: final, count: count, seed: seed, groups: make([]group, len(roots)), crown: merkle.NewTree(roots)}
	if r.Finish() != nil || !summary.Describes(final) || d.crown.Root() != final.Finality.Results().Outcomes {
		return nil, d.corrupt()
	}
	return d, nil
}

func (d *recordReader) corrupt() error {
	return fmt.Errorf("the outcomes of height %d: %w", d.Final.Height, store.ErrCorrupt)
}

// outlineSize returns about how much memory the reader holds once it is emptied.
func (d *recordReader) outlineSize() int {
	return len(d.places)*outlineBytes + len(d.bodies)*outlineBytes/2 + d.source.Held()
}

// empty forgets the groups and bodies. The excerpts that have been given out stay as they are.
func (d *recordReader) empty() {
	emptied := *d.Excerpt
	emptied.groups = make([]group, len(d.places))
	d.Excerpt, d.filled = &emptied, 0
	clear(d.bodies)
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
	encoded, err := d.source.Record(d.places[at].offset, d.places[at].size)
	if err != nil {
		return err
	}
	leaves, err := d.readLeaves(at, encoded)
	for i := 0; i < len(leaves) && err == nil; i++ {
		err = d.findBody(&leaves[i])
	}
	if err != nil {
		return err
	}
	read := d.newGroup(at, leaves)
	if read.tree.Root() != d.crown.Leaf(at) {
		return d.corrupt()
	}
	d.groups[at], d.filled = read, d.filled+groupBytes+len(encoded)
	return nil
}

// skimLeaves returns an excerpt that has no paths, and only the leaves at some places.
func skimLeaves(in *store.Store, height uint64, places []int) (*Excerpt, error) {
	final, record, parts, err := in.Skim(height)
	if err != nil {
		return nil, err
	}
	defer parts.Rest()
	d, err := readRecord(final, record, parts)
	if err != nil {
		return nil, err
	}
	salts := d.seed.salts()
	for _, place := range places {
		if err := d.skim(record, salts, place); err != nil {
			return nil, err
		}
	}
	return d.Excerpt, nil
}

func (d *recordReader) skim(record []byte, salts *instruction.Salts, leaf int) (err error) {
	if leaf >= d.count {
		return d.corrupt()
	}
	at := leaf / groupSize
	if g := &d.groups[at]; g.leaves == nil {
		if g.leaves, err = d.readLeaves(at, record[d.places[at].offset:][:d.places[at].size]); err != nil {
			return err
		}
		g.salts = make([]instruction.Salt, len(g.leaves))
	}
	d.groups[at].salts[leaf%groupSize] = salts.Of(leaf)
	return d.findBody(d.leaf(leaf))
}

// readLeaves leaves out the bodies that are in the block's batches.
func (d *recordReader) readLeaves(group int, encoded []byte) ([]ledger.Leaf, error) {
	r := wire.NewReader(encoded)
	leaves := make([]ledger.Leaf, min(groupSize, d.count-group*groupSize))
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
		} else if passed-1 >= min(d.starts[len(d.bodies)], math.MaxInt32) {
			return nil, d.corrupt()
		}
	}
	if r.Finish() != nil {
		return nil, d.corrupt()
	}
	return leaves, nil
}

func (d *recordReader) findBody(leaf *ledger.Leaf) (err error) {
	if leaf.Source != ledger.Earlier {
		leaf.Body, err = d.body(uint64(leaf.Source))
	}
	return err
}

func (d *recordReader) body(index uint64) ([]byte, error) {
	after, _ := slices.BinarySearch(d.starts, index+1)
	at := after - 1
	if d.bodies[at] == nil {
		encoded, err := d.source.Batch(at)
		if err != nil {
			return nil, err
		}
		bodies := mempool.BodiesIn(encoded)
		if uint64(len(bodies)) != d.starts[after]-d.starts[at] {
			return nil, d.corrupt()
		}
		const sliceBytes = 24
		d.bodies[at], d.filled = bodies, d.filled+len(encoded)+sliceBytes*len(bodies)
	}
	return d.bodies[at][index-d.starts[at]], nil
}

// Listing returns a final block with its summary but without its contents.
func (r *Replica) Listing(height uint64) (PastBlock, error) {
	listing, err := r.store.Listing(height)
	return orFromBucket(r, height, pastBlockOf(listing), err, func(block store.WholeBlock) PastBlock {
		return pastBlockOf(store.Listing{Final: block.Final, Outcomes: block.Outcomes})
	})
}

func pastBlockOf(listing store.Listing) PastBlock {
	return PastBlock{Final: listing.Final, Summary: ReadSummary(wire.NewReader(listing.Outcomes))}
}

// StoredOutcomes returns a final block's outcomes as CheckOutcomes takes them.
func (r *Replica) StoredOutcomes(height uint64) ([]byte, error) {
	record, err := r.store.Outcomes(height)
	return orFromBucket(r, height, record, err, func(block store.WholeBlock) []byte { return block.Outcomes })
}

func decodeOutcomes(final chain.FinalBlock, encodedBatches [][]byte, record []byte) (*Outcomes, error) {
	reader, err := readRecord(final, record, store.WholeBlock{Final: final, Batches: encodedBatches, Outcomes: record})
	for leaf := 0; err == nil && leaf < reader.count; leaf += groupSize {
		err = reader.include(leaf)
	}
	if err != nil {
		return nil, err
	}
	return &Outcomes{Excerpt: *reader.Excerpt}, nil
}
