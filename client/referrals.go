package client

import (
	"errors"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// This file joins the sending of instructions to the refChecker. An item that a relay says needs its history is referred
// to the checker, and meanwhile goes on to other relays. The relay may be lying, and the history may be out of reach.

// These are why an inquiry got no further.
var (
	errNeedsKey     = errors.New("to look in the history takes the key of the sender, or of another party")
	errNeedsSigners = errors.New("the ref is unused, but every signer must sign a new copy, which the sender drafts online")
	errNeedsSender  = errors.New("your own history has no answer yet, and only the sender can look further")
)

// doubts reports whether a verified receipt with an item's terms is no answer until the history bears it out.
func (c *Client) doubts(r *receipt.Receipt, it *item) bool {
	isNew := c.isOfThePresent(r.Block, it.submittedAt) && r.Height > it.floor
	return !isNew && c.refs.needsEntry(r) || it.mayBeAnotherCopys(r)
}

// isOfThePresent reports whether a block's table was in force at a time, since none signs a block that is dated after its
// retirement. This machine's clock may be slow, so the block must also be above all that the client had verified by then.
func (c *Client) isOfThePresent(block *receipt.Block, unixMilli int64) bool {
	return int64(block.Time)+int64(c.network.Parameters.ClockTolerance) >= unixMilli
}

// mayBeAnotherCopys reports whether a receipt is a refusal that doesn't bind the caller, who may be only a cosigner.
func (it *item) mayBeAnotherCopys(r *receipt.Receipt) bool {
	if _, isSender := it.signerOf(it.sender); isSender || !r.Outcome.Refused() {
		return false
	}
	sent := it.instruction()
	return len(sent.Signatures) > 1 && !bindsCosigner(r, &sent)
}

// onDoubt takes a receipt that the client doubts. It notes which nodes of the newest table have sent a retired table's
// receipt, in case the history can't be read.
func (c *Client) onDoubt(answers []answer, l *link, shown claim) []answer {
	s, it, r := shown.submission, shown.item, shown.receipt
	isFirst := it.dispute == nil || !it.dispute.rejecters.Has(l.validator)
	c.noteRejection(l, s, it, saidUsed)
	it.dispute.saidOpen = it.dispute.saidOpen || !r.Outcome.Ended()
	c.refer(s, it, instruction.Used, r)
	if !isFirst || it.mayBeAnotherCopys(r) || r.Height <= c.refs.migratedAt || l.connection.hasOldKey() {
		return answers
	}
	if it.dispute.shownBy == nil {
		it.dispute.shownBy = map[outcomeName]stake.Set{}
	}
	name := outcomeName{r.BlockHash, r.LeafHash()}
	nodes := it.dispute.shownBy[name]
	nodes.Add(l.validator)
	if it.dispute.shownBy[name] = nodes; c.credible(nodes) {
		it.dispute.vouchedFor = r
	}
	return c.passWithoutHistory(answers, s, it)
}

// passWithoutHistory lets credible nodes stand in for the history, if the caller has no key that may read it: an old draft is
// submitted again, or the key has been replaced since.
func (c *Client) passWithoutHistory(answers []answer, s *submission, it *item) []answer {
	if !it.dispute.lacksHistory || it.dispute.vouchedFor == nil {
		return answers
	}
	return c.pass(answers, s, it, it.dispute.vouchedFor)
}

type outcomeName struct{ block, leaf genesis.Hash }

// refer starts an inquiry into an item's ref, unless one is under way. shown is a receipt that the client doubts, or nil.
// The mutex is held.
func (c *Client) refer(s *submission, it *item, reason instruction.Reason, shown *receipt.Receipt) {
	if it.dispute.inquiring || it.dispute.deadEnd != nil {
		return
	}
	in, ours := it.instruction(), it.dispute
	reader, has := it.reader(&in)
	if !has {
		it.dispute.deadEnd, it.dispute.lacksHistory = errNeedsKey, true
		return
	}
	q := &inquiry{in: in, saidUsed: reason == instruction.Used, isMoot: it.answered.Load}
	if shown != nil {
		q.heights = []uint64{shown.Height}
	}
	q.report = func(failure error) {
		c.mutex.Lock()
		var answers []answer
		if ours.inquiring = false; !it.answered.Load() && c.ctx.Err() == nil {
			answers = c.onFindings(s, it, q, failure)
		}
		c.mutex.Unlock()
		c.deliver(answers)
	}
	it.dispute.inquiring = true
	if c.simulation == nil {
		c.refs.inquire(reader, q)
	} else {
		c.inquireSimulated(q)
	}
}

// onFindings answers an item, has it signed again, or leaves it to the relays.
func (c *Client) onFindings(s *submission, it *item, q *inquiry, failure error) []answer {
	_, isSender := it.signerOf(it.sender)
	switch r := q.found; {
	case it.dispute == nil && (failure != nil || r == nil || !r.Instruction.SameTerms(&q.in) || !isSender && !bindsCosigner(r, &q.in)):
		// It has had a step meanwhile.
	case failure != nil:
		it.dispute.deadEnd, it.dispute.lacksHistory = failure, true
		return c.passWithoutHistory(nil, s, it)
	case r != nil && !r.Instruction.SameTerms(&q.in):
		return c.conclude(nil, s, it, nil, refUsed(r, &q.in))
	case r != nil && (isSender || q.pastExpiry || bindsCosigner(r, &q.in)):
		return c.pass(nil, s, it, r)
	case !isSender && q.pastExpiry:
		return c.conclude(nil, s, it, nil, ErrNotCarriedOut)
	case !isSender:
		it.dispute.deadEnd = errNeedsSender
	case q.checked <= q.in.Checked || !it.wasTold(instruction.CheckHistory):
		// The relay is ahead of the final blocks, or has lied.
		s.askRejectersAgain(it, needsHistory, c.now())
	case it.fixed:
		it.dispute.deadEnd = errNeedsSigners
	default:
		if it.checked > 0 {
			c.singleFiles.begin(it.sender, c.now())
		}
		c.signAgain(s, it).checked = q.checked
	}
	return nil
}

func needsHistory(reason instruction.Reason) bool {
	return reason == instruction.CheckHistory || reason == instruction.Used
}
