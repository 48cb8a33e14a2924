package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

const (
	// maxOutstanding bounds the bytes of the envelopes that were submitted here and are in no final block yet.
	maxOutstanding = 128 << 20
	// assuredMemory is what each member may have even beyond that. It is room for one request of a client's.
	assuredMemory = 256 << 10
	// Each time that an envelope is submitted, it counts for submissionOverhead more than its size, and bodyOverhead for
	// each of its instructions.
	submissionOverhead, bodyOverhead = 400, 32
)

// A submission is an envelope that this relay has promised to see into a final block.
type submission struct {
	*instruction.Envelope
	key key
	// payer is whose line it stands in. load is what it adds to a batch.
	payer      uint64
	load, cost int
	// mayWait is as in a label.
	mayWait int
	// batch is the one that is expected to carry it into a block, which may be another relay's.
	batch *heldBatch
	// It stays out of the queue until a final block has both of these times: heldUntil if a block has skipped it, and
	// lateUntil if it came after a deadline. heldLoad is what it counts for in submissions.held meanwhile.
	heldUntil, lateUntil int64
	heldLoad             int
	// arrivedAt is when the relay took it.
	arrivedAt         time.Time
	isQueued, isEnded bool
	waiters           []*waiter
}

// petitioners is the one payer of all petitions, since anyone can sign any number.
const petitioners = ^uint64(0)

func payerOf(sender uint64) uint64 {
	if instruction.IsPetitioner(sender) {
		return petitioners
	}
	return sender
}

func memoryFor(e instruction.Sealed) int {
	return e.Size() + bodyOverhead*len(e.Bodies) + submissionOverhead
}

// A waiter is one call of Submit that wants to hear when its envelopes have been replicated.
type waiter struct {
	remaining  int
	replicated func()
}

func (w *waiter) release() {
	if w.remaining--; w.remaining == 0 && w.replicated != nil {
		w.replicated()
	}
}

// lines add up some load, in all and for each payer.
type lines struct {
	total   int
	byPayer map[uint64]int
}

func (l *lines) add(payer uint64, load int) {
	if l.byPayer == nil {
		l.byPayer = map[uint64]int{}
	}
	if l.total, l.byPayer[payer] = l.total+load, l.byPayer[payer]+load; l.byPayer[payer] == 0 {
		delete(l.byPayer, payer)
	}
}

// submissions are all that are outstanding.
type submissions struct {
	byKey map[key]*submission
	// inOrder has them as they came, and may still list some that have ended.
	inOrder []*submission
	// memory is their bytes, and instructions counts what is in them.
	memory       lines
	instructions int
	// held is the load of those that wait for a later final block.
	held lines
	// queue is those that wait for the next cut, and queued is their load.
	queue  []*submission
	queued lines
	// queuedForBulk is the part of that load which may go in the bulk lane. The rest takes none of its room.
	queuedForBulk int
	// queuedMayWait counts their instructions that need room to await their turn.
	queuedMayWait lines
}

// enter returns the submission that has an envelope, which is new unless the same contents are outstanding already. One
// that has yet to be batched takes the newer dispatch.
func (all *submissions) enter(e *instruction.Envelope, k key, now time.Time, lateUntil int64) *submission {
	s := all.byKey[k]
	if s == nil {
		s = &submission{Envelope: e, key: k, payer: payerOf(e.Sender()), load: e.Load() + framingLoad, cost: memoryFor(e.Sealed), mayWait: countMayWait(e.Bodies), arrivedAt: now, lateUntil: lateUntil}
		all.byKey[k], all.inOrder = s, append(all.inOrder, s)
		all.memory.add(s.payer, s.cost)
		all.instructions += len(e.Bodies)
	} else if e.Dispatch != nil && e.SignedAt >= s.SignedAt {
		s.Envelope, s.load = e, e.Load()+framingLoad
	}
	return s
}

// hasMemoryFor reports whether each payer, with so much more, would leave as much free as it has. So none can take it all.
// But twenty can, by each taking half of what is left, and so a little is always allowed.
func (all *submissions) hasMemoryFor(more lines) bool {
	free := maxOutstanding - all.memory.total - more.total
	for payer, size := range more.byPayer {
		if all.memory.byPayer[payer]+size > max(free, assuredMemory) {
			return false
		}
	}
	return true
}

func (all *submissions) countAsHeld(s *submission, load int) {
	if load != s.heldLoad {
		all.held.add(s.payer, load-s.heldLoad)
		s.heldLoad = load
	}
}

func (all *submissions) enqueue(s *submission, isForBulk bool) {
	if !s.isQueued {
		if isForBulk {
			all.queuedForBulk += s.load
		}
		s.isQueued, all.queue = true, append(all.queue, s)
		all.queued.add(s.payer, s.load)
		all.queuedMayWait.add(s.payer, s.mayWait)
	}
}

// takeQueue empties the queue.
func (all *submissions) takeQueue() []*submission {
	all.queuedForBulk = 0
	queue := slices.DeleteFunc(all.queue, func(s *submission) bool { return s.isEnded })
	for _, s := range queue {
		s.isQueued = false
	}
	all.queue, all.queued, all.queuedMayWait = nil, lines{}, lines{}
	return queue
}

func (all *submissions) await(s *submission, w *waiter) {
	if len(s.waiters) > 0 {
		s.cost += submissionOverhead
		all.memory.add(s.payer, submissionOverhead)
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

// noteReplicated tells the desks whose envelopes are in a batch that another relay has too.
func (all *submissions) noteReplicated(h *heldBatch) {
	for i := 0; i < len(h.keys) && len(all.byKey) > 0; i++ {
		if s := all.byKey[h.keys[i]]; s != nil {
			s.releaseWaiters()
		}
	}
}

// end forgets a submission, unless it is nil.
func (all *submissions) end(s *submission) {
	if s == nil || s.isEnded {
		return
	}
	s.releaseWaiters()
	s.isEnded = true
	delete(all.byKey, s.key)
	all.countAsHeld(s, 0)
	all.memory.add(s.payer, -s.cost)
	all.instructions -= len(s.Bodies)
}

// drop forgets a submission that no block will have, without telling its desks that it has been replicated.
func (all *submissions) drop(s *submission) {
	s.waiters = nil
	all.end(s)
}

// outstanding returns them as they came.
func (all *submissions) outstanding() []*submission {
	all.inOrder = slices.DeleteFunc(all.inOrder, func(s *submission) bool { return s.isEnded })
	return all.inOrder
}
