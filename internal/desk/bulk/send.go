package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const (
	// maxWindow bounds the lines that are on their way at once. A line takes about 3 s, so this allows 40,000 a second.
	maxWindow        = 1 << 17
	progressInterval = 2 * time.Second
)

// Options say how a file is sent.
type Options struct {
	// InOrder holds each line back until the line before it has a receipt, or has been rejected.
	// A line can then spend what the one before it brought, which is no gain to measure. It is off by default, because
	// each line then takes seconds, while 60,000 lines at once took 8.8 s when their file was resumed. Turn it on for a
	// short file whose lines depend on each other. See journal/desk-commands.md.
	InOrder bool
	// Life is the time from a line's signing to its expiry.
	Life time.Duration
	// Patience is how long to go on without any answer.
	Patience time.Duration
	// GivenAt, unless it is zero, is when the lines were handed over. If they have a release they are signed as of then, so that
	// it lifts no hold that has come since.
	GivenAt time.Time
	// Progress is told now and then how many lines have been answered.
	Progress func(answered int)
}

// An Answer is the first receipt that a line gets, or the error that says why it got none. If the instruction stays
// open, that receipt is a step.
type Answer struct {
	// Index is the line's place among those given to Send.
	Index   int
	Receipt *receipt.Receipt
	Err     error
}

func (a Answer) awaitsTurn() bool {
	return a.Receipt != nil && a.Receipt.Outcome == instruction.AwaitingTurn
}

// reconsider takes a line's error, and looks for the receipt that answers it all the same: that of a first use which the
// same words gave, or for a VOID the answer of Client.VoidOwn.
func (o Options) reconsider(ctx context.Context, c *client.Client, line *Line, answer Answer) Answer {
	if answer.Err == nil {
		return answer
	}
	ctx, cancel := context.WithTimeout(ctx, o.Patience)
	defer cancel()
	used, isUsed := errors.AsType[*client.RefUsedError](answer.Err)
	switch rejection, isRejected := errors.AsType[*client.UndecidedError](answer.Err); {
	case line.Instruction.Kind != instruction.Void:
		answer.Receipt, answer.Err = line.Leeway.FirstAnswer(ctx, c, line.signers, new(line.Instruction), answer.Receipt, answer.Err)
	case isUsed && used.First.Outcome != instruction.AwaitingApproval:
		answer.Receipt, answer.Err = used.First, nil
	case isUsed || isRejected && rejection.Reason == instruction.SignerNotPermitted:
		answer.Receipt, answer.Err = c.VoidOwn(ctx, line.signers[0], line.Instruction.Ref)
	}
	return answer
}

// pastTurn waits until a line that is sent in order has been carried out. In a backlog the next could otherwise overtake it.
func (o Options) pastTurn(ctx context.Context, lookUp func(context.Context, instruction.Signer, string) (client.Status, error), lines []Line, answer Answer) Answer {
	if !o.InOrder {
		return answer
	}
	ctx, cancel := context.WithTimeout(ctx, o.Patience)
	defer cancel()
	for line := &lines[answer.Index]; answer.awaitsTurn(); {
		select {
		case <-ctx.Done():
			return answer
		case <-time.After(time.Second):
		}
		if status, err := lookUp(ctx, line.signers[0], line.Instruction.Ref); err == nil && status.Receipt != nil {
			answer.Receipt = status.Receipt
		}
	}
	return answer
}

// mustStopAt fails if lines are sent in order, and more would follow one whose fate is unknown. That one may yet settle.
func (o Options) mustStopAt(lines []Line, answer Answer) error {
	if !o.InOrder || !client.IsUndecided(answer.Err) && !answer.awaitsTurn() || answer.Index == len(lines)-1 {
		return nil
	}
	return fmt.Errorf("nothing after line %d was sent, since it is not known what became of that line", lines[answer.Index].Number)
}

// Send signs and submits the lines, and passes on each answer as it comes, on the caller's goroutine. If it fails, the
// lines without an answer may still settle.
func Send(ctx context.Context, c *client.Client, lines []Line, options Options, each func(Answer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	window, sign := maxWindow, client.SignWith
	if options.InOrder {
		window, sign = 1, client.SignAlone
	}
	answers := make(chan Answer, min(window, len(lines)))
	silence, ticks := time.NewTimer(options.Patience), time.Tick(progressInterval)
	dates := newDates(lines, options)
	for sent, answered := 0, 0; answered < len(lines); {
		for ; sent < min(answered+window, len(lines)); sent++ {
			index, in := sent, lines[sent].Instruction
			in.Expiry = time.Now().Add(options.Life).UnixMilli()
			done := func(r *receipt.Receipt, err error) { answers <- Answer{index, r, err} }
			var err error
			if asOf := dates.next(&in, time.Now()); !asOf.IsZero() {
				err = c.SubmitAsOf(ctx, &in, asOf, done, sign(lines[index].signers...))
			} else {
				err = c.SubmitForFirst(ctx, &in, done, sign(lines[index].signers...))
			}
			if err != nil {
				return err
			}
		}
		select {
		case answer := <-answers:
			answer = options.reconsider(ctx, c, &lines[answer.Index], answer)
			if answer = options.pastTurn(ctx, c.Status, lines, answer); ctx.Err() != nil {
				return ctx.Err()
			}
			if err := cmp.Or(each(answer), options.mustStopAt(lines, answer)); err != nil {
				return err
			}
			answered++
			silence.Reset(options.Patience)
		case <-ticks:
			options.Progress(answered)
		case <-silence.C:
			return fmt.Errorf("no answer for %v", options.Patience)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
