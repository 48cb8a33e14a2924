package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A step's receipt proves that an instruction was open, and not that it is. One relay that lies or is cut off can answer a
// repeat with the step of a trade that has ended since. So a step is a caller's last word only if it came about during the
// call, or once a fresh read has found nothing later: by a statusTally, in the history, or in a listing.

// A StaleStepError means that an instruction has been open, and that the client could not learn whether it still is.
// Like any undecided instruction, it may have settled, or may yet.
type StaleStepError struct {
	// Step is true of its own height. It may be of other terms, which have used the ref.
	Step *receipt.Receipt
	// Cause is such as ErrStale or ErrUnconfirmed.
	Cause error
}

func (e *StaleStepError) Error() string {
	return fmt.Sprintf("it was %q at height %d, and may have ended since: %v", e.Step.Outcome.String(), e.Step.Height, e.Cause)
}

func (e *StaleStepError) Unwrap() error { return e.Cause }

// oldStepIn returns the step that an item's last word rests on, if that may be from before the item was submitted, and
// otherwise nil. The mutex is held.
func (c *Client) oldStepIn(it *item, r *receipt.Receipt, err error) *receipt.Receipt {
	if used, is := err.(*RefUsedError); is {
		r = used.First
	}
	if r == nil || r.Outcome.Ended() || it.isForwarded || c.simulation != nil || freshnessOf(it.ctx).asked == access.Whenever {
		return nil
	}
	isOfThisCopy := !it.fixed && bytes.Equal(r.Instruction.AppendBody(nil), it.body) && r.Instruction.SignedAt() >= it.submittedAt
	// A block that is fresh for an interval later was made after the submission.
	afterInterval := access.Moment(it.submittedAt + int64(c.table.network.Parameters.BlockInterval))
	if isOfThisCopy || r.Height > it.floor && c.covers(r.Block, afterInterval) {
		return nil
	}
	return r
}

// answerWithNewest gives an item's caller the newest receipt of the instruction that has had a step. It returns at once.
// Like any submission, and unlike a read, it waits out a stall for as long as the caller does.
func (c *Client) answerWithNewest(it *item, step *receipt.Receipt) {
	var once sync.Once
	answer := func(newest *receipt.Receipt, failure error) {
		once.Do(func() {
			switch in := it.instruction(); {
			case failure != nil:
				it.end(nil, &StaleStepError{step, failure})
			case !newest.Instruction.SameTerms(&in):
				it.end(nil, refUsed(newest, &in))
			default:
				it.end(newest, nil)
			}
		})
	}
	stop := context.AfterFunc(it.ctx, func() { answer(nil, it.ctx.Err()) })
	var hear func(*receipt.Receipt, error)
	hear = func(newest *receipt.Receipt, failure error) {
		if errors.Is(failure, ErrStale) && it.ctx.Err() == nil && c.ctx.Err() == nil {
			c.askForNewest(it, step, hear)
			return
		}
		stop()
		answer(newest, failure)
	}
	c.askForNewest(it, step, hear)
}

// askForNewest makes one fresh read of an instruction that has had a step. It returns at once.
func (c *Client) askForNewest(it *item, step *receipt.Receipt, hear func(*receipt.Receipt, error)) {
	reader, hasKey := it.reader(&step.Instruction)
	if !hasKey {
		go func() { hear(c.askWithoutKey(it, step)) }()
		return
	}
	q := &inquiry{in: step.Instruction, found: step, asked: access.Moment(it.submittedAt), isMoot: func() bool { return it.ctx.Err() != nil }}
	q.report = func(failure error) { hear(q.found, failure) }
	c.refs.inquire(reader, q)
}

// NewestReceipt takes a receipt of an instruction that the signer is a party to, such as an authorisation's. It returns the
// instruction's ending, or its newest step as of a fresh block. Otherwise it fails with a *StaleStepError.
func (c *Client) NewestReceipt(ctx context.Context, signer instruction.Signer, r *receipt.Receipt) (*receipt.Receipt, error) {
	if r.Outcome.Ended() {
		return r, nil
	}
	q := &inquiry{in: r.Instruction, found: r, asked: freshnessOf(ctx).asked}
	if err := (search{c.refs, signer}).bringUpToDate(ctx, []*inquiry{q}); err != nil || q.failure != nil {
		return nil, &StaleStepError{r, cmp.Or(err, q.failure)}
	}
	return q.found, nil
}

// bringUpToDate finds the newest receipts of instructions that have had a step, as of a block that is fresh for them all.
func (s search) bringUpToDate(ctx context.Context, all []*inquiry) error {
	last := slices.MaxFunc(all, func(a, b *inquiry) int { return cmp.Compare(a.asked, b.asked) })
	if err := s.network.awaitFresh(context.WithValue(ctx, momentKey{}, last.asked)); err != nil {
		return err
	}
	s.askWhetherOpen(ctx, all)
	_, rest := split(all, (*inquiry).needsNoScan)
	s.findEndings(ctx, rest)
	s.findAmongOpenTrades(ctx, rest)
	return nil
}

// findAmongOpenTrades is for a user from whom some outcomes are withheld, so that to find no ending has proved nothing. If its
// member has signed under no ref of its own, it can't ask for a status either. But credible nodes list the trade while it is open.
func (s search) findAmongOpenTrades(ctx context.Context, all []*inquiry) {
	unproven, _ := split(all, func(q *inquiry) bool { return errors.Is(q.failure, ErrSomeAccounts) })
	for some := range slices.Chunk(unproven, MaxFilterRefs) {
		var filter TradeFilter
		for _, q := range some {
			filter.Refs = append(filter.Refs, q.in.Ref)
		}
		open, err := s.network.FindOpenTrades(AllowStale(ctx), s.signer, filter) // The floor is fresh already.
		for _, q := range some {
			if err != nil {
				q.failure = err
			} else if slices.ContainsFunc(open.Trades, func(t OpenTrade) bool { return t.isAt(q.found) }) {
				q.failure = nil
			}
		}
	}
}

// isAt reports whether a trade stands as a step left it. Once it is matched, a step may name an event, such as a request to
// cancel, where the listing names what the trade waits for.
func (t *OpenTrade) isAt(step *receipt.Receipt) bool {
	now, then := t.Progress, step.Progress
	isEarly := func(o instruction.Outcome) bool { return o.IsPreliminary() || o == instruction.Unmatched }
	return t.Instruction.SameTerms(&step.Instruction) && (t.Step == step.Outcome || !isEarly(t.Step) && !isEarly(step.Outcome)) &&
		now.Total == then.Total && now.Held == then.Held && now.Cancelling == then.Cancelling && now.Closing == then.Closing
}

// askWhetherOpen asks credible nodes about those inquiries that have found a step under a ref of the signer's.
func (s search) askWhetherOpen(ctx context.Context, all []*inquiry) {
	stepped, _ := split(all, func(q *inquiry) bool {
		return q.found != nil && !q.found.Outcome.Ended() && q.in.RefOf(s.signer.Member) != ""
	})
	if len(stepped) == 0 || s.searches.Acquire(ctx, 1) != nil {
		return
	}
	defer s.searches.Release(1)
	refs := make([]string, len(stepped))
	for i, q := range stepped {
		refs[i] = q.in.RefOf(s.signer.Member)
	}
	tallies, _ := s.network.tallyStatuses(ctx, s.signer, refs) // The history answers whatever these don't.
	for i := range tallies {
		if status, err := tallies[i].result(); err == nil && status.Receipt != nil && s.continues(stepped[i].found, status.Receipt) {
			stepped[i].found, stepped[i].isOpen = status.Receipt, !status.ended()
		}
	}
}

// continues reports whether a receipt counts as it is, and is a step's own or a later one of the same instruction.
func (r *refChecker) continues(step, next *receipt.Receipt) bool {
	return next.Height >= step.Height && next.Instruction.SameTerms(&step.Instruction) && (next.Height == step.Height && !next.Outcome.Ended() || !r.needsEntry(next))
}

// askWithoutKey is for a caller that may read neither statuses nor a history. It submits the item's copy to credible nodes,
// which changes nothing, since the ledger has the instruction already.
func (c *Client) askWithoutKey(it *item, step *receipt.Receipt) (*receipt.Receipt, error) {
	ctx := context.WithValue(it.ctx, momentKey{}, access.Moment(it.submittedAt))
	if err := c.awaitFresh(ctx); err != nil {
		return nil, err
	}
	return withFloor(c, func(floor uint64) (*receipt.Receipt, error) {
		tally := newStatusTally(c, floor)
		ask := func(ctx context.Context, n *Connection) (nodeStatus, uint64, error) {
			said, err := n.statusOfCopy(ctx, it, &step.Instruction)
			return said, said.asOf, err
		}
		hear := func(from stake.Index, said nodeStatus) need {
			if tally.hear(from, said) == needWitnesses {
				return needWitnesses
			}
			return needNothing
		}
		if err := (&canvass[nodeStatus]{timeout: queryTimeout, ask: notBelow(floor, ask), hear: hear}).run(ctx, c); err != nil {
			return nil, err
		}
		if status, err := tally.result(); err == nil && status.Receipt != nil && c.refs.continues(step, status.Receipt) {
			return status.Receipt, nil
		}
		return nil, errNeedsKey
	})
}

// statusOfCopy submits an item that was sealed by itself.
func (n *Connection) statusOfCopy(ctx context.Context, it *item, in *instruction.Instruction) (nodeStatus, error) {
	out := outgoing{SettleRequest: &v1.SettleRequest{Instructions: [][]byte{it.envelope.encoded}}, network: n.client.network, envelopes: []*envelope{it.envelope}}
	out.relay, _ = n.validator()
	response, err := n.service().Submit(context.WithValue(n.client.withRestart(ctx), nodeJudgesKey{}, access.Moment(it.submittedAt)), &v1.SubmitRequest{Instructions: out.dispatch().Instructions})
	if err != nil {
		return nodeStatus{}, err
	}
	if len(response.Statuses) != 1 || response.Statuses[0].Stage == v1.Stage_STAGE_REJECTED {
		return nodeStatus{}, errors.New("a node has no status of this copy")
	}
	return n.readStatus(ctx, response.Statuses[0], in.Sender(), in.Ref, response.FinalHeight)
}
