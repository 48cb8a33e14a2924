package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// glancePatience is how long a command waits to be told what is under way, if it can do without that.
const glancePatience = 5 * time.Second

// glance returns what is under way, or nil if no node says.
func (d *desk) glance(command *cobra.Command) (now *governance.State) {
	_ = d.run(command, func(ctx context.Context, c *client.Client) (err error) {
		ctx, cancel := context.WithTimeout(ctx, glancePatience)
		defer cancel()
		now, err = governance.Glance(ctx, c)
		return err
	})
	return now
}

func (d *desk) addDropFlag(command *cobra.Command) {
	command.Flags().BoolVar(&d.dropsAmendments, "drop-amendments", false, "go on even if a waiting amendment needs an operator's key that this takes out")
}

func nameAmendments(now *governance.State, amendments []*epoch.Amendment) (names []string) {
	for _, amendment := range amendments {
		names = append(names, fmt.Sprintf("serial %d (%s)", amendment.Serial, printable(append(amendment.Describe(now.Base()), "")[0])))
	}
	return names
}

// checkDropped names the amendments that a command would drop, and fails unless it may.
func (d *desk) checkDropped(command *cobra.Command, now *governance.State, dropped []*epoch.Amendment) error {
	names := nameAmendments(now, dropped)
	if len(names) > 0 && !d.dropsAmendments {
		return fmt.Errorf("this would drop what waits with %s. Wait until that has started, or give --drop-amendments, and have it signed anew", strings.Join(names, ", and "))
	}
	for _, name := range names {
		command.PrintErrf("warning: this drops the amendment with %s\n", name)
	}
	return nil
}

// checkKeyDrops is checkDropped for a draft that may change its member's key. Nothing holds up the revoking of a stolen one.
func (d *desk) checkKeyDrops(command *cobra.Command, in *instruction.Instruction) error {
	if in.Kind != instruction.ReplaceKey && in.Kind != instruction.RevokeKey {
		return nil
	}
	now := d.glance(command)
	if now == nil {
		return nil
	}
	d.dropsAmendments = d.dropsAmendments || in.Kind == instruction.RevokeKey
	return d.checkDropped(command, now, now.DroppedAtOnce(in))
}

// checkListDrops is checkDropped for an amendment that may be a list of operators.
func (d *desk) checkListDrops(command *cobra.Command, amendment *epoch.Amendment) error {
	list, appoints := amendment.Terms.(*epoch.SetOperators)
	if !appoints {
		return nil
	}
	now := d.glance(command)
	if now == nil || governance.Contains(now.Accepted(), amendment) {
		return nil
	}
	return d.checkDropped(command, now, now.DroppedByList(list))
}
