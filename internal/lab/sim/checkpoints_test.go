package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The operators raise the interval between checkpoints. A relay that has no opening positions, as a newcomer has none,
// then needs a checkpoint. Its peers offer those from before the change.
func TestACheckpointIsFetchedAfterTheIntervalHasGrown(t *testing.T) {
	for _, interval := range []uint32{32, 4096} {
		t.Run(fmt.Sprint("interval ", interval), func(t *testing.T) {
			t.Parallel()
			w := must.Get(Study{Stakes: []uint64{250, 150, 150, 150, 150, 50, 40, 40, 10, 10}, Parameters: withRelays(4), Changes: true}.world(0))
			w.operators.anchor = w.machines[0]
			w.warmUp()
			w.run(2 * time.Minute)
			parameters := withRelays(4)
			parameters.CheckpointInterval = interval
			w.operators.amend(w.operators.approve(&epoch.Upgrade{Version: chain.FirstVersion, Parameters: parameters}))
			expect(t, w, time.Minute, "the change is in force", func() bool { return w.operators.epoch().Number == 1 })
			w.run(20 * time.Second)
			m, restart := w.machines[4], w.drop(stake.SetOf(4), true)
			m.withoutOpening = true
			m.restoreLedger(w.newDrive().Memory)
			w.judge.forgive(m)
			restart()
			if !w.runUntil(5*time.Minute, m.servesDesks) {
				t.Fatalf("after 5 minutes the relay says %q, while a peer offers checkpoint %d (%v)", m.reason(), w.machines[0].ledgerNode.ledger.Replica().Offered(), w.failure)
			}
		})
	}
}
