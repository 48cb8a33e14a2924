package bench

import (
	"encoding/json"
	"errors"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// receiptsKept is about how many whole receipts the record keeps from all desks together, evenly spaced. The first
// receipt from each block is kept as well.
const receiptsKept = 200

func (d *desk) noteStep(row sentRow, verified *receipt.Receipt) {
	d.record.Steps.Add(record.Step{Row: row.number, Answered: d.now(), Step: verified.Outcome.String(), Place: d.placeOf(row, verified)})
}

func (d *desk) placeOf(row sentRow, verified *receipt.Receipt) record.Place {
	place := record.Place{Height: verified.Height, Order: verified.Order, BlockHash: verified.BlockHash}
	if row.mayStayOpen || verified.Progress.Clock != 0 || !verified.Outcome.Ended() { // Any row may await its turn.
		place.BlockTime, place.Netted = d.onClock(int64(verified.Time)), verified.Progress.Netted
		if clock := verified.Progress.Clock; clock != 0 {
			place.Clock = d.onClock(clock)
		}
	}
	return place
}

func (d *desk) onClock(unixMilli int64) workload.Millis {
	return workload.Millis(unixMilli - d.start.UnixMilli())
}

// answerOf puts what a client has just said of an instruction in the record's terms.
func (d *desk) answerOf(row sentRow, verified *receipt.Receipt, err error) record.Answer {
	answer := record.Answer{Row: row.number, Sent: row.sent, Answered: d.now()}
	rejection, rejected := errors.AsType[*client.RejectedError](err)
	used, isUsed := errors.AsType[*client.RefUsedError](err)
	switch {
	case isUsed:
		answer.Outcome, answer.Reason, answer.Place = record.Refused, record.RefUsed, d.placeOf(sentRow{}, used.First)
	case rejected:
		answer.Outcome, answer.Reason = record.Rejected, rejection.Field+": "+rejection.Problem
	case err != nil:
		answer.Outcome, answer.Answered = record.Unknown, 0
	case verified.Outcome == instruction.Settled:
		answer.Outcome, answer.Place = record.Settled, d.placeOf(row, verified)
	default:
		answer.Outcome, answer.Reason, answer.Place = record.Refused, verified.Outcome.String(), d.placeOf(row, verified)
	}
	return answer
}

func (d *desk) noteBuyer(row sentRow, verified *receipt.Receipt, err error) {
	d.record.Buyers.Add(d.answerOf(row, verified, err))
	d.awaited.endBuyer(row.number)
}

func (d *desk) note(row sentRow, verified *receipt.Receipt, err error) {
	answer := d.answerOf(row, verified, err)
	if err == nil {
		newest := d.newest.Load()
		isNewest := verified.Height > newest && d.newest.CompareAndSwap(newest, verified.Height)
		if wait := int64(answer.Answered - row.waitsUntil); isNewest || wait > d.longest.Load() {
			d.longest.Store(wait)
		}
		d.keepSome(answer.Row, verified)
	} else if used, isUsed := errors.AsType[*client.RefUsedError](err); isUsed {
		d.keepSome(answer.Row, used.First)
	}
	if answer.Outcome != record.Unknown {
		d.answered.Add(1)
		for _, send := range d.gate.Open(answer.Row) {
			go send() // Not on the client's goroutine, which has other receipts to hand out.
		}
	}
	d.record.Answers.Add(answer)
	d.awaited.endSeller(&answer)
}

// keepSome saves some receipts whole: the first receiptsKept/2, so that even a short run has enough, then an even
// sample, and the first of each block.
func (d *desk) keepSome(row int, verified *receipt.Receipt) {
	count := int(d.receipts.Add(1))
	if _, seen := d.heights.LoadOrStore(verified.Height, true); !seen || count <= receiptsKept/2 || count%(d.rows/receiptsKept+1) == 0 {
		if text, err := json.Marshal(verified); err == nil {
			d.record.Receipts.Add(record.Receipt{Row: row, Receipt: text})
		}
	}
}
