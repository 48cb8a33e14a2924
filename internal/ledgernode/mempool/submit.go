package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// submitted is what a relay keeps of an envelope that a desk gave it.
type submitted struct {
	instruction.Sealed
	sender uint64
	load   int
	// signedAt and deadlines are as in instruction.Envelope.
	signedAt  int64
	deadlines []int64
}

// A submission is such an envelope on its way into a final block.
type submission struct {
	submitted
	key  key
	cost int
	// heldUntil keeps it in the queue until a final block has that time: see isEarly.
	heldUntil int64
	// batch is the batch that is expected to carry the envelope into a block. It may be another relay's.
	batch *heldBatch
	// letDown says that this relay once gave up on a batch that had the envelope. From then on it relies only on
	// its own batches for this envelope.
	letDown bool
	// wronged says that it is queued because a block has left it out: see wrongedBy.
	wronged  bool
	isQueued bool
	waiters  []*waiter
}

// A waiter is one call of Submit that wants to hear when its envelopes have been replicated.
type waiter struct {
	remaining  int
	replicated func()
}

// submissions are the envelopes that this relay has promised to see into a final block.
type submissions struct {
	outstanding map[key]*submission
	// outstandingBytes is their memory, and instructions counts what is in them.
	outstandingBytes, instructions int
	// queue is the submissions that wait for the next cut, oldest first, and queued is their load. The queue may
	// still list some that have since turned up in another relay's batch.
	queue   []*submission
	queued  lines
	lottery lottery
}

// Submit takes envelopes that have passed the admission check, all or none, and sees
// them into a final block. It keeps the slices. If replicated is not nil, it is called once,
// when other relays hold them all, and must not block.
func (p *Pool) Submit(now time.Time, envelopes []*instruction.Envelope, replicated func()) error {
	p.now = now
	sealed := make([]instruction.Sealed, len(envelopes))
	for i, e := range envelopes {
		sealed[i] = e.Sealed
	}
	if p.Flooding(sealed) {
		return ErrOverloaded
	}
	w := &waiter{remaining: 1, replicated: replicated} // The count starts at 1 until the loop below has ended.
	for _, e := range envelopes {
		s := p.enter(submitted{e.Sealed, e.Sender(), e.Load(), e.SignedAt, e.Deadlines})
		if replicated != nil && (s.batch == nil || !s.batch.replicated) {
			p.addWaiter(s, w)
		}
	}
	w.release()
	return nil
}

func (p *Pool) enter(e submitted) *submission {
	all := &p.submissions
	k := p.held.key(e.Contents)
	if known := all.outstanding[k]; known != nil {
		return known
	}
	s := &submission{submitted: e, key: k, cost: memoryFor(e.Sealed), batch: p.batchWith(k)}
	if s.batch != nil && s.batch.stage == final {
		return s
	}
	all.outstanding[k] = s
	all.outstandingBytes += s.cost
	all.instructions += len(s.Bodies)
	if s.batch == nil {
		p.enqueue(s)
	} else {
		p.relyOn(s, s.batch)
	}
	return s
}

func (p *Pool) relyOn(s *submission, h *heldBatch) {
	s.batch, h.watched = h, true
	p.planInventory(p.now.Add(inventoryInterval))
}

func (p *Pool) enqueue(s *submission) {
	p.submissions.push(s)
	p.planCutIfQueued()
}

func (all *submissions) push(s *submission) {
	if !s.isQueued {
		s.isQueued, all.queue = true, append(all.queue, s)
		all.queued.add(s.sender, s.load)
	}
}

func (p *Pool) planCutIfQueued() {
	if len(p.submissions.queue) > 0 && p.cutter.cutAt.IsZero() {
		p.cutter.queuedAt = p.now
		p.planCut()
	}
}

// isOverdue reports whether a deadline in a submission has passed by this relay's clock, but not yet by the chain's time.
// The chain's time can lag by minutes, and a block would then still carry the instruction out. So it stays in the queue
// until a final block is dated after the deadline. No later block can be dated earlier, so it then gets a receipt that
// says that it came too late.
func (p *Pool) isOverdue(s *submission) bool {
	now := p.config.TrueTime(p.now).UnixMilli()
	return slices.ContainsFunc(s.deadlines, func(deadline int64) bool { return int64(p.chain.finalTime) <= deadline && deadline < now })
}

func (p *Pool) addWaiter(s *submission, w *waiter) {
	if len(s.waiters) > 0 {
		s.cost += submissionOverhead
		p.submissions.outstandingBytes += submissionOverhead
	}
	s.waiters = append(s.waiters, w)
	w.remaining++
}

func (s *submission) releaseWaiters() {
	for _, w := range s.waiters {
		w.release()
	}
	s.waiters = nil
}

func (w *waiter) release() {
	w.remaining--
	if w.remaining == 0 && w.replicated != nil {
		w.replicated()
	}
}

// submissionsIn yields those of this relay's submissions that a batch holds.
func (p *Pool) submissionsIn(h *heldBatch) func(yield func(*submission) bool) {
	return func(yield func(*submission) bool) {
		for _, k := range h.keys {
			if len(p.submissions.outstanding) == 0 {
				return
			}
			if s := p.submissions.outstanding[k]; s != nil && !yield(s) {
				return
			}
		}
	}
}

// reviewSubmissions takes note that a batch has arrived, has been held, has been replicated or has become final.
func (p *Pool) reviewSubmissions(h *heldBatch) {
	for s := range p.submissionsIn(h) {
		if h.owner == p.config.Self || s.batch == nil && !s.letDown {
			p.relyOn(s, h)
		}
		if h.replicated {
			s.releaseWaiters()
		}
		if h.stage == final {
			p.submissions.end(s)
		}
	}
}

func (all *submissions) end(s *submission) {
	delete(all.outstanding, s.key)
	all.outstandingBytes -= s.cost
	all.instructions -= len(s.Bodies)
}

func anyMember(uint64) bool { return true }

// giveUpOn queues again the submissions that were relying on a batch, for the members for which isLetDown is true. It
// ends those that have an outcome or can get none, since no block would take them.
func (p *Pool) giveUpOn(h *heldBatch, isLetDown func(member uint64) bool) {
	for s := range p.submissionsIn(h) {
		if s.batch != h || !isLetDown(s.sender) {
			continue
		}
		if areAnswered(s.Bodies, p.config.Answered) {
			s.releaseWaiters()
			p.submissions.end(s)
		} else {
			s.batch, s.letDown = nil, true
			p.enqueue(s)
		}
	}
}
