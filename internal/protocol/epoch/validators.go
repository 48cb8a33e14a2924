package epoch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// SetStakes adds validators and sets stakes, all at once or not at all.
type SetStakes struct {
	byOperators
	// Newcomers are appended to the table in this order.
	Newcomers []Newcomer
	Stakes    []Stake
}

// A Newcomer is a validator that joins.
type Newcomer struct {
	Name       string
	Stake      uint64
	VoteKey    bls.PublicKey
	Proof      bls.Sum
	NetworkKey genesis.Key
	Addresses  Addresses
}

// A Stake is a validator's new stake. Zero retires it.
type Stake struct {
	Validator stake.Index
	Amount    uint64
}

func (*SetStakes) kind() byte { return kindSetStakes }

func (s *SetStakes) apply(next *Epoch, serial uint64) error {
	if len(s.Newcomers)+len(s.Stakes) == 0 {
		return fmt.Errorf("%w: it names no validator", ErrInvalid)
	}
	amended := Epoch{Validators: slices.Clone(next.Validators)}
	if err := amended.setStakes(s.Stakes); err != nil {
		return err
	}
	for _, n := range s.Newcomers {
		identity := &Identity{Name: n.Name, VoteKey: n.VoteKey, NetworkKey: n.NetworkKey, Addresses: n.Addresses, KeySince: next.Number}
		row := Validator{Identity: identity, Stake: n.Stake}
		if err := amended.checkRow(&row, len(amended.Validators)); err != nil {
			return err
		}
		amended.Validators = append(amended.Validators, row)
	}
	if err := next.checkRelaysKeepPromises(amended.stakes()); err != nil {
		return err
	}
	next.Validators, next.Serial = amended.Validators, serial
	return nil
}

func (e *Epoch) setStakes(stakes []Stake) error {
	var named stake.Set
	for _, set := range stakes {
		row, err := e.row(set.Validator)
		switch {
		case err != nil:
			return err
		case named.Has(set.Validator):
			return fmt.Errorf("%w: validator %d is named twice", ErrInvalid, set.Validator)
		case row.Convicted && set.Amount > 0:
			return fmt.Errorf("%w: validator %d was convicted, and can return only as a newcomer with new keys", ErrInvalid, set.Validator)
		}
		named.Add(set.Validator)
		row.Stake = set.Amount
	}
	return nil
}

func checkStakes(stakes []uint64) error {
	_, err := stake.NewTable(stakes)
	if err == nil || errors.Is(err, ErrEmptyTable) || errors.Is(err, ErrOverflow) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrInvalid, err)
}

func (e *Epoch) row(validator stake.Index) (*Validator, error) {
	if uint64(validator) >= uint64(len(e.Validators)) {
		return nil, fmt.Errorf("%w: there is no validator %d", ErrInvalid, validator)
	}
	return &e.Validators[validator], nil
}

// checkRow checks a row that is to go at an index of the table: that its keys are usable and nobody else's, and that
// its texts are printable. A vote key that was replaced can't be used again, since evidence signed with it still
// convicts the validator that had it.
func (e *Epoch) checkRow(row *Validator, index int) error {
	if row.VoteKey == (bls.PublicKey{}) {
		return fmt.Errorf("%w: validator %d has no vote key", ErrInvalid, index)
	}
	for i := range e.Validators {
		other := &e.Validators[i]
		if other.Had(row.VoteKey) || i != index && (row.VoteKey == other.VoteKey || row.NetworkKey == other.NetworkKey) {
			return fmt.Errorf("%w: validator %d is given one that validator %d has or had", ErrKeyUsed, index, i)
		}
	}
	if slices.ContainsFunc(row.Addresses.parts(), func(part string) bool { return !isPrintable(part) }) ||
		index == len(e.Validators) && !isPrintable(row.Name) {
		return fmt.Errorf("%w: the name or an address of validator %d is not printable text", ErrInvalid, index)
	}
	if index < len(e.Validators) && row.NetworkKey == e.Validators[index].NetworkKey {
		return nil
	}
	return checkEd25519(row.NetworkKey, fmt.Sprintf("the network key of validator %d", index))
}

// Had reports whether a vote key is among the validator's FormerKeys.
func (v *Validator) Had(key bls.PublicKey) bool {
	return slices.ContainsFunc(v.FormerKeys, func(former FormerKey) bool { return former.Key == key })
}

// A Purpose says which row of the table a vote key was drawn for, and is kept with its secret. Whoever steals a key that
// has never been used can put it in a row of their own, so the table alone doesn't show whose it is.
type Purpose struct {
	// Replaces is false for a validator's first key, which is drawn before it has a row.
	Replaces  bool
	Validator stake.Index
}

// Replacing returns the purpose of a validator's later keys.
func Replacing(validator stake.Index) Purpose { return Purpose{true, validator} }

// Owns reports whether a row has or had a vote key, and is the row that the key was drawn for. A first key is for the
// row that began with it.
func (e *Epoch) Owns(validator stake.Index, key bls.PublicKey, purpose Purpose) bool {
	row, err := e.row(validator)
	switch {
	case err != nil:
		return false
	case purpose.Replaces:
		return purpose.Validator == validator && (row.VoteKey == key || row.Had(key))
	case len(row.FormerKeys) == 0:
		return row.VoteKey == key
	}
	return len(row.FormerKeys) < MaxFormerKeys && row.FormerKeys[0].Key == key
}

// isPrintable keeps what goes into logs and onto terminals free of control characters.
func isPrintable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

func (s *SetStakes) append(out []byte) []byte {
	out = appendList(out, s.Newcomers, func(n *Newcomer, out []byte) []byte {
		out = binary.AppendUvarint(wire.AppendBytes(out, n.Name), n.Stake)
		return n.Addresses.append(slices.Concat(out, n.VoteKey[:], n.Proof[:], n.NetworkKey[:]))
	})
	return appendStakes(out, s.Stakes)
}

func appendStakes(out []byte, stakes []Stake) []byte {
	return appendList(out, stakes, func(set *Stake, out []byte) []byte {
		return binary.AppendUvarint(binary.AppendUvarint(out, uint64(set.Validator)), set.Amount)
	})
}

func readSetStakes(r *wire.Reader) Terms {
	newcomers := readList(r, stake.MaxValidators, func(r *wire.Reader) Newcomer {
		n := Newcomer{Name: readText(r), Stake: r.Uvarint()}
		n.VoteKey, n.Proof, n.NetworkKey = readKeys(r)
		n.Addresses = readAddresses(r)
		return n
	})
	return &SetStakes{Newcomers: newcomers, Stakes: readStakes(r)}
}

func readStakes(r *wire.Reader) []Stake {
	return readList(r, stake.MaxValidators, func(r *wire.Reader) Stake { return Stake{readIndex(r), r.Uvarint()} })
}

func readKeys(r *wire.Reader) (voteKey bls.PublicKey, proof bls.Sum, networkKey genesis.Key) {
	r.Fill(voteKey[:])
	r.Fill(proof[:])
	r.Fill(networkKey[:])
	return voteKey, proof, networkKey
}

func readIndex(r *wire.Reader) stake.Index {
	index := r.Uvarint()
	if index >= stake.MaxValidators {
		r.Fail("no validator has such an index")
	}
	return stake.Index(index)
}

// RotateKeys is a validator's own amendment: it replaces its keys and addresses. Any of them may stay as it was.
type RotateKeys struct {
	Validator  stake.Index
	VoteKey    bls.PublicKey
	Proof      bls.Sum
	NetworkKey genesis.Key
	Addresses  Addresses
}

func (*RotateKeys) kind() byte { return kindRotateKeys }

// authorise checks the signatures of a RotateKeys. The validator must sign with its present vote key, and its present
// network key is not enough. The network key is used on every connection, and whoever steals only that must not be able
// to replace the vote key, which controls the stake.
//
// The new keys must sign too. A proof of possession can be copied, so validator A could otherwise claim keys that
// validator B is about to use, or used last. That would void B's amendment, and B's node, on finding its keys in A's
// row, would take itself for A.
func (k *RotateKeys) authorise(d *Draft, amendment *Amendment) error {
	present := &d.next.Validators[k.Validator]
	if !d.scheme.Verify(amendment.message(d.next.Chain), amendment.Consent, present.VoteKey, k.VoteKey) {
		return fmt.Errorf("%w: validator %d has not signed with both its present vote key and the new one", ErrTooFewSignatures, k.Validator)
	}
	if len(amendment.Approvals) == 0 && k.NetworkKey == present.NetworkKey {
		return nil
	}
	if amendment.verifyApprovals(d.next.Chain, []Operator{{Member: uint64(k.Validator), Key: k.NetworkKey}}, 1) != nil {
		return fmt.Errorf("%w for the network key of validator %d", ErrNoProof, k.Validator)
	}
	return nil
}

func (k *RotateKeys) apply(next *Epoch, serial uint64) error {
	present := &next.Validators[k.Validator]
	if present.Convicted {
		return fmt.Errorf("%w: validator %d was convicted", ErrInvalid, k.Validator)
	}
	row := *present
	row.Identity = new(*present.Identity)
	// Keep the old key as a former key, unless this same change brought it in, in which case it has signed no vote.
	if k.VoteKey != row.VoteKey && row.KeySince != next.Number {
		kept := row.FormerKeys[max(0, len(row.FormerKeys)+1-MaxFormerKeys):]
		row.FormerKeys, row.KeySince = append(slices.Clip(kept), FormerKey{row.VoteKey, next.Number}), next.Number
	}
	row.VoteKey, row.NetworkKey, row.Addresses, row.Serial = k.VoteKey, k.NetworkKey, k.Addresses, serial
	if err := next.checkRow(&row, int(k.Validator)); err != nil {
		return err
	}
	*present = row
	return nil
}

func (k *RotateKeys) append(out []byte) []byte {
	out = binary.AppendUvarint(out, uint64(k.Validator))
	return k.Addresses.append(slices.Concat(out, k.VoteKey[:], k.Proof[:], k.NetworkKey[:]))
}

func readRotateKeys(r *wire.Reader) Terms {
	k := &RotateKeys{Validator: readIndex(r)}
	k.VoteKey, k.Proof, k.NetworkKey = readKeys(r)
	k.Addresses = readAddresses(r)
	return k
}
