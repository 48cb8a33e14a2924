package mempool

import (
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Blocks have room for far more than validators can check and execute in time, so
// one member's flood would make everyone wait. Every validator sees every batch, and
// so knows how many instructions each member has pending in the whole network. An
// entry node holds back those of a member that has more than all others together and
// more than the allowance. Theirs go past.
//
// The allowance grows while blocks are prompt and halves when one is late, so a large
// member gets what the network can bear. It is each node's own affair:
// no block is judged by it.
const (
	// In 2 s blocks these are about 4,000, 8,000 and 250,000 instructions a second. The
	// least is above the usual load, since an outage makes blocks late too.
	leastAllowance, usualAllowance, mostAllowance = 1 << 14, 1 << 15, 1 << 20
	// maxCrowd bounds how many entry nodes are taken to be spending the same room.
	maxCrowd = 32
	// trickle may always be on their way to a batch. A faulty validator can use up
	// a member's room by replaying its instructions, but can't shut it out.
	trickle = 4
	// maxHeldBack bounds one member's bytes that wait here. Then it is turned away.
	maxHeldBack = 2 << 20
	// contestTime is how long after another member was last seen the rule applies.
	contestTime = 10 * time.Minute
	// noMember stands for the sender of a nonce.
	noMember = math.MaxUint64
)

// turns is what each member has under way. Its maps forget those that have nothing.
type turns struct {
	pending     map[uint64]int // in batches that are not final
	total       int
	contestedAt time.Time
	allowance   int

	inFlight map[uint64]int
	heldBack map[uint64]*line
}

// line is one member's submissions that are held back, oldest first.
type line struct {
	waiting []*submission
	bytes   int
}

func newTurns() turns {
	return turns{pending: map[uint64]int{}, allowance: usualAllowance, inFlight: map[uint64]int{}, heldBack: map[uint64]*line{}}
}

// senderOf takes an instruction, whole or only its body.
func senderOf(item []byte) uint64 {
	if isNonce(item) {
		return noMember
	}
	return instruction.SenderOf(item)
}

func adjust(counts map[uint64]int, member uint64, by int) {
	if counts[member] += by; counts[member] == 0 {
		delete(counts, member)
	}
}

// countPending adds a batch to its members' counts, or takes it off them.
func (s *state) countPending(h *shelved, pending bool) {
	t, sign := &s.turns, -1
	if h.counted == pending {
		return
	} else if h.counted = pending; pending {
		sign = +1
	}
	for _, body := range h.Bodies {
		adjust(t.pending, senderOf(body), sign)
	}
	if t.total += sign * len(h.Bodies); len(t.pending) > 1 {
		t.contestedAt = s.now
	}
}

// hasTurn reports whether one more of a member's items may be offered. It never
// gives a member all of this node's window.
func (s *state) hasTurn(member uint64) bool {
	t := &s.turns
	if s.now.Sub(t.contestedAt) > contestTime {
		return true
	}
	own := t.pending[member]
	room := (max(t.allowance, t.total-own) - own) / min(len(s.Network.Relays()), maxCrowd)
	return t.inFlight[member] < max(trickle, min(room, s.entry.window*3/4))
}

// holdBack reports whether it has put the submission in its member's line.
func (s *state) holdBack(sub *submission) bool {
	own := s.turns.heldBack[sub.sender]
	if own == nil && s.hasTurn(sub.sender) {
		return false
	} else if own == nil {
		own = new(line)
		s.turns.heldBack[sub.sender] = own
	}
	own.waiting, own.bytes = append(own.waiting, sub), own.bytes+len(sub.item)+submissionOverhead
	return true
}

// takeTurns yields what was held back and may go now. The caller must offer each
// before it takes the next.
func (s *state) takeTurns(yield func(*submission) bool) {
	for member, own := range s.turns.heldBack {
		for len(own.waiting) > 0 && s.entry.inFlight < s.entry.window && s.hasTurn(member) {
			sub := own.waiting[0]
			own.waiting[0], own.waiting, own.bytes = nil, own.waiting[1:], own.bytes-len(sub.item)-submissionOverhead
			if len(own.waiting) == 0 {
				delete(s.turns.heldBack, member)
			}
			if sub.entered = s.now; s.isUnsent(sub) && !yield(sub) { // The wait was no batcher's fault.
				return
			}
		}
	}
}

// lineIsFull reports whether an item's sender must be turned away.
func (s *state) lineIsFull(item []byte) bool {
	if len(s.turns.heldBack) == 0 {
		return false
	}
	own := s.turns.heldBack[senderOf(item)]
	return own != nil && own.bytes >= maxHeldBack
}

// reviewAllowance takes the age of the oldest batch in a block that has become final.
// That is two intervals and a little if all is well.
func (s *state) reviewAllowance(oldest time.Duration) {
	t := &s.turns
	switch {
	case oldest > s.blockInterval()*5/2:
		t.allowance = max(t.allowance/2, leastAllowance)
	case len(t.heldBack) > 0:
		t.allowance = min(t.allowance+t.allowance/4, mostAllowance)
	default:
		t.allowance += (usualAllowance - t.allowance) / 8
	}
}
