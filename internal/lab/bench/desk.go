package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/report"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/stamps"
	"github.com/tidewater-clearing/tidewater/internal/validator/config"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const (
	// validity keeps any instruction from expiring, even by a clock that is wrong.
	validity = 24 * time.Hour
	// receiptsKept is about how many are kept from all desks together, evenly
	// spaced. The first from each block is kept as well.
	receiptsKept = 200
)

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
	// newest is the highest height of any receipt, and longest about the longest
	// wait for one in that block.
	newest  atomic.Uint64
	longest atomic.Int64
}

// order is a row, signed ahead of time so that sending is cheap. It holds no
// pointer, which spares the collector millions of them.
type order struct {
	row int
	// via is the node to start at, if the row shares its ref. Otherwise it is -1.
	via        int
	stamp      int64
	signed     int
	signatures [2]instruction.Signature
}

func (d *desk) instruction(order *order) instruction.Instruction {
	transfer, kind := &d.workload.Transfers[order.row], instruction.FOP
	if transfer.Kind == workload.DVP {
		kind = instruction.DVP
	}
	return instruction.Instruction{
		Kind: kind, Ref: transfer.Ref, Stamp: order.stamp, Expiry: d.expiry,
		From: transfer.From.OnLedger(), To: transfer.To.OnLedger(),
		ISIN: transfer.ISIN, Quantity: transfer.Quantity, Currency: transfer.Currency, Amount: transfer.Amount,
	}
}

func (d *desk) sign(ctx context.Context) error {
	d.signers = map[uint64]instruction.Signer{}
	for _, member := range d.workload.Members() {
		key, err := config.ReadMemberKey(d.network.MemberKeyPath(member))
		if err != nil {
			return err
		}
		d.signers[member] = instruction.Signer{Member: member, KeyVersion: key.Version, Secret: key.Signing.Ed25519()}
	}
	d.expiry = time.Now().Add(d.lastRow.Duration() + validity).UnixMilli()
	d.arrange()
	if err := d.stamp(); err != nil {
		return err
	}
	d.display.say("signing %d transfers", len(d.orders))
	var signing sync.WaitGroup
	for part := range slices.Chunk(d.orders, len(d.orders)/runtime.GOMAXPROCS(0)+1) {
		signing.Go(func() {
			for index := 0; index < len(part) && ctx.Err() == nil; index++ {
				d.signOne(&part[index])
			}
		})
	}
	signing.Wait()
	return ctx.Err()
}

// arrange puts the desk's rows in order, and gives those that share a ref
// successive nodes.
func (d *desk) arrange() {
	transfers := d.workload.Transfers
	for row := range transfers {
		if d.members[transfers[row].From.Member] {
			d.orders = append(d.orders, order{row: row, via: -1})
		}
	}
	slices.SortFunc(d.orders, func(a, b order) int {
		return cmp.Or(cmp.Compare(transfers[a.row].At, transfers[b.row].At), a.row-b.row)
	})
	type name struct {
		sender uint64
		ref    string
	}
	latest := make(map[name]int, len(d.orders))
	for index := range d.orders {
		this := &d.orders[index]
		name := name{transfers[this.row].From.Member, transfers[this.row].Ref}
		if before, shared := latest[name]; shared {
			if d.orders[before].via < 0 {
				d.orders[before].via = before
			}
			this.via = d.orders[before].via + 1
		}
		latest[name] = index
	}
}

// stamp gives each row about the time at which it is due. A row that repeats a ref, of this run
// or of an earlier one on the same network, gets that ref's stamp instead.
func (d *desk) stamp() error {
	start := cmp.Or(d.StartAt, time.Now()).UnixMilli()
	entries := make([]stamps.Entry, len(d.orders))
	for index, order := range d.orders {
		transfer := &d.workload.Transfers[order.row]
		entries[index] = stamps.Entry{Name: stamps.Name{Sender: transfer.From.Member, Ref: transfer.Ref}, Stamp: start + int64(transfer.At)}
	}
	err := stamps.In(d.network.Dir, d.chain.ID).Assign(entries)
	for index := range d.orders {
		d.orders[index].stamp = entries[index].Stamp
	}
	return err
}

// signOne leaves a malformed row unsigned, for the client to turn away.
func (d *desk) signOne(order *order) {
	in := d.instruction(order)
	if in.ValidateUnsigned() != nil {
		return
	}
	in.Sign(d.chain.ID, d.signers[in.Sender()])
	if cosigner, needed := in.Cosigner(); needed {
		in.Sign(d.chain.ID, d.signers[cosigner])
	}
	order.signed = copy(order.signatures[:], in.Signatures)
}

// play sends every row, waits for the answers, and then reads the positions.
func (d *desk) play(ctx context.Context) {
	sending, stop := context.WithDeadline(ctx, d.timeOf(d.lastRow+report.Grace))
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
	in.Signatures = order.signatures[:order.signed]
	var options []client.SubmitOption
	if order.via >= 0 {
		options = append(options, client.Via(order.via))
	}
	row, sent := order.row, d.now()
	done := func(ending *receipt.Ending, err error) {
		d.note(record.Answer{Row: row, Sent: sent}, ending.AsReceipt(), err)
	}
	d.sent.Add(1)
	if err := d.client.Submit(ctx, &in, done, options...); err != nil {
		done(nil, err)
	}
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
		answer.Place = record.Place{Height: verified.Height, Order: verified.Order, BlockHash: verified.BlockHash}
		newest := d.newest.Load()
		firstOfBlock := verified.Height > newest && d.newest.CompareAndSwap(newest, verified.Height)
		if wait := int64(answer.Answered - d.workload.Transfers[answer.Row].At); firstOfBlock || wait > d.longest.Load() {
			d.longest.Store(wait)
		}
		d.keepSome(answer.Row, verified, firstOfBlock)
	}
	d.record.Answers.Add(answer)
	d.answered.Add(1)
}

// keepSome keeps every receipt until it has enough, however few follow, and
// from then on a sample.
func (d *desk) keepSome(row int, verified *receipt.Receipt, firstOfBlock bool) {
	count := int(d.receipts.Add(1))
	if firstOfBlock || count <= receiptsKept/2 || count%(d.rows/receiptsKept+1) == 0 {
		if text, err := json.Marshal(verified); err == nil {
			d.record.Receipts.Add(record.Receipt{Row: row, Receipt: text})
		}
	}
}
