package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// The store keeps every batch that has been checked here for hundreds of heights, and the pool only for seconds. After
// a flood that can be gigabytes, so a restart loads only the newest. But this relay may have vouched for a ratified
// block that names any of the others, and may be its only honest holder. So a fetch looks in the store too.

// restore loads the newest pending batches after a restart, as far as one quota has room. They were checked before they
// were written, and are not checked again. The store doesn't know who sent a batch, and the batcher that it names is
// unproven, so they count against nobody.
func (p *Pool) restore() {
	var newest []*heldBatch
	for _, digest := range slices.Backward(p.config.Store.PendingBatches()) {
		if !p.hasRoomIn(quota{nobody, true}) {
			break
		}
		if batch := load(p.config.Store, digest); batch != nil {
			newest = append(newest, p.track(batch, nobody))
		}
	}
	for _, h := range slices.Backward(newest) {
		h.ask(p.config.Answered)
		h.askedAt = p.chain.final
		h.replicated = h.Batcher != p.config.Self || len(p.others) == 0
		p.hold(h)
	}
}

// searchStore reads those of a block's missing batches that the store has, and takes them in as if a peer had sent them.
func (p *Pool) searchStore(f *fetch, missing []chain.Hash) {
	var found []*Batch
	room := f.room
	p.config.Jobs.Start(job.Job{
		Lane: job.Contents, Cost: readCost,
		Work: func() error {
			for i := 0; i < len(missing) && room >= 0; i++ {
				if batch := load(p.config.Store, missing[i]); batch != nil {
					found, room = append(found, batch), room-batch.Load
				}
			}
			return nil
		},
		Done: func(now time.Time) {
			p.now = now
			for _, batch := range found {
				if p.held.byDigest[batch.Digest] == nil && f.block.Height > p.chain.final {
					p.queueCheck(batch, nobody, f.block.Height)
				}
			}
			p.startChecks()
		},
	})
}

// load returns nil if the store has no sound, signed copy.
func load(store Store, digest chain.Hash) *Batch {
	data, err := store.Batch(digest)
	if err != nil {
		return nil
	}
	batch, err := Decode(data)
	if err != nil || batch.Digest != digest || batch.Signed() == nil || batch.Count == 0 {
		return nil
	}
	return batch
}
