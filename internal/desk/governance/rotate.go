//go:build cgo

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
	// KeyFile has the new keys, if there are any.
	KeyFile string
	// UnderWay says that the ledger has accepted it already, so that it has no Sender.
	UnderWay bool
}

// ErrNothingNew means that a rotation would change nothing, and only use up one of the validator's tries.
var ErrNothingNew = errors.New("the table has those addresses already")

// Rotate signs a rotation for the validator whose keyring is at a path. Addresses that are left empty stay as they are.
// New keys are on disk in the keyring before any amendment names them, so a rotation can be interrupted at any point.
func Rotate(s *State, keyring string, newKeys bool, to epoch.Addresses) (*Rotation, error) {
	validator, present, err := identify(s.Base(), keyring)
	if err != nil {
		return nil, err
	}
	from := s.Base().Validators[validator].Addresses
	to = filledFrom(from, to)
	if earlier := s.rotationOf(validator); earlier != nil {
		return s.resume(earlier, keyring, newKeys, to)
	}
	if !newKeys && to == from {
		return nil, ErrNothingNew
	}
	rotation := &Rotation{Validator: validator, Sender: instruction.Signer{Member: instruction.ValidatorSender(uint32(validator)), Secret: present.Network.Ed25519()}}
	next := present
	if newKeys {
		if next, rotation.KeyFile, err = config.AddValidatorKey(keyring, validator); err != nil {
			return nil, err
		}
	}
	public := founding.Validator("", 0, next)
	rotation.Amendment = s.New(&epoch.RotateKeys{Validator: validator, VoteKey: public.VoteKey, Proof: public.Proof, NetworkKey: public.NetworkKey, Addresses: to})
	rotation.Amendment.SignAsValidator(s.Epoch.Chain, chain.BLS(), bls.NewSecretKey(present.Vote), bls.NewSecretKey(next.Vote), next.Network.Ed25519())
	return rotation, nil
}

func filledFrom(from, to epoch.Addresses) epoch.Addresses {
	return epoch.Addresses{Peer: cmp.Or(to.Peer, from.Peer), API: cmp.Or(to.API, from.API), Region: cmp.Or(to.Region, from.Region), Ledger: cmp.Or(to.Ledger, from.Ledger)}
}

// CheckNoReturn refuses addresses that the validator has had and replaced, since an old command that is run again would ask
// for just those. A validator has no refs to tell a repeat by. So to go back it names its last rotation, as after.
func CheckNoReturn(s *State, keyring string, to epoch.Addresses, after uint64) error {
	validator, _, err := identify(s.Base(), keyring)
	if err != nil {
		return err
	}
	present := s.Base().Validators[validator]
	if filledFrom(present.Addresses, to) == present.Addresses || after == present.Serial {
		return nil
	}
	for number := range s.Base().Number {
		table, has := s.history.Epoch(number)
		if !has || int(validator) >= len(table.Validators) {
			continue
		}
		if then := table.Validators[validator].Addresses; filledFrom(then, to) == then {
			return fmt.Errorf("nothing was sent: validator %d had those addresses in epoch %d, and has replaced them since. To go back to them, add --after %d", validator, number, present.Serial)
		}
	}
	return nil
}

// resume returns a rotation that is under way, if it does what is asked for now.
func (s *State) resume(earlier *epoch.Amendment, keyring string, newKeys bool, to epoch.Addresses) (*Rotation, error) {
	keys := earlier.Terms.(*epoch.RotateKeys)
	isInForce := slices.ContainsFunc(s.Epoch.Validators, func(v epoch.Validator) bool { return v.VoteKey == keys.VoteKey })
	switch files, err := config.KeyFiles(keyring); {
	case err != nil:
		return nil, err
	case files[keys.VoteKey] == "":
		return nil, fmt.Errorf("a rotation of validator %d has been accepted, but its keys are missing from %s and the files beside it. Restore them from a backup, or have the operators retract it", keys.Validator, keyring)
	case keys.Addresses != to || newKeys == isInForce:
		return nil, fmt.Errorf("another rotation of validator %d is still under way", keys.Validator)
	default:
		return &Rotation{Validator: keys.Validator, Amendment: earlier, KeyFile: files[keys.VoteKey], UnderWay: true}, nil
	}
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
