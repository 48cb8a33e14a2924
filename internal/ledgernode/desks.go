package ledgernode

import (
	"errors"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// ErrHalted means that the ledger node has halted, and takes no more work.
var ErrHalted = errors.New("this ledger node has halted")

// Replica returns the ledger, which is safe for concurrent use until Close.
func (n *Node) Replica() *replica.Replica { return n.replica }

// Store returns the store of that ledger.
func (n *Node) Store() *store.Store { return n.store }

// Evidence returns the proofs of broken signing rules that the validator keeps. It is safe for concurrent use.
func (n *Node) Evidence() []chain.Evidence { return *n.evidence.Load() }

// RollCall returns the last roll call that the validator reported.
func (n *Node) RollCall() link.RollCall { return n.rollCall }

// Submit is mempool.Pool.Submit.
func (n *Node) Submit(now time.Time, envelopes []*instruction.Envelope, replicated func()) error {
	if n.halted() {
		return ErrHalted
	}
	if n.standsBy() {
		return errStandsBy
	}
	defer n.settle(now)
	return n.pool.Submit(now, envelopes, replicated)
}

// Flooding is mempool.Pool.Flooding.
func (n *Node) Flooding(envelopes []instruction.Sealed) bool { return n.pool.Flooding(envelopes) }

// Room is mempool.Pool.Room.
func (n *Node) Room(member uint64, load int) bool { return n.pool.Room(member, load) }

// Rationed is mempool.Pool.Rationed.
func (n *Node) Rationed(member uint64, bodies [][]byte) (is bool, places []int) {
	return n.pool.Rationed(member, bodies)
}

// PoolStats is mempool.Pool.Stats.
func (n *Node) PoolStats() mempool.Stats { return n.pool.Stats() }
