package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/desk/stamps"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// The time from an instruction's signing to its expiry, unless --expires-in says otherwise.
const (
	settlesAtOnce  = 10 * time.Minute
	waitsForOthers = 24 * time.Hour
)

// delivery is the flags of every command that submits one instruction.
type delivery struct {
	desk
	receipt string
	noWait  bool
	// signing is nil if the instruction has its signing time and signatures already. cosigners are then the keys at hand.
	signing   *signing
	cosigners []instruction.Signer
	// reached is whether credible nodes have answered while an amendment is sent.
	reached bool
}

func (d *delivery) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&d.receipt, "receipt", "", "save the receipt in this `FILE`")
	d.desk.addFlags(command)
}

func (d *delivery) addNoWait(command *cobra.Command) {
	// --no-wait saves waiting for a trade's ending, which may be days away; we have not measured it. It is off by
	// default, because a command that has ended well would then not mean that the trade has settled. Give it in a
	// script that asks for the ending later. See journal/lifecycle.md.
	command.Flags().BoolVar(&d.noWait, "no-wait", false, "if it stays open, print the receipt that says so and stop")
}

// send submits a signed instruction and prints its receipt.
func (d *delivery) send(command *cobra.Command, in *instruction.Instruction) error {
	return d.run(command, func(ctx context.Context, c *client.Client) error {
		if err := d.getReady(ctx, c); err != nil {
			return fmt.Errorf("nothing was sent: %w", adviseOnRef(err))
		}
		r, err := d.transfer(ctx, c, in)
		if err == nil && !r.Outcome.Ended() && !d.noWait {
			if !command.Flags().Changed("timeout") {
				ctx = command.Context()
			}
			r, err = d.follow(ctx, command, c, in, r)
		}
		if err != nil && ctx.Err() != nil && !errors.Is(err, stamps.ErrTwinUnknown) {
			return noEndingYet(ctx)
		}
		if err != nil {
			return adviseOnStamp(err, in)
		}
		return d.conclude(command, c, r)
	})
}

func noEndingYet(ctx context.Context) error {
	return fmt.Errorf("no ending yet, and it may still settle: run the same command again to find out (%w)", ctx.Err())
}

func (d *delivery) getReady(ctx context.Context, c *client.Client) error {
	if err := c.Ready(ctx); err != nil || d.signing == nil {
		return err
	}
	return d.signing.finish(ctx, c)
}

// conclude prints and saves a receipt, and fails if it is of a refusal.
func (d *delivery) conclude(command *cobra.Command, c *client.Client, r *receipt.Receipt) error {
	var unprinted error
	if d.json {
		unprinted = cli.PrintJSON(command.OutOrStdout(), r)
	} else {
		unprinted = printFields(command.OutOrStdout(), inPlainWords(r.Fields(), &r.Instruction, baseOf(c.Verifier().History(), &r.Instruction)))
	}
	if err := errors.Join(unprinted, saveJSON(d.receipt, r)); err != nil || !r.Outcome.Refused() {
		return err
	}
	return fmt.Errorf("refused: %v", r.Outcome)
}

// follow shows the steps of an open instruction, from a first one, and returns its ending.
func (d *delivery) follow(ctx context.Context, command *cobra.Command, c *client.Client, in *instruction.Instruction, first *receipt.Receipt) (*receipt.Receipt, error) {
	if err := saveJSON(d.receipt, first); err != nil {
		return nil, err
	}
	command.PrintErrf("Waiting for its ending; interrupting does not cancel it.\nheight %d: %v\n", first.Height, first.Outcome)
	if first.Instruction.Stamp != in.Stamp { // It is a draft's twin, whose signatures we lack.
		ending, err := c.Await(ctx, d.cosigners[0], in.Ref)
		return ending.AsReceipt(), err
	}
	var ending *receipt.Receipt
	failure := make(chan error, 1)
	err := c.Submit(ctx, in, func(r *receipt.Ending, err error) { ending = r.AsReceipt(); failure <- err }, client.OnStep(func(step receipt.Step) {
		if step.Height > first.Height || step.Height == first.Height && step.Order > first.Order {
			command.PrintErrf("height %d: %v\n", step.Height, step.Outcome)
		}
	}))
	if err == nil {
		err = <-failure
	}
	return ending, err
}

// submission is the flags of every command that builds an instruction from its command line.
type submission struct {
	delivery
	stampBook
	stamp    time.Time
	keys     []string
	ref      string
	life     time.Duration
	draft    string
	signOnly bool
	// schedule has the flags of addSchedule, by the names of their fields.
	schedule map[string]string
}

// command returns a command that submits the given instruction, once its flags have filled it in.
func (s *submission) command(in *instruction.Instruction, help cobra.Command) *cobra.Command {
	help.Args = cobra.NoArgs
	help.RunE = func(command *cobra.Command, _ []string) error { return s.run(command, *in) }
	return &help
}

func (s *submission) addFlags(command *cobra.Command, life time.Duration) {
	flags := command.Flags()
	flags.StringArrayVar(&s.keys, "key", nil, "your key `FILE`; repeat it for each other member that signs here")
	flags.StringVar(&s.ref, "ref", "", "your own name for the instruction, of up to 35 characters")
	flags.DurationVar(&s.life, "expires-in", life, "no block that is dated later takes this copy, and without dates or waiting it lapses then; a draft has a day")
	flags.StringVar(&s.draft, "draft", "", "send nothing, but write this `FILE` for the others to cosign")
	flags.BoolVar(&s.signOnly, "sign-only", false, "send nothing, but print the body of a Submit request for curl")
	flags.TimeVar(&s.stamp, "stamp", time.Time{}, []string{time.RFC3339}, "the `TIME` at which it was first signed (default: as noted for this ref, or else now)")
	s.addBookFlags(command)
	s.addPostdate(command)
	s.delivery.addFlags(command)
	cli.Require(command, "key", "ref")
	command.MarkFlagsMutuallyExclusive("draft", "sign-only", "receipt")
}

func (s *submission) run(command *cobra.Command, in instruction.Instruction) error {
	if s.draft != "" && !command.Flags().Changed("expires-in") {
		s.life = waitsForOthers
	}
	signers, err := readSigners(s.keys)
	if err != nil {
		return err
	}
	draft, err := s.sign(command, in, signers)
	if err != nil {
		return err
	}
	s.signing = &signing{draft, s.stamper(s.keys[0], draft.Epoch.Chain, nil, signers...)}
	switch {
	case s.draft == "" && draft.Lacks() != "":
		return fmt.Errorf("%s must sign too: write a --draft for them to cosign, or give another --key", draft.Lacks())
	case s.draft != "" || s.signOnly:
		return s.write(command, draft)
	case s.postdate:
		return errors.New("--postdate is only for --draft and --sign-only")
	}
	return s.send(command, &draft.Instruction)
}

// write saves the instruction as a draft, or with --sign-only prints it, and doesn't send it.
func (s *submission) write(command *cobra.Command, draft *drafts.Draft) error {
	if err := s.signing.signAfter(s.stampUnsent(command, &draft.Instruction)); err != nil {
		return err
	}
	if s.signOnly {
		return cli.PrintJSON(command.OutOrStdout(), map[string]any{"instructions": [][]byte{draft.Encode()}, "waitMs": min(s.timeout, time.Minute).Milliseconds()})
	}
	return errors.Join(saveJSON(s.draft, draft), printDraft(command.OutOrStdout(), draft, s.json))
}

// stampUnsent gives a signing time to an instruction that is sent later, and so needs the network only to ask about
// its ref.
func (s *submission) stampUnsent(command *cobra.Command, in *instruction.Instruction) error {
	now := time.Now().UnixMilli()
	offline := now
	use := func(ctx context.Context, stamper stamps.Stamper) error { return stamper.Stamp(ctx, in) }
	postdates := s.postdate && in.Expiry > now // Its give-up time may have passed.
	if postdates {
		offline = latestStamp(in.Expiry)
		use = func(ctx context.Context, stamper stamps.Stamper) error { return stamper.Postdate(ctx, in, offline) }
	}
	err := s.consult(command, s.signing.stamper, in, "add --stamp "+time.UnixMilli(offline).UTC().Format(time.RFC3339)+", which needs no network", use)
	if keptOld := s.stamp.IsZero() && !s.renew && in.Stamp <= now; err == nil && postdates && keptOld {
		return fmt.Errorf("--postdate: this ref was signed before, with the stamp %s, and both could settle. If you are sure that no copy with that stamp can still get in, add --renew", formatTime(in.Stamp))
	}
	return err
}

func (s *submission) sign(command *cobra.Command, in instruction.Instruction, signers []instruction.Signer) (_ *drafts.Draft, err error) {
	in.Ref, in.Expiry = s.ref, time.Now().Add(s.life).UnixMilli()
	if !s.stamp.IsZero() {
		in.Stamp = s.stamp.UnixMilli()
	}
	if err := s.readTimes(&in); err != nil {
		return nil, err
	}
	in.Expiry = in.Deadline()
	if in.Kind.HasBy() {
		in.By = signers[0].Member
	}
	signed, err := s.signedBefore(command, in, signers)
	if err != nil {
		return nil, err
	}
	return s.signDraft(in, signed, signers)
}
