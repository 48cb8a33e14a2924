// Package epoch defines how a chain's validators, operators, parameters and version change.
//
// An Epoch is all of those at one time, and epoch 0 is the genesis. A Change makes the next epoch. A change is a list
// of amendments, each of which carries the signatures that authorise it, so that a leaf can check the change without a
// ledger. While a change runs, both epochs' tables vote. The seal that they make together is the Handover, which proves
// the new epoch to anyone who knows the old epoch. A History is the chain of handovers from the genesis, and says which
// table an electorate's name stands for.
//
// docs/specification/receipts.md describes the same bytes in prose.
package epoch

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Hash is a SHA-256 digest.
type Hash = chain.Hash

// An Epoch is everything that consensus and a verifier need to know. It is never modified.
type Epoch struct {
	Chain Hash
	// Number and ID are the number and hash of the change that made this epoch. For epoch 0 they are 0 and the chain's
	// ID.
	Number uint32
	ID     Hash
	// Upgrade is set if that change set the protocol version or the parameters. EarliestHeight is then the lowest
	// height at which the new table may vote.
	Upgrade        bool
	EarliestHeight uint64
	// Restarted is the number of the last epoch that a restart made, or 0.
	Restarted uint32
	// Restarts counts the chain's restarts. CommonHeight is the last height that none of them has cast doubt on.
	Restarts, CommonHeight uint64

	Version    uint32
	Parameters genesis.Parameters
	// Validators keep their indexes for ever: a newcomer is appended, and a validator that retires stays in the list
	// with no stake.
	Validators []Validator
	Operators  []Operator
	// Threshold is how many operators must approve an amendment. Serial is that of the operators' last amendment other
	// than an Upgrade.
	Threshold uint32
	Serial    uint64
	// UpgradeSerial is the serial of the last Upgrade. Upgrades have their own sequence because one may wait for days,
	// while later amendments change stakes and raise Serial.
	UpgradeSerial uint64
	// CarriedSerial is the operators' last serial in the handovers that a restart has carried, if Serial had to stay below it.
	// The table has all stakes and relays up to it already.
	CarriedSerial uint64
	Builds        Builds
	// ApprovedRelays are the only validators that may be relays, in rising order. If there are none, any may.
	ApprovedRelays []stake.Index
	// Inherited are the amendments that were waiting when the chain was migrated: see isInherited.
	Inherited []genesis.Bytes
}

// A Validator is a row of an epoch's table.
type Validator struct {
	*Identity
	Stake uint64
	// Serial is that of the validator's last RotateKeys.
	Serial uint64
	// Convicted is set once evidence has cost the validator its stake. It can never be given stake again.
	Convicted bool
}

// An Identity is the large part of a row, which seldom changes. Epochs share an Identity's memory, so it is replaced
// and never modified.
type Identity struct {
	Name       string
	Addresses  Addresses
	VoteKey    bls.PublicKey
	NetworkKey genesis.Key
	// FormerKeys are the validator's last few vote keys before VoteKey, oldest first. KeySince is the first epoch that
	// has VoteKey.
	FormerKeys []FormerKey
	KeySince   uint32
}

// MaxFormerKeys is how many replaced vote keys a row keeps. Evidence that is signed with a replaced key convicts for a
// day, and the ledger lets a validator replace its key fewer times than this in a day.
const MaxFormerKeys = 12

// A FormerKey is a vote key that has been replaced.
type FormerKey struct {
	Key bls.PublicKey
	// ReplacedIn is the first epoch in which this was no longer the validator's key.
	ReplacedIn uint32
}

// Addresses say where a validator is. The genesis has none: those come from a file beside it.
type Addresses struct {
	// Peer is for other validators and API for desks. Each is a host and a port, or empty.
	Peer, API string
	Region    string
	// Ledger is where other ledger nodes dial this validator's ledger node, if it has one. If it is empty, the address
	// is worked out from Peer.
	Ledger string
}

// An Operator is a member who has a say in amendments. The key with which it approves amendments starts as its key in
// the genesis. That key is kept here, apart from the ledger's keys of members, so that a leaf, which has no ledger,
// knows it.
type Operator struct {
	Member uint64
	Key    genesis.Key
	// Serial is that of the last amendment that set this operator's key.
	Serial uint64
}

// First returns epoch 0 of a valid genesis file.
func First(file *genesis.File) *Epoch {
	id := file.ChainID()
	first := &Epoch{Chain: id, ID: id, Version: file.Version.Number(), Parameters: file.Parameters, Threshold: file.Roles.OperatorThreshold}
	first.Validators = make([]Validator, len(file.Validators))
	for i, v := range file.Validators {
		first.Validators[i] = Validator{Identity: &Identity{Name: v.Name, VoteKey: v.VoteKey, NetworkKey: v.NetworkKey}, Stake: v.Stake}
	}
	for _, operator := range file.Roles.Operators {
		member := file.Members[slices.IndexFunc(file.Members, func(m genesis.Member) bool { return m.ID == operator })]
		first.Operators = append(first.Operators, Operator{Member: operator, Key: genesis.Key(member.Key)})
	}
	first.ApprovedRelays = file.ApprovedRelays
	first.inherit(file.Predecessor)
	return first
}

// Table returns the validators' stakes. It copies them, so it is too dear to call for every message.
func (e *Epoch) Table() *stake.Table {
	table, _ := stake.NewTable(e.stakes()) // Can't fail: no epoch is made or read without this check.
	return table.Approving(e.ApprovedRelays)
}

func (e *Epoch) stakes() []uint64 {
	stakes := make([]uint64, len(e.Validators))
	for i := range e.Validators {
		stakes[i] = e.Validators[i].Stake
	}
	return stakes
}

// Operator finds a member among the operators.
func (e *Epoch) Operator(member uint64) (Operator, bool) {
	if i := e.operatorIndex(member); i >= 0 {
		return e.Operators[i], true
	}
	return Operator{}, false
}

// OperatorMembers returns the operators' numbers as members.
func (e *Epoch) OperatorMembers() (members []uint64) {
	for _, operator := range e.Operators {
		members = append(members, operator.Member)
	}
	return members
}

func (e *Epoch) operatorIndex(member uint64) int {
	return slices.IndexFunc(e.Operators, func(operator Operator) bool { return operator.Member == member })
}

func (e *Epoch) membership(scheme chain.Scheme) *chain.Membership {
	keys := make([]*bls.PublicKey, len(e.Validators))
	for i := range e.Validators {
		keys[i] = &e.Validators[i].VoteKey
	}
	return &chain.Membership{
		Number: e.Number, ID: e.ID, Version: e.Version, Parameters: e.Parameters, Table: e.Table(),
		VoteKeys: keys, Scheme: scheme, Upgrade: e.Upgrade, EarliestHeight: e.EarliestHeight,
	}
}

// Append appends the epoch's encoding, which is for a ledger's snapshot.
func (e *Epoch) Append(out []byte) []byte {
	out = append(binary.BigEndian.AppendUint32(append(out, e.Chain[:]...), e.Number), e.ID[:]...)
	out = binary.BigEndian.AppendUint64(e.appendFlags(out), e.EarliestHeight)
	out = appendParameters(binary.BigEndian.AppendUint32(out, e.Version), e.Parameters)
	out = appendList(out, e.Validators, (*Validator).append)
	out = appendList(out, e.Operators, func(operator *Operator, out []byte) []byte {
		return binary.BigEndian.AppendUint64(operator.appendKey(out), operator.Serial)
	})
	out = appendList(out, e.Inherited, func(amendment *genesis.Bytes, out []byte) []byte { return wire.AppendBytes(out, []byte(*amendment)) })
	out = binary.BigEndian.AppendUint32(out, e.Threshold)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out, e.Serial), e.UpgradeSerial)
}

// These marks go before the flag Upgrade, in falling order, each with what later versions have added. So an epoch that has none
// of that has the same bytes in every version.
const (
	restartedMark = 2
	buildsMark    = 3
	relaysMark    = 4
	carriedMark   = 5
)

func (e *Epoch) appendFlags(out []byte) []byte {
	if e.CarriedSerial > 0 {
		out = binary.BigEndian.AppendUint64(append(out, carriedMark), e.CarriedSerial)
	}
	if len(e.ApprovedRelays) > 0 {
		out = (&SetRelays{Approved: e.ApprovedRelays}).append(append(out, relaysMark))
	}
	if e.Builds.AreListed() {
		out = e.Builds.append(append(out, buildsMark))
	}
	if e.Restarted > 0 {
		out = binary.BigEndian.AppendUint32(append(out, restartedMark), e.Restarted)
		out = wire.AppendUvarints(out, e.Restarts, e.CommonHeight)
	}
	return wire.AppendBool(out, e.Upgrade)
}

func readFlags(r *wire.Reader) (e Epoch) {
	flag := r.Byte()
	if flag == carriedMark {
		if e.CarriedSerial, flag = r.Uint64(), r.Byte(); e.CarriedSerial == 0 {
			r.Fail("no serial is carried")
		}
	}
	if flag == relaysMark {
		if e.ApprovedRelays, flag = readList(r, stake.MaxValidators, readIndex), r.Byte(); len(e.ApprovedRelays) == 0 {
			r.Fail("no relay is approved")
		}
	}
	if flag == buildsMark {
		e.Builds, flag = readBuilds(r), r.Byte()
	}
	if flag == restartedMark {
		e.Restarted, e.Restarts, e.CommonHeight, flag = r.Uint32(), r.Uvarint(), r.Uvarint(), r.Byte()
	}
	if e.Upgrade = flag == 1; flag > 1 {
		r.Fail("bad flag")
	}
	return e
}

// Read reads what Epoch.Append wrote. It doesn't check that this is an epoch of the chain: the caller must know that.
func Read(r *wire.Reader) *Epoch {
	chainID, number, id := chain.ReadHash(r), r.Uint32(), chain.ReadHash(r)
	flags := readFlags(r)
	e := &Epoch{
		Chain: chainID, Number: number, ID: id, Restarted: flags.Restarted, Restarts: flags.Restarts, CommonHeight: flags.CommonHeight,
		CarriedSerial: flags.CarriedSerial, Builds: flags.Builds, ApprovedRelays: flags.ApprovedRelays, Upgrade: flags.Upgrade, EarliestHeight: r.Uint64(),
		Version: r.Uint32(), Parameters: readParameters(r), Validators: readList(r, stake.MaxValidators, readValidator),
		Operators: readList(r, math.MaxInt, func(r *wire.Reader) Operator {
			operator := readOperatorKey(r)
			operator.Serial = r.Uint64()
			return operator
		}),
		Inherited: readList(r, math.MaxInt, func(r *wire.Reader) genesis.Bytes { return slices.Clone(r.Bytes(MaxAmendmentSize)) }),
		Threshold: r.Uint32(), Serial: r.Uint64(), UpgradeSerial: r.Uint64(),
	}
	if err := cmp.Or(e.Parameters.Validate(), genesis.CheckApprovedRelays(e.ApprovedRelays, len(e.Validators)), e.checkRelaysCanCheck(e.stakes())); err != nil {
		r.Fail(err.Error())
	} else if slices.ContainsFunc(e.Builds.Canaries, func(canary stake.Index) bool { return int(canary) >= len(e.Validators) }) {
		r.Fail("a canary is no validator")
	}
	return e
}

func (v *Validator) append(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(wire.AppendBytes(out, v.Name), v.Stake)
	out = v.Addresses.append(append(append(out, v.VoteKey[:]...), v.NetworkKey[:]...))
	out = appendList(out, v.FormerKeys, func(former *FormerKey, out []byte) []byte {
		return binary.BigEndian.AppendUint32(append(out, former.Key[:]...), former.ReplacedIn)
	})
	out = binary.BigEndian.AppendUint32(out, v.KeySince)
	return wire.AppendBool(binary.BigEndian.AppendUint64(out, v.Serial), v.Convicted)
}

func readValidator(r *wire.Reader) Validator {
	v := Validator{Identity: &Identity{Name: string(r.Bytes(math.MaxInt))}, Stake: r.Uint64()}
	r.Fill(v.VoteKey[:])
	r.Fill(v.NetworkKey[:])
	v.Addresses = readAddresses(r)
	v.FormerKeys = readList(r, MaxFormerKeys, func(r *wire.Reader) (former FormerKey) {
		r.Fill(former.Key[:])
		former.ReplacedIn = r.Uint32()
		return former
	})
	v.KeySince, v.Serial, v.Convicted = r.Uint32(), r.Uint64(), r.Bool()
	return v
}
