package pressure

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func TestOnlyTheSmallRelaysOfALargeNetworkGiveWay(t *testing.T) {
	// Among the first 40, the mean is 100.
	stakes := slices.Concat([]uint64{240}, slices.Repeat([]uint64{100}, 37), []uint64{50, 10, 1})
	for _, c := range []struct {
		relays uint32
		self   stake.Index
		want   int
	}{{40, 0, 0}, {40, 1, 0}, {40, 38, 3}, {40, 39, mostDeference}, {40, 40, 0}, {40, 99, 0}} {
		network := chaintest.New(t, stakes, func(file *genesis.File) { file.Parameters.MinimumRelays = c.relays })
		if got := Deference(network.History.Current(), c.self); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
	if small := chaintest.New(t, []uint64{30, 30, 30, 1}).History.Current(); !small.IsRelay(3) || Deference(small, 3) != 0 {
		t.Errorf("one of four relays gives way by %d", Deference(small, 3))
	}
}
