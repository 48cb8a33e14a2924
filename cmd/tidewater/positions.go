package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"connectrpc.com/connect"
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
			return d.runListing(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				if pledged {
					return d.listPledged(ctx, command.OutOrStdout(), c, signer)
				}
				if proof != "" {
					return d.prove(command, c, signer, proof, latest)
				}
				statement, err := d.readPositions(ctx, c, signer, account, command.Flags().Changed("account"))
				if err != nil {
					return err
				}
				if command.Flags().Changed("account") && len(statement.Positions) == 0 {
					command.PrintErrf("The account %q holds nothing, or has not been opened.\n", account)
				}
				if statement.Positions = d.names.Positions(signer.Member, statement.Positions); d.json {
					return printPositionsJSON(command.OutOrStdout(), statement)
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

// runListing is like run, but the usual time limit is only for a listing's first page. A long one shows its progress.
func (d *memberDesk) runListing(command *cobra.Command, act func(context.Context, *client.Client, instruction.Signer) error) error {
	return d.run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
		return act(withLongListings(ctx, command), c, signer)
	})
}

func withLongListings(ctx context.Context, command *cobra.Command) context.Context {
	const progressInterval = 5 * time.Second
	until, shown := command.Context(), time.Now()
	if command.Flags().Changed("timeout") {
		until = ctx
	}
	return client.WithLongListings(ctx, client.LongListings{Until: until, Progress: func(rows int) {
		if time.Since(shown) >= progressInterval {
			shown = time.Now()
			command.PrintErrf("%d rows so far\n", rows)
		}
	}})
}

func (d *memberDesk) readPositions(ctx context.Context, c *client.Client, signer instruction.Signer, account string, isOne bool) (found client.AccountStatement, err error) {
	if !isOne {
		return c.Positions(ctx, signer)
	}
	if account, err = concealAccountFlag(d.names, signer.Member, account); err != nil {
		return found, err
	}
	if found, err = inAccount(ctx, c, signer, account); err != nil {
		return found, fmt.Errorf("--account: %w", err)
	}
	return found, nil
}

// inAccount reads one account's positions. An identifier may itself have a slash, so 12/1 is member 12's account 1 unless
// only an account of that very name holds anything.
func inAccount(ctx context.Context, c *client.Client, signer instruction.Signer, name string) (client.AccountStatement, error) {
	isDenied := func(err error) bool { return connect.CodeOf(err) == connect.CodePermissionDenied }
	read := func(id string) (client.AccountStatement, error) {
		if err := instruction.CheckAnyAccountID(id); err != nil {
			return client.AccountStatement{}, err
		}
		found, err := c.PositionsIn(ctx, signer, id)
		if isDenied(err) {
			err = fmt.Errorf("this key may not read the account %q (%w)", id, err)
		}
		return found, err
	}
	var full accountFlag
	if full.Set(name) != nil {
		return read(name)
	}
	short, failure := client.AccountStatement{}, fmt.Errorf("this key is member %d's, and can't read member %d's accounts", signer.Member, full.Member)
	if full.Member == signer.Member {
		if short, failure = read(full.ID); len(short.Positions) > 0 || failure != nil && !isDenied(failure) {
			return short, failure
		}
	}
	if instruction.CheckAnyAccountID(name) == nil {
		if long, err := read(name); len(long.Positions) > 0 || err != nil && !isDenied(err) {
			return long, err
		}
	}
	return short, failure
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
	buffered := bufio.NewWriter(output)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "account\tasset\tquantity\t")
	for i, position := range positions {
		fmt.Fprintf(table, "%s\t%s\t%s\t\n", position.Account, position.Asset, instruction.FormatAmount(position.Asset, position.Quantity))
		if (i+1)%rowsAligned == 0 {
			table.Flush()
		}
	}
	return errors.Join(table.Flush(), buffered.Flush())
}

func printPositionsJSON(output io.Writer, statement client.AccountStatement) error {
	return cli.PrintLongJSON(output, &statement, cli.Long("positions", &statement.Positions))
}
