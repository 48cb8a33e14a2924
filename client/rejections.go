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
// through. Without a bound, one silent relay would hold back every such answer.
const holderPatience = 4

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
	certain := map[uint32]error{}
	for _, index := range slices.Concat(said.AskAgain, said.Open, slices.Collect(maps.Keys(said.Rejections))) {
		if int64(index) >= int64(len(s.items)) {
			return nil, fmt.Errorf("%w: a rejection of nothing", ErrForged)
		}
		if said.Rejections[index].GetReason() != v1.Reason_REASON_BAD_SIGNATURE {
			continue
		}
		in, _ := instruction.Decode(s.items[index].encoded)
		if fault := c.signatures.Verify(&in); errors.Is(fault, instruction.ErrBadSignature) {
			certain[index] = rejected(fault)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(said.AskAgain) > 0 {
		s.askAgain(l, c.now())
	}
	for _, index := range said.Open {
		if it := s.items[index]; !it.answered.Load() && !it.awaitingSettlement {
			it.saidOpen = true
			c.reject(l, s, it, saidUsed)
		}
		delete(said.Rejections, index)
	}
	for _, index := range slices.Sorted(maps.Keys(said.Rejections)) {
		switch it, fault := s.items[index], said.Rejections[index]; {
		case it.answered.Load():
		case certain[index] != nil && !it.stepped:
			answers = c.conclude(answers, s, it, nil, certain[index])
		case c.isNoAnswer(it, instruction.Reason(fault.GetReason()), said.FinalHeight):
			s.askAgain(l, c.now())
		case it.awaitingSettlement:
			c.submitAfresh(s, it)
		default:
			c.reject(l, s, it, fault)
		}
	}
	return answers, nil
}

// isNoAnswer reports whether a rejection at a height counts for nothing, however many give it.
func (c *Client) isNoAnswer(it *item, reason instruction.Reason, height uint64) bool {
	// The floor is lower than it was if it rested on a table that has since retired.
	return !needsHistory(reason) && (it.stepped || height < min(it.floor, c.floor()))
}

func (c *Client) reject(l *link, s *submission, it *item, fault *v1.FieldError) {
	s.noteRejection(l, it, fault, c.frontier.blocks)
	if reason := instruction.Reason(fault.GetReason()); needsHistory(reason) {
		c.refer(s, it, reason, nil)
	}
}

// noteRejection records that a node will not answer an item. Only the first reason that each node gives counts.
func (s *submission) noteRejection(l *link, it *item, fault *v1.FieldError, blocks int) {
	if !it.rejecters.Has(l.validator) {
		at := slices.IndexFunc(it.rejections, func(r unprovenRejection) bool {
			return r.GetReason() == fault.GetReason() && r.GetField() == fault.GetField()
		})
		if at < 0 {
			at, it.rejections = len(it.rejections), append(it.rejections, unprovenRejection{FieldError: fault})
		}
		it.rejections[at].nodes.Add(l.validator)
		it.rejecters.Add(l.validator)
		it.rejectedAt = blocks
	}
	if held := s.copyAt(l); held != nil {
		held.rejected = true
	}
	s.disputed = true
}

// askRejectersAgain forgets an item's rejections for reasons that pass, and soon sends it to those relays again.
func (s *submission) askRejectersAgain(it *item, passes func(instruction.Reason) bool, now time.Time) {
	it.rejections = slices.DeleteFunc(it.rejections, func(r unprovenRejection) bool {
		if !passes(r.reason()) {
			return false
		}
		it.rejecters = without(it.rejecters, r.nodes)
		for _, held := range s.copies {
			if r.nodes.Has(held.link.validator) {
				s.askAgain(held.link, now)
			}
		}
		return true
	})
}

func (it *item) wasTold(reason instruction.Reason) bool {
	return slices.ContainsFunc(it.rejections, func(r unprovenRejection) bool { return r.reason() == reason })
}

// wasFaultedBy reports whether a node has rejected the item for a reason that a receipt disproves.
func (it *item) wasFaultedBy(node stake.Index, r *receipt.Receipt) bool {
	return slices.ContainsFunc(it.rejections, func(said unprovenRejection) bool {
		return said.nodes.Has(node) && !isEarly(said.reason()) && (!needsHistory(said.reason()) || r.Height > it.floor)
	})
}

// isEarly reports whether a reason passes as the relay's chain or clock goes on.
func isEarly(reason instruction.Reason) bool {
	return reason == instruction.CheckedAhead || reason == instruction.SignedAhead
}

// verdict returns the error with which to answer a rejected item, or nil to go on trying.
func (c *Client) verdict(s *submission, it *item, now time.Time) error {
	if len(it.rejections) == 0 {
		return nil
	}
	commonest := slices.MaxFunc(it.rejections, func(a, b unprovenRejection) int { return a.nodes.Len() - b.nodes.Len() })
	var cause error
	switch reason := commonest.reason(); {
	case !c.isRejectedByPool(s, it, reason), needsHistory(reason) && it.inquiring:
		return nil
	case it.saidOpen && reason == instruction.Used:
		return errStepPruned
	case needsHistory(reason):
		cause = it.deadEnd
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

// isRejectedByPool reports whether at least half of a full pool has rejected an item, and the rest have had their chance.
// So an outage that leaves only a few liars in reach makes the desk wait, as it would without them. A relay whose reason
// the client can overcome doesn't count towards another's reason, which may be a lie.
func (c *Client) isRejectedByPool(s *submission, it *item, reason instruction.Reason) bool {
	relays, agreeing := 0, 0
	for _, r := range it.rejections {
		if needsHistory(r.reason()) == needsHistory(reason) && isEarly(r.reason()) == isEarly(reason) {
			agreeing += r.nodes.Len()
		}
	}
	for i := 0; i < len(c.candidates) && relays < poolSize; i++ {
		if !c.candidates[i].wasLeaf {
			relays++
		}
	}
	mayTakeIt := func(l *link) bool {
		hasFailed := it.rejecters.Has(l.validator) || s.deferred.Has(l.validator) || s.failedBy.Has(l.validator)
		return !l.isWitness() && (l.isFirstTry() || l.working && !hasFailed)
	}
	return 2*agreeing >= relays && (c.frontier.blocks-it.rejectedAt > holderPatience || !slices.ContainsFunc(c.links, mayTakeIt))
}

// hasUntried reports whether some working relay of the pool has never been sent a submission.
func (p *nodePool) hasUntried(s *submission) bool {
	return slices.ContainsFunc(p.links, func(l *link) bool { return l.working && !l.isWitness() && !s.tried.Has(l.validator) })
}

// recount is called when a rejected item has been answered. If no other item of the submission stands rejected, the
// submission is no longer disputed, and the client relies again on the copies at the relays that rejected the item.
func (s *submission) recount() {
	s.disputed = slices.ContainsFunc(s.items, func(it *item) bool { return it.rejections != nil && !it.answered.Load() })
	for i := range s.copies {
		s.copies[i].rejected = s.copies[i].rejected && s.disputed
	}
}
