package main

import (
	"os"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestReceiptsStayVerifiableAcrossChangesOfTheTable(t *testing.T) {
	chain, expect := openDesk(t)
	transfer := func(ref string) {
		expect("transfer --key 1.key --from 1/0 --to 2/7 --quantity 1 --isin "+apitest.Bond+" --ref "+ref+" --receipt "+ref+".json", "outcome settled", "")
	}
	change := func(amount uint64) {
		chain.StartChange(chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: amount}}}))
		for range 6 {
			chain.Step()
		}
	}
	transfer("old")
	expect("handovers", "still that of the genesis", "")
	change(2)
	transfer("new")
	expect("verify old.json new.json", "new.json: verified", "1 of 2 can't be relied on")
	short := must.Get(os.ReadFile("handovers.json"))
	change(3)
	transfer("newest")

	must.Succeed(t, os.WriteFile("handovers.json", short, 0o644))
	expect("verify new.json newest.json", "handovers.json is too short: it reaches only epoch 1. To extend it, run `tidewater handovers --genesis genesis.json", "1 of 2")
	must.Succeed(t, os.Remove("handovers.json"))
	expect("verify old.json new.json", "handovers.json is missing", "1 of 2")
	expect("handovers", "handovers.json reaches epoch 2", "")
	expect("verify old.json new.json newest.json", "newest.json: verified", "2 of 3 can't be relied on")
}
