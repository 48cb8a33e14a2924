package cli

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
)

func TestNoFlagSetsTooFewBatchesInABlock(t *testing.T) {
	for setting, accepted := range map[string]bool{"max_block_batches=255": false, "max_block_batches=256": true} {
		parameters := genesis.DefaultParameters()
		if err := SetParameters(&parameters, []string{setting}); (err == nil) != accepted {
			t.Errorf("%s: %v", setting, err)
		}
	}
}
