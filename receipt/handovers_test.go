package receipt

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A desk does this once for each handover in its file when it starts, and before the first receipt of a change.
func BenchmarkExtend(b *testing.B) {
	for _, rotations := range []int{0, 600} {
		network := chaintest.New(b, must.Get(stake.Generate("solana", 2000, 1)), ledgertest.Found)
		terms := &epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 7, Amount: 1e9}}}
		amendments := []*epoch.Amendment{network.Approve(terms, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))}
		for validator := range stake.Index(rotations) {
			amendments = append(amendments, network.Rotate(validator, fmt.Sprint("second-", validator)))
		}
		handover := network.Change(10, amendments...).Append(nil)
		b.Run(fmt.Sprint(rotations, " new keys"), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				verifier := must.Get(NewVerifier(network.Genesis))
				b.StartTimer()
				must.Do(verifier.Extend(handover))
			}
			b.ReportMetric(float64(len(handover)), "bytes")
		})
	}
}
