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
	file.Parameters.CommitteeSeats = max(setup.parameters.CommitteeSeats, genesis.MinCommitteeSeats)
	signers, keys, err := standin.Enrol(file, setup.stakes, setup.seed, setup.realKeys)
	if err != nil {
		return nil, nil, err
	}
	meter.Keys = keys
	network, err := chain.NewNetworkWithKeys(file, meter)
	if err != nil {
		return nil, nil, err
	}
	// No genesis may have committees so small that attackers capture them, but safety must not depend on that.
	network.Parameters.CommitteeSeats = setup.parameters.CommitteeSeats
	return network, signers, nil
}
