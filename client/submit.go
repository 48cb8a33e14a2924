package client

import (
	"context"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/footprint"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A SubmitOption changes how one instruction is submitted.
type SubmitOption func(*submitOptions)

type submitOptions struct {
	route
	onStep  func(receipt.Step)
	signers []instruction.Signer
	alone   bool
	asOf    int64
}

// Via sends the instruction first to the n-th of the connected batchers, or of all relays if those are few, wrapping round if there are fewer. So
// submissions with different n start at different nodes. It has no effect while the sender has a backlog.
func Via(n int) SubmitOption {
	return func(o *submitOptions) { o.route = route{fixed: true, slot: uint(n) % poolSize} }
}

// SignAlone has the client sign the instruction at once, by itself. A desk that sends many should use SignWith.
func SignAlone(signers ...instruction.Signer) SubmitOption {
	return func(o *submitOptions) { o.signers, o.alone = signers, true }
}

// Submit sends an instruction on its way. To send one again is always safe, at any time and from any machine, and gets
// the first answer. Submit blocks only while about a million instructions are outstanding, which a hold or the like passes, or for VerifyChecked. Unless it
// returns an error, it calls done exactly once, on one of the client's goroutines, which done must not hold up.
//
// Give the keys, with SignWith or SignAlone. The client then sets Checked, and an Expiry that is no later than the give-up
// time. If the ledger may have forgotten the ref, the client looks for it in the member's history, and signs again. It
// can change nothing in an instruction that bears a signature whose key it lacks. An instruction that has expired is sent
// only once the chain's time has passed its expiry too, and one that was signed earlier once that is about the present.
//
// done gets the verified receipt of an ending with the same terms, and never that of a step: see OnStep. In place of a
// receipt it may get a *RefUsedError, a *RejectedError, or for a cosigner ErrNotCarriedOut. After any other error, such as
// an *UndecidedError or that of ctx, the instruction may still settle.
func (c *Client) Submit(ctx context.Context, in *instruction.Instruction, done func(*receipt.Ending, error), options ...SubmitOption) error {
	return c.submit(caller{ctx: ctx, done: done}, in, options)
}

// SubmitForFirst is like Submit, for a caller that won't wait for a trade that stays open. done gets the first receipt
// that comes, which may be a step. A repeat's step is fresh, even after a stall, or done gets a *StaleStepError.
func (c *Client) SubmitForFirst(ctx context.Context, in *instruction.Instruction, done func(*receipt.Receipt, error), options ...SubmitOption) error {
	return c.submit(caller{ctx: ctx, first: done}, in, options)
}

// SubmitAsOf is like SubmitForFirst, for what was decided earlier and has waited in a queue. Its signatures give the time of that
// decision, by which the ledger judges a release: it lifts no hold of a later time. So give a queue's holds their times too.
func (c *Client) SubmitAsOf(ctx context.Context, in *instruction.Instruction, decided time.Time, done func(*receipt.Receipt, error), options ...SubmitOption) error {
	return c.SubmitForFirst(ctx, in, done, append([]SubmitOption{func(o *submitOptions) { o.asOf = decided.UnixMilli() }}, options...)...)
}

func (c *Client) submit(by caller, in *instruction.Instruction, options []SubmitOption) (err error) {
	chosen := submitOptions{alone: true}
	for _, option := range options {
		option(&chosen)
	}
	if chosen.onStep != nil {
		by.steps = &stepSequencer{onStep: chosen.onStep}
	}
	now := c.now()
	it := &item{caller: by, order: order{signers: chosen.signers, gathered: !chosen.alone, submittedAt: now.UnixMilli()}}
	it.draft.Instruction = copyForDraft(in)
	if it.draft.Signers, err = c.prepare(by.ctx, &it.order, it.draft.Instruction); err != nil {
		return err
	}
	signedAt, deadline := it.draft.SignedAt(), it.draft.Expiry
	if len(it.draft.Signers) > 0 || len(in.Signatures) > 0 && in.Signatures[0].SignedAt == instruction.SentLater {
		signedAt = it.submittedAt
	}
	if chosen.asOf > 0 && !it.fixed {
		signedAt = min(chosen.asOf, it.submittedAt)
		it.class.asOf = signedAt
	}
	if chosen.alone {
		if _, failed := c.sealTogether([]*item{it}, nil, nil); failed != nil {
			return failed[0].err
		}
	}
	slots := 1
	if footprint.Stops(it.kind) && c.isFull() { // It must not wait for a backlog to make room.
		slots, it.releasedSlot = 0, true
	}
	return c.withSlots(by.ctx, slots, func() { c.sendOrWithhold(it, chosen.route, signedAt, deadline) })
}

// Forward is like SubmitForFirst, for an envelope that has been sealed elsewhere, but a step may be old. It calls done once for each index. If
// the client has a dispatcher for the sender, or is given one here, that signs in place of any dispatch that it has.
func (c *Client) Forward(ctx context.Context, e *instruction.Envelope, done func(index int, _ *receipt.Receipt, _ error), dispatcher ...instruction.Signer) error {
	items, shared := make([]*item, len(e.Bodies)), order{sender: e.Sender(), fixed: true, submittedAt: c.now().UnixMilli()}
	var in instruction.Instruction
	for i := range items {
		items[i] = &item{order: shared, caller: caller{ctx: ctx, isForwarded: true, first: func(r *receipt.Receipt, err error) { done(i, r, err) }}}
		if in.ParseValidBody(e.Bodies[i]) == nil {
			items[i].passage = passageOf(&in)
		}
	}
	c.enclose(items, e.Sealed, max(shared.submittedAt, e.SignedAt), dispatcher...)
	if len(items) == 1 {
		return c.withSlots(ctx, 1, func() { c.sendOrWithhold(items[0], route{}, e.SignedAt, e.Deadlines[0]) })
	}
	return c.withSlots(ctx, len(items), func() {
		c.overtaking.number(items...)
		c.add(items, route{})
	})
}

func (c *Client) isFull() bool {
	if !c.slots.TryAcquire(1) {
		return true
	}
	c.slots.Release(1)
	return false
}

// withSlots waits until so many more instructions may be outstanding, and then calls send under the mutex.
func (c *Client) withSlots(ctx context.Context, count int, send func()) error {
	err := ctx.Err()
	if count > 0 {
		err = c.slots.Acquire(ctx, int64(count))
	}
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		c.slots.Release(int64(count))
		return c.Err()
	}
	send()
	return nil
}

// Transfer signs a copy of the instruction with each of the signers, submits it, and waits
// for its ending, however long it stays open. A refusal is a receipt too: see its Outcome.
func (c *Client) Transfer(ctx context.Context, in *instruction.Instruction, signers ...instruction.Signer) (*receipt.Ending, error) {
	return wait(ctx, in, signers, c.Submit)
}

// Instruct is like Transfer, for a caller that won't wait for a trade that stays open. It returns the first receipt
// that comes, which may be a step.
func (c *Client) Instruct(ctx context.Context, in *instruction.Instruction, signers ...instruction.Signer) (*receipt.Receipt, error) {
	return wait(ctx, in, signers, c.SubmitForFirst)
}

// wait submits an instruction, and returns its one answer.
func wait[Receipt any](ctx context.Context, in *instruction.Instruction, signers []instruction.Signer,
	submit func(context.Context, *instruction.Instruction, func(*Receipt, error), ...SubmitOption) error) (*Receipt, error) {
	var answer *Receipt
	failure := make(chan error, 1)
	if err := submit(ctx, in, func(r *Receipt, err error) { answer = r; failure <- err }, SignAlone(signers...)); err != nil {
		return nil, err
	}
	select {
	case err := <-failure:
		return answer, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
