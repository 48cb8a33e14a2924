package node

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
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
