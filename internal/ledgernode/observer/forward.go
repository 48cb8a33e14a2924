package observer

import (
	"context"
	"crypto/sha256"
	"math"
	"sync"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// maxOutstanding bounds the instructions that have no outcome yet. It is ten seconds' worth at 50,000 a second.
const maxOutstanding = 1 << 19

// An instruction that is on its way takes outstandingMemory, with its share of the block that brings it back.
const outstandingMemory = 2 << 10

// A forwarder is an api.Pool that gets instructions into blocks as any desk would: through the client, with all its
// failover. Relays can't tell an observer from a desk, and hold both to the same limits. The receipts that relays send
// back serve only to stop the client from sending again. Desks get their receipts from the observer's own ledger.
type forwarder struct {
	client *client.Client
	// dispatchers has the observer's own key, with the permit that its streams last used.
	dispatchers atomic.Pointer[[]instruction.Signer]
	forwarding  sync.Mutex
	// outstanding has the hashes of the envelopes that are on their way, and count their instructions.
	outstanding map[chain.Hash]bool
	count       int
	// spareMemory is as in mempool.Config.
	spareMemory func() int
}

func newForwarder(history *epoch.History, confirmed []genesis.Hash, known *roster.Roster) (*forwarder, error) {
	options := client.Options{Genesis: history.First().Genesis, ConfirmedRestarts: confirmed}
	for index, validator := range known.Latest.Validators {
		if api := known.Addresses(stake.Index(index))[0].API; client.CheckValidatorAddress(api) == nil {
			options.Nodes = append(options.Nodes, client.Node{Address: api, Name: validator.Name})
		}
	}
	c, err := client.New(options)
	// With the observer's own handovers, no retired operator's keys can stop the client with a restart.
	for _, handover := range history.Handovers(0, math.MaxInt) {
		if err == nil {
			_ = c.Verifier().History().Recall(handover) // If a relay has been quicker with a rival, the client carries on as any desk would.
		}
	}
	return &forwarder{client: c, outstanding: map[chain.Hash]bool{}}, err
}

// Submit implements api.Pool. It calls replicated at once, since the desk need not try another node: if a relay fails,
// the observer's own client tries another.
func (f *forwarder) Submit(envelopes []*instruction.Envelope, replicated func()) error {
	fresh, room := f.enter(envelopes)
	if !room {
		return mempool.ErrOverloaded
	}
	var dispatchers []instruction.Signer
	if known := f.dispatchers.Load(); known != nil {
		dispatchers = *known
	}
	for _, e := range fresh {
		var answered atomic.Int64
		done := func(int, *receipt.Receipt, error) {
			if answered.Add(1) == int64(len(e.Bodies)) {
				f.leave(e)
			}
		}
		if f.client.Forward(context.Background(), e, done, dispatchers...) != nil {
			f.leave(e) // It fails only when stopping.
		}
	}
	if replicated != nil {
		replicated()
	}
	return nil
}

// enter marks envelopes as outstanding, and returns those that were not outstanding already. If there is no room,
// it marks none.
func (f *forwarder) enter(envelopes []*instruction.Envelope) (fresh []*instruction.Envelope, room bool) {
	f.forwarding.Lock()
	defer f.forwarding.Unlock()
	if f.count >= maxOutstanding || f.spareMemory != nil && f.count > max(f.spareMemory()/outstandingMemory, 0) {
		return nil, false
	}
	for _, e := range envelopes {
		if hash := sha256.Sum256(e.Contents); !f.outstanding[hash] {
			f.outstanding[hash], f.count, fresh = true, f.count+len(e.Bodies), append(fresh, e)
		}
	}
	return fresh, true
}

func (f *forwarder) leave(e *instruction.Envelope) {
	f.forwarding.Lock()
	defer f.forwarding.Unlock()
	delete(f.outstanding, sha256.Sum256(e.Contents))
	f.count -= len(e.Bodies)
}

// Flooding implements api.Pool. It never turns instructions away, since the API's own limit for each member is enough
// here.
func (f *forwarder) Flooding([]instruction.Sealed) bool { return false }

// Room implements api.Pool.
func (f *forwarder) Room(uint64, int) bool { return true }
