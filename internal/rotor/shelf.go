package rotor

import (
	"crypto/sha256"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/batch"
	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/stake"
)

const (
	// A slice is kept for so many final heights: after it came, after a block
	// named it, and after it became final.
	pendingHeights = 8
	namedHeights   = 64
	finalHeights   = 2
	// maxPending bounds the slices that are held though no block names them.
	maxPending = 2048
	// maxWants bounds the slices being fetched, and maxBad those remembered as bad.
	maxWants = 8192
	maxBad   = 4096
	// repairAfter is how long shreds get to arrive, and then each peer to answer.
	repairAfter = 250 * time.Millisecond
)

// slice is one that this validator holds.
type slice struct {
	*batch.Batch
	keys      []key
	since     time.Time
	keepUntil uint64
	// shared says that some other validator is known to have it.
	shared, final bool
}

type shelf struct {
	height  uint64
	held    map[chain.Hash]*slice
	pending []*slice // held and not final, oldest first
	index   map[key]*slice
	// retired gives the heights of the final slices of the last namedHeights.
	retired       map[chain.Hash]uint64
	checking, bad map[chain.Hash]bool
	// awaited says that Holds has answered Missing since the last change.
	awaited bool
}

func newShelf(height uint64) shelf {
	return shelf{
		height: height, held: map[chain.Hash]*slice{}, index: map[key]*slice{},
		retired: map[chain.Hash]uint64{}, checking: map[chain.Hash]bool{}, bad: map[chain.Hash]bool{},
	}
}

// want is a slice that a block names.
type want struct {
	ask       stake.Index
	at        time.Time
	keepUntil uint64
}

// admit has a worker make a slice, check it if this is a relay, and store it.
func (p *Pool) admit(digest chain.Hash, data func() []byte) {
	sh := &p.shelf
	if sh.checking[digest] || sh.bad[digest] || sh.held[digest] != nil || len(sh.pending) >= maxPending && p.wants[digest] == nil {
		return
	}
	select {
	case p.jobs <- func() { p.check(digest, data()) }:
		sh.checking[digest] = true
	default: // It will be fetched.
	}
}

func (p *Pool) check(digest chain.Hash, data []byte) {
	contents, fault := batch.Decode(data)
	if fault == nil && p.Network.IsRelay(p.Self) {
		fault = p.Verifier.VerifyAll(contents.Instructions)
	}
	stored := fault == nil && p.Store.PutBatch(digest, data) == nil
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sh := &p.shelf
	delete(sh.checking, digest)
	switch {
	case stored:
		p.shelve(contents, true)
	case data != nil && fault != nil && !errors.Is(fault, instruction.ErrUnknownKey):
		if len(sh.bad) >= maxBad {
			clear(sh.bad)
		}
		sh.bad[digest] = true
		delete(p.wants, digest)
	}
	if sh.awaited {
		sh.awaited = false
		select {
		case p.changed <- struct{}{}:
		default:
		}
	}
}

func (p *Pool) shelve(contents *batch.Batch, shared bool) *slice {
	sh := &p.shelf
	s := &slice{Batch: contents, since: time.Now(), keepUntil: sh.height + pendingHeights, shared: shared, final: sh.retired[contents.Digest] > 0}
	s.keys = make([]key, 0, len(s.Instructions)+len(s.Nonces))
	for _, item := range s.Instructions {
		s.keys = append(s.keys, p.key(item))
	}
	for _, nonce := range s.Nonces {
		s.keys = append(s.keys, p.key(nonceItem(nonce)))
	}
	for _, k := range s.keys {
		sh.index[k] = s
		delete(p.offered, k)
	}
	if sh.held[s.Digest] = s; !s.final {
		sh.pending = append(sh.pending, s)
	}
	delete(p.wants, s.Digest)
	p.review(s)
	return s
}

func (p *Pool) name(s *slice) {
	if !s.final {
		s.keepUntil = p.shelf.height + namedHeights
	}
}

// Holds judges a block's contents, and keeps the slices it has from expiring.
func (p *Pool) Holds(digests []chain.Hash) batch.Holding {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	verdict, size, seen := batch.Held, 0, map[chain.Hash]bool{}
	for _, digest := range digests {
		if seen[digest] || p.shelf.bad[digest] {
			return batch.Invalid
		}
		seen[digest] = true
		if s := p.shelf.held[digest]; s != nil {
			p.name(s)
			size += len(s.Data)
		} else {
			verdict, p.shelf.awaited = batch.Missing, true
		}
	}
	if limits := p.Network.Parameters; size > int(limits.MaxBlockBytes) || len(digests) > int(limits.MaxBlockBatches) {
		return batch.Invalid
	}
	return verdict
}

// Censors reports whether a candidate is empty though a slice has long been held.
func (p *Pool) Censors(named []chain.Hash, exclude map[chain.Hash]bool, heldBefore time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(named) == 0 && slices.ContainsFunc(p.shelf.pending, func(s *slice) bool {
		return !exclude[s.Digest] && s.since.Before(heldBefore)
	})
}

// Get returns a slice, or nil if it is not here.
func (p *Pool) Get(digest chain.Hash) *batch.Batch {
	p.mutex.Lock()
	s := p.shelf.held[digest]
	p.mutex.Unlock()
	if s != nil {
		return s.Batch
	}
	return p.load(digest)
}

func (p *Pool) load(digest chain.Hash) *batch.Batch {
	if data, err := p.Store.Batch(digest); err == nil {
		if contents, err := batch.Decode(data); err == nil && contents.Digest == digest {
			return contents
		}
	}
	return nil
}

// Retire tells the pool of a final block.
func (p *Pool) Retire(height uint64, digests []chain.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sh := &p.shelf
	sh.height = max(sh.height, height)
	for _, digest := range digests {
		sh.retired[digest] = height
		delete(p.wants, digest)
		if s := sh.held[digest]; s != nil {
			s.final, s.shared, s.keepUntil = true, true, height+finalHeights
			p.review(s)
		}
	}
	for _, s := range sh.held {
		if s.keepUntil <= height {
			p.discard(s)
		}
	}
	sh.pending = slices.DeleteFunc(sh.pending, func(s *slice) bool { return s.final || s.keepUntil <= height })
	maps.DeleteFunc(sh.retired, func(_ chain.Hash, at uint64) bool { return at+namedHeights <= height })
	maps.DeleteFunc(p.wants, func(_ chain.Hash, w *want) bool { return w.keepUntil <= height })
}

func (p *Pool) discard(gone *slice) {
	delete(p.shelf.held, gone.Digest)
	for _, k := range gone.keys {
		if p.shelf.index[k] == gone {
			delete(p.shelf.index, k)
		}
		if s := p.entry.outstanding[k]; s != nil && s.slice == gone {
			s.slice = nil
		}
	}
}

// Fetch gets the slices that shreds don't soon bring: from the validator who
// showed the block, then from relays.
func (p *Pool) Fetch(digests []chain.Hash, from stake.Index) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	at := time.Now().Add(repairAfter)
	for _, digest := range digests {
		if p.shelf.held[digest] == nil && !p.shelf.bad[digest] && p.wants[digest] == nil && len(p.wants) < maxWants {
			p.wants[digest] = &want{ask: from, at: at, keepUntil: p.shelf.height + pendingHeights}
			p.repairAlarm.set(at)
		}
	}
}

func (p *Pool) repair() {
	now, relays := time.Now(), p.Network.Relays()
	for digest, w := range p.wants {
		if !w.at.After(now) {
			if w.ask != p.Self && p.Network.Table.Has(w.ask) && !p.shelf.checking[digest] {
				p.send(w.ask, message{kind: kindWant, digest: digest}.encode())
			}
			w.ask, w.at = relays[rand.IntN(len(relays))], now.Add(repairAfter)
		}
		p.repairAlarm.set(w.at)
	}
}

func (p *Pool) serve(to stake.Index, digest chain.Hash) {
	if contents := p.Get(digest); contents != nil {
		p.send(to, message{kind: kindSlice, digest: digest, data: contents.Data}.encode())
	}
}

func (p *Pool) takeRepair(m message) {
	p.stats.ReceivedBytes += uint64(len(m.data))
	if p.wants[m.digest] != nil && sha256.Sum256(m.data) == m.digest {
		p.admit(m.digest, func() []byte { return m.data })
	}
}
