package node

import (
	"path/filepath"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAfterAMigrationTheListOfAddressesStillHasOnlyTheFounders(t *testing.T) {
	file := *chaintest.New(t, []uint64{1, 1}).Genesis
	file.Predecessor = &genesis.Predecessor{Founders: 1}
	f := front{network: must.Get(chain.NewNetwork(&file, nil))}
	f.Home.Paths.Addresses = filepath.Join(t.TempDir(), "addresses.csv")
	must.Succeed(t, config.WriteAddresses(f.Home.Paths.Addresses, []config.Address{{Peer: "north.example:7400", API: "https://north.example:7401"}}))
	if founders, _, err := f.readFounders(); err != nil || len(founders) != 1 {
		t.Errorf("got %v, %v", founders, err)
	}
}
