package sim

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// In this seed a leaf greets a relay that has no room for it with the votes for many rivals (bug 1100).
func TestValidatorsRejoinAStallOfShortBlocksAndNoneIsBanned(t *testing.T) {
	t.Parallel()
	study := Study{Stakes: must.Get(stake.Generate("solana", 100, 0)), Parameters: genesis.DefaultParameters(), Share: 0.3}
	study.Parameters.BlockInterval = 400
	if _, err := study.Rejoin(8); err != nil {
		t.Fatal(err)
	}
}
