package chain

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// FirstVersion is the protocol version in which a new chain starts.
const FirstVersion = genesis.NewestVersion

// An Electorate names those who vote on a block: the table of one epoch, or, while the table changes, two epochs'
// tables jointly. The number never falls from a block to its child.
//
// An epoch has the number of the change that made it. A change that is withdrawn uses up its number, so that an
// Electorate's value never has two meanings.
type Electorate uint32

// MaxEpoch is the highest number that an electorate can name.
const MaxEpoch = 1<<31 - 1

// Alone names an epoch's own table. Epoch 0 is the genesis.
func Alone(epoch uint32) Electorate { return Electorate(2 * epoch) }

// Jointly names an epoch's table together with the one that it replaces.
func Jointly(epoch uint32) Electorate { return Electorate(2*epoch - 1) }

// IsJoint reports whether the electorate has two tables.
func (e Electorate) IsJoint() bool { return e%2 == 1 }

// Epoch returns the number of the electorate's epoch, or of the newer of its two.
func (e Electorate) Epoch() uint32 { return uint32(e/2 + e%2) }

func (e Electorate) String() string {
	if e.IsJoint() {
		return fmt.Sprintf("epoch %d jointly with the one before", e.Epoch())
	}
	return fmt.Sprintf("epoch %d", e.Epoch())
}

var (
	// ErrUnknownElectorate means that a handover or a change is needed which is not known here.
	ErrUnknownElectorate = errors.New("the table is not known")
	// ErrOutOfTerm means that a table signed for a height at which it had no say.
	ErrOutOfTerm = errors.New("the table was not in force")
)

// A Directory knows a chain's electorates. *epoch.History is the real one.
type Directory interface {
	// Network and Term fail with ErrUnknownElectorate or ErrOutOfTerm.
	Network(Electorate) (*Network, error)
	Term(Electorate) (Term, error)
	// Current returns the network of the latest table that a handover proves.
	Current() *Network
	// Joint returns the joint electorate of an encoded change to any known epoch, even if another change was done instead.
	Joint(change []byte) (*Network, error)
	// ResolvedTo returns the height up to which forks no longer raise the alarm.
	ResolvedTo() uint64
	// Cuts returns those of the known restarts, oldest first.
	Cuts() []Cut
}

// A Term bounds the heights and times of the blocks that an electorate can have voted on. Each end is the block of a
// handover. Those blocks are irrevocable, so a block of this electorate beyond them is forged, or on a fork that was
// abandoned.
type Term struct {
	// After is a height below all of the electorate's blocks.
	After uint64
	// Before is a height above all of the electorate's blocks, and Until a time that none of them is after. Both are
	// zero until the electorate retires.
	Before, Until uint64
}

// For returns the same chain as another electorate sees it.
func (n *Network) For(electorate Electorate) (*Network, error) {
	switch {
	case electorate == n.Electorate:
		return n, nil
	case n.Directory == nil:
		return nil, fmt.Errorf("%v: %w", electorate, ErrUnknownElectorate)
	}
	return n.Directory.Network(electorate)
}

// HasRetired reports whether a handover has left an electorate behind.
func (n *Network) HasRetired(electorate Electorate) bool {
	if n.Directory == nil {
		return false
	}
	term, err := n.Directory.Term(electorate)
	return term.Before > 0 || errors.Is(err, ErrOutOfTerm)
}

func (n *Network) verifyTerm(electorate Electorate, height, time uint64) error {
	if n.Directory == nil {
		_, err := n.For(electorate)
		return err
	}
	term, err := n.Directory.Term(electorate)
	switch {
	case err != nil:
		return err
	case term.After > 0 && height <= term.After:
		return fmt.Errorf("%v: %w yet at height %d", electorate, ErrOutOfTerm, height)
	case term.Before > 0 && (height >= term.Before || time > term.Until):
		return fmt.Errorf("%v: %w for the block of height %d, having retired at height %d", electorate, ErrOutOfTerm, height, term.Before)
	}
	return nil
}

// A Membership is the part of an epoch that is needed to check votes.
type Membership struct {
	Number     uint32
	ID         Hash
	Version    uint32
	Parameters genesis.Parameters
	Table      *stake.Table
	VoteKeys   []*bls.PublicKey // pointers into the epoch's table
	Scheme     Scheme
	// Upgrade is set if the change that made the epoch set the protocol version or the parameters. EarliestHeight is
	// then the lowest height at which the epoch's table may vote.
	Upgrade        bool
	EarliestHeight uint64
}

// Keys prepares the vote keys for use, as Scheme.Keys does.
func (m *Membership) Keys(second map[uint32]bls.PublicKey) (Keys, error) {
	keys := make([]bls.PublicKey, len(m.VoteKeys))
	for i, key := range m.VoteKeys {
		keys[i] = *key
	}
	return m.Scheme.Keys(keys, second)
}

// Alone returns the network of an epoch of the same chain.
func (n *Network) Alone(epoch *Membership) (*Network, error) {
	keys, err := epoch.Keys(nil)
	if err != nil {
		return nil, err
	}
	return n.seat(Alone(epoch.Number), epoch, epoch, epoch.Table, keys), nil
}

// Jointly returns the network in which this epoch and the next vote together.
//
// A validator whose key changes votes with the sum of its old and new keys, so a certificate is still one bitmap and
// one signature. Both keys have proofs of possession, so signing with the sum takes both secrets.
func (n *Network) Jointly(next *Network) (*Network, error) {
	old, second := n.next, map[uint32]bls.PublicKey{}
	for validator, key := range old.VoteKeys {
		if *key != *next.next.VoteKeys[validator] {
			second[uint32(validator)] = *key
		}
	}
	keys, err := next.next.Keys(second)
	if err != nil {
		return nil, err
	}
	joint := n.seat(Jointly(next.next.Number), old, next.next, stake.Joint(n.Table, next.Table), keys)
	joint.addRelays(next.relays)
	joint.ledgerShare.New, joint.nextRelays = next.ledgerShare.New, next.relaySet
	return joint, nil
}

// WillBeRelay reports whether a validator is a relay of the newer of a joint network's two tables.
func (n *Network) WillBeRelay(validator stake.Index) bool { return n.nextRelays.Has(validator) }

func (n *Network) seat(electorate Electorate, old, next *Membership, table *stake.Table, keys Keys) *Network {
	seated := &Network{
		ID: n.ID, Genesis: n.Genesis, Origin: n.Origin, Directory: n.Directory,
		Electorate: electorate, Epoch: next.ID, Version: old.Version, Parameters: old.Parameters,
		Table: table, Keys: keys, old: old, next: next,
	}
	seated.chooseRelays()
	return seated
}

// Within returns a copy of the network that has another directory, and shares all else.
func (n *Network) Within(directory Directory) *Network {
	copied := *n
	copied.Directory = directory
	return &copied
}
