package catchup

import (
	"errors"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// takeFrom gives a repair all that it lacks from a backup, or else leaves it as it is. The backup is believed no more
// than a peer, since it may be another network's, or have been put aside for a fault.
func (r *repair) takeFrom(backup *store.Store, network *chain.Network) error {
	listing, err := backup.Listing(r.height)
	if err != nil {
		return err
	}
	final := listing.Final
	if err := errors.Join(final.Verify(network), replica.CheckOutcomes(final, listing.Outcomes)); err != nil {
		return err
	}
	if !r.fits(final) {
		return errOtherChain
	}
	batches, err := backup.RepairedBatches(r.height) // If there is such a copy, it is the one with signatures.
	if err != nil {
		if batches, err = backup.Batches(r.height); err != nil {
			return err
		}
	}
	signed := true
	for i, data := range batches {
		batch, err := mempool.Decode(data)
		if err != nil || batch.Digest != final.Batches[i] || r.signed && batch.Signed() == nil {
			return errors.New("a batch is not the block's, or lacks its signatures")
		}
		signed = signed && batch.Signed() != nil
	}
	r.final, r.batches, r.outcomes.Record, r.signed = final, batches, listing.Outcomes, signed
	return nil
}

// heldBy returns the heights that a backup holds, oldest first. It may wait for the disk.
func heldBy(backup *store.Store) (held []store.Gap) {
	if backup == nil {
		return nil
	}
	first := backup.Oldest()
	for _, gap := range append(backup.Gaps(), store.Gap{First: backup.Height() + 1}) {
		if first < gap.First {
			held = append(held, store.Gap{First: first, Last: gap.First - 1})
		}
		first = gap.Last + 1
	}
	return held
}

// overlap returns the heights that are in both lists.
func overlap(some, others []store.Gap) (both []store.Gap) {
	for _, a := range some {
		for _, b := range others {
			if part := (store.Gap{First: max(a.First, b.First), Last: min(a.Last, b.Last)}); part.First <= part.Last {
				both = append(both, part)
			}
		}
	}
	return both
}
