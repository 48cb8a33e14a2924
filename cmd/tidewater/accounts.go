package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func newOpenCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.Open}
	command := s.command(&in, cobra.Command{
		Use:   "open --key FILE --ref REF --account MEMBER/ACCOUNT [--unsolicited]",
		Short: "Open an account",
		Long: `Open one of your accounts. Its identifier is yours to choose: 1 to 35 printable ASCII characters.

A bond can enter the account only by an instruction that you have signed, so nobody can
fill it with dust. With --unsolicited, anyone may transfer or issue any bond to it. To change
your mind, open the account again under a new ref: it keeps what it holds.`,
		Example: "  tidewater open --key alice.key --ref O-1 --account 1/CLIENT-12",
	})
	command.Flags().Var((*accountFlag)(&in.To), "account", "the account to open")
	command.Flags().BoolVar(&in.Unsolicited, "unsolicited", false, "accept bonds that you have not signed for")
	cli.Require(command, "account")
	s.addFlags(command)
	return command
}
