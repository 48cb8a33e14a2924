package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/report"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// desk sends the rows of some members, open-loop: each goes when it is due,
// whatever became of those before it.
type desk struct {
	*run
	members map[uint64]bool
	signers map[uint64]instruction.Signer
	// randomRefs says of each member that has rows whether its refs are random.
	randomRefs map[uint64]bool
	expiry     int64

	// firstHeight is below that of any row's outcome in this run.
	firstHeight uint64

	orders  orderFile
	senders []*sender
	// senderOf has each member's place in senders.
	senderOf map[uint64]int
	awaited  *awaited
	gate     *workload.Gate

	sent, answered, receipts atomic.Int64
	// newest is the highest height of any receipt, and longest is roughly the longest wait for a receipt in that block.
	newest  atomic.Uint64
	longest atomic.Int64
	// heights are those of which a whole receipt has been kept.
	heights sync.Map
}

// play sends every row, waits for the answers, and then reads the positions and any endings that it has missed.
func (d *desk) play(ctx context.Context) {
	d.sendAll(ctx)
	statements, err := d.readPositions(ctx, false)
	if err != nil && ctx.Err() == nil {
		d.display.say("not all final positions could be read: %v", err)
	}
	for _, statement := range statements {
		d.record.Statements.Add(statement)
	}
	if d.awaited.unanswered.Load() == 0 {
		return
	}
	if err := d.readBack(ctx); err != nil && ctx.Err() == nil {
		d.display.say("not all rows without an answer could be looked up: %v", err)
	}
}

func (d *desk) sendAll(ctx context.Context) {
	defer spendMemory()()
	defer d.disconnectSenders()
	ctx, stop := context.WithDeadline(ctx, d.timeOf(d.lastEnding+report.Grace))
	defer stop()
	var sending sync.WaitGroup
	for _, sender := range d.senders {
		sending.Go(func() { d.sendOrders(ctx, sender) })
	}
	sending.Wait()
	for d.awaited.any() && sleep(ctx, 20*time.Millisecond) == nil {
	}
}

func (d *desk) sendOrders(ctx context.Context, sender *sender) {
	own := sender.Client
	err := sender.orders.each(func(order *order) bool {
		if d.sleepUntil(ctx, order.At) != nil {
			return false
		}
		d.gate.Pass(order.Row, &order.Transfer, func() { d.send(ctx, own, order) })
		return true
	})
	if err != nil {
		d.fail(fmt.Errorf("reading the orders back: %w", err))
	}
}

// A sentRow is what the desk remembers of a row until it has the answer.
type sentRow struct {
	number           int
	sent, waitsUntil workload.Millis
	mayStayOpen      bool
}

func (o *order) sentAt(at workload.Millis) sentRow {
	return sentRow{o.Row, at, o.Transfer.WaitsUntil(), o.Transfer.MayStayOpen()}
}

func (d *desk) send(ctx context.Context, sender *client.Client, order *order) {
	in := order.Transfer.Instruction(d.start, d.expiry)
	row := order.sentAt(d.now())
	if order.Transfer.Behind > 0 {
		row.waitsUntil = max(row.waitsUntil, row.sent)
	}
	if order.Buyer {
		d.buy(ctx, sender, order.Sending, in, func(ending *receipt.Ending, err error) { d.noteBuyer(row, ending.AsReceipt(), err) })
		return
	}
	options := append(routeOf(order.Sending), client.OnStep(func(step receipt.Step) { d.noteStep(row, step.Receipt) }))
	d.sent.Add(1)
	d.submit(ctx, sender, &in, func(ending *receipt.Ending, err error) { d.note(row, ending.AsReceipt(), err) }, options...)
}

func routeOf(sending workload.Sending) []client.SubmitOption {
	if sending.Via < 0 {
		return nil
	}
	return []client.SubmitOption{client.Via(sending.Via)}
}

// submit signs and sends an instruction, and calls done exactly once.
func (d *desk) submit(ctx context.Context, sender *client.Client, in *instruction.Instruction, done func(*receipt.Ending, error), options ...client.SubmitOption) {
	if err := sender.Submit(ctx, in, done, append(options, d.signersOf(in))...); err != nil {
		done(nil, err)
	}
}

// buy sends the buyer's side that goes with a seller's. A buyer that is at its quota is refused if it comes first. It
// then tries again under a new ref, since a side that matches needs no room.
func (d *desk) buy(ctx context.Context, sender *client.Client, sending workload.Sending, other instruction.Instruction, done func(*receipt.Ending, error)) {
	in := sending.BuyersSide(other)
	d.submit(ctx, sender, &in, func(ending *receipt.Ending, err error) {
		if err == nil && ending.Outcome == instruction.TooManyOpen && !d.awaited.hasAnswer(sending.Row) {
			go d.buy(ctx, sender, sending, in, done)
		} else {
			done(ending, err)
		}
	}, routeOf(sending)...)
}
