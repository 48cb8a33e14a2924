package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/founding"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Rotation is a validator's amendment of its own keys and addresses, and who must send it.
type Rotation struct {
	Validator stake.Index
	Amendment *epoch.Amendment
	Sender    instruction.Signer
	// KeyFile has the new keys. It is empty if they stay as they are.
	KeyFile string
}

// Rotate signs a rotation for the validator whose keyring is at a path. Addresses that are left empty stay as they are.
// New keys are on disk in the keyring before any amendment names them, so a rotation can be interrupted at any point.
func Rotate(s *State, keyring string, newKeys bool, to epoch.Addresses) (*Rotation, error) {
	validator, present, err := identify(s.Base(), keyring)
	if err != nil {
		return nil, err
	}
	if s.Rotating(validator) {
		return nil, fmt.Errorf("an earlier rotation of validator %d is still under way", validator)
	}
	rotation := &Rotation{Validator: validator, Sender: instruction.Signer{Member: instruction.ValidatorSender(uint32(validator)), Secret: present.Network.Ed25519()}}
	next := present
	if newKeys {
		if next, rotation.KeyFile, err = config.AddValidatorKey(keyring, validator); err != nil {
			return nil, err
		}
	}
	public, from := founding.Validator("", 0, next), s.Base().Validators[validator].Addresses
	rotation.Amendment = s.New(&epoch.RotateKeys{
		Validator: validator, VoteKey: public.VoteKey, Proof: public.Proof, NetworkKey: public.NetworkKey,
		Addresses: epoch.Addresses{
			Peer: cmp.Or(to.Peer, from.Peer), API: cmp.Or(to.API, from.API), Region: cmp.Or(to.Region, from.Region), Ledger: cmp.Or(to.Ledger, from.Ledger),
		},
	})
	rotation.Amendment.SignAsValidator(s.Epoch.Chain, chain.BLS(), bls.NewSecretKey(present.Vote), bls.NewSecretKey(next.Vote), next.Network.Ed25519())
	return rotation, nil
}

// identify finds the key in a keyring that is in its own row of an epoch's table, and the validator that it belongs to.
func identify(table *epoch.Epoch, keyring string) (stake.Index, config.ValidatorKey, error) {
	keys, err := config.ReadKeyring(keyring)
	for _, key := range slices.Backward(keys) {
		public := bls.NewSecretKey(key.Vote).Public()
		index := slices.IndexFunc(table.Validators, func(v epoch.Validator) bool { return v.VoteKey == public })
		if index >= 0 && table.Owns(stake.Index(index), public, key.Purpose) {
			return stake.Index(index), key, nil
		}
	}
	return 0, config.ValidatorKey{}, cmp.Or(err, errors.New(keyring+": none of its keys is in the table"))
}

// Rotating reports whether a rotation of the validator is under way.
func (s *State) Rotating(validator stake.Index) bool {
	return slices.ContainsFunc(s.UnderWay(), func(amendment *epoch.Amendment) bool {
		keys, rotates := amendment.Terms.(*epoch.RotateKeys)
		return rotates && keys.Validator == validator
	})
}
