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
