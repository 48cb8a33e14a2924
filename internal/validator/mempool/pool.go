package mempool

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

const (
	// maxJobs bounds each lane's queue.
	maxJobs = 1024
	// maxWorkers bounds the cores that signature checks can take.
	maxWorkers = 8
)

// ErrOverloaded means that the node can't take more instructions for now,
// because too many are waiting or because the chain has stalled.
var ErrOverloaded = errors.New("too many instructions are waiting for a block")

// Transport is the part of *peer.Transport that a pool uses.
type Transport interface {
	Send(to stake.Index, channel peer.Channel, payload []byte) bool
	Handle(channel peer.Channel, handler func(from stake.Index, payload []byte))
	OnLink(observer func(peer stake.Index, up bool))
	Ban(peer stake.Index, reason string)
}

// Verifier is the part of *instruction.Verifier that a pool uses.
type Verifier interface {
	VerifyAll(encoded [][]byte) error
	VerifyEach(encoded [][]byte) []error
}

// Store is the part of *store.Store that a pool uses.
type Store interface {
	PutBatch(digest chain.Hash, data []byte) error
	Batch(digest chain.Hash) ([]byte, error)
	// PendingBatches are those that no block up to Height names.
	PendingBatches() []chain.Hash
	Height() uint64
}

// Config is what a pool is made from.
type Config struct {
	Network   *chain.Network
	Self      stake.Index
	Transport Transport
	Verifier  Verifier
	Store     Store
	Logger    *slog.Logger // optional
}

// Stats is a pool's state, for metrics.
type Stats struct {
	// PendingBatches are held and not yet final.
	PendingBatches int
	// Outstanding counts the items that entered here and are not yet final.
	Outstanding int
	// Wanted counts the batches being fetched.
	Wanted int
	// Subscribers counts the leaves that this relay feeds.
	Subscribers int
	// ReceivedBytes counts all the batches that have arrived since the start,
	// and DuplicateBytes those that were here already.
	ReceivedBytes, DuplicateBytes uint64
}

// Pool is a validator's batches and its part in spreading them. It is safe for
// concurrent use, and no method waits for a signature check or the network.
type Pool struct {
	lanes   [laneCount]chan job
	changed chan struct{}

	mutex sync.Mutex
	state *state
	timer *time.Timer
	armed time.Time // when the timer fires; zero if it won't
}

// New loads the batches that the store kept, and takes over the transport's
// Batch channel. It must be called before the transport runs.
func New(config Config) (*Pool, error) {
	if !config.Network.Table.Has(config.Self) {
		return nil, fmt.Errorf("there is no validator %d", config.Self)
	}
	p := &Pool{changed: make(chan struct{}, 1), timer: time.NewTimer(0)}
	for lane := range p.lanes {
		p.lanes[lane] = make(chan job, maxJobs)
	}
	p.state = newState(config, p.start, time.Now())
	config.Transport.Handle(peer.Batch, func(from stake.Index, payload []byte) {
		m, err := decodeMessage(payload)
		if err != nil {
			config.Transport.Ban(from, err.Error())
			return
		}
		p.do(func(s *state) { s.receive(from, m) })
	})
	config.Transport.OnLink(func(peer stake.Index, up bool) {
		p.do(func(s *state) { s.linkChanged(peer, up) })
	})
	return p, nil
}

// Run does the pool's timed and slow work until ctx ends. It returns nil: a
// failing disk is for the store to report.
func (p *Pool) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range min(runtime.GOMAXPROCS(0), maxWorkers) {
		workers.Go(func() { p.work(ctx, urgent) })
	}
	workers.Go(func() { p.work(ctx, background) })
	for {
		select {
		case <-p.timer.C:
			p.do(func(s *state) {
				p.armed = time.Time{}
				s.tick()
			})
		case <-ctx.Done():
			return nil
		}
	}
}

// Submit takes instructions that have passed the door's checks, all or none,
// and sees them into a final block. It keeps the slices. If batched is not
// nil, it is called once, when other validators hold them all, and must not block.
func (p *Pool) Submit(encoded [][]byte, batched func()) (err error) {
	for _, item := range encoded {
		if len(item) <= minItemSize || len(item) > instruction.MaxSize {
			return instruction.ErrMalformed
		}
	}
	p.do(func(s *state) { err = s.submit(encoded, batched) })
	return err
}

// Flooding reports whether Submit would turn these away because too many of one
// sender's wait here already. They need not have been checked.
func (p *Pool) Flooding(encoded [][]byte) (flooding bool) {
	p.do(func(s *state) { flooding = slices.ContainsFunc(encoded, s.lineIsFull) })
	return flooding
}

// Vouches says of each instruction whether its signatures have been checked here.
func (p *Pool) Vouches(encoded [][]byte) []bool {
	vouched := make([]bool, len(encoded))
	p.do(func(s *state) {
		for i, item := range encoded {
			vouched[i] = s.vouches(item)
		}
	})
	return vouched
}

// Announce sees a nonce into a final block.
func (p *Pool) Announce(nonce Nonce) {
	p.do(func(s *state) { s.announce(nonce) })
}

// OfferNonce hands a nonce to a relay, once. It is for a validator that has no
// pool yet, and which should still Announce the nonce when it has.
func OfferNonce(transport Transport, relay stake.Index, nonce Nonce) {
	transport.Send(relay, peer.Batch, message{kind: kindOffer, items: [][]byte{nonceItem(nonce)}}.encode())
}

// Withdraw stops offering a nonce that has been seen in a block by other means.
func (p *Pool) Withdraw(nonce Nonce) {
	p.do(func(s *state) {
		if own := s.entry.outstanding[s.key(nonceItem(nonce))]; own != nil {
			s.forget(own)
		}
	})
}

// SetUplinks tells a leaf which relays it has links to. With none it takes no feed.
func (p *Pool) SetUplinks(uplinks []stake.Index) {
	p.do(func(s *state) { s.setUplinks(uplinks) })
}

// SetNextOpening tells a batcher when the next proposer will choose its batches.
func (p *Pool) SetNextOpening(at time.Time, proposer stake.Index) {
	p.do(func(s *state) { s.setNextOpening(at, proposer) })
}

// SetProposing tells a leaf whether it will propose soon, and so should check
// signatures as relays always do, except in the batches that are ordered already.
func (p *Pool) SetProposing(proposing bool, ordered map[chain.Hash]bool) {
	p.do(func(s *state) { s.setProposing(proposing, ordered) })
}

// SetBehind says whether this validator is catching up, and so should take no
// batches that it would only fetch again, and no work for others.
func (p *Pool) SetBehind(behind bool) {
	p.do(func(s *state) {
		s.behind = behind
		s.chooseFeed()
	})
}

// Holds judges a block's contents, and keeps the batches it has from expiring.
func (p *Pool) Holds(digests []chain.Hash) (holding chain.Holding) {
	p.do(func(s *state) { holding = s.holds(digests) })
	return holding
}

// Changed receives a value when Holds has said Missing and may now say otherwise.
func (p *Pool) Changed() <-chan struct{} { return p.changed }

// Fetch gets those of a block's batches that are missing, from the validator
// who showed the block or from others, until the chain has moved well on.
func (p *Pool) Fetch(digests []chain.Hash, from stake.Index) {
	p.do(func(s *state) { s.fetch(digests, from) })
}

// FetchRatified is Fetch for a block that a quorum has ratified.
func (p *Pool) FetchRatified(digests []chain.Hash) {
	p.do(func(s *state) { s.fetchRatified(digests) })
}

// Select returns the batches to propose, oldest first. Those of the ancestors
// that are not yet final must be excluded.
func (p *Pool) Select(exclude map[chain.Hash]bool) (digests []chain.Hash) {
	p.do(func(s *state) { digests = s.selectBatches(exclude) })
	return digests
}

// Censors reports whether a candidate has room, yet leaves out most of what
// this validator has held since before the given time.
func (p *Pool) Censors(named []chain.Hash, exclude map[chain.Hash]bool, heldBefore time.Time) (censors bool) {
	p.do(func(s *state) { censors = s.censors(named, exclude, heldBefore) })
	return censors
}

// Get returns a batch, or nil if it is not here. It reads the disk only for
// one that has been final for some heights.
func (p *Pool) Get(digest chain.Hash) (batch *Batch) {
	p.do(func(s *state) {
		if h := s.shelf.held[digest]; h != nil {
			batch = h.Batch
		}
	})
	if batch == nil {
		batch = load(p.state.Store, digest).batch
	}
	return batch
}

// Ages says for how long the instructions in these batches have been held here.
func (p *Pool) Ages(digests []chain.Hash) (oldest, mean time.Duration) {
	p.do(func(s *state) { oldest, mean = s.ages(digests) })
	return oldest, mean
}

// Retire tells the pool of a final block. It must be called for every height
// in order, except those skipped by importing a checkpoint.
func (p *Pool) Retire(height uint64, digests []chain.Hash) {
	p.do(func(s *state) { s.retire(height, digests) })
}

// Stats returns the current counts.
func (p *Pool) Stats() (stats Stats) {
	p.do(func(s *state) { stats = s.stats() })
	return stats
}

// do runs one step of the state, then carries out what that asked for.
func (p *Pool) do(step func(*state)) {
	p.mutex.Lock()
	s := p.state
	s.now = time.Now()
	step(s)
	if s.alarm != p.armed && !s.alarm.IsZero() {
		p.armed = s.alarm
		p.timer.Reset(time.Until(s.alarm))
	}
	changed, callbacks := s.changed, s.callbacks
	s.changed, s.callbacks = false, nil
	p.mutex.Unlock()

	if changed {
		select {
		case p.changed <- struct{}{}:
		default:
		}
	}
	for _, callback := range callbacks {
		callback()
	}
}

func (p *Pool) start(lane lane, j job) bool {
	select {
	case p.lanes[lane] <- j:
		return true
	default:
		return false
	}
}

func (p *Pool) work(ctx context.Context, lane lane) {
	for {
		select {
		case j := <-p.lanes[lane]:
			finish := j()
			p.do(func(*state) { finish() })
		case <-ctx.Done():
			return
		}
	}
}
