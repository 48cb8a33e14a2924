package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func newPositionsCommand() *cobra.Command {
	var d memberDesk
	var account, proof string
	var latest, pledged bool
	command := &cobra.Command{
		Use:   "positions --key FILE",
		Short: "List a member's final positions",
		Long: `List what the key's member holds, as of the newest final block. With --json, cash is in minor units.

That list is the word of your own node, or of nodes with a third of stake. With --proof it is proven true and
complete, and anyone can check it offline with "tidewater verify". Only checkpoints have proofs, so the command waits
for the next: seconds by default, or up to 132 s if you have very many positions. With --latest it takes the newest
that there is.`,
		Example: "  tidewater positions --key alice.key --account 10\n  tidewater positions --key alice.key --proof monday.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return d.run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				if pledged {
					return d.listPledged(ctx, command.OutOrStdout(), c, signer)
				}
				if proof != "" {
					return d.prove(command, c, signer, proof, latest)
				}
				statement, err := c.Positions(ctx, signer)
				if err != nil {
					return err
				}
				if command.Flags().Changed("account") {
					if account, err = concealAccountFlag(d.names, signer.Member, account); err != nil {
						return err
					}
					if statement.Positions, err = inAccount(ctx, c, signer, statement.Positions, account); err != nil {
						return fmt.Errorf("--account: %w", err)
					}
				}
				if statement.Positions = d.names.Positions(signer.Member, statement.Positions); d.json {
					return cli.PrintJSON(command.OutOrStdout(), statement)
				}
				fmt.Fprintf(command.OutOrStdout(), "Member %d at final height %d, according to %s\n", signer.Member, statement.Height, statement.Validator)
				return printPositions(command.OutOrStdout(), statement.Positions)
			})
		},
	}
	command.Flags().StringVar(&account, "account", "", "list only this `ACCOUNT`, with or without MEMBER/")
	command.Flags().BoolVar(&pledged, "pledged", false, "list what other members have pledged to you instead")
	command.Flags().StringVar(&proof, "proof", "", "save a statement with its proof in this `FILE`")
	// --latest saves the wait for the next checkpoint, which is up to 96 s. It is off by default, because the statement
	// may then lack what the desk has just settled. Give it if any recent height will do. See journal/statements.md.
	command.Flags().BoolVar(&latest, "latest", false, "with --proof, don't wait for the statement to cover the newest block")
	d.addFlags(command)
	d.addStale(command)
	d.addOf(command)
	command.MarkFlagsMutuallyExclusive("account", "proof", "pledged")
	return command
}

// inAccount keeps one account's positions. An identifier may itself have a slash, so 12/1 is member 12's account 1 unless
// only an account of that very name holds anything.
func inAccount(ctx context.Context, c *client.Client, signer instruction.Signer, all []client.Position, name string) ([]client.Position, error) {
	of := func(id string) []client.Position {
		return slices.DeleteFunc(slices.Clone(all), func(p client.Position) bool { return p.Account != id })
	}
	var full accountFlag
	switch isFull := full.Set(name) == nil; {
	case isFull && full.Member == signer.Member && (len(of(full.ID)) > 0 || len(of(name)) == 0):
		name = full.ID
	case isFull && len(of(name)) == 0:
		return nil, fmt.Errorf("this key is member %d's, and can't read member %d's accounts", signer.Member, full.Member)
	}
	if err := instruction.CheckAnyAccountID(name); err != nil || len(of(name)) > 0 || signer.KeyVersion < instruction.FirstUser {
		return of(name), err
	}
	users, err := c.Users(ctx, signer)
	if slices.ContainsFunc(users.Users, func(u client.User) bool { return u.Key == signer.Public() && !u.HasAccount(name) }) {
		return nil, fmt.Errorf("this key may not read the account %q", name)
	}
	return of(name), err
}

// prove fetches a proven statement of positions, saves it at path, and prints it. It waits without limit unless
// --timeout is given, since the time until the next checkpoint depends on the network's parameters.
func (d *memberDesk) prove(command *cobra.Command, c *client.Client, signer instruction.Signer, path string, latest bool) error {
	ctx, cancel := context.WithTimeout(command.Context(), d.timeout)
	defer cancel()
	if err := c.Ready(ctx); err != nil {
		return err
	}
	if !command.Flags().Changed("timeout") {
		ctx = command.Context()
	}
	atLeast := uint64(1)
	if !latest {
		atLeast = 0
		command.PrintErrln("Waiting for the next checkpoint.")
	}
	statement, err := c.Statement(ctx, signer, atLeast)
	if err != nil {
		return err
	}
	if err := saveJSON(path, statement); err != nil {
		return err
	}
	if d.json {
		return cli.PrintJSON(command.OutOrStdout(), statement)
	}
	fmt.Fprintf(command.OutOrStdout(), "Member %d at final height %d, proven true and complete\n", statement.Member, statement.Height)
	return printPositions(command.OutOrStdout(), d.names.Positions(statement.Member, statement.Positions))
}

func printPositions(output io.Writer, positions []client.Position) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "account\tasset\tquantity\t")
	for _, position := range positions {
		fmt.Fprintf(table, "%s\t%s\t%s\t\n", position.Account, position.Asset, instruction.FormatAmount(position.Asset, position.Quantity))
	}
	return table.Flush()
}
