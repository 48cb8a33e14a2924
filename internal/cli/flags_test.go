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

func TestAParameterWithoutAPlainValueIsRefused(t *testing.T) {
	for _, value := range []string{"", "null", "600000}", "600000}0", `600000,"refs_kept":1`, "600,000", "0600000"} {
		if parameters := genesis.DefaultParameters(); SetParameters(&parameters, []string{"block_interval_ms=" + value}) == nil {
			t.Errorf("%q is taken for %d", value, parameters.BlockInterval)
		}
	}
}
