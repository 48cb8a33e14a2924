package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func newTransferCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.FOP}
	command := &cobra.Command{
		Use:   "transfer --key FILE --ref REF --from MEMBER/ACCOUNT --to MEMBER/ACCOUNT --isin ISIN --quantity N",
		Short: "Transfer bonds, and wait for a verified receipt",
		Long: `Sign a transfer, submit it, wait until it is final, and verify its receipt.

Without --amount it is free of payment. With --amount and --currency it is delivery versus
payment: the receiving account pays, both legs move or neither, and both members' keys sign.
Two firms that share no keys use deliver and receive instead.

Running the same command again is safe, at any time and on any machine: it prints the first outcome
and moves nothing. The exit status is 0 only if the transfer settled.`,
		Example: `  tidewater transfer --key alice.key --ref T-1001 --from 1/10 --to 2/20 --isin US0378331005 --quantity 500 --receipt T-1001.json
  tidewater transfer --key alice.key --key bob.key --ref T-1002 --from 1/10 --to 2/20 --isin US0378331005 --quantity 500 --currency USD --amount 497.50`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("amount") {
				in.Kind = instruction.DVP
			}
			return s.run(command, in)
		},
	}
	requireFrom(command, &in, "the account that delivers")
	requireTo(command, &in, "the account that receives")
	requireSecurities(command, &in)
	addCash(command, &in)
	s.addSchedule(command)
	s.addRepo(command)
	s.addFlags(command)
	command.MarkFlagsRequiredTogether("currency", "amount")
	return command
}
