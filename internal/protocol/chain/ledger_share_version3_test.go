package chain_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func inVersion3(file *genesis.File) { file.Version = 3 }

func TestInVersion3AReserveCostsNeitherCopiesNorSlackAndLeavesNoTwoCertificates(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		stakes, check := rapid.SliceOfN(rapid.Uint64Range(1, 50), 1, 40).Draw(rt, "stakes"), chain.Statement{Kind: chain.Check, Height: 1}
		core := chaintest.New(t, stakes, inVersion3)
		network := chaintest.New(t, stakes, inVersion3, func(file *genesis.File) {
			file.Parameters.MinimumRelays = rapid.Uint32Range(8, 40).Draw(rt, "minimum")
			file.Parameters.RelayStakePercent = rapid.Uint32Range(75, 100).Draw(rt, "percent")
		})
		total, relays := network.Table.Total(), network.Table.Sum(stake.SetOf(network.Relays()...))
		copies, needed := core.Threshold(check).Old, network.Threshold(check).Old
		if needed != max(copies, relays/2+1) || relays-needed < total-stake.Quorum(total) {
			rt.Fatalf("it takes %d of the relays' %d, and %d with no reserve; all have %d", needed, relays, copies, total)
		}
	})
}

func TestInVersion3AReserveAddsSlack(t *testing.T) {
	stakes, check := must.Get(stake.Generate("solana", 2000, 1)), chain.Statement{Kind: chain.Check, Height: 1}
	core := chaintest.New(t, stakes, inVersion3)
	network := chaintest.New(t, stakes, inVersion3, func(file *genesis.File) {
		file.Parameters.RelayStakePercent, file.Parameters.PreferredRelays = 80, 256
	})
	if got, want := network.Threshold(check), core.Threshold(check); got != want {
		t.Errorf("it takes %v, and %v with no reserve", got, want)
	}
	if share := float64(network.LedgerSlack()) / float64(network.Table.Total()); share < 0.07 || share > 0.084 {
		t.Errorf("the slack is %.3f", share)
	}
	if network.IsIndispensable(network.Table.Largest()[0]) {
		t.Error("the largest validator is indispensable")
	}
}

// 200 relays hold 72%, which is enough. The 30 that make it 75% are a reserve.
func TestInVersion3RelaysBeyond200AreAReserve(t *testing.T) {
	stakes := append(slices.Repeat([]uint64{360}, 200), slices.Repeat([]uint64{100}, 280)...)
	network := chaintest.New(t, stakes, inVersion3, func(file *genesis.File) { file.Parameters.PreferredRelays = 256 })
	if relays, needed := len(network.Relays()), network.Threshold(chain.Statement{Kind: chain.Check, Height: 1}).Old; relays != 230 || needed != 72_000-33_333 {
		t.Errorf("there are %d relays, and it takes %d", relays, needed)
	}
}
