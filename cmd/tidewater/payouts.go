package main

import (
	"context"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
)

const payoutUsage = "--key FILE --ref REF --from MEMBER/ACCOUNT --isin ISIN --currency CODE --amount N --per N"

const payoutHelp = `

Each account gets --amount for every --per of the bond that it holds at the end of the record date, rounded
down. Without a record date that is now. The whole sum leaves your account first, or else nobody is paid, and
what rounding leaves over comes back. Each holder finds a receipt of its own in its statement.

--per is a quantity like any other. For a bond with 2 face decimals, a face amount of 1,000 is --per 100000.

With a payment date it waits for cash if you are short. Until the step "paying" you can still cancel it.`

func newCouponCommand() *cobra.Command {
	return newPayoutCommand(&instruction.Instruction{Kind: instruction.Coupon}, cobra.Command{
		Use:     "coupon " + payoutUsage,
		Short:   "Pay interest to all holders of a bond",
		Long:    "Pay interest to all holders of a bond. The key must be that of its issuer.",
		Example: "  tidewater coupon --key issuer.key --ref C-1 --from 1/10 --isin US0378331005 --currency USD --amount 21.25 --per 1000 \\\n    --record-date 2027-03-12 --payment-date 2027-03-15",
	})
}

func newRepayCommand() *cobra.Command {
	in := instruction.Instruction{Kind: instruction.Repay}
	command := newPayoutCommand(&in, cobra.Command{
		Use:   "repay " + payoutUsage + " --operator MEMBER...",
		Short: "Redeem a bond from all its holders, for cash",
		Long: `Pay off a bond and take it out of every account. From the end of the record date it can't be moved.
The first key must be that of its issuer. The holders don't sign, so enough operators do, to vouch
for the price: name them, and write a --draft for them to cosign. The issuer doesn't count towards their threshold.`,
		Example: "  tidewater repay --key issuer.key --ref M-1 --from 1/10 --isin US0378331005 --currency USD --amount 1000.00 --per 1000 \\\n    --record-date 2027-09-14 --payment-date 2027-09-15 --operator 3 --operator 5 --draft M-1.draft",
	})
	var named []uint64
	command.Flags().Func("operator", "the `MEMBER` number of an operator who is to sign; repeat it for each", func(text string) error {
		member, err := strconv.ParseUint(text, 10, 64)
		named = append(named, member)
		in.Subject, in.OtherOperators = named[0], slices.Sorted(slices.Values(named[1:]))
		return err
	})
	cli.Require(command, "operator")
	return command
}

func newPayoutCommand(in *instruction.Instruction, help cobra.Command) *cobra.Command {
	s := &submission{schedule: map[string]string{}}
	help.Long += payoutHelp
	command := s.command(in, help)
	s.consult = func(in *instruction.Instruction, _ instruction.Signer) error {
		if !s.signOnly {
			s.showRate(command, in)
		}
		return nil
	}
	requireFrom(command, in, "your account, which pays")
	command.Flags().StringVar(&in.ISIN, "isin", "", "the bond's `ISIN`")
	requireCash(command, in)
	command.Flags().Uint64Var(&in.Quantity, "per", 0, "the quantity for which --amount is paid, "+inBondsUnits)
	cli.Require(command, "isin", "per")
	s.addText(command, "record-date", drafts.RecordDate, "the `DATE` at whose end the holders are counted, which must not be over")
	s.addText(command, "payment-date", drafts.SettlementDate, "the `DATE` on which they are paid (default: once they are counted)")
	s.addText(command, "give-up", "give_up", "if it is short, let it lapse after this `DATE` or time, and not after 60 business days")
	s.addSwitch(command, "wait-if-short", "wait", "wait for cash that is lacking; a payment date and --give-up imply it")
	s.addFlags(command)
	return command
}

// showRate gives a payout's rate by face amount, if its bond has decimals. It doesn't keep a repeat or an offline draft waiting.
func (d *desk) showRate(command *cobra.Command, in *instruction.Instruction) {
	_ = d.ifOnline(command, func(ctx context.Context, c *client.Client) error {
		ctx, cancel := context.WithTimeout(client.AllowStale(ctx), onlinePatience)
		defer cancel()
		found, err := c.Assets(ctx, in.ISIN)
		if err == nil && len(found) > 0 && found[0].Terms != nil && found[0].Terms.FaceDecimals > 0 {
			command.PrintErrf("The bond has face decimals, so this pays %s %s for each %s of face amount.\n",
				in.Currency, instruction.FormatAmount(in.Currency, in.Amount), instruction.FormatDecimal(in.Quantity, int(found[0].Terms.FaceDecimals)))
		}
		return err
	})
}
