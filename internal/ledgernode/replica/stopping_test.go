package replica

import (
	"errors"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Before each block, one validator begins a rival and the block itself, and stops each at a random point.
func TestABlockThatIsStoppedLeavesNoTrace(t *testing.T) {
	for seed := range uint64(3) {
		w := newWorld(t)
		w.source = ledgertest.NewSource(seed)
		w.source.Schedules = true
		leader, v := w.validator(), w.validator()
		links, stopped := append([]link{w.origin()}, leader.lead(3*testInterval)...), 0
		for i, next := range links[1:] {
			for _, begun := range []link{w.child(links[i], v.randomInstructions(links[i])), next} {
				patience := w.source.IntN(5)
				hasLost := func() bool { patience--; return patience < 0 }
				if _, err := v.ExecuteUnless(hasLost, begun.Block, begun.batches); errors.Is(err, ErrStopped) != (patience < 0) {
					t.Fatalf("with %d strides to go, height %d gives %v", patience, next.Height, err)
				} else if err != nil {
					stopped++
				}
			}
			if must.Get(v.Execute(next.Block, next.batches)) != next.results {
				t.Fatalf("height %d has other results", next.Height)
			}
			must.Do(errors.Join(v.Finalize(w.proof(next)), v.upkeep()))
		}
		if v.agreeWith(leader, links); stopped < len(links)/2 {
			t.Errorf("only %d blocks were stopped", stopped)
		}
	}
}
