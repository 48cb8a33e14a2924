package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// That a desk heard no ending for a row doesn't mean that the row has none. So after the run, each member's proven feed
// is read for its rows without an answer, or with one that doesn't give its place in the block. The
// audit needs that for its books.

// pagePatience is how long a desk waits for each page of a feed.
const pagePatience = 15 * time.Second

// unheard are one member's rows that have no answer, by the hash of their terms.
type unheard map[[sha256.Size]byte][]sentRow

func hashOfTerms(in *instruction.Instruction) [sha256.Size]byte {
	return sha256.Sum256(in.AppendTerms(nil))
}

// noteFirstHeight spares readBack the chain's past, which may be long, or pruned.
func (d *desk) noteFirstHeight(ctx context.Context) {
	if d.joinsLate() || !d.cluster.Resumed && d.SpentRefs == 0 {
		return
	}
	ctx, stop := context.WithTimeout(ctx, queryTime)
	defer stop()
	if final, err := d.client.Final(client.AllowStale(ctx)); err == nil {
		d.firstHeight = final.Height
	}
}

// readBack records what the chain holds for each row without an answer.
func (d *desk) readBack(ctx context.Context) error {
	reader, err := d.newReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(statementsAtOnce)
	for _, sender := range d.senders {
		reading.Go(func() error {
			byMember, err := d.unheardOf(sender)
			for member, rows := range byMember {
				if err == nil {
					err = d.readFeed(ctx, reader, member, rows)
				}
			}
			return err
		})
	}
	return reading.Wait()
}

func (d *desk) unheardOf(sender *sender) (map[uint64]unheard, error) {
	byMember := map[uint64]unheard{}
	return byMember, sender.orders.each(func(order *order) bool {
		if order.Buyer || d.awaited.hasAnswer(order.Row) {
			return true
		}
		in := order.Transfer.Instruction(d.start, d.expiry)
		member, terms := in.Sender(), hashOfTerms(&in)
		if byMember[member] == nil {
			byMember[member] = unheard{}
		}
		byMember[member][terms] = append(byMember[member][terms], order.sentAt(order.At))
		return true
	})
}

func (d *desk) readFeed(ctx context.Context, reader *client.Client, member uint64, rows unheard) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	stuck := time.AfterFunc(pagePatience, func() { stop(fmt.Errorf("member %d's feed gave nothing for %v", member, pagePatience)) })
	defer stuck.Stop()
	var complete uint64
	request := client.FeedRequest{From: receipt.Cursor{Height: d.firstHeight}, OfThisChain: true, Detail: receipt.Receipts}
	err := reader.Feed(client.AllowStale(ctx), d.signers[member], request, func(page *receipt.FeedPage) error {
		stuck.Reset(pagePatience)
		complete = page.Complete.Height
		for _, outcome := range page.Outcomes {
			if outcome.Receipt != nil && outcome.Outcome.Ended() {
				d.noteReadBack(rows, outcome.Receipt)
			}
		}
		return nil
	})
	for _, open := range rows {
		for _, row := range open {
			d.record.Endings.Add(record.Answer{Row: row.number, Sent: row.sent, Outcome: record.Unknown, Place: record.Place{Height: complete}})
		}
	}
	return cmp.Or(context.Cause(ctx), err)
}

func (d *desk) noteReadBack(rows unheard, ending *receipt.Receipt) {
	terms := hashOfTerms(&ending.Instruction)
	for _, row := range rows[terms] {
		d.record.Endings.Add(d.answerOf(row, ending, nil))
	}
	delete(rows, terms)
}
