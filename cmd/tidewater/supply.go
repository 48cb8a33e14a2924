package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func newIssueCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.Issue}
	command := s.command(&in, cobra.Command{
		Use:   "issue --key FILE --ref REF --to MEMBER/ACCOUNT --isin ISIN --quantity N",
		Short: "Create bonds in an account",
		Long: `Create bonds in an account. The key must be that of an issuer.
A bond belongs to the issuer that first registered or issued it, until the operators assign it to another.`,
		Example: "  tidewater issue --key issuer.key --ref I-1 --to 1/10 --isin US0378331005 --quantity 1000000",
	})
	requireTo(command, &in, "the account that gets them")
	requireSecurities(command, &in)
	s.addFlags(command)
	return command
}

func newRedeemCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.Redeem}
	command := s.command(&in, cobra.Command{
		Use:   "redeem --key FILE --ref REF --from MEMBER/ACCOUNT --isin ISIN --quantity N",
		Short: "Destroy bonds in an account",
		Long: `Destroy bonds in an account. The first key must be that of the bond's issuer. Another member's
bonds need its signature too, so write a --draft for it to cosign.

No cash moves. To pay off all of a bond's holders at maturity, use repay.`,
		Example: "  tidewater redeem --key issuer.key --ref R-1 --from 2/20 --isin US0378331005 --quantity 500 --draft R-1.draft",
	})
	requireFrom(command, &in, "the account that holds them")
	requireSecurities(command, &in)
	s.addFlags(command)
	return command
}

func newFundCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.Fund}
	command := s.command(&in, cobra.Command{
		Use:   "fund --key FILE --ref REF --to MEMBER/ACCOUNT --currency CODE --amount N",
		Short: "Credit an account with cash that was paid in",
		Long: `Credit an account with cash. The key must be that of a cash agent.
A currency belongs to the agent that first registered or funded it, until the operators assign it to another.`,
		Example: "  tidewater fund --key agent.key --ref F-1 --to 2/20 --currency USD --amount 5000000.00",
	})
	requireTo(command, &in, "the account that gets it")
	requireCash(command, &in)
	s.addFlags(command)
	return command
}

func newWithdrawCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.Withdraw}
	command := s.command(&in, cobra.Command{
		Use:   "withdraw --key FILE --ref REF --from MEMBER/ACCOUNT --currency CODE --amount N",
		Short: "Debit an account with cash that is to be paid out",
		Long: `Take cash off the ledger. The first key must be that of the currency's cash agent. Another
member's cash needs its signature too, so write a --draft for it to cosign.`,
		Example: "  tidewater withdraw --key agent.key --ref W-1 --from 2/20 --currency USD --amount 1000.00 --draft W-1.draft",
	})
	requireFrom(command, &in, "the account that holds it")
	requireCash(command, &in)
	s.addFlags(command)
	return command
}
