package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A node can decline to answer an instruction in three ways: by saying that the instruction fails the admission check,
// that its receipt has been pruned, or that it is too old. Here all three are called rejections. None comes with a
// proof, and a desk that is told "it was never carried out" may send it afresh, and so pay twice.
//
// So the client believes a rejection only if credible nodes (see trust.go) give the same reason. If one relay with 2%
// of stake says "unknown account", the instruction goes to other relays, the largest first. That ends when some relay
// gets the instruction into a block, or when the relays that give the same reason hold a third of stake.

// enoughRejecters is how many nodes must have rejected an instruction before the client may give up on finding credible
// nodes, and answer ErrUnconfirmed.
const enoughRejecters = 6

// An unprovenRejection is one reason, and the nodes that have given it.
type unprovenRejection struct {
	reason error // a *RejectedError, ErrPruned or ErrTooOld
	nodes  stake.Set
}

// errStepPruned means that a node says that an instruction is still open, but has pruned the block with its newest
// step. It is never given to the caller, and only tells the client to wait for the ending.
var errStepPruned = errors.New("the newest step has been pruned")

// errAskAgain means that a node has no answer to an instruction, and will send none. It is never given to the caller.
var errAskAgain = errors.New("send it again")

// onRejections records what one relay has said, at a final height, against some of a submission's items. It answers an
// item at once only if the client can confirm the fault for itself, which it can only for a bad signature.
func (c *Client) onRejections(l *link, s *submission, rejections map[uint32]error, height uint64) (answers []answer, _ error) {
	certain := map[uint32]error{}
	for index, reason := range rejections {
		if int64(index) >= int64(len(s.items)) {
			return nil, fmt.Errorf("%w: a rejection of nothing", ErrForged)
		}
		if reason == errAskAgain {
			continue
		}
		if fault := c.signatures.VerifyEach([][]byte{s.items[index].encoded})[0]; errors.Is(fault, instruction.ErrBadSignature) {
			certain[index] = rejected(fault)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, reason := range rejections {
		switch it := s.items[index]; {
		case certain[index] != nil && !it.stepped:
			answers = c.conclude(answers, s, it, nil, certain[index])
		case it.answered.Load(), it.awaitingSettlement && reason == errStepPruned:
		case c.isNoAnswer(it, reason, height):
			s.askAgain(l, c.now())
		case it.awaitingSettlement:
			c.submitAfresh(s, it)
		case reason == errStepPruned:
			it.saidOpen = true
			s.noteRejection(l, it, ErrPruned)
		default:
			s.noteRejection(l, it, reason)
		}
	}
	return answers, nil
}

// isNoAnswer reports whether what a node has said at a height counts for nothing, however many say it.
func (c *Client) isNoAnswer(it *item, reason error, height uint64) bool {
	if reason == ErrPruned || reason == errStepPruned {
		return false // A ref that has been used stays so.
	}
	// The floor is lower than it was if it rested on a table that has since retired.
	isStale := height < max(min(it.floor, c.floor()), c.leapedTo)
	return reason == errAskAgain || isStale || it.stepped && errors.As(reason, new(*RejectedError))
}

// forgetRejections is for when the client finds that it was behind, and so may have counted nodes that are too. They are asked again.
func (c *Client) forgetRejections() {
	for _, s := range c.queue {
		if !s.disputed {
			continue
		}
		for _, it := range s.items {
			it.rejections, it.rejecters = nil, nil
		}
		for _, held := range s.copies {
			if held.rejected {
				s.askAgain(held.link, c.now())
			}
		}
		s.recount()
	}
}

// noteRejection records that a node will not answer an item. Only the first reason that each node gives counts.
func (s *submission) noteRejection(l *link, it *item, reason error) {
	if !it.rejecters.Has(l.validator) {
		at := slices.IndexFunc(it.rejections, func(r unprovenRejection) bool { return gist(r.reason) == gist(reason) })
		if at < 0 {
			at, it.rejections = len(it.rejections), append(it.rejections, unprovenRejection{reason: reason})
		}
		it.rejections[at].nodes.Add(l.validator)
		it.rejecters.Add(l.validator)
	}
	if held := s.copyAt(l); held != nil {
		held.rejected = true
	}
	s.disputed = true
}

// gist is a reason without its figures, such as heights and times, on which honest nodes may differ.
func gist(reason error) string {
	return strings.Join(strings.FieldsFunc(reason.Error(), unicode.IsDigit), "#")
}

func (it *item) wasRejectedBy(node stake.Index) bool {
	return slices.ContainsFunc(it.rejections, func(r unprovenRejection) bool { return r.nodes.Has(node) && errors.As(r.reason, new(*RejectedError)) })
}

// verdict returns the error with which to answer a rejected item, or nil to go on waiting. A rejection becomes the
// answer once it is credible, unless a working node that has the instruction might yet get it through. A relay has that
// chance only until a block passes the submission over, or liars could hold the answer back for ever by saying nothing.
// If there are no more nodes to ask, the answer is ErrUnconfirmed.
func (c *Client) verdict(s *submission, it *item, now time.Time) error {
	if it.rejections == nil {
		return nil
	}
	undecided := func(l *link) bool {
		return l.working && !it.rejecters.Has(l.validator) && !s.deferred.Has(l.validator) && !s.failedBy.Has(l.validator)
	}
	isHeld := slices.ContainsFunc(s.copies, func(held relayCopy) bool { return undecided(held.link) })
	// The desk's own node may keep the archive, and so know more than the others.
	awaitsOwn := slices.ContainsFunc(c.links, func(l *link) bool {
		return l.node.Own && undecided(l) && (!s.tried.Has(l.validator) || s.copyAt(l) != nil && !l.passedOver)
	})
	if awaitsOwn || isHeld && s.passes == 0 {
		return nil
	}
	if reason := c.credibleReason(it); reason != nil {
		return adviseOnStamp(reason, it.encoded)
	}
	if c.hasUntried(s) {
		return nil
	}
	c.callWitnesses(now)
	onceCurrent := slices.Clone(s.deferred)
	onceCurrent.AddAll(it.rejecters)
	switch {
	case isHeld, !c.credible(it.rejecters) && c.credible(onceCurrent):
		return nil
	case c.mayHearMore() || it.rejecters.Len() < min(enoughRejecters, len(c.candidates)):
		return nil
	case it.saidOpen:
		return ErrPruned // abandon turns this into waiting for the ending, which is safe on anybody's word.
	}
	commonest := slices.MaxFunc(it.rejections, func(a, b unprovenRejection) int { return a.nodes.Len() - b.nodes.Len() })
	return fmt.Errorf("%w; %d of %d say %q", ErrUnconfirmed, commonest.nodes.Len(), it.rejecters.Len(), commonest.reason.Error())
}

// hasUntried reports whether some working node has never been sent a submission.
func (p *nodePool) hasUntried(s *submission) bool {
	return slices.ContainsFunc(p.links, func(l *link) bool { return l.working && !s.tried.Has(l.validator) })
}

// credibleReason returns a reason that credible nodes agree on, or nil. It prefers what the desk's own node says.
func (c *Client) credibleReason(it *item) error {
	at := slices.IndexFunc(it.rejections, func(r unprovenRejection) bool { return c.includesOwn(r.nodes) })
	if at < 0 {
		at = slices.IndexFunc(it.rejections, func(r unprovenRejection) bool { return c.credible(r.nodes) })
	}
	if at < 0 {
		return nil
	}
	if rejection, rejected := errors.AsType[*RejectedError](it.rejections[at].reason); rejected {
		rejection.Nodes = it.rejections[at].nodes.Len()
	}
	return it.rejections[at].reason
}

// adviseOnStamp adds advice to the rejection of an instruction whose signing time was never set. Such
// instructions work until the network first forgets refs, so the mistake may show only long after it was made.
func adviseOnStamp(reason error, encoded []byte) error {
	rejection, rejected := errors.AsType[*RejectedError](reason)
	if reason != ErrTooOld && !(rejected && rejection.Field == "stamp") {
		return reason
	}
	if in, err := instruction.Decode(encoded); err != nil || in.Stamp != 0 {
		return reason
	}
	return fmt.Errorf("%w. Its Stamp is 0, which means 1970: set the Stamp of each new instruction to time.Now().UnixMilli(), and keep it for retries", reason)
}

// recount is called when a rejected item has been answered. If no other item of the submission stands rejected, the
// submission is no longer disputed, and the client relies again on the copies at the relays that rejected the item.
func (s *submission) recount() {
	s.disputed = slices.ContainsFunc(s.items, func(it *item) bool { return it.rejections != nil && !it.answered.Load() })
	for i := range s.copies {
		s.copies[i].rejected = s.copies[i].rejected && s.disputed
	}
}
