package observer

import (
	"context"
	"sync"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/roster"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// maxOutstanding bounds the instructions that have no outcome yet. It is 40 s of the whole network's.
const maxOutstanding = 1 << 17

// A forwarder is an api.Pool that gets instructions into blocks as any desk would: through
// the client, with all its failover. Relays can't tell the two apart, and hold both to the same
// limits. The receipts that relays send back only end the client's efforts. Desks never see them.
type forwarder struct {
	client      *client.Client
	forwarding  sync.Mutex
	outstanding map[string]bool
}

func newForwarder(network *chain.Network, known *roster.Roster) (*forwarder, error) {
	options := client.Options{Genesis: network.Genesis}
	for index, validator := range known.Latest.Validators {
		if api := known.Addresses(stake.Index(index))[0].API; api != "" {
			options.Nodes = append(options.Nodes, client.Node{Address: api, Name: validator.Name})
		}
	}
	c, err := client.New(options)
	return &forwarder{client: c, outstanding: map[string]bool{}}, err
}

// Submit implements api.Pool. It calls replicated at once, since from here on it is the observer that
// finds out a bad relay, and not the desk.
func (f *forwarder) Submit(encoded [][]byte, replicated func()) error {
	fresh, room := f.enter(encoded)
	if !room {
		return mempool.ErrOverloaded
	}
	for _, one := range fresh {
		done := func(*receipt.Receipt, error) { f.leave(one) }
		var in instruction.Instruction
		if in.Parse([]byte(one)) != nil || f.client.SubmitForFirst(context.Background(), &in, done) != nil {
			f.leave(one) // It has passed the admission check, so the observer is stopping.
		}
	}
	if replicated != nil {
		replicated()
	}
	return nil
}

// enter returns the instructions that are not on their way already.
func (f *forwarder) enter(encoded [][]byte) (fresh []string, room bool) {
	f.forwarding.Lock()
	defer f.forwarding.Unlock()
	if len(f.outstanding)+len(encoded) > maxOutstanding {
		return nil, false
	}
	for _, data := range encoded {
		if one := string(data); !f.outstanding[one] {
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

// Flooding implements api.Pool. The API's own limit for one member is enough here.
func (f *forwarder) Flooding([][]byte) bool { return false }
