package main

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

func TestStatusTakesNoUnknownFromANodeThatIsBehindWithoutKnowingIt(t *testing.T) {
	testkit.Slow(t)
	chain := apitest.Start(t, 2, func(file *genesis.File) { file.Time = uint64(time.Now().Add(-time.Minute).UnixMilli()) })
	chain.Lag = chain.Parameters.BlockInterval.Duration()
	chain.Step()
	chain.Step()
	chain.Lag = 0
	chain.Nodes[1].Fail(apitest.CutOff)
	expect := openDeskOn(t, chain)
	chain.Offer(chain.Transfer("A", 5).Encode())
	expect("status A --key 1.key --wait", "outcome settled", "")
	expect("status A --key 1.key --node "+chain.Nodes[1].Address, "", "the nodes are cut off")
	expect("status B --key 1.key --node "+chain.Nodes[0].Address, "status unknown", "")
}
