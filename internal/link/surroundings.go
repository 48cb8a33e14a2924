package link

import (
	"crypto/ed25519"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// These notices tell a ledger node about its surroundings, which it can't see for itself. No vote depends on them.

// Table says who the validators are, and which of them this one is. It is the first notice on a link, and comes again
// whenever any of its contents change.
type Table struct {
	Self stake.Index
	// Key is the network key that the validator shows now. Its ledger node shows the same key, to its own peers and to
	// desks.
	Key ed25519.PrivateKey
	// Founders are the addresses of the validators in the genesis, or nil if the ledger node has been told them
	// already.
	Founders []epoch.Addresses
	// Handovers are those that the link has not carried yet. The validator has checked them.
	Handovers []*epoch.Handover
	// Outgoing is set while the previous stake table still matters, which is until the latest table has made a block
	// final by itself.
	Outgoing bool
	// Proposed is the change that is under way, if there is one.
	Proposed *epoch.Change
	// Follows, unless it is empty, has the ledger node stand by, and is the address of the validator's active one, or NotListening.
	Follows string
}

// NotListening stands for the address of an active ledger node that has yet to open its ledger.
const NotListening = "-"

// Standing is the validator's view of itself and the chain.
type Standing struct {
	Condition condition.Condition
	// Reason says in words why all is not well, or is empty.
	Reason string
	// Connected is set once a peer has told the validator how far the chain is.
	Connected, Voting bool
	// Final is the highest height that the validator knows to be final. It never falls while the validator runs.
	Final uint64
	// NonceAt is the height of a block that was ratified after the validator started, or 0.
	NonceAt uint64
	// Electorate is the table, or the two tables, that vote now.
	Electorate chain.Electorate
	// Present is the stake that answered the last roll call. Ready is the stake, in the proposed table, that has said
	// that it is ready for the change.
	Present, Ready uint64
	// LowOnStake is set if the last roll call found under 80% of stake present.
	LowOnStake bool
}

// Opening says when the next block of transfers opens, and who is likely to propose it.
type Opening struct {
	At       time.Time
	Proposer stake.Index
}

// A Correction says between which times the true time is, as it is sent. It is repeated for as long as a poll shows that
// the validator's clock is wrong. The zero value withdraws it.
type Correction struct{ Earliest, Latest time.Time }

// IsZero reports whether the ledger node should go by its own clock.
func (c Correction) IsZero() bool { return c.Latest.IsZero() }

// Attested says that this very block has an attestation.
type Attested struct{ Header chain.Header }

// RollCall lists the validators that are known to have voted at a height.
type RollCall struct {
	Height  uint64
	Present stake.Set
}

// Caught is the proof that a validator broke a signing rule. It replaces any earlier proof against the same validator.
type Caught struct{ Proof chain.Evidence }

func (Table) notice()      {}
func (Standing) notice()   {}
func (Opening) notice()    {}
func (Correction) notice() {}
func (Attested) notice()   {}
func (RollCall) notice()   {}
func (Caught) notice()     {}
