package sim

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/standin"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// found writes a genesis for the setup, and returns its network and vote keys.
func found(setup setup, meter *standin.Meter) (*chain.Network, []chain.Signer, error) {
	file := &genesis.File{Name: fmt.Sprint("seed ", setup.seed), Time: uint64(epoch.UnixMilli()), Parameters: setup.parameters}
	signers, keys, err := standin.Enrol(file, setup.stakes, setup.seed, setup.realKeys)
	if err != nil {
		return nil, nil, err
	}
	meter.Keys = keys
	network, err := chain.NewNetworkWithKeys(file, meter)
	return network, signers, err
}
