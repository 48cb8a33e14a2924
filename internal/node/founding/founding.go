// Package founding turns what the founders of a network send each other, public
// keys and opening positions in CSV files, into a genesis file and an opening
// state. Nobody needs anyone else's secret.
package founding

import (
	"cmp"
	"crypto/ed25519"
	"io"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// Validator returns the public side of a validator's key.
func Validator(name string, stake uint64, key config.ValidatorKey) genesis.Validator {
	vote := bls.NewSecretKey(key.Vote)
	return genesis.Validator{Name: name, Stake: stake, VoteKey: vote.Public(), Proof: vote.Prove(), NetworkKey: public(key.Network)}
}

// Member returns the public side of a member's key.
func Member(name string, key config.MemberKey) genesis.Member {
	return genesis.Member{ID: key.Member, Name: name, Key: public(key.Signing)}
}

func public(seed config.Seed) genesis.Key {
	return genesis.Key(seed.Ed25519().Public().(ed25519.PublicKey))
}

// Write saves the opening state, puts that state's hash in the genesis file, and saves the genesis file too.
func Write(file *genesis.File, state Opening, genesisPath, openingPath string) error {
	if err := cmp.Or(file.Validate(), file.Parameters.ValidateForUse()); err != nil {
		return err
	}
	if err := durable.Replace(openingPath, func(opening io.Writer) (err error) {
		file.Opening, err = state.Encode(opening, file)
		return err
	}); err != nil {
		return err
	}
	return file.Save(genesisPath)
}
