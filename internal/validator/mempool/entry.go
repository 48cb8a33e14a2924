package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// stallTime without a final block makes the node turn submissions away, so
	// that a stall of any length holds no more than this much traffic.
	stallTime = 30 * time.Second

	// maxUnbatched and maxOutstanding bound the bytes of the items that entered
	// here and are in no batch, and in no final block. Each item and each waiter
	// counts for submissionOverhead. A relay gives its leaves half.
	maxUnbatched       = 16 << 20
	maxOutstanding     = 128 << 20
	submissionOverhead = 160
)

// submission is an item that entered at this node. It is in one of three
// places: unsent (or held back), offered, or in a batch.
type submission struct {
	item   []byte
	key    key
	cost   int
	sender uint64
	// route decides its batcher, the same way at every entry node.
	route uint64

	entered time.Time
	tries   int
	target  stake.Index
	offered time.Time

	batch   *shelved
	waiters []*waiter
}

// waiter is one call of Submit that wants to hear when its items are shared.
type waiter struct {
	remaining int
	batched   func()
}

// entry is the items that this node has promised to see into a final block.
type entry struct {
	outstanding                      map[key]*submission
	outstandingBytes, unbatchedBytes int
	// unsent and offered are oldest first. Both may still list what has been
	// seen in a batch since, and offered may list what has been recalled.
	unsent    []*submission
	offered   []offer
	lastOffer time.Time
	// inFlight counts the items offered and not yet batched, and window bounds them.
	// Without it a backlog would be offered all at once, time out, and be offered again.
	inFlight, window int
	narrowedAt       time.Time
	// latency is a moving average of the time from entry to a batch.
	latency time.Duration
	// nonce is this validator's own, of which only the last matters.
	nonce *submission
}

type offer struct {
	*submission
	try int
}

func (o offer) open() bool { return o.batch == nil && o.try == o.tries && o.target != nobody }

func (s *state) submit(items [][]byte, batched func()) error {
	size := 0
	for _, item := range items {
		size += len(item) + submissionOverhead
	}
	if !s.canTake(size, 1) || slices.ContainsFunc(items, s.lineIsFull) {
		return ErrOverloaded
	}
	w := &waiter{remaining: 1, batched: batched} // the one is this call's, released below
	for _, item := range items {
		if submission := s.enter(item); batched != nil && !submission.shared() {
			s.addWaiter(submission, w)
		}
	}
	s.release(w)
	s.offerIfDue()
	return nil
}

// adopt takes over an item from a leaf. If there is no room, the leaf tries elsewhere.
func (s *state) adopt(item []byte) {
	if s.canTake(len(item), 2) && !s.lineIsFull(item) {
		s.enter(item)
	}
}

func (s *state) announce(nonce Nonce) {
	item := nonceItem(nonce)
	if last := s.entry.nonce; last != nil && last.key != s.key(item) {
		s.forget(last)
	}
	s.entry.nonce = s.enter(item)
}

// canTake reports whether size more bytes fit in one of so many parts of the bounds.
func (s *state) canTake(size, parts int) bool {
	e := &s.entry
	stall := max(stallTime, 5*s.blockInterval())
	return e.unbatchedBytes+size <= maxUnbatched/parts && e.outstandingBytes+size <= maxOutstanding/parts &&
		!s.overloaded(parts) && s.now.Sub(s.shelf.retiredAt) < stall
}

// overloaded tells real overload from a backlog that others have filled: then
// what entered here still gets through in the reserves, and doesn't pile up.
func (s *state) overloaded(parts int) bool {
	return s.shelf.congested() && s.entry.outstandingBytes > s.shelf.maxBytes/backlogBlocks/parts
}

func (s *state) enter(item []byte) *submission {
	s.startIndex()
	e, k := &s.entry, s.key(item)
	if known := e.outstanding[k]; known != nil {
		return known
	}
	sub := &submission{item: item, key: k, cost: len(item) + submissionOverhead, sender: senderOf(item), route: route(item), entered: s.now, target: nobody}
	e.outstanding[k] = sub
	e.outstandingBytes += sub.cost
	e.unbatchedBytes += sub.cost
	if h := s.shelf.index[k].batch; h != nil {
		s.seen(sub, h)
	} else {
		s.queue(sub)
	}
	return sub
}

func (s *state) queue(sub *submission) {
	s.land(sub)
	s.entry.unsent = append(s.entry.unsent, sub)
	s.wakeAt(s.entry.lastOffer.Add(offerGap))
}

func (sub *submission) shared() bool {
	return sub.batch != nil && (sub.batch.shared || sub.batch.final)
}

func (s *state) addWaiter(sub *submission, w *waiter) {
	if len(sub.waiters) > 0 {
		sub.cost += submissionOverhead
		s.entry.outstandingBytes += submissionOverhead
		if sub.batch == nil {
			s.entry.unbatchedBytes += submissionOverhead
		}
	}
	sub.waiters = append(sub.waiters, w)
	w.remaining++
}

func (s *state) release(w *waiter) {
	if w.remaining--; w.remaining == 0 && w.batched != nil {
		s.callbacks = append(s.callbacks, w.batched)
	}
}

// seen notes that a batch has the item, or has since become shared or final.
func (s *state) seen(sub *submission, h *shelved) {
	e := &s.entry
	if sub.batch == nil {
		s.widenWindow(sub)
		s.land(sub)
		e.unbatchedBytes -= sub.cost
		if sub.tries > 0 {
			e.latency += (min(s.now.Sub(sub.entered), maxBatchDeadline) - e.latency) / 64
		}
	}
	sub.batch, h.awaited = h, true
	if sub.shared() {
		for _, w := range sub.waiters {
			s.release(w)
		}
		sub.waiters = nil
	}
	if h.final {
		s.forget(sub)
	}
}

// review is seen for all of a batch's items that entered here.
func (s *state) review(h *shelved) {
	if len(s.entry.outstanding) == 0 {
		return
	}
	for body := range h.items {
		if sub := s.entry.outstanding[s.hash(body)]; sub != nil {
			s.seen(sub, h)
		}
	}
}

// unseen starts again with an item whose batch has been dropped.
func (s *state) unseen(sub *submission) {
	sub.batch, sub.entered = nil, s.now
	s.entry.unbatchedBytes += sub.cost
	s.queue(sub)
}

func (s *state) forget(sub *submission) {
	e := &s.entry
	if e.outstanding[sub.key] != sub {
		return
	}
	delete(e.outstanding, sub.key)
	e.outstandingBytes -= sub.cost
	if sub.batch == nil {
		e.unbatchedBytes -= sub.cost
	}
	s.land(sub)
}
