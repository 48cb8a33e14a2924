package rotor

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/batch"
	"github.com/tidewater-clearing/tidewater/internal/stake"
)

const (
	// proposersOffered is how many proposers get each item.
	proposersOffered = 3
	// offerGap is the most that an item waits to share a packet.
	offerGap = 10 * time.Millisecond
	// travelTime before a height opens, items start going to the next one's proposers.
	travelTime = 50 * time.Millisecond
	// resendAfter is how long an item may go unseen before it is offered again.
	resendAfter = time.Second
	// silentAfter is how far a relay's shreds may trail others' before it is
	// passed over. It is longer than the gap between slices.
	silentAfter = 750 * time.Millisecond
	// maxOutstanding bounds the items that entered here and are not final, and the unsent.
	maxOutstanding = 1 << 18
)

// submission is an item that entered at this node.
type submission struct {
	item    []byte
	sent    time.Time
	slice   *slice
	waiters []*waiter
}

// waiter is one call of Submit that wants to hear when others hold its items.
type waiter struct {
	remaining int
	batched   func()
}

// entry is the items that this node has promised to see into a final block,
// and what it knows of where to send them.
type entry struct {
	outstanding map[key]*submission
	unsent      [][]byte
	lastOffer   time.Time
	uplinks     []stake.Index
	// down and heard have at most an entry for each validator.
	down  map[stake.Index]bool
	heard map[stake.Index]time.Time
	// quickest is the relay whose shred of the newest slice came first, at newest.
	quickest stake.Index
	newest   time.Time
}

func newEntry() entry {
	return entry{outstanding: map[key]*submission{}, down: map[stake.Index]bool{}, heard: map[stake.Index]time.Time{}}
}

// Submit sees checked instructions into a final block. If batched is not nil, it
// is called once, when other validators hold them all, and must not block.
func (p *Pool) Submit(encoded [][]byte, batched func()) error {
	if slices.ContainsFunc(encoded, func(item []byte) bool { return len(item) <= nonceSize || len(item) > instruction.MaxSize }) {
		return instruction.ErrMalformed
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.entry.outstanding)+len(encoded) > maxOutstanding {
		return batch.ErrOverloaded
	}
	w := &waiter{remaining: 1, batched: batched} // the one is this call's
	for _, item := range encoded {
		if s := p.enter(item); s.slice == nil || !s.slice.shared {
			s.waiters = append(s.waiters, w)
			w.remaining++
		}
	}
	w.release()
	return nil
}

// release calls back on another goroutine, since the pool is locked.
func (w *waiter) release() {
	if w.remaining--; w.remaining == 0 && w.batched != nil {
		go w.batched()
	}
}

// Announce sees a nonce into a final block.
func (p *Pool) Announce(nonce batch.Nonce) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.enter(nonceItem(nonce))
}

// SetUplinks tells a leaf which relays to use while no shreds show it a better one.
func (p *Pool) SetUplinks(uplinks []stake.Index) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.entry.uplinks = slices.Clone(uplinks)
}

func (p *Pool) enter(item []byte) *submission {
	k := p.key(item)
	if known := p.entry.outstanding[k]; known != nil {
		return known
	}
	s := &submission{item: item, slice: p.shelf.index[k], sent: time.Now()}
	if s.slice == nil {
		p.forward([][]byte{item})
	}
	if s.slice == nil || !s.slice.final {
		p.entry.outstanding[k] = s
		p.resendAlarm.set(s.sent.Add(resendAfter))
	}
	return s
}

func (p *Pool) forward(items [][]byte) {
	if e := &p.entry; len(e.unsent) < maxOutstanding {
		e.unsent = append(e.unsent, items...)
		p.offerAlarm.set(e.lastOffer.Add(offerGap))
	}
}

// offer sends what is unsent. A leaf goes through a relay, or every proposer
// would need a link to every validator.
func (p *Pool) offer() {
	e := &p.entry
	unsent := e.unsent
	e.unsent, e.lastOffer = nil, time.Now()
	for items := range chunks(unsent) {
		if !p.Network.IsRelay(p.Self) {
			p.send(p.gateway(), message{kind: kindForward, items: items}.encode())
			continue
		}
		for rank, proposer := range p.nextProposers() {
			if proposer == p.Self {
				p.takeOffer(rank, items)
			} else {
				p.send(proposer, message{kind: kindOffer, number: rank, items: items}.encode())
			}
		}
	}
}

func (p *Pool) gateway() stake.Index {
	e := &p.entry
	if time.Since(e.newest) < resendAfter && !e.down[e.quickest] {
		return e.quickest
	}
	relays := e.uplinks
	if len(relays) == 0 {
		relays = p.Network.Relays()
	}
	return relays[rand.IntN(len(relays))]
}

// nextProposers passes over those whose link is down or whose shreds have stopped.
func (p *Pool) nextProposers() (proposers []stake.Index) {
	e := &p.entry
	height, opening := p.opening()
	if time.Until(opening) < travelTime {
		height++
	}
	for iteration := uint32(0); iteration < p.Network.EmergencyIteration(0) && len(proposers) < proposersOffered; iteration++ {
		proposer := p.Network.Proposer(height, iteration)
		heard, relays := e.heard[proposer]
		absent := e.down[proposer] || relays && e.newest.Sub(heard) > silentAfter
		if (proposer == p.Self || !absent) && !slices.Contains(proposers, proposer) {
			proposers = append(proposers, proposer)
		}
	}
	if len(proposers) == 0 {
		return []stake.Index{p.Self}
	}
	return proposers
}

func (p *Pool) resend() {
	now := time.Now()
	for _, s := range p.entry.outstanding {
		if s.slice == nil && now.Sub(s.sent) >= resendAfter {
			s.sent = now
			p.forward([][]byte{s.item})
		}
	}
	if len(p.entry.outstanding) > 0 {
		p.resendAlarm.set(now.Add(resendAfter / 4))
	}
}

// review tells the submissions in a slice that it is held, shared or final.
func (p *Pool) review(in *slice) {
	if len(p.entry.outstanding) == 0 {
		return
	}
	for _, k := range in.keys {
		s := p.entry.outstanding[k]
		if s == nil {
			continue
		}
		if s.slice = in; in.shared {
			for _, w := range s.waiters {
				w.release()
			}
			s.waiters = nil
		}
		if in.final {
			delete(p.entry.outstanding, k)
		}
	}
}

// SetBehind does nothing: a relay that is behind still passes shreds on.
func (p *Pool) SetBehind(bool) {}

// Vouches vouches for nothing, so the door checks every copy.
func (p *Pool) Vouches(encoded [][]byte) []bool { return make([]bool, len(encoded)) }
