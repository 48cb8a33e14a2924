package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// repeatingHost is a faulty proposer's host. It adds one more batch to the block of one height.
type repeatingHost struct {
	ledgernode.Host
	extra func(height uint64) []chain.Hash
}

func (h repeatingHost) Select(now time.Time, branch []*chain.Block) []chain.Hash {
	batches := h.Host.Select(now, branch)
	if len(branch) == 0 {
		return batches
	}
	return append(batches, h.extra(branch[len(branch)-1].Height+1)...)
}

// A proposer with a quarter of the stake names a batch that was final a minute ago. The ledger nodes check the block,
// with the batch on their disks. The power then fails everywhere, after the block is sealed and before its closing
// block is. No disk is lost or damaged.
func TestABatchThatWasCheckedIsFoundAfterARestart(t *testing.T) {
	for name, repeats := range map[string]bool{"an honest block": false, "an old batch again": true} {
		t.Run(name, func(t *testing.T) {
			const target = 65
			w := unstarted(t, withRelays(4), 2500, 2500, 2500, 2500)
			for _, m := range w.machines {
				m.storeOptions.SegmentSize = 0 // as on a real node
			}
			var old []chain.Hash
			extra := func(height uint64) []chain.Hash {
				if height != target || !repeats {
					return nil
				}
				return old
			}
			w.meddle = func(p *process, config *surroundings) {
				watch := config.WrapHost
				config.WrapHost = func(host ledgernode.Host) ledgernode.Host { return repeatingHost{watch(host), extra} }
			}
			lateSeal := true
			w.screen = func(_, _ *process, arrived message) bool {
				about, found := adversary.Subject(must.Get(overlay.Decode(arrived.payload)))
				return !lateSeal || !found || about.Kind != chain.Seal || about.Height <= target
			}
			w.warmUp()
			expect(t, w, time.Minute, "20 blocks are final", func() bool { return w.judge.highest >= 20 })
			blocks := w.finalBlocks(0)
			old = blocks[slices.IndexFunc(blocks, func(block *chain.Block) bool { return len(block.Batches) > 0 })].Batches[:1]
			expect(t, w, 2*time.Minute, "the block's parent is final", func() bool {
				return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.ledgerNode.told < target-1 })
			})
			for _, m := range w.machines {
				m.holdWithoutPower()()
			}
			lateSeal = false
			later := w.load.newTransfer()
			w.load.submit(later)
			if !w.runUntil(5*time.Minute, func() bool { return later.confirmedAt != 0 }) {
				t.Fatalf("five minutes after the power cut no transfer is confirmed: %s (%v)", w.machines[0].reason(), w.failure)
			}
		})
	}
}
