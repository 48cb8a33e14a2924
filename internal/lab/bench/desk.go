package bench

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/report"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// receiptsKept is about how many whole receipts the record keeps from all desks together, evenly spaced. The first
// receipt from each block is kept as well.
const receiptsKept = 200

// desk sends the rows of some members, open-loop: each goes when it is due,
// whatever became of those before it.
type desk struct {
	*run
	members map[uint64]bool
	signers map[uint64]instruction.Signer
	expiry  int64
	// orders are this desk's rows, by when they are due.
	orders []order

	sent, answered, receipts atomic.Int64
	// newest is the highest height of any receipt, and longest is roughly the longest wait for a receipt in that block.
	newest  atomic.Uint64
	longest atomic.Int64
}

// play sends every row, waits for the answers, and then reads the positions.
func (d *desk) play(ctx context.Context) {
	sending, stop := context.WithDeadline(ctx, d.timeOf(d.lastEnding+report.Grace))
	defer stop()
	for index := range d.orders {
		if d.sleepUntil(sending, d.workload.Transfers[d.orders[index].row].At) != nil {
			break
		}
		d.send(sending, &d.orders[index])
	}
	for d.answered.Load() < int64(len(d.orders)) && sleep(sending, 20*time.Millisecond) == nil {
	}
	statements, err := d.readPositions(ctx, false)
	if err != nil && ctx.Err() == nil {
		d.display.say("not all final positions could be read: %v", err)
	}
	for _, statement := range statements {
		d.record.Statements.Add(statement)
	}
}

func (d *desk) send(ctx context.Context, order *order) {
	in := d.instruction(order)
	var options []client.SubmitOption
	if order.via >= 0 {
		options = append(options, client.Via(order.via))
	}
	row, sent, sender := order.row, d.now(), d.senders[in.Sender()%uint64(len(d.senders))]
	ended := new(atomic.Bool)
	done := func(ending *receipt.Ending, err error) {
		ended.Store(true)
		d.note(record.Answer{Row: row, Sent: sent}, ending.AsReceipt(), err)
	}
	if in.Kind == instruction.Deliver && in.ValidateUnsigned() == nil {
		defer d.buy(ctx, sender, workload.BuyersSide(in), options, ended)
	}
	if d.workload.Transfers[row].MayStayOpen() {
		options = append(slices.Clip(options), client.OnStep(func(step receipt.Step) { d.noteStep(row, step.Receipt) }))
	}
	d.sent.Add(1)
	if err := sender.Submit(ctx, &in, done, append(slices.Clip(options), d.signersOf(&in))...); err != nil {
		done(nil, err)
	}
}

// buy sends the buyer's side of a matched row. It needs no answer of its own: if it fails to reach the ledger, that
// shows as a row without an ending. But a buyer that is at its quota is refused if it comes before the seller. It then
// tries again under a new ref, since a side that matches needs no room.
func (d *desk) buy(ctx context.Context, sender *client.Client, in instruction.Instruction, options []client.SubmitOption, rowEnded *atomic.Bool) {
	done := func(ending *receipt.Ending, err error) {
		if err == nil && ending.Outcome == instruction.TooManyOpen && !rowEnded.Load() {
			go d.buy(ctx, sender, workload.BuyersSide(in), options, rowEnded)
		}
	}
	_ = sender.Submit(ctx, &in, done, append(slices.Clip(options), d.signersOf(&in))...)
}

func (d *desk) noteStep(row int, verified *receipt.Receipt) {
	d.record.Steps.Add(record.Step{Row: row, Answered: d.now(), Step: verified.Outcome.String(), Place: d.placeOf(row, verified)})
}

func (d *desk) placeOf(row int, verified *receipt.Receipt) record.Place {
	place := record.Place{Height: verified.Height, Order: verified.Order, BlockHash: verified.BlockHash}
	if d.workload.Transfers[row].MayStayOpen() {
		place.BlockTime, place.Netted = workload.Millis(int64(verified.Time)-d.start.UnixMilli()), verified.Progress.Netted
	}
	return place
}

func (d *desk) note(answer record.Answer, verified *receipt.Receipt, err error) {
	rejection, rejected := errors.AsType[*client.RejectedError](err)
	switch {
	case rejected:
		answer.Outcome, answer.Reason = record.Rejected, rejection.Field+": "+rejection.Problem
	case err != nil:
		answer.Outcome = record.Unknown
		d.record.Answers.Add(answer)
		return
	case verified.Outcome == instruction.Settled:
		answer.Outcome = record.Settled
	default:
		answer.Outcome, answer.Reason = record.Refused, verified.Outcome.String()
	}
	answer.Answered = d.now()
	if !rejected {
		answer.Place = d.placeOf(answer.Row, verified)
		newest := d.newest.Load()
		firstOfBlock := verified.Height > newest && d.newest.CompareAndSwap(newest, verified.Height)
		if wait := int64(answer.Answered - d.workload.Transfers[answer.Row].WaitsUntil()); firstOfBlock || wait > d.longest.Load() {
			d.longest.Store(wait)
		}
		d.keepSome(answer.Row, verified, firstOfBlock)
	}
	d.record.Answers.Add(answer)
	d.answered.Add(1)
}

// keepSome saves some receipts whole: the first receiptsKept/2, so that even a short run has enough, then an even
// sample, and the first of each block.
func (d *desk) keepSome(row int, verified *receipt.Receipt, firstOfBlock bool) {
	count := int(d.receipts.Add(1))
	if firstOfBlock || count <= receiptsKept/2 || count%(d.rows/receiptsKept+1) == 0 {
		if text, err := json.Marshal(verified); err == nil {
			d.record.Receipts.Add(record.Receipt{Row: row, Receipt: text})
		}
	}
}
