package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func newShareCashCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.ShareCash}
	command := s.command(&in, cobra.Command{
		Use:   "share-cash --key FILE --ref REF --account MEMBER/ACCOUNT --cash-account MEMBER/ACCOUNT",
		Short: "Have a securities account pay and be paid in another of your accounts",
		Long: `Have an account's trades and coupons move their cash in another of your accounts. Trades that
are matched already keep theirs. To stop, name the account as its own cash account.`,
		Example: "  tidewater share-cash --key alder.key --ref S-1 --account 11/CLIENT-1 --cash-account 11/HOUSE",
	})
	command.Flags().Var((*accountFlag)(&in.From), "account", "the securities account")
	command.Flags().Var((*accountFlag)(&in.To), "cash-account", "the account that holds its cash")
	cli.Require(command, "account", "cash-account")
	s.addFlags(command)
	return command
}

func newAskWithdrawalCommand() *cobra.Command {
	return newWithdrawingCommand(instruction.AskWithdrawal, cobra.Command{
		Use:   "ask-withdrawal --key FILE --ref REF --from MEMBER/ACCOUNT --currency CODE --amount N",
		Short: "Ask the cash agent to pay out some of your cash",
		Long: `Ask the currency's cash agent to pay out some of your cash. It goes at once to the agent's account
WITHDRAWALS, also after the cut-off. The agent then pays you outside the ledger, or gives it back.`,
		Example: "  tidewater ask-withdrawal --key alder.key --ref W-1 --from 11/HOUSE --currency EUR --amount 250000.00",
	})
}

func newSweepCommand() *cobra.Command {
	return newWithdrawingCommand(instruction.Sweep, cobra.Command{
		Use:   "sweep --key FILE --ref REF --from MEMBER/ACCOUNT --currency CODE [--keep N]",
		Short: "Leave a standing order to withdraw your surplus at each cut-off",
		Long: `Ask to withdraw all but --keep at each day's DvP cut-off. The order stands until you cancel it,
and you can hold and release it. It needs a network that has such a cut-off.`,
		Example: "  tidewater sweep --key alder.key --ref W-2 --from 11/HOUSE --currency EUR --keep 1000000.00",
	})
}

func newWithdrawingCommand(kind instruction.Kind, help cobra.Command) *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: kind, To: instruction.Account{ID: instruction.Withdrawals}}
	command := s.command(&in, help)
	requireFrom(command, &in, "your account that holds it")
	if kind == instruction.Sweep {
		addCashAs(command, &in, "keep", "how much is to stay, as a `NUMBER` such as 497.50 (default 0)")
		cli.Require(command, "currency")
	} else {
		requireCash(command, &in)
	}
	command.Flags().Uint64Var(&in.To.Member, "agent", 0, "the currency's cash agent, as a `MEMBER` (default: from the register)")
	s.addFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if !command.Flags().Changed("agent") {
			in.To.Member, err = s.agentOf(command, in.Currency)
			s.leeway.Agent = true
		}
		if s.noWait = s.noWait || kind == instruction.Sweep; err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		return s.run(command, in)
	}
	return command
}

func (d *desk) agentOf(command *cobra.Command, currency string) (agent uint64, _ error) {
	err := d.run(command, func(ctx context.Context, c *client.Client) error {
		if err := instruction.CheckCurrency(currency); err != nil {
			return err
		}
		found, err := c.Assets(client.AllowStale(ctx), currency) // The ledger checks it.
		switch {
		case err != nil:
			return err
		case len(found) == 0 || found[0].Owner == nil:
			return fmt.Errorf("the register has no cash agent for %s", currency)
		}
		agent = *found[0].Owner
		return nil
	})
	return agent, err
}

func newTotalCommand() *cobra.Command {
	s := submission{makesUpRef: true}
	in := instruction.Instruction{Kind: instruction.Total}
	command := s.command(&in, cobra.Command{
		Use:   "total --key FILE --asset ISIN|CODE",
		Short: "Prove how much there is of your bond or currency",
		Long: `Get a receipt that proves how much all members together hold of your bond, or of your currency.
Reconcile it with your own books. A receipt without a total says that there is none.`,
		Example: "  tidewater total --key agent.key --asset EUR --receipt total.json",
	})
	command.Flags().StringVar(&in.Asset, "asset", "", "the bond's ISIN, or the currency's `CODE`")
	cli.Require(command, "asset")
	s.addFlags(command)
	return command
}
