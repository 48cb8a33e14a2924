package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/stamps"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// stampBook is the flag of every command that stamps instructions.
type stampBook struct{ stampsDirectory string }

func (b *stampBook) addBookFlag(command *cobra.Command) {
	command.Flags().StringVar(&b.stampsDirectory, "stamps", "", "`DIR` of the file that notes each ref's stamp, so that a command can be run again (default: that of your key)")
}

// stamper asks nodes about unknown refs, unless the client is nil.
func (b *stampBook) stamper(keyPath string, chainID genesis.Hash, c *client.Client, signers ...instruction.Signer) stamps.Stamper {
	directory := b.stampsDirectory
	if directory == "" {
		directory = filepath.Dir(keyPath)
	}
	return stamps.Stamper{Book: stamps.In(directory, chainID), Client: c, Signers: signers}
}

// A signing is a draft that has been signed once, to find its faults before anything is noted or sent.
type signing struct {
	draft   *drafts.Draft
	stamper stamps.Stamper
}

// finish stamps the draft, and signs it again. The client may be nil.
func (s *signing) finish(ctx context.Context, c *client.Client, fresh time.Time) error {
	s.stamper.Client = c
	return s.signAfter(s.stamper.Stamp(ctx, fresh, &s.draft.Instruction))
}

func (s *signing) signAfter(err error) error {
	for _, signer := range s.stamper.Signers {
		err = cmp.Or(err, s.draft.Sign(signer))
	}
	return err
}

// transfer never says that a ref is used by other terms when only the stamp differs: the desk would send them again under a new ref.
func (d *delivery) transfer(ctx context.Context, c *client.Client, in *instruction.Instruction) (*receipt.Receipt, error) {
	r, err := c.Instruct(ctx, in)
	if err != nil || r.Outcome != instruction.RefUsed || d.signing == nil {
		return r, err
	}
	changed, err := d.signing.stamper.Reconcile(ctx, in)
	if err := d.signing.signAfter(err); err != nil || len(changed) == 0 {
		return r, err
	}
	return c.Instruct(ctx, in)
}

// latestStamp is the expiry, unless that is further ahead than the ledger allows.
func latestStamp(expiry int64) time.Time {
	const month = 31 * 24 * time.Hour
	return time.UnixMilli(min(expiry, time.Now().Add(month).UnixMilli()))
}

// adviseOnStamp says what to do about an instruction that is too old. It passes other errors through.
func adviseOnStamp(err error, in *instruction.Instruction) error {
	if errors.Is(err, client.ErrTooOld) {
		return fmt.Errorf("%w. It was first signed at %s; run this again with --node ARCHIVE", err, formatTime(in.Stamp))
	}
	// If other terms have used the ref, the message goes on to say so, and sending these as well may not be meant.
	if rejection, rejected := errors.AsType[*client.RejectedError](err); rejected && rejection.Field == "stamp" && strings.HasSuffix(rejection.Problem, "never was") {
		return fmt.Errorf("%w. If you trust that, and want it carried out now, add --stamp %s", err, time.Now().UTC().Format(time.RFC3339))
	}
	return err
}
