package bulk

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const (
	// maxWindow bounds the lines that are on their way at once.
	maxWindow        = 16384
	progressInterval = 2 * time.Second
)

// Options say how a file is sent.
type Options struct {
	// InOrder holds each line back until the one before it has been answered.
	InOrder bool
	// Life is the time from a line's signing to its expiry.
	Life time.Duration
	// Patience is how long to go on without any answer.
	Patience time.Duration
	// Progress is told now and then how many lines have been answered.
	Progress func(answered int)
}

// An Answer is a line's verified receipt, or why it has none.
type Answer struct {
	// Index is the line's place among those given to Send.
	Index   int
	Receipt *receipt.Receipt
	Err     error
}

// Send signs and submits the lines, and passes on each answer as it comes, on
// the caller's goroutine. If it fails, the lines without one may still settle.
func Send(ctx context.Context, c *client.Client, lines []Line, options Options, each func(Answer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	window := maxWindow
	if options.InOrder {
		window = 1
	}
	answers := make(chan Answer, window)
	silence, ticks := time.NewTimer(options.Patience), time.Tick(progressInterval)
	for sent, answered := 0, 0; answered < len(lines); {
		for ; sent < min(answered+window, len(lines)); sent++ {
			index, in := sent, lines[sent].Instruction
			in.Expiry = time.Now().Add(options.Life).UnixMilli()
			for _, signer := range lines[index].signers {
				in.Sign(c.ChainID(), signer)
			}
			if err := c.Submit(ctx, &in, func(r *receipt.Receipt, err error) { answers <- Answer{index, r, err} }); err != nil {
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
