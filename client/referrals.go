package client

import (
	"errors"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// This file joins the sending of instructions to the refChecker. An item that a relay says needs its history is referred
// to the checker, and meanwhile goes on to other relays. The relay may be lying, and the history may be out of reach.

// These are why an inquiry got no further.
var (
	errNeedsKey     = errors.New("to look in the history takes the sender's key")
	errNeedsSigners = errors.New("the ref is unused, but every signer must sign a new copy")
	errNeedsSender  = errors.New("your own history has no answer yet, and only the sender can look further")
)

// doubts reports whether a verified receipt with an item's terms is no answer until the history bears it out.
func (c *Client) doubts(r *receipt.Receipt, it *item) bool {
	// A table signs no block that is dated after its retirement. So this one was in force when the item was submitted.
	isNew := int64(r.Time)+int64(c.network.Parameters.ClockTolerance) >= it.submittedAt && r.Height > it.floor
	if !isNew && c.refs.needsEntry(r) {
		return true
	}
	if _, isSender := it.signerOf(it.sender); isSender || !r.Outcome.Refused() {
		return false
	}
	sent, err := instruction.Decode(it.encoded)
	return err == nil && len(sent.Signatures) > 1 && !bindsCosigner(r, &sent)
}

// refer starts an inquiry into an item's ref, unless one is under way. shown is a receipt that the client doubts, or nil.
// The mutex is held.
func (c *Client) refer(s *submission, it *item, reason instruction.Reason, shown *receipt.Receipt) {
	if it.inquiring || it.deadEnd != nil {
		return
	}
	in, _ := instruction.Decode(it.encoded) // The client has encoded it.
	reader, has := it.reader(&in)
	if !has || c.simulation != nil {
		it.deadEnd = errNeedsKey
		return
	}
	q := &inquiry{in: in, saidUsed: reason == instruction.Used, isMoot: it.answered.Load}
	if shown != nil {
		q.heights = []uint64{shown.Height}
	}
	q.report = func(failure error) {
		c.mutex.Lock()
		var answers []answer
		if it.inquiring = false; !it.answered.Load() && c.ctx.Err() == nil {
			answers = c.onFindings(s, it, q, failure)
		}
		c.mutex.Unlock()
		c.deliver(answers)
	}
	it.inquiring = true
	c.refs.inquire(reader, q)
}

// onFindings answers an item, has it signed again, or leaves it to the relays.
func (c *Client) onFindings(s *submission, it *item, q *inquiry, failure error) []answer {
	_, isSender := it.signerOf(it.sender)
	switch r := q.found; {
	case failure != nil:
		it.deadEnd = failure
	case r != nil && !r.Instruction.SameTerms(&q.in):
		return c.conclude(nil, s, it, nil, refUsed(r, &q.in))
	case r != nil && (isSender || q.pastExpiry || bindsCosigner(r, &q.in)):
		return c.pass(nil, s, it, r)
	case !isSender && q.pastExpiry:
		return c.conclude(nil, s, it, nil, ErrNotCarriedOut)
	case !isSender:
		it.deadEnd = errNeedsSender
	case q.checked <= q.in.Checked || !it.wasTold(instruction.CheckHistory):
		// The relay is ahead of the final blocks, or has lied.
		s.askRejectersAgain(it, needsHistory, c.now())
	case it.fixed:
		it.deadEnd = errNeedsSigners
	default:
		next := c.withdrawItem(s, it)
		next.checked, q.in.Signatures = q.checked, nil
		c.gather(unsignedItem{next, q.in, it.signers, s.route})
	}
	return nil
}

func needsHistory(reason instruction.Reason) bool {
	return reason == instruction.CheckHistory || reason == instruction.Used
}
