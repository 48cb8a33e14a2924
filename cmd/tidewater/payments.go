package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func newPayCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.Pay}
	command := s.command(&in, cobra.Command{
		Use:     "pay --key FILE --ref REF --from MEMBER/ACCOUNT --to MEMBER/ACCOUNT --currency CODE --amount N",
		Short:   "Pay cash, with no bonds in return",
		Long:    "Pay cash from one of your accounts to any open account, and wait for a verified receipt.",
		Example: "  tidewater pay --key alice.key --ref P-1 --from 1/10 --to 2/20 --currency USD --amount 1250.00",
	})
	requireFrom(command, &in, "the account that pays")
	requireTo(command, &in, "the account that is paid")
	requireCash(command, &in)
	s.addSchedule(command)
	s.addFlags(command)
	return command
}
