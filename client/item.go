package client

import (
	"context"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A caller is whom an instruction's answer goes to.
type caller struct {
	ctx context.Context
	// It has done if it waits for the ending, and first if a step will do.
	done  func(*receipt.Ending, error)
	first func(*receipt.Receipt, error)
	steps *stepSequencer // nil if nobody wants its steps
	// isForwarded says that the caller is a node, which passes any step on for its own desk to judge.
	isForwarded bool
}

// An item is one copy of a submitted instruction.
type item struct {
	order
	caller
	// It has a draft until it is signed, and then a body in an envelope.
	draft    instruction.Draft
	envelope *envelope
	body     []byte
	// floor is the highest height that the client had verified when the instruction was submitted: see freshness.go.
	floor uint64
	// dispute is nil unless some node has declined to answer it, and it is outstanding.
	dispute *dispute
	// answered is set under the mutex. It is also read without the mutex, to save verifying a second receipt for the
	// item.
	answered atomic.Bool
	// awaitingSettlement says that the ledger holds the instruction, which has yet to end. releasedSlot says that the
	// item doesn't count towards maxOutstanding: it gave up its slot when it began to await settlement, and has since
	// been submitted afresh.
	awaitingSettlement, releasedSlot bool
	// steppedAt is the height of the newest step of the instruction that the client has verified, or 0.
	steppedAt uint64
	// tailedIn is its submission, while a tail looks for its receipts. sameRef is the next such item with its ref,
	// and isBehind says that it is another's sameRef.
	tailedIn *submission
	sameRef  *item
	isBehind bool
	// seenAfter is the height above which the tail misses no outcome of its ref. hasGap says that it is open as of an
	// older block, and so may have ended unseen.
	seenAfter uint64
	hasGap    bool
}

// unwanted stands in a submission for an instruction that is in its envelope, and that another submission follows.
var unwanted = func() *item {
	it := &item{caller: caller{ctx: context.Background()}}
	it.answered.Store(true)
	return it
}()

// instruction decodes what was signed.
func (it *item) instruction() instruction.Instruction {
	in, _ := instruction.DecodeBody(it.body) // It was valid when it was sealed.
	return in
}

// successor returns an item that takes this one's place in another submission.
func (it *item) successor() *item {
	return &item{order: it.order, caller: it.caller, envelope: it.envelope, body: it.body, steppedAt: it.steppedAt, releasedSlot: it.releasedSlot}
}

// An answer is what the client owes a caller. It is decided under the mutex and delivered outside it, since callers'
// functions may call the client. It can free the instruction's slot, and pass on a step or the last word.
type answer struct {
	freesSlot, isLast bool
	to                *caller
	receipt           *receipt.Receipt
	err               error
	// old is not nil if the last word must wait for a fresh read: see still_open.go.
	old *oldStep
}

type oldStep struct {
	of   *item
	step *receipt.Receipt
}

// fail answers an item that has not been sent.
func (it *item) fail(err error) answer {
	return answer{freesSlot: !it.releasedSlot, isLast: true, to: &it.caller, err: err}
}

func failAll(answers []answer, items []*item, err error) []answer {
	for _, it := range items {
		answers = append(answers, it.fail(err))
	}
	return answers
}

func (c *Client) deliver(answers []answer) {
	freed := int64(0)
	for _, a := range answers {
		if a.freesSlot {
			freed++
		}
	}
	c.slots.Release(freed)
	for _, a := range answers {
		if a.old != nil {
			c.answerWithNewest(a.old.of, a.old.step)
		} else if a.isLast {
			a.to.end(a.receipt, a.err)
		} else if a.to != nil && a.to.steps != nil {
			a.to.steps.pass(a.receipt)
		}
	}
}

func (c *caller) end(r *receipt.Receipt, err error) {
	if c.steps != nil {
		c.steps.end()
	}
	if c.first != nil {
		c.first(r, err)
	} else {
		c.done(r.Ending(), err)
	}
}
