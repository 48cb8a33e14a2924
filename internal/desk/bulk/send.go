package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/stamps"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const (
	// maxWindow bounds the lines that are on their way at once.
	maxWindow        = 16384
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
	Life    time.Duration
	Stamper stamps.Stamper
	// Patience is how long to go on without any answer.
	Patience time.Duration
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

// Send signs and submits the lines, and passes on each answer as it comes, on the caller's goroutine. If it fails, the
// lines without an answer may still settle.
func Send(ctx context.Context, c *client.Client, lines []Line, options Options, each func(Answer) error) error {
	// held are the answers that a twin could have caused or outlived. This same file may have used those refs, sent from
	// another machine with other signing times. To find out takes a block, so that is done for all at the end, unless
	// the next line waits for it.
	var held []Answer
	var doubt error
	passOn := func(answer Answer) error {
		if doubt == nil && errors.Is(answer.Err, stamps.ErrTwinUnknown) {
			doubt = answer.Err
		}
		return cmp.Or(each(answer), options.mustStopAt(lines, answer))
	}
	err := send(ctx, c, lines, options, func(answer Answer) error {
		switch {
		case !stamps.MayHaveTwin(answer.Receipt, answer.Err):
			return passOn(answer)
		case options.InOrder:
			return reconcile(ctx, lines, []Answer{answer}, options, passOn)
		}
		held = append(held, answer)
		return nil
	})
	if err == nil {
		err = reconcile(ctx, lines, held, options, passOn)
	}
	return cmp.Or(err, doubt)
}

// reconcile passes on each answer, or in its place the receipt of the line's twin, or the doubt whether there is one.
func reconcile(ctx context.Context, lines []Line, held []Answer, options Options, each func(Answer) error) error {
	refused := make([]*instruction.Instruction, len(held))
	for i, answer := range held {
		refused[i] = &lines[answer.Index].Instruction
	}
	ctx, cancel := context.WithTimeout(ctx, options.Patience)
	defer cancel()
	findings, err := options.Stamper.Reconcile(ctx, refused...)
	for i := 0; i < len(held) && err == nil; i++ {
		answer := held[i]
		if found := findings[i]; found.Twin != nil || found.Doubt != nil {
			answer.Receipt, answer.Err = found.Twin, found.Doubt
		}
		err = each(answer)
	}
	return err
}

// mustStopAt fails if lines are sent in order, and more would follow one whose fate is unknown. That one may yet settle.
func (o Options) mustStopAt(lines []Line, answer Answer) error {
	_, rejected := errors.AsType[*client.RejectedError](answer.Err)
	if !o.InOrder || answer.Err == nil || rejected || answer.Index == len(lines)-1 {
		return nil
	}
	return fmt.Errorf("nothing after line %d was sent, since it is not known what became of that line", lines[answer.Index].Number)
}

func (o Options) window() int {
	if o.InOrder {
		return 1
	}
	return maxWindow
}

// send signs and submits the lines, with at most a window of them unanswered at once, and passes on each answer.
func send(ctx context.Context, c *client.Client, lines []Line, options Options, each func(Answer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	window := options.window()
	answers := make(chan Answer, window)
	silence, ticks := time.NewTimer(options.Patience), time.Tick(progressInterval)
	for sent, answered := 0, 0; answered < len(lines); {
		for ; sent < min(answered+window, len(lines)); sent++ {
			if err := stampAhead(ctx, lines, sent, options); err != nil {
				return err
			}
			index, in := sent, lines[sent].Instruction
			in.Expiry = time.Now().Add(options.Life).UnixMilli()
			in.Expiry = in.Deadline()
			if err := submit(ctx, c, &in, lines[index].signers, options, func(r *receipt.Receipt, err error) { answers <- Answer{index, r, err} }); err != nil {
				return err
			}
		}
		select {
		case answer := <-answers:
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err := each(answer); err != nil {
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

// submit signs and submits one line. The client signs it in a group with its neighbours, unless lines are sent in
// order: each then travels alone, so it is signed alone.
func submit(ctx context.Context, c *client.Client, in *instruction.Instruction, signers []instruction.Signer, options Options, done func(*receipt.Receipt, error)) error {
	if !options.InOrder {
		return c.SubmitForFirst(ctx, in, done, client.SignWith(signers...))
	}
	for _, signer := range signers {
		in.Sign(c.ChainID(), signer)
	}
	return c.SubmitForFirst(ctx, in, done)
}

// stampAhead gives the next few windows of lines their signing times, just before the first of them is sent. Doing so
// for the whole file at once would leave the last lines of a slow file too old to be carried out.
func stampAhead(ctx context.Context, lines []Line, next int, options Options) error {
	atOnce := 8 * options.window()
	if next%atOnce != 0 {
		return nil
	}
	var all []*instruction.Instruction
	for i := next; i < min(next+atOnce, len(lines)); i++ {
		all = append(all, &lines[i].Instruction)
	}
	ctx, cancel := context.WithTimeout(ctx, options.Patience)
	defer cancel()
	return options.Stamper.Stamp(ctx, all...)
}
