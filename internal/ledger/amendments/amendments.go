// Package amendments is the ledger's rules for changes to the validators, the operators and the protocol: which
// amendments it accepts, and how it makes changes of those that wait. docs/specification/governance.md states the rules. Package epoch
// has the checks that every validator repeats without a ledger.
package amendments

import (
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// Members is what the rules need to know of the ledger's members, as they are at each call.
type Members interface {
	IsOperator(id uint64) bool
	IsPresentKey(id uint64, key genesis.Key) bool
	IsSuspended(id uint64) bool
	IsNamedSupervisor(id uint64) bool
	// DueKey returns the key of a member's notice, if that has run out.
	DueKey(id uint64, now int64) (genesis.Key, bool)
}

// New returns the state at the start of a chain. Only a chain that continues another has amendments waiting.
func New(first *epoch.Epoch, waiting ...*epoch.Amendment) *Pending {
	a := &Pending{Succession: &Succession{Epoch: first}, waiting: waiting}
	// Whose turn it was is not known. The operators' amendments go first, since a new operator's key voids its approvals.
	if len(waiting) > 0 && first.Version > genesis.OldestVersion {
		a.track = ownTrack
	}
	return a
}

// A Block applies the rules to one block. Call FollowHeader first, and ProposeChange last.
type Block struct {
	// Pending starts as the parent's state. The first change replaces it with a copy.
	Pending *Pending
	Members Members
	Scheme  chain.Scheme
	Height  uint64
	// Time is in Unix milliseconds.
	Time int64
	// PossibleLossAt is as epoch.History.PossibleLossAt. A relay's admission leaves it out, and so that refusal to the ledger.
	PossibleLossAt int64

	copied bool
	// checks counts the amendments that the block has checked in full, against ChecksPerBlock. anyonesChecks does the
	// same against AnyonesChecksPerBlock.
	checks, anyonesChecks int
}

// Serials returns the serial that each authority's next amendment must name as the one before it.
func (a *Pending) Serials() epoch.Serials {
	last := epoch.Serials{Table: a.lastSerial(tableTrack), Upgrade: a.lastSerial(upgradeTrack), Rotations: map[uint32]uint64{}}
	for validator, serial := range a.lastRotation {
		last.Rotations[uint32(validator)] = uint64(serial)
	}
	return last
}

// Waiting returns the amendments that have been accepted and have not started, in order. It must not be changed.
func (a *Pending) Waiting() []*epoch.Amendment { return a.waiting }
