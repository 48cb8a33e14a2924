package format1

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestOnlyAValidatorThatHasHadStakeAndHasNoneIsRetired(t *testing.T) {
	table := firstTable(&genesis.File{Validators: make([]genesis.Validator, 1)})
	for step, amount := range []uint64{0, 5, 0, 0, 7} {
		must.Succeed(t, table.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Amount: amount}}}, nil))
		if got := table.Validators[0].Retired; got != (step > 0 && amount == 0) {
			t.Errorf("after step %d, retired is %t", step, got)
		}
	}
}
