//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// slowJobs adds to the cost of any job.
type slowJobs struct {
	job.Runner
	extra func(job.Job) time.Duration
}

func (s slowJobs) Start(next job.Job) {
	next.Cost += s.extra(next)
	s.Runner.Start(next)
}

// A closing block takes each ledger node 5 to 7 s, as a night's does, and the candidates that follow take 2 s to get on disk.
func TestCandidatesThatAreSlowToCheckBeatTheEmergencyBlockAfterASlowClosingBlock(t *testing.T) {
	w := unstarted(t, withRelays(4), 2500, 2500, 2500, 2500)
	var closing uint64
	var slowed [4]bool
	w.meddle = func(p *process, config *surroundings) {
		config.Jobs = slowJobs{config.Jobs, func(next job.Job) time.Duration {
			switch {
			case closing == 0 || w.judge.highest > closing:
			case next.IsStopped != nil && !slowed[p.index] && w.hasSigned(chain.Ratify, closing):
				slowed[p.index] = true
				return 5*time.Second + time.Duration(p.index)*700*time.Millisecond
			case next.Lane == job.Contents && next.Cost == 200*time.Microsecond && w.hasSigned(chain.Propose, closing+1):
				return 2 * time.Second
			}
			return 0
		}}
	}
	w.warmUp()
	closing = (w.judge.highest + 4) | 1 + 1
	expect(t, w, time.Minute, "the next height is final", func() bool { return w.judge.highest > closing })
	if next := w.finalBlocks(closing)[0]; len(next.Batches) == 0 || slices.Contains(slowed[:], false) {
		t.Errorf("block %d.%d has %d batches; slow were %v", next.Height, next.Iteration, len(next.Batches), slowed)
	}
}

// Seven of ten relays return, and open their ledgers some seconds apart. The backlog takes two blocks of transfers.
func TestTheFirstBlockAfterABlackStartCarriesRows(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(3) {
		play := playOf(10, 30*time.Second)
		all := play.Workload.Everyone()
		play.Workload.Faults = []workload.Fault{{At: 1_000, Action: workload.Starve, Validators: all, Cores: 0.5},
			{At: 3_000, Action: workload.Kill, Validators: all, PowerLoss: true}, {At: 15_000, Action: workload.Restart, Validators: all[3:]}}
		play.Parameters, play.Costs.Position = withRelays(10), 4500*time.Millisecond/time.Duration(len(play.Workload.Holdings))
		play.Spread, play.Parameters.MaxBlockBytes = 2, 2<<20
		play.Costs.Weigh(30)
		w := must.Get(play.newWorld(seed))
		var before uint64
		w.play.atZero = func() { w.after(14*time.Second, func() { before = w.judge.highest }) }
		must.Get(w.play.run())
		for _, block := range w.finalBlocks(before)[:4] {
			if !chain.IsClosing(block.Height) && len(block.Batches) == 0 {
				t.Errorf("seed %d: after height %d, block %d.%d is empty", seed, before, block.Height, block.Iteration)
			}
		}
	}
}
