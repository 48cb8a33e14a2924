package epoch_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// What a change of 16 validators' keys, among 2,000, costs each of those who handle it.
func BenchmarkRotations(b *testing.B) {
	n := chaintest.New(b, must.Get(stake.Generate("solana", 2000, 1)), ledgertest.Found)
	var rotations []*epoch.Amendment
	for validator := range stake.Index(16) {
		rotations = append(rotations, n.Rotate(validator, fmt.Sprint("key ", validator)))
	}
	change := n.Propose(rotations...)
	handover := n.Handover(change, 10)
	measure := func(name string, before, work func(*epoch.History)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				history := must.Get(epoch.NewHistory(n.Genesis, chain.BLS()))
				before(history)
				b.StartTimer()
				work(history)
			}
		})
	}
	nothing, propose := func(*epoch.History) {}, func(h *epoch.History) { must.Do(h.Propose(change)) }
	measure("leaf", nothing, propose)
	measure("relay", func(h *epoch.History) { must.Get(h.Latest().Apply(h.Scheme(), change)) }, propose)
	measure("electorates", propose, func(h *epoch.History) { must.Get(h.Network(chain.Jointly(change.Number))) })
	measure("desk", nothing, func(h *epoch.History) { must.Do(h.Extend(handover)) })
	measure("restart", nothing, func(h *epoch.History) { must.Do(h.Recall(handover)) })
}
