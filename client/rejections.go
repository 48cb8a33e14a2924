package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A relay's rejection has no proof, so the client never takes one for an answer. The instruction goes to the other relays of
// the pool, and one that is honest is enough to get it into a block. All that is left to decide is when to stop trying, and
// tell the desk "undecided". To stop too soon costs the desk another try, and never a wrong answer.

// holderPatience is for how many blocks after the last rejection a relay that has not rejected an item may still get it
// through. Without a bound, one silent relay would hold back every such answer. It has lastChance at least, however
// quickly blocks come, and so has a relay that is slow or behind.
const holderPatience, lastChance = 4, 8 * time.Second

// A dispute is what has been said against one item, and how far the client has come with that.
type dispute struct {
	// rejections has each reason that nodes have given for not answering the instruction. rejecters has all of those
	// nodes, and rejectedAt is what cadence.blocks was at the last.
	rejections []unprovenRejection
	rejecters  stake.Set
	rejectedAt int
	beganAt    time.Time
	// saidOpen says that some node has called the instruction open, but could give no receipt because it has pruned the
	// newest step.
	saidOpen bool
	// inquiring says that its ref is being looked for. deadEnd is why that got no further: see referrals.go.
	inquiring bool
	deadEnd   error
	// shownBy has the nodes that have sent each receipt by a retired table. vouchedFor is one that credible nodes have sent.
	// It counts only if lacksHistory, which says that the client can't read the history.
	shownBy      map[outcomeName]stake.Set
	vouchedFor   *receipt.Receipt
	lacksHistory bool
}

// An unprovenRejection is one reason, and the nodes that have given it.
type unprovenRejection struct {
	*v1.FieldError
	nodes stake.Set
}

func (r unprovenRejection) reason() instruction.Reason { return instruction.Reason(r.GetReason()) }

// saidUsed stands for the rejection by a relay that says that the ledger has an instruction, and gives no receipt that counts.
var saidUsed = &v1.FieldError{Reason: v1.Reason_REASON_USED, Field: "ref", Problem: "has been used, and the relays have no receipt that counts without the history"}

var errFastClock = errors.New("this machine's clock looks fast")

// onRejections records what one relay's acknowledgement says against some of a submission's items. It answers an item at
// once only if the client can confirm the fault for itself, which it can only for a bad signature.
func (c *Client) onRejections(l *link, s *submission, said *v1.Acknowledgement) (answers []answer, _ error) {
	certain, objected := map[*envelope]error{}, slices.Concat(said.AskAgain, said.Open, slices.Collect(maps.Keys(said.Rejections)))
	for _, index := range objected {
		if int64(index) >= int64(len(s.items)) {
			return nil, fmt.Errorf("%w: a rejection of nothing", ErrForged)
		}
		e := s.items[index].envelope
		if _, checked := certain[e]; !checked && e != nil && !e.mixed && said.Rejections[index].GetReason() == v1.Reason_REASON_BAD_SIGNATURE {
			certain[e] = c.badSignatureIn(e)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasAsked := s.deferred.Has(l.validator)
	if len(said.AskAgain) > 0 {
		s.askAgain(l, c.now())
	}
	for _, index := range said.Open {
		if it := s.items[index]; !it.answered.Load() && !it.awaitingSettlement {
			c.reject(l, s, it, saidUsed)
			it.dispute.saidOpen = true
		}
		delete(said.Rejections, index)
	}
	var afresh []uint32
	for _, index := range slices.Sorted(maps.Keys(said.Rejections)) {
		switch it, fault := s.items[index], said.Rejections[index]; {
		case it.answered.Load():
		case certain[it.envelope] != nil && it.steppedAt == 0:
			answers = c.conclude(answers, s, it, nil, certain[it.envelope])
		case c.isNoAnswer(it, instruction.Reason(fault.GetReason()), said.FinalHeight):
			s.askAgain(l, c.now())
		case it.awaitingSettlement:
			afresh = append(afresh, index)
		default:
			c.reject(l, s, it, fault)
		}
	}
	c.submitAfresh(s, afresh)
	if hasAsked {
		s.backOff(l, c.cadence.stall(c.now()))
	}
	if s.awaitingSettlement == 0 {
		c.awaitRest(s, l, count(objected, func(index uint32) bool { return !s.items[index].answered.Load() }), c.now())
	}
	return answers, nil
}

func (c *Client) badSignatureIn(e *envelope) error {
	opened, _ := instruction.ParseEnvelope(e.encoded) // It was valid when it was sealed.
	if fault := c.signatures.VerifyEnvelopes(opened); errors.Is(fault, instruction.ErrBadSignature) {
		return rejected(fault)
	}
	return nil
}

// isNoAnswer reports whether a rejection at a height counts for nothing, however many give it.
func (c *Client) isNoAnswer(it *item, reason instruction.Reason, height uint64) bool {
	// The floor is lower than it was if it rested on a table that has since retired.
	return !needsHistory(reason) && (it.steppedAt > 0 || height < min(it.floor, c.floor()))
}

func (c *Client) reject(l *link, s *submission, it *item, fault *v1.FieldError) {
	held := s.copyAt(l)
	counted := held != nil && !held.rejected
	c.noteRejection(l, s, it, fault)
	if reason := instruction.Reason(fault.GetReason()); needsHistory(reason) {
		if c.refer(s, it, reason, nil); counted && it.dispute.inquiring {
			held.rejected, held.referred = false, true
		}
	}
}

func (c *Client) noteRejection(l *link, s *submission, it *item, fault *v1.FieldError) {
	if s.noteRejection(l, it, fault, c.cadence.blocks); it.dispute.beganAt.IsZero() {
		it.dispute.beganAt = c.now()
	}
}

func (s *submission) endHeadStarts(now time.Time) {
	for i := range s.copies {
		if held := &s.copies[i]; held.referred && now.Sub(held.sent) > inquiryTime {
			held.rejected = true
		}
	}
}

// noteRejection records that a node will not answer an item. Only the first reason that each node gives counts.
func (s *submission) noteRejection(l *link, it *item, fault *v1.FieldError, blocks int) {
	if it.dispute == nil {
		it.dispute = new(dispute)
		s.disputed++
	}
	if !it.dispute.rejecters.Has(l.validator) {
		at := slices.IndexFunc(it.dispute.rejections, func(r unprovenRejection) bool {
			return r.GetReason() == fault.GetReason() && r.GetField() == fault.GetField()
		})
		if at < 0 {
			at, it.dispute.rejections = len(it.dispute.rejections), append(it.dispute.rejections, unprovenRejection{FieldError: fault})
		}
		it.dispute.rejections[at].nodes.Add(l.validator)
		it.dispute.rejecters.Add(l.validator)
		it.dispute.rejectedAt = blocks
	}
	if held := s.copyAt(l); held != nil {
		held.rejected = true
	}
}

// askRejectersAgain forgets an item's rejections for reasons that pass, and soon sends it to those relays again.
func (s *submission) askRejectersAgain(it *item, passes func(instruction.Reason) bool, now time.Time) {
	it.dispute.rejections = slices.DeleteFunc(it.dispute.rejections, func(r unprovenRejection) bool {
		if !passes(r.reason()) {
			return false
		}
		it.dispute.rejecters = without(it.dispute.rejecters, r.nodes)
		for _, held := range s.copies {
			if r.nodes.Has(held.link.validator) {
				s.askAgain(held.link, now)
			}
		}
		return true
	})
}

func (it *item) wasTold(reason instruction.Reason) bool {
	return slices.ContainsFunc(it.dispute.rejections, func(r unprovenRejection) bool { return r.reason() == reason })
}

// wasFaultedBy reports whether a node has rejected the item for a reason that a receipt disproves.
func (it *item) wasFaultedBy(node stake.Index, r *receipt.Receipt) bool {
	return slices.ContainsFunc(it.dispute.rejections, func(said unprovenRejection) bool {
		return said.nodes.Has(node) && !isEarly(said.reason()) && (!needsHistory(said.reason()) || r.Height > it.floor)
	})
}

// isEarly reports whether a reason passes as the relay's chain or clock goes on.
func isEarly(reason instruction.Reason) bool {
	return reason == instruction.CheckedAhead || reason == instruction.SignedAhead
}

// verdict returns the error with which to answer a rejected item, or nil to go on trying.
func (c *Client) verdict(s *submission, it *item, now time.Time) error {
	if it.dispute == nil || len(it.dispute.rejections) == 0 {
		return nil
	}
	commonest := slices.MaxFunc(it.dispute.rejections, func(a, b unprovenRejection) int { return a.nodes.Len() - b.nodes.Len() })
	var cause error
	switch reason := commonest.reason(); {
	case !c.isRejectedByPool(s, it, reason, now), needsHistory(reason) && it.dispute.inquiring:
		return nil
	case it.dispute.saidOpen && reason == instruction.Used:
		return errStepPruned
	case (reason == instruction.BadSignature || reason == instruction.UnknownKey) && it.envelope.mixed && it.class.suspect == 0:
		return errSignApart
	case reason == instruction.Malformed && commonest.GetField() == "dispatch" && !it.fixed && it.envelope.count > fewInstructions:
		return errSealFewer
	case needsHistory(reason):
		cause = it.dispute.deadEnd
	case isEarly(reason) && now.Sub(time.UnixMilli(it.submittedAt)) < earlyTime:
		s.askRejectersAgain(it, isEarly, now)
		return nil
	case reason == instruction.SignedAhead:
		cause = errFastClock
	}
	return &UndecidedError{commonest.reason(), commonest.GetField(), commonest.GetProblem(), cause}
}

// errStepPruned means that relays call an instruction open, and that nobody has a receipt of its newest step. It is never
// given to the caller: the client waits for the ending, which is safe on anybody's word.
var errStepPruned = errors.New("the newest step has been pruned")

// errSignApart means that the fault may be in the key of another instruction's cosigner. It is never given to the caller:
// the instructions are sealed again, each cosigner's by themselves.
var errSignApart = errors.New("one of the envelope's keys is wrong")

// errSealFewer means that relays have no room for so large an envelope, since its dispatch is no good for their bulk lanes.
// A suspended member's never is. It is never given to the caller: the instructions are sealed again, a few at a time.
var errSealFewer = errors.New("the envelope is too large for an express lane")

// isRejectedByPool reports whether at least half of a full pool has rejected an item, and the rest have had their chance.
// So an outage that leaves only a few liars in reach makes the desk wait, as it would without them. A relay whose reason
// the client can overcome doesn't count towards another's reason, which may be a lie.
func (c *Client) isRejectedByPool(s *submission, it *item, reason instruction.Reason, now time.Time) bool {
	relays, agreeing := 0, 0
	for _, r := range it.dispute.rejections {
		if needsHistory(r.reason()) == needsHistory(reason) && isEarly(r.reason()) == isEarly(reason) {
			agreeing += r.nodes.Len()
		}
	}
	for i := 0; i < len(c.candidates) && relays < poolSize; i++ {
		if !c.candidates[i].wasLeaf {
			relays++
		}
	}
	hadChance := now.Sub(it.dispute.beganAt) > lastChance
	mayTakeIt := func(l *link) bool {
		isDoingWell := l.working && !s.deferred.Has(l.validator)
		return !l.isWitness() && (l.isFirstTry() || l.serving && !it.dispute.rejecters.Has(l.validator) && (isDoingWell || !hadChance))
	}
	return 2*agreeing >= relays && (hadChance && c.cadence.blocks-it.dispute.rejectedAt > holderPatience || !slices.ContainsFunc(c.links, mayTakeIt))
}

// endDispute is called when a rejected item has been answered. If no other item of the submission stands rejected, the
// client relies again on the copies at the relays that rejected the item.
func (s *submission) endDispute(it *item) {
	it.dispute = nil
	s.disputed--
	for i := 0; i < len(s.copies) && s.disputed == 0; i++ {
		s.copies[i].rejected, s.copies[i].referred = false, false
	}
}
