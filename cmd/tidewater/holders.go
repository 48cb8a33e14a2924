package main

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// addOf lets a supervisor run a command on another member's affairs.
func (d *memberDesk) addOf(command *cobra.Command) {
	command.Flags().Uint64Var(&d.of, "of", 0, "as a supervisor, read this `MEMBER` in place of your own")
}

func (d *memberDesk) runAsSupervisor(command *cobra.Command, supervisor instruction.Signer, act func(context.Context, *client.Client, instruction.Signer) error) error {
	command.SetContext(client.AsSupervisor(command.Context(), supervisor))
	return d.desk.run(command, func(ctx context.Context, c *client.Client) error {
		if is, err := isSupervisor(ctx, c, supervisor.Member); err != nil {
			return err
		} else if !is {
			return fmt.Errorf("member %d is not a supervisor whose notice has run", supervisor.Member)
		}
		return act(ctx, c, instruction.Signer{Member: d.of})
	})
}

func isSupervisor(ctx context.Context, c *client.Client, member uint64) (bool, error) {
	members, err := c.Members(ctx)
	return slices.ContainsFunc(members, func(m client.Member) bool {
		return m.ID == member && slices.Contains(m.Roles, instruction.Supervisor.String())
	}), err
}

type holdersRequest struct {
	memberDesk
	asset, proof string
	byMember     bool
}

func newHoldersCommand() *cobra.Command {
	var r holdersRequest
	command := &cobra.Command{
		Use:   "holders --key FILE --asset ISIN|CODE",
		Short: "List who holds an asset, as CSV",
		Long: `A supervisor gets every account that holds the asset. The list is proven, and adds up to the asset's total.
--proof also saves it for "tidewater verify". That file has all the positions of each member that holds the asset.

A bond's issuer gets how much each member holds, on the word of nodes with a third of stake.`,
		Example: "  tidewater holders --key supervisor.key --asset XS0000000009 --proof holders.json > holders.csv",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := instruction.CheckAsset(r.asset); err != nil {
				return err
			}
			return r.runUntimed(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				switch is, err := isSupervisor(ctx, c, signer.Member); {
				case err != nil:
					return err
				case is && !r.byMember:
					return r.listAccounts(ctx, command, c, signer)
				case r.proof != "":
					return fmt.Errorf("--proof: member %d is not a supervisor whose notice has run", signer.Member)
				}
				return r.listMembers(ctx, command, c, signer)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&r.asset, "asset", "", "the bond's ISIN, or the currency's `CODE`")
	flags.StringVar(&r.proof, "proof", "", "also save the list with its proof in this `FILE`")
	flags.BoolVar(&r.byMember, "by-member", false, "as a supervisor, get the shorter list that an issuer gets")
	cli.Require(command, "asset")
	r.addFlags(command)
	command.MarkFlagsMutuallyExclusive("proof", "by-member")
	return command
}

func (r *holdersRequest) listAccounts(ctx context.Context, command *cobra.Command, c *client.Client, supervisor instruction.Signer) error {
	defer debug.SetGCPercent(debug.SetGCPercent(thriftyGC))
	all, err := statement.DrawHolders(ctx, c, supervisor, r.asset)
	if err != nil {
		return err
	}
	if r.proof != "" {
		file, err := all.MarshalProven()
		if err == nil && len(file) >= receipt.MaxStatementSize {
			err = errors.New("the file would be too large to verify")
		} else if err == nil {
			err = save(r.proof, file)
		}
		if err != nil {
			return fmt.Errorf("--proof: %w", err)
		}
	}
	if r.json {
		return cli.PrintJSON(command.OutOrStdout(), all)
	}
	command.PrintErrf("%d accounts hold all %s of %s at height %d, proven\n", len(all.Holders), instruction.FormatAmount(r.asset, all.Total), r.asset, all.Height)
	return all.WriteCSV(command.OutOrStdout())
}

func (r *holdersRequest) listMembers(ctx context.Context, command *cobra.Command, c *client.Client, signer instruction.Signer) error {
	all, err := c.HoldersByMember(ctx, signer, r.asset)
	if err != nil {
		return err
	} else if r.json {
		return cli.PrintJSON(command.OutOrStdout(), map[string]any{"asset": r.asset, "members": append([]client.MemberHolding{}, all...)})
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), "member,quantity")
	for _, held := range all {
		_, err = fmt.Fprintf(command.OutOrStdout(), "%d,%s\n", held.Member, instruction.FormatAmount(r.asset, held.Quantity))
	}
	return err
}

// verifyHolders checks what "tidewater holders --proof" saves. The file has the rows, so they are only counted here.
func (v *verification) verifyHolders(data []byte) ([]receipt.Field, error) {
	all, err := statement.VerifyHolders(v.verifier, data)
	if err != nil {
		return nil, err
	}
	return v.warnIfRetired([]receipt.Field{
		{Name: "asset", Value: all.Asset}, {Name: "height", Value: fmt.Sprint(all.Height)}, {Name: "block_time", Value: all.Time.Format(time.RFC3339Nano)},
		{Name: "total", Value: instruction.FormatAmount(all.Asset, all.Total)}, {Name: "holders", Value: fmt.Sprint(len(all.Holders), ", which add up to the total")},
	}, all.Epoch), nil
}
