package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
)

func newGovernanceCommand() *cobra.Command {
	var d desk
	var wait bool
	command := &cobra.Command{
		Use:   "governance",
		Short: "Show the table in force, the change under way, the roles, and notices of new keys",
		Long: `Show the validators and operators in force, which the handovers prove. Then, on credible nodes' word: the change
that is under way (how much stake is ready for it is one relay's word), the amendments that wait, the issuers and cash
agents, and the members that the operators mean to give a new key.

Every member should look at those notices more often than the delay for objecting to one.`,
		Example: "  tidewater governance\n  tidewater governance --wait --timeout 10m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return d.run(command, func(ctx context.Context, c *client.Client) error {
				now, err := governance.Read(ctx, c)
				if wait && (errors.Is(err, client.ErrStale) || err == nil && len(now.UnderWay()) > 0) {
					now, err = governance.ReadUntil(ctx, c, func(s *governance.State) bool { return len(s.UnderWay()) == 0 })
				}
				if err != nil {
					return err
				}
				summary := governance.Summarize(ctx, c, now)
				if d.json {
					return cli.PrintJSON(command.OutOrStdout(), summary)
				}
				return printGovernance(command.OutOrStdout(), summary)
			})
		},
	}
	command.Flags().BoolVar(&wait, "wait", false, "first wait until no amendment is under way")
	d.addFlags(command)
	d.addStale(command)
	return command
}

func printGovernance(output io.Writer, s governance.Summary) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "VALIDATOR\tNAME\tSTAKE\tSHARE\tROLE\tKEYS SINCE EPOCH")
	for _, v := range s.Validators {
		fmt.Fprintf(table, "%d\t%s\t%d\t%.2f%%\t%s\t%d\n", v.Validator, printable(v.Name), v.Stake, v.Percent, v.Role, v.KeysSince)
	}
	fmt.Fprintf(table, "\nepoch\t%d, at height %d\nversion\t%d\n", s.Epoch, s.Height, s.Version)
	fmt.Fprintf(table, "operators\t%s; %d must sign\n", listMembers(s.Operators), s.Threshold)
	fmt.Fprintf(table, "issuers\t%s\ncash agents\t%s\n", listMembers(s.Issuers), listMembers(s.CashAgents))
	if len(s.ApprovedRelays) > 0 {
		fmt.Fprintf(table, "approved relays\t%s\n", strings.Trim(fmt.Sprint(s.ApprovedRelays), "[]"))
	}
	for _, supervisor := range s.Supervisors {
		if supervisor.NoticeUntil == 0 {
			fmt.Fprintf(table, "supervisor\tmember %d, since the founding\n", supervisor.Member)
		} else {
			fmt.Fprintf(table, "supervisor\tmember %d, who may read every member's books after %s\n", supervisor.Member, formatTime(supervisor.NoticeUntil))
		}
	}
	if len(s.Builds) > 0 {
		fmt.Fprintf(table, "approved builds\t%s\n", strings.Join(s.Builds, " "))
		fmt.Fprintf(table, "canaries\t%v, for trials of %v\n", s.Canaries, time.Duration(s.TrialSeconds)*time.Second)
	}
	fmt.Fprintf(table, "last serials\t%d of the table, %d of upgrades\n", s.LastTableSerial, s.LastUpgradeSerial)
	switch change := s.Change; {
	case change == nil:
		fmt.Fprintln(table, "change\tnone")
	case change.Started:
		fmt.Fprintf(table, "change\t%d has started: both tables vote\n", change.Number)
	case change.ReadyPercent == nil:
		fmt.Fprintf(table, "change\t%d is proposed, and needs %s; the node has yet to count who is ready\n", change.Number, change.Needs)
	default:
		fmt.Fprintf(table, "change\t%d is proposed: %.1f%% of stake is ready, and it needs %s\n", change.Number, *change.ReadyPercent, change.Needs)
	}
	if change := s.Change; change != nil && change.AwaitsNewRelays {
		fmt.Fprintf(table, "new relays\t%v: it waits until they have the ledger, and reach the other ledger nodes\n", change.NewRelays)
	} else if change != nil && len(change.NewRelays) > 0 {
		fmt.Fprintf(table, "new relays\t%v: it soon starts even if they lack the ledger\n", change.NewRelays)
	}
	for _, amendment := range s.Amendments {
		for _, line := range amendment.Does {
			fmt.Fprintf(table, "%s\tserial %d: %s\n", amendment.Stage, amendment.Serial, printable(line))
		}
	}
	for _, n := range s.Notices {
		fmt.Fprintf(table, "notice\tmember %d can be given the key %s as version %d after %s, unless it objects\n", n.Member, printable(n.Key), n.Version, formatTime(n.Until))
	}
	return table.Flush()
}

func listMembers(members []string) string {
	if len(members) == 0 {
		return "none"
	}
	return strings.Join(members, " ")
}
