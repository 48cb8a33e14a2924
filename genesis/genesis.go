// Package genesis reads and writes the file that founds a network. It holds
// only public information, and it is all that a desk needs to verify a receipt.
package genesis

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/strictjson"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// A Hash is a SHA-256 digest, hexadecimal in JSON.
type Hash = merkle.Hash

// A Key is an Ed25519 public key, hexadecimal in JSON.
type Key [ed25519.PublicKeySize]byte

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error { return wire.FromHex(k[:], text) }

// A Validator votes with the weight of its stake.
type Validator struct {
	Name string `json:"name"`
	// Stake is a string in JSON, since many readers round numbers to 53 bits.
	Stake      uint64        `json:"stake,string"`
	VoteKey    bls.PublicKey `json:"vote_key"`
	Proof      bls.Sum       `json:"proof_of_possession"`
	NetworkKey Key           `json:"network_key"`
}

// A Member is a broker or custodian that holds accounts.
type Member struct {
	ID   uint64 `json:"id"`
	Name string `json:"name"`
	Key  Key    `json:"key"`
	// BIC names the member in ISO 20022 messages. It is optional, and has eleven characters.
	BIC string `json:"bic,omitempty"`
	// Weight sets the member's share of a block when members want more than blocks hold. The default is 1, which is
	// also the weight of any member that is admitted later.
	Weight uint32 `json:"weight,omitempty"`
}

// MaxWeight bounds a member's weight.
const MaxWeight = 1000

// Roles name the members who may do more than transfer what they hold.
type Roles struct {
	// Issuers issue and redeem bonds.
	Issuers []uint64 `json:"issuers"`
	// CashAgents fund and withdraw cash.
	CashAgents []uint64 `json:"cash_agents"`
	// Operators admit and suspend members when OperatorThreshold of them sign.
	Operators         []uint64 `json:"operators"`
	OperatorThreshold uint32   `json:"operator_threshold"`
	// Supervisors read every member's books. They have no other role, and no accounts.
	Supervisors []uint64 `json:"supervisors,omitempty"`
	// RecoveryDelay is how long a member has to object before the operators can give it a new key, and the notice that
	// they must give of a supervisor. The default is a week.
	RecoveryDelay Milliseconds `json:"key_recovery_delay_ms,omitempty"`
}

// KeyRecoveryDelay is RecoveryDelay, or its default.
func (r Roles) KeyRecoveryDelay() time.Duration {
	return cmp.Or(r.RecoveryDelay.Duration(), 7*24*time.Hour)
}

// A File founds a network.
type File struct {
	Name string `json:"name"`
	// BIC is the depository's own, which is the place of settlement in ISO 20022 messages. It is optional.
	BIC string `json:"bic,omitempty"`
	// Time is when the chain starts, in milliseconds since 1970.
	Time       uint64      `json:"time_ms"`
	Parameters Parameters  `json:"parameters"`
	Validators []Validator `json:"validators"`
	Members    []Member    `json:"members"`
	Roles      Roles       `json:"roles"`
	Settlement Settlement  `json:"settlement,omitzero"`
	// Opening commits to the opening positions. They are a file of their own,
	// which desks don't need.
	Opening Hash `json:"opening"`
	// Predecessor is nil unless the chain continues another.
	Predecessor *Predecessor `json:"predecessor,omitempty"`
	Version     Version      `json:"protocol_version,omitzero"`
	// ApprovedRelays are the numbers of the only validators that may be relays, in rising order. If there are none, any may.
	ApprovedRelays []stake.Index `json:"approved_relays,omitempty"`

	// format1 is nil unless the file was read from that format.
	format1 *Format1Parameters
}

// Load reads and validates a genesis file.
func Load(path string) (*File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// Parse decodes and validates a genesis file.
func Parse(data []byte) (*File, error) {
	file := &File{Version: OldestVersion}
	if err := strictjson.Unmarshal(data, file); err != nil {
		if old := parseFormat1(data); old != nil {
			old.Version = OldestVersion
			return old, old.Validate()
		}
		return nil, fmt.Errorf("not a genesis file: %w", err)
	}
	// Cloning frees the decoder's spare capacity, which can be half as much again.
	file.Validators = slices.Clone(file.Validators)
	return file, cmp.Or(file.Validate(), file.Parameters.ValidateForUse())
}

// Save writes the file as indented JSON.
func (f *File) Save(path string) error {
	data, err := json.MarshalIndent(f, "", "  ")
	if err := cmp.Or(err, f.CheckFormat()); err != nil {
		return err
	}
	return durable.Publish(path, append(data, '\n'))
}

// Table returns the validators' stakes.
func (f *File) Table() (*stake.Table, error) {
	stakes := make([]uint64, len(f.Validators))
	for i, validator := range f.Validators {
		stakes[i] = validator.Stake
	}
	table, err := stake.NewTable(stakes)
	if err != nil {
		return nil, err
	} else if err := CheckApprovedRelays(f.ApprovedRelays, len(stakes)); err != nil {
		return nil, fmt.Errorf("approved_relays: %w", err)
	}
	return table.Approving(f.ApprovedRelays), nil
}

// Validate makes every check that is cheap, which leaves out VerifyProofs.
func (f *File) Validate() error {
	if f.Name == "" {
		return errors.New("name: missing")
	}
	if f.Time >= 1<<53 {
		return errors.New("time_ms: too far in the future")
	}
	table, err := f.Table()
	if err != nil {
		return fmt.Errorf("validators: %w", err)
	}
	return errors.Join(f.Parameters.Validate(), f.validateKeys(), f.validateMembers(), f.validateBICs(), f.Settlement.validate(),
		f.Predecessor.validate(len(f.Validators)), f.validateApprovedRelays(table))
}

func (f *File) validateKeys() error {
	voteKeys, networkKeys := make(map[bls.PublicKey]bool, len(f.Validators)+1), make(map[Key]bool, len(f.Validators)+1)
	voteKeys[bls.PublicKey{}], networkKeys[Key{}] = true, true
	for i, validator := range f.Validators {
		if voteKeys[validator.VoteKey] {
			return fmt.Errorf("validators[%d].vote_key: missing or used twice", i)
		}
		if networkKeys[validator.NetworkKey] {
			return fmt.Errorf("validators[%d].network_key: missing or used twice", i)
		}
		voteKeys[validator.VoteKey], networkKeys[validator.NetworkKey] = true, true
	}
	return nil
}

func (f *File) validateMembers() error {
	members := map[uint64]bool{}
	for i, member := range f.Members {
		if members[member.ID] {
			return fmt.Errorf("members[%d].id: %d is used twice", i, member.ID)
		}
		if instruction.IsPetitioner(member.ID) {
			return fmt.Errorf("members[%d].id: %d is kept for a validator", i, member.ID)
		}
		if member.Key == (Key{}) {
			return fmt.Errorf("members[%d].key: missing", i)
		}
		if member.Weight > MaxWeight {
			return fmt.Errorf("members[%d].weight: %d is over %d", i, member.Weight, MaxWeight)
		}
		members[member.ID] = true
	}
	roles := f.Roles
	if count := len(roles.Operators); int(roles.OperatorThreshold) > count || count > 0 && roles.OperatorThreshold == 0 {
		return fmt.Errorf("roles.operator_threshold: %d is not between 1 and the number of operators", roles.OperatorThreshold)
	}
	if roles.OperatorThreshold > instruction.MaxThreshold {
		return fmt.Errorf("roles.operator_threshold: at most %d operators can sign beside an issuer", instruction.MaxThreshold)
	}
	for _, supervisor := range roles.Supervisors {
		if slices.Contains(slices.Concat(roles.Issuers, roles.CashAgents, roles.Operators), supervisor) {
			return fmt.Errorf("roles.supervisors: member %d has another role", supervisor)
		}
		if f.Version.Number() < Version4 {
			return fmt.Errorf("roles.supervisors: needs protocol version %d", Version4)
		}
	}
	return errors.Join(
		validateRole("supervisors", roles.Supervisors, members),
		validateRole("issuers", roles.Issuers, members),
		validateRole("cash_agents", roles.CashAgents, members),
		validateRole("operators", roles.Operators, members))
}

func (f *File) validateBICs() error {
	used := map[string]bool{}
	for i, member := range f.Members {
		if err := instruction.CheckBIC(member.BIC); err != nil {
			return fmt.Errorf("members[%d].%w", i, err)
		}
		if member.BIC != "" && used[member.BIC] {
			return fmt.Errorf("members[%d].bic: %s is used twice", i, member.BIC)
		}
		used[member.BIC] = true
	}
	return instruction.CheckBIC(f.BIC)
}

func validateRole(role string, holders []uint64, members map[uint64]bool) error {
	named := map[uint64]bool{}
	for _, holder := range holders {
		if !members[holder] || named[holder] {
			return fmt.Errorf("roles.%s: %d is not a member, or is named twice", role, holder)
		}
		named[holder] = true
	}
	return nil
}

// VerifyProofs checks every validator's proof of possession. It takes about a
// millisecond a validator, so do it once, on accepting a genesis file.
func (f *File) VerifyProofs() error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, validator := range f.Validators {
		group.Go(func() error {
			if err := validator.VoteKey.VerifyProof(validator.Proof); err != nil {
				return fmt.Errorf("validators[%d].vote_key: %w", i, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// ChainID is the hash of everything in the file, however its JSON is laid out.
// Every signature covers it, so none is good on another chain.
func (f *File) ChainID() Hash {
	out := wire.AppendBytes(wire.AppendBytes([]byte("tidewater/genesis"), f.Name), f.BIC)
	out = binary.BigEndian.AppendUint64(out, f.Time)
	out, _ = binary.Append(out, binary.BigEndian, f.hashedParameters()) // Can't fail: every field has a fixed size.
	const usualValidatorSize = 200
	out = binary.AppendUvarint(slices.Grow(out, usualValidatorSize*len(f.Validators)), uint64(len(f.Validators)))
	for _, validator := range f.Validators {
		out = binary.BigEndian.AppendUint64(wire.AppendBytes(out, validator.Name), validator.Stake)
		out = append(append(append(out, validator.VoteKey[:]...), validator.Proof[:]...), validator.NetworkKey[:]...)
	}
	out = binary.AppendUvarint(out, uint64(len(f.Members)))
	for _, member := range f.Members {
		out = append(wire.AppendBytes(binary.BigEndian.AppendUint64(out, member.ID), member.Name), member.Key[:]...)
		out = wire.AppendBytes(out, member.BIC)
	}
	for _, holders := range [][]uint64{f.Roles.Issuers, f.Roles.CashAgents, f.Roles.Operators} {
		out = appendHolders(out, holders)
	}
	out = binary.BigEndian.AppendUint32(out, f.Roles.OperatorThreshold)
	out = f.Settlement.append(append(out, f.Opening[:]...))
	for _, member := range f.Members {
		if member.Weight > 0 {
			out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(out, member.ID), member.Weight)
		}
	}
	if f.Roles.RecoveryDelay > 0 {
		out = binary.BigEndian.AppendUint32(out, uint32(f.Roles.RecoveryDelay))
	}
	out = f.appendApprovedRelays(f.Version.append(f.Predecessor.append(out)))
	if len(f.Roles.Supervisors) > 0 {
		out = appendHolders(append(out, "tidewater/supervisors"...), f.Roles.Supervisors)
	}
	return sha256.Sum256(out)
}

func appendHolders(out []byte, holders []uint64) []byte {
	out = binary.AppendUvarint(out, uint64(len(holders)))
	for _, holder := range holders {
		out = binary.BigEndian.AppendUint64(out, holder)
	}
	return out
}
