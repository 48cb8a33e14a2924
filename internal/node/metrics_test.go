package node

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestTradesThatSettleInAClosingBlockAreCounted(t *testing.T) {
	m := &metrics{outcomes: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "outcomes_total"}, []string{"outcome"})}
	closing := &chain.Block{Header: chain.Header{Height: 2}}
	m.countFinal(ledgernode.Final{FinalBlock: chain.FinalBlock{Block: closing}, Outcomes: replica.Tally{Settled: 3}})
	registry := prometheus.NewRegistry()
	registry.MustRegister(m.outcomes.WithLabelValues("settled"))
	if settled := must.Get(registry.Gather())[0].GetMetric()[0].GetCounter().GetValue(); settled != 3 {
		t.Errorf("it counted %v", settled)
	}
}

func TestTheFinalHeightIsLeftOutWhileItMayHaveFallen(t *testing.T) {
	status, registry := api.Status{Unsure: true}, prometheus.NewRegistry()
	registry.MustRegister(finalHeight(func() api.Status { return status }))
	for _, status.Unsure = range []bool{true, false} {
		if given := len(must.Get(registry.Gather())) > 0; given == status.Unsure {
			t.Errorf("while unsure is %t, it is given: %t", status.Unsure, given)
		}
	}
}

func TestAStandbysFinalHeightDoesNotFallWhenItLosesItsDisk(t *testing.T) {
	var highest float64
	for _, onDisk := range []uint64{207, 0} {
		status, registry := api.Status{Unsure: true, HeightStands: onDisk >= 207, CatchUp: api.Progress{Height: onDisk, Target: 207}}, prometheus.NewRegistry()
		registry.MustRegister(finalHeight(func() api.Status { return status }))
		for _, family := range must.Get(registry.Gather()) {
			given := family.GetMetric()[0].GetGauge().GetValue()
			if highest = max(highest, given); given < highest {
				t.Errorf("it was %v, and has fallen to %v", highest, given)
			}
		}
	}
}
