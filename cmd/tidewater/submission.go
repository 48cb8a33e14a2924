package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
)

const refUsage = "your own name for the instruction, of up to 35 characters; each is used only once"

// submission is the flags of every command that builds an instruction from its command line.
type submission struct {
	delivery
	keys     []string
	ref      string
	life     time.Duration
	draft    string
	signOnly bool
	cosigner cosignerRef
	// makesUpRef says that --ref may be left out. Each run is then a new instruction, so that is only for what can neither
	// move anything nor loosen anything: a repeated release would lift a later hold.
	makesUpRef bool
	// schedule has the flags of addSchedule, by the names of their fields.
	schedule map[string]string
	// days is nil unless there is a schedule.
	days *businessDays
	// complete, unless it is nil, fills in the terms that follow from others.
	complete func(*instruction.Instruction)
	// consult, unless it is nil, finds the faults that only the network can show.
	consult func(*instruction.Instruction, instruction.Signer) error
}

// command returns a command that submits the given instruction, once its flags have filled it in.
func (s *submission) command(in *instruction.Instruction, help cobra.Command) *cobra.Command {
	help.Args = cobra.NoArgs
	help.RunE = func(command *cobra.Command, _ []string) error { return s.run(command, *in) }
	return &help
}

func (s *submission) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVar(&s.keys, "key", nil, "your key `FILE`; repeat it for each other member that signs here")
	flags.StringVar(&s.ref, "ref", "", refUsage)
	flags.DurationVar(&s.life, "expires-in", client.DefaultLife, "if it reaches no block by then it is expired, and without dates or waiting it lapses then")
	flags.StringVar(&s.draft, "draft", "", "only reserve the ref, and write this `FILE` for the others to cosign")
	s.cosigner.flag = "--cosigner-ref"
	flags.StringVar(&s.cosigner.ref, "cosigner-ref", "", "with --draft or --sign-only, the new `REF` of its own under which each member but the sender signs here")
	flags.BoolVar(&s.signOnly, "sign-only", false, "send nothing, but print the body of a Submit request for curl, to send with the header Tidewater-Sent-At")
	s.addNoWait(command)
	s.delivery.addFlags(command)
	cli.Require(command, "key")
	if s.makesUpRef {
		flags.Lookup("ref").Usage += " (default: a new one)"
	} else {
		cli.Require(command, "ref")
	}
	command.MarkFlagsMutuallyExclusive("draft", "sign-only", "receipt")
}

func (s *submission) run(command *cobra.Command, in instruction.Instruction) error {
	signers, err := readSigners(s.keys)
	if err != nil {
		return err
	}
	if err := s.readTimes(command, &in); err != nil {
		return err
	}
	in.Ref, in.Expiry = s.ref, time.Now().Add(s.life).UnixMilli()
	in.Expiry, in.Checked = in.Deadline(), client.MadeUpAt(in.Ref)
	if in.Kind.HasBy() {
		in.By = signers[0].Member
	}
	if in.TargetSender != nil && *in.TargetSender == in.By {
		in.TargetSender, s.meansOwnTarget = nil, true
	}
	if s.complete != nil {
		s.complete(&in)
	}
	if err := s.conceal(&in); err != nil {
		return err
	}
	if err := s.check(in, signers); err != nil {
		return err
	}
	if s.consult != nil {
		if err := s.consult(&in, signers[0]); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
	}
	lines := []bulk.Line{{Instruction: in, Leeway: s.leeway}}
	if err := s.days.confirm(lines, signers); err != nil {
		return fmt.Errorf("nothing was signed: %w", err)
	}
	if isPostponedSide(lines[0]) {
		err := s.desk.run(command, func(ctx context.Context, c *client.Client) error { return meetEarlierSides(ctx, c, signers[0], lines) })
		if in = lines[0].Instruction; err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
	}
	if err := s.putUnderOwnRefs(command, &in, signers); err != nil {
		return fmt.Errorf("nothing was signed: %w", err)
	}
	if s.draft == "" && !s.signOnly {
		if in.Kind.IsOperation() && len(signers) > 1 && in.Ref != "" {
			return s.sendOperation(command, in, signers)
		}
		return s.sendSigned(command, in, signers)
	}
	if in.Ref == "" {
		err = s.ifOnline(command, func(ctx context.Context, c *client.Client) (err error) { in.Ref, err = c.NewRef(ctx); return err })
		in.Ref = signers[0].OwnRef(in.Ref)
		if in.Checked = client.MadeUpAt(in.Ref); err != nil {
			return fmt.Errorf("give a --ref, since to make one up takes the network: %w", err)
		}
	}
	return s.write(command, in, signers)
}

func (s *submission) sendSigned(command *cobra.Command, in instruction.Instruction, signers []instruction.Signer) error {
	if in.Kind == instruction.RestoreKey {
		return s.restore(command, in, signers, proposal{keys: s.keys})
	}
	return s.send(command, in, signers...)
}

// check finds an instruction's faults, and missing signers, before any node is called.
func (s *submission) check(in instruction.Instruction, signers []instruction.Signer) error {
	if s.makesUpRef {
		in.Ref = cmp.Or(in.Ref, "~")
	}
	draft, err := s.signDraft(in, s.signedSince(), signers)
	if err == nil && s.draft == "" && draft.Lacks() != "" {
		return fmt.Errorf("%s must sign too: write a --draft for them to cosign, or give another --key", draft.Lacks())
	}
	return err
}

// putUnderOwnRefs gives each cosigner its ref. Keys that sign together as they send need none.
func (s *submission) putUnderOwnRefs(command *cobra.Command, in *instruction.Instruction, signers []instruction.Signer) error {
	isKept := s.draft != "" || s.signOnly
	if !slices.ContainsFunc(signers, func(signer instruction.Signer) bool { return isCosigner(signer, in) }) && s.cosigner.ref != "" {
		return errors.New("--cosigner-ref has no place, since only the sender signs here")
	} else if !isKept && s.cosigner.ref == "" {
		return nil
	}
	history, err := s.loadHistory()
	for i := 0; i < len(signers) && err == nil; i++ {
		if !isCosigner(signers[i], in) {
			continue
		}
		if err = s.cosigner.check(signers[i], history.Latest().Version); err == nil && s.signOnly {
			signers[i] = signers[i].Under(s.cosigner.ref, client.MadeUpAt(s.cosigner.ref))
		} else if err == nil {
			signers[i], err = s.cosigner.under(command, &s.desk, signers[i], in, isKept)
		}
	}
	return err
}

// signedSince returns the time to give judgeSince. Any command may be a repeat, however old, but a draft is for today's
// operators to sign.
func (s *submission) signedSince() int64 {
	if s.draft != "" {
		return notSignedBefore
	}
	return 0
}

// write saves the instruction as a draft, or with --sign-only prints it, and doesn't send it.
func (s *submission) write(command *cobra.Command, in instruction.Instruction, signers []instruction.Signer) error {
	if s.draft != "" {
		if err := s.reserve(command, &in, signers); err != nil {
			return fmt.Errorf("nothing was signed: %w", err)
		}
	}
	draft, err := s.signDraft(in, s.signedSince(), signers)
	if err != nil {
		return err
	}
	if s.signOnly {
		request := map[string]any{"instructions": [][]byte{draft.Encode()}, "waitMs": min(s.timeout, time.Minute).Milliseconds()}
		return cli.PrintJSON(command.OutOrStdout(), request)
	}
	return errors.Join(saveJSON(s.draft, draft), s.printDraft(command.OutOrStdout(), draft))
}

// reserve makes a draft last until its expiry. A machine that is offline can still write one, which is as safe.
// It fails only for an operation that the drafter has signed before, for another sender.
func (s *submission) reserve(command *cobra.Command, in *instruction.Instruction, signers []instruction.Signer) error {
	sender := max(0, slices.IndexFunc(signers, func(signer instruction.Signer) bool { return signer.Member == in.Sender() }))
	signer := signers[sender].Under("", 0) // A cosigner is the sender of its reservation.
	var repeat *client.RefUsedError
	err := s.ifOnline(command, func(ctx context.Context, c *client.Client) error {
		if errors.As(checkNotSentBefore(ctx, c, signer, in), &repeat) {
			return nil
		}
		if err := c.Reserve(ctx, signer, in); err != nil || in.Kind != instruction.Release || !s.sendLater {
			return err
		}
		// Its signature has no time, so only this shows that it is later than a hold.
		use, err := c.LookUp(ctx, signer, in.Ref)
		if in.Checked = max(in.Checked, use.Checked); err != nil {
			command.PrintErrf("warning: this release may not lift a hold that came after its trade (%s).\n", printable(err.Error()))
		}
		return nil
	})
	if repeat != nil {
		return fmt.Errorf("member %d's %w", signer.Member, printableError{repeat})
	} else if err != nil {
		command.PrintErrf("warning: the ref may not be reserved (%s). If the draft is then turned away with CHECK_HISTORY, draft it again under the same ref.\n", printable(err.Error()))
	} else if signer.Member != in.Sender() && in.Checked == 0 {
		command.PrintErrf("note: only member %d can check its own ref. Unless its refs rise, it must write this draft itself, or the draft is turned away with CHECK_HISTORY.\n", in.Sender())
	}
	return nil
}

const onlinePatience = 5 * time.Second

// ifOnline is like run, but soon gives up if no node is in reach.
func (d *desk) ifOnline(command *cobra.Command, act func(context.Context, *client.Client) error) error {
	return d.run(command, func(ctx context.Context, c *client.Client) error {
		connecting, cancel := context.WithTimeout(ctx, onlinePatience)
		defer cancel()
		if err := c.Ready(connecting); err != nil {
			return err
		}
		return act(ctx, c)
	})
}
