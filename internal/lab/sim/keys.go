package sim

import (
	"crypto/ed25519"
	"fmt"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/standin"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// operator alone approves changes of the table. It is member 1.
var operator = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// found writes a genesis for the setup, and returns its history and vote keys.
func found(setup setup, meter *standin.Meter) (*epoch.History, chain.Signers, error) {
	file := &genesis.File{
		Name: fmt.Sprint("seed ", setup.seed), Time: uint64(dawn.UnixMilli()), Parameters: setup.parameters,
		Members: []genesis.Member{{ID: 1, Key: genesis.Key(operator.Public().(ed25519.PublicKey))}},
		Roles:   genesis.Roles{Operators: []uint64{1}, OperatorThreshold: 1},
	}
	file.Parameters.CommitteeSeats = max(setup.parameters.CommitteeSeats, genesis.MinCommitteeSeats)
	signers, scheme := standin.Enrol(file, setup.stakes, setup.seed, setup.realKeys)
	history, err := epoch.NewHistory(file, meter.Scheme(scheme))
	if err != nil {
		return nil, nil, err
	}
	// No genesis may have committees so small that attackers capture them, but safety must not depend on that.
	history.First().Parameters, history.Latest().Parameters = setup.parameters, setup.parameters
	keys := chain.Signers{}
	for i, signer := range signers {
		keys[file.Validators[i].VoteKey] = signer
	}
	return history, keys, nil
}
