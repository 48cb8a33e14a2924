// Package rotor is a rival to package batch, built to be measured against it:
// contents are erasure-coded and sent by their proposer, as in Solana's Rotor.
//
// An instruction goes only to the next few proposers. The first of them streams
// what it gets in slices, each coded into one shred for each relay, and every
// relay passes its shred to every validator. Any half of the shreds rebuilds the
// slice, and whoever still lacks one fetches it. A slice is encoded as a batch,
// so blocks, the store and catching up are unchanged.
//
// Where there was a choice, it favours the rival. A later proposer starts to
// stream as soon as those before it seem to have failed, and a block may name
// the slices of a proposer that has. Shreds carry no signature or Merkle path:
// a lying relay can force everyone to fetch, but can't change a slice.
package rotor

import (
	"context"
	"hash/maphash"
	"runtime"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/batch"
	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/peer"
	"github.com/tidewater-clearing/tidewater/internal/stake"
)

const (
	// maxJobs bounds the slices that wait to be rebuilt and checked.
	maxJobs = 256
	// maxWorkers bounds the cores that they can take.
	maxWorkers = 8
)

// Pool does what batch.Pool does for a node. It is safe for concurrent use.
type Pool struct {
	batch.Config
	// opening returns the next height to be decided, and when it opens.
	opening func() (uint64, time.Time)
	code    *code
	seed    maphash.Seed
	jobs    chan func()
	changed chan struct{}

	offerAlarm, cutAlarm, resendAlarm, repairAlarm alarm
	// cutting is taken before mutex, so that a proposal waits for a cut under way.
	cutting sync.Mutex

	mutex      sync.Mutex
	entry      entry
	offered    map[key]offered
	assemblies map[chain.Hash]*assembly
	shelf      shelf
	wants      map[chain.Hash]*want
	stats      batch.Stats
}

// New loads the slices that the store kept, and takes over the transport's Batch channel.
func New(config batch.Config, opening func() (height uint64, at time.Time)) (*Pool, error) {
	code, err := newCode(config.Network.Relays())
	if err != nil {
		return nil, err
	}
	p := &Pool{
		Config: config, opening: opening, code: code, seed: maphash.MakeSeed(),
		jobs: make(chan func(), maxJobs), changed: make(chan struct{}, 1),
		offerAlarm: newAlarm(), cutAlarm: newAlarm(), resendAlarm: newAlarm(), repairAlarm: newAlarm(),
		entry: newEntry(), offered: map[key]offered{}, assemblies: map[chain.Hash]*assembly{},
		shelf: newShelf(config.Store.Height()), wants: map[chain.Hash]*want{},
	}
	for _, digest := range config.Store.PendingBatches() {
		if contents := p.load(digest); contents != nil {
			p.name(p.shelve(contents, false))
		}
	}
	config.Transport.Handle(peer.Batch, p.receive)
	config.Transport.OnLink(func(other stake.Index, up bool) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.entry.down[other] = !up
	})
	return p, nil
}

// Run does the pool's timed and slow work until ctx ends.
func (p *Pool) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range min(runtime.GOMAXPROCS(0), maxWorkers) {
		workers.Go(func() { each(ctx, p.jobs, func(job func()) { job() }) })
	}
	workers.Go(func() { each(ctx, p.cutAlarm.timer.C, func(time.Time) { p.stream() }) })
	for alarm, step := range map[*alarm]func(){&p.offerAlarm: p.offer, &p.resendAlarm: p.resend, &p.repairAlarm: p.repair} {
		workers.Go(func() {
			each(ctx, alarm.timer.C, func(time.Time) {
				p.mutex.Lock()
				defer p.mutex.Unlock()
				alarm.at = time.Time{}
				step()
			})
		})
	}
	return nil
}

func each[T any](ctx context.Context, values <-chan T, do func(T)) {
	for {
		select {
		case value := <-values:
			do(value)
		case <-ctx.Done():
			return
		}
	}
}

func (p *Pool) receive(from stake.Index, payload []byte) {
	m, err := decode(payload)
	if err != nil {
		p.Transport.Ban(from, err.Error())
		return
	}
	if m.kind == kindWant {
		p.serve(from, m.digest)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch m.kind {
	case kindForward:
		p.forward(m.items)
	case kindOffer:
		p.takeOffer(m.number, m.items)
	case kindSeed:
		p.relayShred(m)
	case kindShred:
		p.takeShred(from, m)
	case kindSlice:
		p.takeRepair(m)
	}
}

func (p *Pool) send(to stake.Index, payload []byte) { p.Transport.Send(to, peer.Batch, payload) }

// Changed receives a value when Holds has said Missing and may now say otherwise.
func (p *Pool) Changed() <-chan struct{} { return p.changed }

// SetNextOpening is of no use here: the pool needs the height too, and asks for both.
func (p *Pool) SetNextOpening(time.Time, stake.Index) {}

// SetProposing is of no use here: a proposer checks what it cuts.
func (p *Pool) SetProposing(bool) {}

// Ages is not measured here.
func (p *Pool) Ages([]chain.Hash) (oldest, mean time.Duration) { return 0, 0 }

// Stats returns the current counts.
func (p *Pool) Stats() batch.Stats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stats := p.stats
	stats.PendingBatches, stats.Outstanding, stats.Wanted = len(p.shelf.pending), len(p.entry.outstanding), len(p.wants)
	return stats
}

// A key stands for an item's exact bytes.
type key uint64

func (p *Pool) key(item []byte) key { return key(maphash.Bytes(p.seed, item)) }

// An alarm rings at the earliest time that it has been set for.
type alarm struct {
	timer *time.Timer
	at    time.Time
}

func newAlarm() alarm { return alarm{timer: time.NewTimer(0)} }

func (a *alarm) set(at time.Time) {
	if a.at.IsZero() || at.Before(a.at) {
		a.at = at
		a.timer.Reset(time.Until(at))
	}
}
