package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func newDeliverCommand() *cobra.Command {
	return newOneSidedCommand(instruction.Deliver, "deliver", "receive", "Instruct the seller's side of a delivery versus payment")
}

func newReceiveCommand() *cobra.Command {
	return newOneSidedCommand(instruction.Receive, "receive", "deliver", "Instruct the buyer's side of a delivery versus payment")
}

func newOneSidedCommand(kind instruction.Kind, name, other, short string) *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: kind}
	command := s.command(&in, cobra.Command{
		Use:   name + " --key FILE --ref REF --from MEMBER/ACCOUNT --to MEMBER/ACCOUNT --isin ISIN --quantity N --currency CODE --amount N",
		Short: short,
		Long: short + `. It settles when the other firm runs
` + other + ` with the same accounts, bond, quantity, currency and amount; the refs may differ.
Both legs move or neither does, and nothing is reserved meanwhile.

The command waits until the instruction is matched, cancelled or lapsed, or for --timeout if that
is given. Running it again is always safe. The exit status is 0 only if the trade settled, or with
--no-wait if it is unmatched.`,
		Example: "  tidewater " + name + " --key desk.key --ref T-7 --from 1/10 --to 2/20 --isin US0378331005 --quantity 500 --currency USD --amount 497.50",
	})
	requireFrom(command, &in, "the seller's account, which delivers and is paid")
	requireTo(command, &in, "the buyer's account, which receives and pays")
	requireSecurities(command, &in)
	requireCash(command, &in)
	s.addNoWait(command)
	s.addFlags(command, waitsForOthers)
	return command
}

func newCancelCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.Cancel}
	command := s.command(&in, cobra.Command{
		Use:   "cancel --key FILE --ref REF --target REF",
		Short: "Cancel an instruction of yours that is still unmatched",
		Long: `Cancel a deliver or receive of yours that is still unmatched. The cancellation has a ref and a
receipt of its own: "settled" means that the target is cancelled. If the match came first, there
is "nothing to cancel". Either way, status gives the target's receipt.`,
		Example: "  tidewater cancel --key desk.key --ref T-7-cancel --target T-7",
	})
	command.Flags().StringVar(&in.Target, "target", "", "the `REF` of the instruction to cancel")
	cli.Require(command, "target")
	s.addFlags(command, settlesAtOnce)
	return command
}
