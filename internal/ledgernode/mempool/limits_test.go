package mempool

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
)

// New keys with their addresses, or evidence, make a petition with a load of under 3 KB. A petition can have no dispatch.
func TestAPetitionFitsTheExpressLanesOfAFlatTable(t *testing.T) {
	network := chaintest.New(t, slices.Repeat([]uint64{1}, 2000)).Network
	if most := MaxExpressLoad(network); most < 3000 {
		t.Errorf("%d relays take a load of %d", len(network.Relays()), most)
	}
}

// Relays of the last release would refuse what is beyond the old credit.
func TestFromVersion4BatchersHaveMoreExpressCredit(t *testing.T) {
	network := chaintest.New(t, slices.Repeat([]uint64{1}, 400)).Network
	for version, want := range map[uint32]int{3: mostUnpaid / 4, 4: mostUnpaid / 3} {
		network.Version = version
		limits, total := newLimits(network), 0
		for _, relay := range network.Relays() {
			total += limits.credit(laneID{relay, false})
		}
		if total < want*99/100 || total > want*9/8 {
			t.Errorf("in version %d the express lanes hold %d", version, total)
		}
	}
}
