package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// restoreInTable follows an operator's restored key with the list that puts it in the table. Until then that operator can
// approve no amendment, and one more lost key could leave too few who can. It does nothing after any other instruction.
// next has the keys at hand, and the file of a draft if others must sign too.
func (d *delivery) restoreInTable(command *cobra.Command, in *instruction.Instruction, next proposal) error {
	if in.Kind != instruction.RestoreKey {
		return nil
	}
	list := new(epoch.SetOperators)
	err := d.run(command, func(ctx context.Context, c *client.Client) error {
		now, err := governance.ReadPresent(ctx, c)
		if err == nil && isStillLost(now, c.Verifier().History(), d.concluded) {
			last := now.JudgeOf(now.New(list))
			list.Operators, list.Threshold = slices.Clone(last.Operators), last.Threshold
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("the key is restored, but if it is an operator's, set-operators must follow, so run the same command again: %w", err)
	}
	at := slices.IndexFunc(list.Operators, func(o epoch.Operator) bool { return o.Member == in.Subject && o.Key != genesis.Key(in.Key) })
	if at < 0 {
		return nil
	}
	list.Operators[at].Key = genesis.Key(in.Key)
	unfinished := fmt.Sprintf("the key is restored, but operator %d can approve no amendment before set-operators --threshold %d", in.Subject, list.Threshold)
	for _, operator := range list.Operators {
		unfinished += fmt.Sprintf(" %d=%x", operator.Member, operator.Key[:])
	}
	if next.keys == nil {
		return fmt.Errorf("%s. Run that now", unfinished)
	}
	command.PrintErrf("Member %d is an operator, so set-operators follows, to put its new key in the table.\n", in.Subject)
	command.SetOut(command.ErrOrStderr()) // The receipt that was asked for has been printed and saved.
	next.desk = d.desk
	err = next.propose(command, func(ctx context.Context, c *client.Client) (*governance.Proposal, error) {
		return governance.ProposeTable(ctx, c, list)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", unfinished, err)
	} else if next.draft != "" {
		return fmt.Errorf("%s. Its draft is %s: have that cosigned and submitted now", unfinished, next.draft)
	}
	return nil
}

// isStillLost reports whether the table is to keep a key of an operator's from before a restoration. A key that has come
// in since is the restored one, or a later one.
func isStillLost(now *governance.State, history *epoch.History, restoration *receipt.Receipt) bool {
	member := restoration.Instruction.Subject
	then, _ := history.InForceAt(restoration.Height).Operator(member)
	sitting, sits := now.Base().Operator(member)
	last, _ := now.JudgeOf(now.New(new(epoch.SetOperators))).Operator(member)
	return sits && last.Key == sitting.Key && (sitting.Key == then.Key || sitting.Serial <= restoration.Time)
}
