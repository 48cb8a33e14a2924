package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// restore sends a restoration, and for an operator also the list that puts its key in the table. The ledger says which comes
// first: the restoration is always tried, and a list goes ahead of it only if that is all that it lacks.
// next has the keys at hand, and the file of the list's draft if others must sign too.
func (d *delivery) restore(command *cobra.Command, in instruction.Instruction, signers []instruction.Signer, next proposal) error {
	err := d.send(command, in, signers...)
	if awaitsTable(err) {
		if err = d.seatFirst(command, &in, next); err != nil {
			return undecided(in.Ref, fmt.Errorf("nothing is restored yet, since an operator's new key must first be in a list of operators: %w. Then run the same command again", err))
		}
		err = d.send(command, in, signers...)
	}
	switch {
	case err == nil:
		return d.seatAfterwards(command, &in, next)
	case awaitsTable(err):
		return undecided(in.Ref, errors.New("nothing is restored yet, since the list with the operator's new key was retracted: see `tidewater governance`"))
	case d.concluded != nil && d.concluded.Outcome.Refused(), errors.As(err, new(*client.RefUsedError)):
		return errors.Join(err, d.checkNotSeated(command, &in))
	}
	return err
}

func awaitsTable(err error) bool {
	said, isUndecided := errors.AsType[*client.UndecidedError](err)
	return isUndecided && said.Reason == instruction.ErrAwaitsTable.Reason && said.Field == instruction.ErrAwaitsTable.Field
}

// seatFirst proposes the list. In protocol version 3 it also waits until that has started or been retracted.
func (d *delivery) seatFirst(command *cobra.Command, in *instruction.Instruction, next proposal) error {
	return d.run(command, func(ctx context.Context, c *client.Client) error {
		now, err := governance.ReadPresent(ctx, c)
		if err != nil {
			return err
		}
		if err := d.proposeRestoredKey(command, in, now, next); err != nil {
			return err
		}
		if now, err = governance.ReadPresent(ctx, c); err != nil || now.Epoch.Version >= genesis.Version4 { // No later answer is from before the list.
			return err
		}
		_, err = governance.ReadUntil(ctx, c, func(s *governance.State) bool { return !s.MayAppoint(in.Subject, genesis.Key(in.Key)) })
		return err
	})
}

// seatAfterwards follows a restoration with the list, if the table still has the lost key. That is so in protocol version 2,
// and if too few operators could approve a list.
func (d *delivery) seatAfterwards(command *cobra.Command, in *instruction.Instruction, next proposal) error {
	var now *governance.State
	var isLost bool
	err := d.run(command, func(ctx context.Context, c *client.Client) (err error) {
		if now, err = governance.ReadPresent(ctx, c); err == nil && now.Epoch.Version >= genesis.Version4 {
			now, err = governance.ReadUntil(ctx, c, func(s *governance.State) bool { return !s.MayAppoint(in.Subject, genesis.Key(in.Key)) })
		}
		isLost = err == nil && isStillLost(now, c.Verifier().History(), d.concluded)
		return err
	})
	switch {
	case err != nil:
		return fmt.Errorf("the key is restored, but if it is an operator's, set-operators must follow, so run the same command again: %w", err)
	case !isLost:
		return nil
	}
	if err := d.proposeRestoredKey(command, in, now, next); err != nil {
		return fmt.Errorf("the key is restored, but operator %d can approve no amendment until it is in the table: %w", in.Subject, err)
	}
	return nil
}

// checkNotSeated is for a restoration that is refused. It may have been voided, objected to or left to expire after its list.
func (d *delivery) checkNotSeated(command *cobra.Command, in *instruction.Instruction) error {
	return d.run(command, func(ctx context.Context, c *client.Client) error {
		now, err := governance.Glance(ctx, c)
		if err != nil {
			return err
		}
		if listed, _ := lastList(now).Operator(in.Subject); listed.Key != genesis.Key(in.Key) {
			return nil
		}
		if now.MayAppoint(in.Subject, genesis.Key(in.Key)) {
			return errors.New("a list of operators waits for that key. Restore it under another ref, or retract the list: see `tidewater governance`")
		}
		return fmt.Errorf("operator %d is listed with that key. Unless it is restored under another ref, set-operators must give it back its own", in.Subject)
	})
}

// lastList returns the operators as they will be once all that waits has started.
func lastList(now *governance.State) *epoch.Epoch {
	return now.JudgeOf(now.New(new(epoch.SetOperators)))
}

// proposeRestoredKey proposes the last list with a restoration's key in it, unless it has that already or lacks the member.
func (d *delivery) proposeRestoredKey(command *cobra.Command, in *instruction.Instruction, now *governance.State, next proposal) error {
	last := lastList(now)
	at := slices.IndexFunc(last.Operators, func(o epoch.Operator) bool { return o.Member == in.Subject && o.Key != genesis.Key(in.Key) })
	if at < 0 {
		return nil
	}
	list := &epoch.SetOperators{Operators: slices.Clone(last.Operators), Threshold: last.Threshold}
	list.Operators[at].Key = genesis.Key(in.Key)
	unfinished := fmt.Sprintf("that takes set-operators --ref NEW-REF --threshold %d", list.Threshold)
	for _, operator := range list.Operators {
		unfinished += fmt.Sprintf(" %d=%x", operator.Member, operator.Key[:])
	}
	drafted := fmt.Errorf("%s. Its draft is %s: have that cosigned and submitted now", unfinished, next.draft)
	switch {
	case hasLiveDraft(next.draft, now.New(list), now.Epoch):
		return drafted
	case next.keys == nil:
		return fmt.Errorf("%s. Run that now", unfinished)
	}
	command.PrintErrf("Member %d is an operator, so set-operators puts its new key in the table.\n", in.Subject)
	defer command.SetOut(command.OutOrStdout())
	command.SetOut(command.ErrOrStderr()) // This is not the receipt that was asked for.
	next.desk = d.desk
	restoration := in.RefKey()
	next.ref = fmt.Sprintf("~list-%.12x", restoration[:]) // A repeat must not bring back a list that the operators have retracted.
	if err := next.propose(command, governance.Table{Terms: list}); err != nil {
		return fmt.Errorf("%s: %w", unfinished, err)
	} else if next.draft != "" {
		return drafted
	}
	return nil
}

// hasLiveDraft reports whether a file has a draft that does the same as an amendment, and whose approvals still count.
func hasLiveDraft(path string, wanted *epoch.Amendment, latest *epoch.Epoch) bool {
	text, _ := os.ReadFile(path)
	draft, err := drafts.ParseDraft(text, latest)
	if err != nil || draft.Amendment() == nil {
		return false
	}
	wanted.Serial = draft.Amendment().Serial
	return wanted.SameAs(draft.Amendment()) && time.Now().UnixMilli() < draft.Expiry
}

// isStillLost reports whether the table is to keep a key of an operator's from before a restoration. A key that has come
// in since is the restored one, or a later one.
func isStillLost(now *governance.State, history *epoch.History, restoration *receipt.Receipt) bool {
	member := restoration.Instruction.Subject
	then, _ := history.InForceAt(restoration.Height).Operator(member)
	sitting, sits := now.Base().Operator(member)
	last, _ := lastList(now).Operator(member)
	return sits && last.Key == sitting.Key && (sitting.Key == then.Key || sitting.Serial <= restoration.Time)
}
