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
	"github.com/tidewater-clearing/tidewater/internal/desk/stamps"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// stampBook is the flags of every command that gives instructions their signing times.
type stampBook struct {
	stampsDirectory string
	newSince        time.Time
	renew, postdate bool
}

func (b *stampBook) addBookFlags(command *cobra.Command) {
	command.Flags().StringVar(&b.stampsDirectory, "stamps", "", "`DIR` of the file that notes each ref's stamp, so that a command can be run again (default: that of your key)")
	command.Flags().TimeVar(&b.newSince, "new-since", time.Time{}, []string{time.RFC3339}, "your word that no ref which that file lacks was signed before this `TIME`, so that it takes no archive to show that one is new")
	command.Flags().BoolVar(&b.renew, "renew", false, "replace a stamp that has become too old, if nodes show that its ref is still unused")
}

func (b *stampBook) addPostdate(command *cobra.Command) {
	command.Flags().BoolVar(&b.postdate, "postdate", false, "your word that until it expires the ref is sent in no other way; then it can't become too old meanwhile")
}

func (b *stampBook) stamper(keyPath string, chainID genesis.Hash, c *client.Client, signers ...instruction.Signer) stamps.Stamper {
	return stamps.Stamper{Book: bookOf(b.stampsDirectory, keyPath, chainID), Client: c, Signers: signers, NewSince: b.newSince, Renew: b.renew, Exclusive: b.postdate}
}

// bookOf returns the book in a directory, or if that is empty, the one beside a key.
func bookOf(directory, keyPath string, chainID genesis.Hash) stamps.Book {
	return stamps.In(cmp.Or(directory, filepath.Dir(keyPath)), chainID)
}

// A signing is a draft that awaits its signing time. It has already been signed once, to find its faults before
// anything is noted in the book or sent.
type signing struct {
	draft   *drafts.Draft
	stamper stamps.Stamper
}

// finish gives the draft its signing time, and signs it again.
func (s *signing) finish(ctx context.Context, c *client.Client) error {
	s.stamper.Client = c
	return s.signAfter(s.stamper.Stamp(ctx, &s.draft.Instruction))
}

// consult calls use with the stamper. It connects the stamper to the network only if the book of stamps doesn't
// settle the matter. If asking the network fails, advice is added to the error, to tell the user of an offline machine
// what to do.
func (d *desk) consult(command *cobra.Command, stamper stamps.Stamper, in *instruction.Instruction, advice string, use func(context.Context, stamps.Stamper) error) error {
	mustAsk, err := stamper.MustAsk(in)
	if err != nil {
		return err
	}
	if !mustAsk {
		return use(command.Context(), stamper)
	}
	err = d.run(command, func(ctx context.Context, c *client.Client) error {
		stamper.Client = c
		return use(ctx, stamper)
	})
	if err != nil && !isNotShownNew(err) {
		return fmt.Errorf("%w. If you are sure that the ref is new, %s", err, advice)
	}
	return adviseOnRef(err)
}

func (s *signing) signAfter(err error) error {
	for _, signer := range s.stamper.Signers {
		err = cmp.Or(err, s.draft.Sign(signer))
	}
	return err
}

// transfer sends an instruction, and returns its first receipt. The answer may be a refusal or a rejection though
// the same instruction has settled with another signing time. transfer then returns the original receipt. Otherwise the
// desk would think that its instruction had failed, and send it again under a new ref.
func (d *delivery) transfer(ctx context.Context, c *client.Client, in *instruction.Instruction) (*receipt.Receipt, error) {
	r, refusal := c.Instruct(ctx, in)
	if !stamps.MayHaveTwin(r, refusal) {
		return r, refusal
	}
	found, err := d.findTwin(ctx, c, in)
	switch {
	case err != nil:
		return nil, err
	case found.Twin != nil:
		return found.Twin, nil
	case found.Doubt != nil && d.signing == nil:
		return nil, fmt.Errorf("%w. But %w", cmp.Or(refusal, whyUnmoved(r)), found.Doubt)
	case found.Doubt != nil:
		return nil, found.Doubt
	}
	return r, refusal
}

// findTwin also signs the instruction again with its twin's signing time, unless it is a draft, whose keys are not all
// at hand.
func (d *delivery) findTwin(ctx context.Context, c *client.Client, in *instruction.Instruction) (stamps.Finding, error) {
	if d.signing == nil {
		return stamps.Stamper{Client: c, Signers: d.cosigners}.Twins(ctx, in)[0], nil
	}
	findings, err := d.signing.stamper.Reconcile(ctx, in)
	return findings[0], d.signing.signAfter(err)
}

func whyUnmoved(r *receipt.Receipt) error {
	if r != nil && r.Outcome == instruction.Expired {
		return errors.New("this draft has moved nothing, since it has expired")
	}
	return errors.New("this draft has moved nothing, since its ref is taken")
}

// latestStamp returns the signing time to which a draft is postdated. That is its expiry, unless the expiry is further
// ahead than the ledger allows a signing time to be.
func latestStamp(expiry int64) int64 {
	const month = 31 * 24 * time.Hour
	return min(expiry, time.Now().Add(month).UnixMilli())
}

func isNotShownNew(err error) bool {
	return errors.Is(err, stamps.ErrMayBeUsed) || errors.Is(err, stamps.ErrBehind) || errors.Is(err, stamps.ErrPostdated)
}

// adviseOnRef says what to do about a ref that can't be shown to be new. It passes other errors through.
func adviseOnRef(err error) error {
	switch {
	case errors.Is(err, stamps.ErrMayBeUsed):
		return fmt.Errorf("%w. Run this again with --own-node ARCHIVE; or if you are sure that it was never signed, with --new-since %s", err, time.Now().UTC().Format(time.RFC3339))
	case errors.Is(err, stamps.ErrPostdated):
		return fmt.Errorf("%w. If you are sure that it won't be, cosign its draft with --postdate", err)
	}
	return err
}

// adviseOnStamp says what to do about an instruction that is too old. It passes other errors through.
func adviseOnStamp(err error, in *instruction.Instruction) error {
	if errors.Is(err, client.ErrTooOld) {
		return fmt.Errorf("%w. It was first signed at %s; run this again with --own-node ARCHIVE", err, formatTime(in.Stamp))
	}
	// Give this advice only if the ref was never used. If other terms have used it, the rejection ends differently, and
	// the user may not mean to send these terms as well.
	if rejection, rejected := errors.AsType[*client.RejectedError](err); rejected && rejection.Field == "stamp" && strings.HasSuffix(rejection.Problem, "never was") {
		return fmt.Errorf("%w. To have it carried out now, run the command that made it again with --renew", err)
	}
	return err
}
