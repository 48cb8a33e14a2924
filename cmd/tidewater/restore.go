package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// listBeforeRestoring puts an operator's announced key in the table, and waits for that change to start, since the ledger
// restores the key only then. It does nothing before any other instruction, or one that the ledger will refuse anyway.
// next has the keys at hand, and the file of a draft if others must sign too.
func (d *delivery) listBeforeRestoring(command *cobra.Command, in *instruction.Instruction, next proposal) error {
	if in.Kind != instruction.RestoreKey {
		return nil
	}
	err := d.run(command, func(ctx context.Context, c *client.Client) error {
		asked := time.Now()
		now, err := governance.ReadSince(ctx, c, asked)
		if err != nil || !awaitsTable(now, in, asked) {
			return err
		}
		last := now.JudgeOf(now.New(new(epoch.SetOperators)))
		if err := d.proposeRestoredKey(command, in, &epoch.SetOperators{Operators: slices.Clone(last.Operators), Threshold: last.Threshold}, next); err != nil {
			return err
		}
		_, err = governance.ReadUntil(ctx, c, func(s *governance.State) bool { return !awaitsTable(s, in, asked) })
		return err
	})
	if err != nil {
		return fmt.Errorf("nothing is restored yet, since an operator's new key must first be in the table: %w. Then run the same command again", err)
	}
	return nil
}

func awaitsTable(now *governance.State, in *instruction.Instruction, at time.Time) bool {
	table := now.Base()
	kept, isDue := len(table.Operators), false
	for _, notice := range now.Notices {
		if listed, sits := table.Operator(notice.Member); sits && notice.UntilMs < at.UnixMilli() && notice.Key != hex.EncodeToString(listed.Key[:]) {
			kept, isDue = kept-1, isDue || notice.Member == in.Subject && notice.Key == hex.EncodeToString(in.Key[:])
		}
	}
	return isDue && kept >= int(table.Threshold) && now.Epoch.GuardsAmendments()
}

// restoreInTable follows an operator's restored key with the list that puts it in the table, which in protocol version 2
// can only come second. Until then that operator can approve no amendment. It does nothing after any other instruction.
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
	if err := d.proposeRestoredKey(command, in, list, next); err != nil {
		return fmt.Errorf("the key is restored, but operator %d can approve no amendment until it is in the table: %w", in.Subject, err)
	}
	return nil
}

// proposeRestoredKey proposes a list with a restoration's key in it, unless it has that already or lacks the member.
func (d *delivery) proposeRestoredKey(command *cobra.Command, in *instruction.Instruction, list *epoch.SetOperators, next proposal) error {
	at := slices.IndexFunc(list.Operators, func(o epoch.Operator) bool { return o.Member == in.Subject && o.Key != genesis.Key(in.Key) })
	if at < 0 {
		return nil
	}
	list.Operators[at].Key = genesis.Key(in.Key)
	unfinished := fmt.Sprintf("that takes set-operators --threshold %d", list.Threshold)
	for _, operator := range list.Operators {
		unfinished += fmt.Sprintf(" %d=%x", operator.Member, operator.Key[:])
	}
	if next.keys == nil {
		return fmt.Errorf("%s. Run that now", unfinished)
	}
	command.PrintErrf("Member %d is an operator, so set-operators puts its new key in the table.\n", in.Subject)
	defer command.SetOut(command.OutOrStdout())
	command.SetOut(command.ErrOrStderr()) // This is not the receipt that was asked for.
	next.desk = d.desk
	err := next.propose(command, func(ctx context.Context, c *client.Client) (*governance.Proposal, error) {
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
