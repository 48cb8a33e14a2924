package replica

import (
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
)

// A record holds the body of each earlier instruction that has a leaf in its block, so one with many
// open trades can be too large for a message. It then travels in parts. Each part is the record with
// the leaves of only some of its groups, and can be checked alone, so a peer that sends a bad one is known.

// OutcomesPart returns a final block's record with as many groups, from the first one on, as it takes to fill size.
func (r *Replica) OutcomesPart(height uint64, first, size int) ([]byte, error) {
	listing, err := r.store.Listing(height)
	if err != nil {
		return nil, err
	}
	reader, err := readRecord(listing.Final, listing.Outcomes, nil)
	if err != nil {
		return nil, err
	}
	for group, leaves := range reader.encoded {
		if group < first || size <= 0 {
			reader.encoded[group] = nil
		} else {
			size -= len(leaves)
		}
	}
	return reader.recordWith(reader.encoded), nil
}

func (d *recordReader) recordWith(groups [][]byte) []byte {
	record := slices.Clone(d.head)
	for group, leaves := range groups {
		record = wire.AppendBytes(append(record, d.roots[group][:]...), leaves)
	}
	return record
}

// An Assembly is the parts of a record that have been checked so far. The zero value has none.
type Assembly struct {
	groups [][]byte
	// Record is nil until it is whole.
	Record []byte
}

// Next returns the first group that it lacks.
func (a Assembly) Next() int { return len(a.groups) }

// With checks the part that starts at Next, and returns the assembly that has it too.
func (a Assembly) With(final chain.FinalBlock, encodedBatches [][]byte, part []byte) (Assembly, error) {
	reader, err := readWithBatches(final, encodedBatches, part)
	if err != nil {
		return a, err
	}
	for index, encoded := range encodedBatches { // Every part must count instructions alike.
		batch, err := mempool.Decode(encoded)
		if err != nil || uint64(len(batch.Bodies)) != reader.starts[index+1]-reader.starts[index] {
			return a, reader.corrupt()
		}
		reader.batches[index] = batch
	}
	groups := slices.Clip(a.groups)
	for group := a.Next(); group < len(reader.encoded) && (group == a.Next() || len(reader.encoded[group]) > 0); group++ {
		if err := reader.include(group * groupSize); err != nil {
			return a, err
		}
		groups = append(groups, reader.encoded[group])
	}
	if len(groups) < len(reader.encoded) {
		return Assembly{groups: groups}, nil
	}
	return Assembly{groups, reader.recordWith(groups)}, nil
}

func readWithBatches(final chain.FinalBlock, encodedBatches [][]byte, record []byte) (*recordReader, error) {
	if len(encodedBatches) != len(final.Batches) {
		return nil, fmt.Errorf("height %d: these are not the block's batches", final.Height)
	}
	return readRecord(final, record, func(index int) ([][]byte, error) { return encodedBatches[index:], nil })
}
