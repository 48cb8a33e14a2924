package mempool

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

const (
	// maxQueued bounds the bytes of the submissions that are in no batch yet, and maxOutstanding
	// those that are in no final block. Each time that one is submitted, it counts for
	// submissionOverhead more than its size.
	maxQueued          = 16 << 20
	maxOutstanding     = 128 << 20
	submissionOverhead = 160
	// lineParts limits one member's line to this fraction of the room that is left in the queue.
	// So however many members flood, they leave some room for the others.
	lineParts = 16
)

// ErrOverloaded means that the relay can't take more instructions for now,
// because too many are waiting or because the chain has stalled.
var ErrOverloaded = errors.New("too many instructions are waiting for a block")

// A submission is an instruction that a desk gave this relay.
type submission struct {
	encoded []byte
	key     key
	cost    int
	// batch is the one that is expected to take it into a block, and may be another relay's.
	batch *heldBatch
	// letDown says that another relay's batch has failed it once, so from now on it relies only on this
	// relay's.
	letDown bool
	waiters []*waiter
}

// A waiter is one call of Submit that wants to hear when its instructions have spread.
type waiter struct {
	remaining int
	spread    func()
}

// A line is one member's submissions that wait for a batch, oldest first.
// It may still list some that have turned up in another relay's.
type line struct {
	waiting []*submission
	// bytes is the memory that it takes, and load what it will take of blocks.
	bytes, load int
}

// submissions are the instructions that this relay has promised to see into a final block.
type submissions struct {
	outstanding map[key]*submission
	// lines has no empty one.
	lines                         map[uint64]*line
	outstandingBytes, queuedBytes int
}

// Submit takes instructions that have passed the admission check, all or none, and sees
// them into a final block. It keeps the slices. If spread is not nil, it is called once,
// when other relays hold them all, and must not block.
func (p *Pool) Submit(now time.Time, encoded [][]byte, spread func()) error {
	p.now = now
	size := 0
	for _, one := range encoded {
		if body, _ := instruction.Split(one); len(body) < minBodySize || len(one) > instruction.MaxSize {
			return instruction.ErrMalformed
		}
		size += len(one) + submissionOverhead
	}
	if !p.canTake(size) || p.Flooding(encoded) {
		return ErrOverloaded
	}
	w := &waiter{remaining: 1, spread: spread} // The one is this call's, and is released below.
	for _, one := range encoded {
		s := p.enter(one)
		if spread != nil && (s.batch == nil || !s.batch.spread) {
			p.addWaiter(s, w)
		}
	}
	w.release()
	return nil
}

// Flooding reports whether Submit would turn these away because too many of one
// sender's wait here already. Their signatures need not have been checked.
func (p *Pool) Flooding(encoded [][]byte) bool {
	all := &p.submissions
	limit := (maxQueued - all.queuedBytes) / lineParts
	return all.queuedBytes > limit && slices.ContainsFunc(encoded, func(one []byte) bool {
		own := all.lines[instruction.SenderOf(one)]
		return own != nil && own.bytes > limit
	})
}

func (p *Pool) canTake(size int) bool {
	all := &p.submissions
	stalled := p.now.Sub(p.chain.finalAt) >= max(stallTime, 5*p.blockInterval())
	return !stalled && all.queuedBytes+size <= maxQueued && all.outstandingBytes+size <= maxOutstanding
}

func (p *Pool) enter(encoded []byte) *submission {
	all := &p.submissions
	body, _ := instruction.Split(encoded)
	k := p.held.key(body)
	if known := all.outstanding[k]; known != nil {
		return known
	}
	s := &submission{encoded: encoded, key: k, cost: len(encoded) + submissionOverhead, batch: cmp.Or(p.held.index[k], p.intake.unchecked[k])}
	if s.batch != nil && s.batch.stage == final {
		return s
	}
	all.outstanding[k] = s
	all.outstandingBytes += s.cost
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
	all, member := &p.submissions, instruction.SenderOf(s.encoded)
	own := all.lines[member]
	if own == nil {
		own = new(line)
		all.lines[member] = own
	}
	own.waiting = append(own.waiting, s)
	own.load += instruction.Load(s.encoded)
	own.bytes += len(s.encoded) + submissionOverhead
	all.queuedBytes += len(s.encoded) + submissionOverhead
	if p.cutter.cutAt.IsZero() {
		p.planCut()
	}
}

// head returns the oldest of a member's submissions that still needs a batch, or nil.
func (all *submissions) head(member uint64) *submission {
	for all.lines[member] != nil {
		s := all.lines[member].waiting[0]
		if s.batch == nil && all.outstanding[s.key] == s {
			return s
		}
		all.dequeue(member)
	}
	return nil
}

func (all *submissions) dequeue(member uint64) {
	own := all.lines[member]
	size := len(own.waiting[0].encoded) + submissionOverhead
	own.load -= instruction.Load(own.waiting[0].encoded)
	own.waiting[0] = nil
	own.waiting = own.waiting[1:]
	own.bytes -= size
	all.queuedBytes -= size
	if len(own.waiting) == 0 {
		delete(all.lines, member)
	}
}

func (p *Pool) addWaiter(s *submission, w *waiter) {
	if len(s.waiters) > 0 {
		s.cost += submissionOverhead
		p.submissions.outstandingBytes += submissionOverhead
	}
	s.waiters = append(s.waiters, w)
	w.remaining++
}

func (w *waiter) release() {
	w.remaining--
	if w.remaining == 0 && w.spread != nil {
		w.spread()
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

// reviewSubmissions takes note that a batch has arrived, has been held, has spread or has become final.
func (p *Pool) reviewSubmissions(h *heldBatch) {
	for s := range p.submissionsIn(h) {
		if h.owner == p.config.Self || s.batch == nil && !s.letDown {
			p.relyOn(s, h)
		}
		if h.spread {
			for _, w := range s.waiters {
				w.release()
			}
			s.waiters = nil
		}
		if h.stage == final {
			delete(p.submissions.outstanding, s.key)
			p.submissions.outstandingBytes -= s.cost
		}
	}
}

func anyMember(uint64) bool { return true }

// giveUpOn puts back in line the submissions of some members that were relying on a batch.
func (p *Pool) giveUpOn(h *heldBatch, isLetDown func(member uint64) bool) {
	for s := range p.submissionsIn(h) {
		if s.batch == h && isLetDown(instruction.SenderOf(s.encoded)) {
			s.batch, s.letDown = nil, true
			p.enqueue(s)
		}
	}
}
