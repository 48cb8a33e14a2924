package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func newPledgeCommand() *cobra.Command {
	s := submission{complete: func(in *instruction.Instruction) { in.To = in.From.PledgedTo(in.Subject) }}
	in := instruction.Instruction{Kind: instruction.Pledge}
	command := s.command(&in, cobra.Command{
		Use:   "pledge --key FILE --ref REF --from MEMBER/ACCOUNT --taker MEMBER --isin ISIN --quantity N",
		Short: "Pledge bonds to another member",
		Long: `Pledge bonds. They stay yours and earn you their coupons, in the account ACCOUNT~pledge~TAKER. You can't
move them: only the taker can release them to you, or take them.`,
		Example: "  tidewater pledge --key alder.key --ref P-1 --from 11/HOUSE --taker 12 --isin US0378331005 --quantity 5000",
	})
	requireFrom(command, &in, "your account that holds them")
	command.Flags().Uint64Var(&in.Subject, "taker", 0, "the `MEMBER` to whom they are pledged")
	cli.Require(command, "taker")
	requireSecurities(command, &in)
	s.addSchedule(command)
	s.addFlags(command)
	return command
}

func newUnpledgeCommand() *cobra.Command {
	return newEndPledgeCommand(false, cobra.Command{
		Use:     "unpledge --key FILE --ref REF --from MEMBER/ACCOUNT --isin ISIN --quantity N",
		Short:   "Release to its owner what is pledged to you",
		Example: "  tidewater unpledge --key birch.key --ref U-1 --from 11/HOUSE --isin US0378331005 --quantity 2000",
	})
}

func newTakeCommand() *cobra.Command {
	return newEndPledgeCommand(true, cobra.Command{
		Use:     "take --key FILE --ref REF --from MEMBER/ACCOUNT --to MEMBER/ACCOUNT --isin ISIN --quantity N",
		Short:   "Take for yourself what is pledged to you",
		Example: "  tidewater take --key birch.key --ref U-2 --from 11/HOUSE --to 12/1 --isin US0378331005 --quantity 3000",
	})
}

func newEndPledgeCommand(takes bool, help cobra.Command) *cobra.Command {
	s := submission{complete: func(in *instruction.Instruction) {
		source, _, _ := in.From.Pledge()
		in.From, in.To = source.PledgedTo(in.By), cmp.Or(in.To, source)
	}}
	in := instruction.Instruction{Kind: instruction.EndPledge}
	help.Long = help.Short + `. If the bonds have been repaid, the cash is pledged in their place:
give --currency and --amount. "tidewater positions --pledged" lists what is pledged to you.`
	command := s.command(&in, help)
	if requireFrom(command, &in, "the account that it was pledged from"); takes {
		requireTo(command, &in, "your account that gets it")
	}
	addSecurities(command, &in)
	addCash(command, &in)
	s.addSchedule(command)
	s.addFlags(command)
	command.MarkFlagsOneRequired("isin", "currency")
	return command
}

func (d *memberDesk) listPledged(ctx context.Context, output io.Writer, c *client.Client, signer instruction.Signer) error {
	firms, unnamed := firmsOf(ctx, c) // First, since the listing may outlast ctx.
	pledged, err := c.Pledged(ctx, signer)
	if err != nil {
		return err
	}
	if d.json {
		rows := make([]map[string]string, len(pledged))
		for i, p := range pledged {
			rows[i] = map[string]string{"owner": fmt.Sprint(p.From.Member), "account": p.From.ID, "asset": p.Asset, "quantity": fmt.Sprint(p.Quantity)}
		}
		return cli.PrintJSON(output, map[string]any{"pledged": rows})
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "pledged by\tfrom\tasset\tquantity")
	for _, p := range pledged {
		fmt.Fprintf(table, "%s\t%v\t%s\t%s\n", firms.name(p.From.Member), p.From, p.Asset, instruction.FormatAmount(p.Asset, p.Quantity))
	}
	return cmp.Or(unnamed, table.Flush())
}
