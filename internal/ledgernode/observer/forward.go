package observer

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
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
	// newest has, for each instruction that is awaited, the envelope with its newest copy.
	newest map[copyKey]*passage
	// spareMemory is as in mempool.Config.
	spareMemory func() int
}

// A passage is an envelope on its way. A desk that gets no answer signs its instructions anew and sends them again, so a stall
// would leave one envelope for each try. A passage therefore ends once each of its instructions has an answer or a newer copy.
type passage struct {
	*instruction.Envelope
	hash chain.Hash
	keys []copyKey
	// awaited counts the instructions whose newest copy it has.
	awaited int
	ctx     context.Context
	cancel  context.CancelFunc
}

// A copyKey is the same for the copies of an instruction that have the same terms and signers.
type copyKey [16]byte

func newForwarder(history *epoch.History, confirmed []genesis.Hash, known *roster.Roster, standbys map[stake.Index]string) (*forwarder, error) {
	options := client.Options{Genesis: history.First().Genesis, ConfirmedRestarts: confirmed}
	for index, validator := range known.Latest.Validators {
		if api := known.Addresses(stake.Index(index))[0].API; client.CheckValidatorAddress(api) == nil {
			options.Nodes = append(options.Nodes, client.Node{Address: api, Standby: standbys[stake.Index(index)], Name: validator.Name})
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
	for _, p := range fresh {
		done := func(index int, _ *receipt.Receipt, _ error) { f.leave(p, p.keys[index:index+1]) }
		if f.client.Forward(p.ctx, p.Envelope, done, dispatchers...) != nil {
			f.leave(p, p.keys) // It fails only when stopping, or if the passage has ended.
		}
	}
	if replicated != nil {
		replicated()
	}
	return nil
}

// enter marks envelopes as outstanding, and returns those that were not outstanding already. If there is no room,
// it marks none.
func (f *forwarder) enter(envelopes []*instruction.Envelope) (fresh []*passage, room bool) {
	f.forwarding.Lock()
	defer f.forwarding.Unlock()
	if f.count >= maxOutstanding || f.spareMemory != nil && f.count > max(f.spareMemory()/outstandingMemory, 0) {
		return nil, false
	}
	for _, e := range envelopes {
		if hash := sha256.Sum256(e.Contents); !f.outstanding[hash] {
			f.outstanding[hash], f.count, fresh = true, f.count+len(e.Bodies), append(fresh, f.begin(e, hash))
		}
	}
	return fresh, true
}

// begin makes an envelope's copies the newest. One that was signed before the newest takes nothing's place.
func (f *forwarder) begin(e *instruction.Envelope, hash chain.Hash) *passage {
	p := &passage{Envelope: e, hash: hash, keys: make([]copyKey, len(e.Bodies)), awaited: len(e.Bodies)}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	if f.newest == nil {
		f.newest = map[copyKey]*passage{}
	}
	var in instruction.Instruction
	var named []byte
	for i, body := range e.Bodies {
		hasRef := in.ParseBody(body) == nil && in.Ref != ""
		named = in.AppendTerms(named[:0])
		for _, signature := range in.Signatures {
			named = binary.AppendUvarint(binary.AppendUvarint(named, signature.Member), signature.KeyVersion)
		}
		key := keyOf(named)
		if older := f.newest[key]; !hasRef || older == p || older != nil && older.SignedAt > e.SignedAt {
			key = keyOf(binary.AppendUvarint(hash[:], uint64(i)))
		} else if older != nil {
			f.release(older, key)
		}
		f.newest[key], p.keys[i] = p, key
	}
	return p
}

func keyOf(data []byte) copyKey {
	hash := sha256.Sum256(data)
	return copyKey(hash[:])
}

// leave stops waiting for some of a passage's instructions.
func (f *forwarder) leave(p *passage, keys []copyKey) {
	f.forwarding.Lock()
	defer f.forwarding.Unlock()
	for _, key := range keys {
		if f.newest[key] == p {
			f.release(p, key)
		}
	}
}

func (f *forwarder) release(p *passage, key copyKey) {
	delete(f.newest, key)
	if p.awaited--; p.awaited == 0 {
		delete(f.outstanding, p.hash)
		f.count -= len(p.Bodies)
		p.cancel()
	}
}

// Flooding implements api.Pool. It never turns instructions away, since the API's own limit for each member is enough
// here.
func (f *forwarder) Flooding([]instruction.Sealed) bool { return false }

// Rationed implements api.Pool.
func (f *forwarder) Rationed(uint64, [][]byte) (is bool, places []int) { return false, nil }

// Room implements api.Pool.
func (f *forwarder) Room(uint64, int) bool { return true }
