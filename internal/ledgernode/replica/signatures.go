package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
)

// ErrUnsigned means that this validator lacks desks' signatures for a block, because it fetched the block after it was
// final, and so without them. An archive fetches the signatures later.
var ErrUnsigned = errors.New("this validator doesn't have the block's signatures")

// SignedBatches returns a final block's batches with desks' signatures.
func (r *Replica) SignedBatches(height uint64) ([][]byte, error) {
	batches, err := r.store.Batches(height)
	if err == nil {
		batches, err = r.withSignatures(height, batches)
	}
	return orFromBucket(r, height, batches, err, func(block store.WholeBlock) [][]byte { return block.Batches })
}

// withSignatures returns a block's stored batches, or their repaired copies if they lack signatures.
func (r *Replica) withSignatures(height uint64, batches [][]byte) ([][]byte, error) {
	if !slices.ContainsFunc(batches, isUnsigned) {
		return batches, nil
	}
	batches, err := r.store.RepairedBatches(height)
	if errors.Is(err, store.ErrNotFound) || slices.ContainsFunc(batches, isUnsigned) {
		return nil, fmt.Errorf("height %d: %w", height, ErrUnsigned)
	}
	return batches, err
}

// SomeSignedBatches is like SignedBatches, but starts at the batch with the index first. It returns at least one batch,
// and stops once the batches add up to enough bytes.
func (r *Replica) SomeSignedBatches(height uint64, first, enough int) ([][]byte, error) {
	some, err := r.ChosenBatches(height, first, enough, func(int) bool { return true })
	if err != nil || !slices.ContainsFunc(some, isUnsigned) {
		return some, err
	}
	all, err := r.SignedBatches(height)
	if err != nil {
		return nil, err
	}
	some = nil
	for ; first < len(all) && enough > 0; first++ {
		some, enough = append(some, all[first]), enough-len(all[first])
	}
	return some, nil
}

// Signatures returns the signatures, and their paths, of a final instruction that used its ref.
func (r *Replica) Signatures(in *instruction.Instruction) ([]byte, error) {
	// An instruction that stayed open has several outcomes. Its signatures are in the block of the first.
	place, leaf := r.firstLeaf(r.view.Load(), in)
	if leaf == nil {
		return nil, store.ErrNotFound
	}
	return r.signaturesIn(place.Height, leaf.Body)
}

// firstLeaf returns the leaf with which an instruction used its ref, or nil if that can't be found.
func (r *Replica) firstLeaf(view *view, in *instruction.Instruction) (Place, *ledger.Leaf) {
	body := in.AppendBody(nil)
	for place, leaf := range r.indexedLeaves(view, nameOf(in), true) {
		if leaf.UsedRef() && bytes.Equal(leaf.Body, body) {
			return place, leaf
		}
	}
	return Place{}, nil
}

func (r *Replica) signaturesIn(height uint64, wanted []byte) ([]byte, error) {
	encoded, err := r.SignedBatches(height)
	if err != nil {
		return nil, err
	}
	batches, err := decodeBatches(encoded)
	for _, batch := range batches {
		for _, sealed := range batch.Envelopes {
			if at := slices.IndexFunc(sealed.Bodies, func(body []byte) bool { return bytes.Equal(body, wanted) }); at >= 0 {
				envelope, err := sealed.Open(nil)
				if err != nil {
					return nil, err
				}
				return new(envelope.Extract(at)).Encode()[len(wanted):], nil
			}
		}
	}
	return nil, cmp.Or(err, store.ErrNotFound)
}

// FindKey returns the leaf that brought in a version of a member's key. There is none for a key of the genesis file.
func (r *Replica) FindKey(member, version uint64) (Place, bool, error) {
	origin, height, brought := r.view.Load().members.KeyOrigin(member, version)
	if !brought {
		return Place{}, false, nil
	}
	// We search the block, since the ref may be forgotten long before the block is pruned.
	outcomes, err := r.Outcomes(height)
	var in instruction.Instruction
	for index := 0; err == nil && index < outcomes.Len(); index++ {
		leaf := outcomes.leaf(index)
		if leaf.Outcome == instruction.Settled && in.ParseBody(leaf.Body) == nil && in.RefKey() == origin {
			return Place{Height: height, Index: index}, true, nil
		}
	}
	return Place{}, false, cmp.Or(err, store.ErrNotFound)
}

func isUnsigned(encoded []byte) bool { return len(mempool.Unsigned(encoded)) == len(encoded) }
