package observer

import (
	"context"
	"sync"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// maxOutstanding bounds the instructions that have no outcome yet. It is about 40 s of the whole network's traffic, at
// 3,000 transfers a second.
const maxOutstanding = 1 << 17

// A forwarder is an api.Pool that gets instructions into blocks as any desk would: through the client, with all its
// failover. Relays can't tell an observer from a desk, and hold both to the same limits. The receipts that relays send
// back serve only to stop the client from sending again. Desks get their receipts from the observer's own ledger.
type forwarder struct {
	client      *client.Client
	forwarding  sync.Mutex
	outstanding map[string]bool
}

func newForwarder(network *chain.Network, known *roster.Roster) (*forwarder, error) {
	options := client.Options{Genesis: network.Genesis}
	for index, validator := range known.Latest.Validators {
		if api := known.Addresses(stake.Index(index))[0].API; client.CheckValidatorAddress(api) == nil {
			options.Nodes = append(options.Nodes, client.Node{Address: api, Name: validator.Name})
		}
	}
	c, err := client.New(options)
	return &forwarder{client: c, outstanding: map[string]bool{}}, err
}

// Submit implements api.Pool. It calls replicated at once, since the desk need not try another node: if a relay fails,
// the observer's own client tries another.
func (f *forwarder) Submit(envelopes []*instruction.Envelope, replicated func()) error {
	fresh, room := f.enter(envelopes)
	if !room {
		return mempool.ErrOverloaded
	}
	for _, one := range fresh {
		done := func(*receipt.Receipt, error) { f.leave(one) }
		var in instruction.Instruction
		if in.Parse([]byte(one)) != nil || f.client.SubmitForFirst(context.Background(), &in, done) != nil {
			f.leave(one) // The instruction passed the admission check, so this fails only when stopping.
		}
	}
	if replicated != nil {
		replicated()
	}
	return nil
}

// enter marks instructions as outstanding, and returns those that were not outstanding already. If there is no room for
// them all, it marks none.
func (f *forwarder) enter(envelopes []*instruction.Envelope) (fresh []string, room bool) {
	f.forwarding.Lock()
	defer f.forwarding.Unlock()
	if len(f.outstanding)+len(envelopes) > maxOutstanding {
		return nil, false
	}
	for _, e := range envelopes {
		if one := string(e.Encode()); !f.outstanding[one] {
			f.outstanding[one], fresh = true, append(fresh, one)
		}
	}
	return fresh, true
}

func (f *forwarder) leave(one string) {
	f.forwarding.Lock()
	defer f.forwarding.Unlock()
	delete(f.outstanding, one)
}

// Flooding implements api.Pool. It never turns instructions away, since the API's own limit for each member is enough
// here.
func (f *forwarder) Flooding([]instruction.Sealed) bool { return false }
