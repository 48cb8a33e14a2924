package main

import (
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func newDeliverCommand() *cobra.Command {
	return newOneSidedCommand(instruction.Deliver, instruction.DeliverFree, "deliver", "receive", "Instruct the seller's side of a trade")
}

func newReceiveCommand() *cobra.Command {
	return newOneSidedCommand(instruction.Receive, instruction.ReceiveFree, "receive", "deliver", "Instruct the buyer's side of a trade")
}

func newOneSidedCommand(againstPayment, free instruction.Kind, name, other, short string) *cobra.Command {
	var s submission
	var outside outsidePayment
	in := instruction.Instruction{Kind: againstPayment}
	command := &cobra.Command{
		Use:   name + " --key FILE --ref REF --from MEMBER/ACCOUNT --to MEMBER/ACCOUNT --isin ISIN --quantity N (--currency CODE --amount N | --free)",
		Short: short,
		Long: short + `. It is matched when the other firm runs ` + other + `
with the same accounts, bond, quantity, cash and dates; the refs may differ. The common ref and each
client must be the same if both give it. If there are dates, the amounts may differ by the network's
tolerance, and the seller's settles. Both legs move or neither does, and nothing is reserved meanwhile.
It waits if it is short only if both sides ask for that.

Running the command again is always safe. The exit status is 0 only if the trade settled, or with
--no-wait if it is still open.`,
		Example: "  tidewater " + name + ` --key desk.key --ref T-7 --from 1/10 --to 2/20 --isin US0378331005 --quantity 500 \
    --currency USD --amount 497.50 --trade-date 2027-01-04 --settlement-date T+1`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isFree, _ := command.Flags().GetBool("free"); isFree {
				in.Kind = free
			}
			if err := outside.apply(command, &s, &in, free); err != nil {
				return err
			}
			return s.run(command, in)
		},
	}
	requireFrom(command, &in, "the seller's account, which delivers and is paid")
	requireTo(command, &in, "the buyer's account, which receives and pays")
	requireSecurities(command, &in)
	addCash(command, &in)
	command.Flags().Bool("free", false, "no cash is paid for the bonds")
	s.addSchedule(command)
	s.addRepo(command)
	outside.addFlags(command)
	s.addText(command, "common-ref", "common_ref", "the `REF` for the trade that both firms have agreed on")
	s.addText(command, "from-client", "from_client", "the seller's `CLIENT`, such as its BIC")
	s.addText(command, "to-client", "to_client", "the buyer's `CLIENT`, such as its BIC")
	s.addFlags(command)
	command.MarkFlagsRequiredTogether("currency", "amount")
	command.MarkFlagsOneRequired("amount", "free")
	command.MarkFlagsMutuallyExclusive("amount", "free")
	return command
}

func newCancelCommand() *cobra.Command {
	in := instruction.Instruction{Kind: instruction.Cancel}
	command := requestCommand(&in, cobra.Command{
		Use:   "cancel --key FILE --target REF [--ref REF]",
		Short: "Cancel an open instruction of yours",
		Long: `Cancel an open instruction of yours. A trade that both sides have agreed to is cancelled only once
both have asked, and can settle until then: hold it too if it must not.

The cancellation has a ref and a receipt of its own. "settled" means that the target is cancelled.
If the target ended in another way first, there is "nothing to cancel". While the other side has
yet to ask, the command waits, unless --no-wait is given. If you revoke your key meanwhile, the
cancellation is itself "cancelled", and the target is put on hold.`,
		Example: "  tidewater cancel --key desk.key --target T-7",
	})
	command.Flags().BoolVar(&in.ClosingLeg, "closing-leg", false, "cancel the closing leg of a repo that has opened, so that its bonds and cash never go back")
	return command
}

func newHoldCommand() *cobra.Command {
	return newRequestCommand(instruction.Hold, cobra.Command{
		Use:   "hold --key FILE --target REF [--ref REF]",
		Short: "Keep an open instruction of yours from settling",
		Long: `Keep an open instruction of yours from settling, until you release it. It can still be matched,
be cancelled, and lapse. "settled" means that the hold is in place; if it came too late, the target is "not open".`,
		Example: "  tidewater hold --key desk.key --target T-7",
	})
}

func newReleaseCommand() *cobra.Command {
	return newRequestCommand(instruction.Release, cobra.Command{
		Use:   "release --key FILE --ref REF --target REF",
		Short: "Release your hold on an instruction",
		Long: `Release your hold on an instruction. If it is due, and the other side has no hold on it, it is tried at once.
The release has a ref of its own, so that a repeat of it lifts no later hold.`,
		Example: "  tidewater release --key desk.key --ref R-7 --target T-7",
	})
}

func newModifyCommand() *cobra.Command {
	in := instruction.Instruction{Kind: instruction.Modify}
	command := requestCommand(&in, cobra.Command{
		Use:   "modify --key FILE --ref REF --target REF [--priority RANK] [--partial=true|false]",
		Short: "Change your side's priority, or whether it allows parts",
		Long: `Change your side of an open trade, which keeps its match. The trade has the higher of its two sides'
priorities, and settles in parts only if both allow that. The commands trades and status go on showing
both fields as they were signed.`,
		Example: "  tidewater modify --key desk.key --ref M-7 --target T-7 --priority top --partial",
	})
	command.Flags().Func("priority", "its new `RANK`: normal, high or top", func(text string) error {
		priority, err := instruction.ParsePriority(text)
		in.Change.Priority = &priority
		return err
	})
	command.Flags().BoolFunc("partial", "whether it may settle in parts", func(text string) error {
		allowed, err := strconv.ParseBool(text)
		in.Change.Partial = &allowed
		return err
	})
	return command
}

func newRequestCommand(kind instruction.Kind, help cobra.Command) *cobra.Command {
	return requestCommand(&instruction.Instruction{Kind: kind}, help)
}

func requestCommand(in *instruction.Instruction, help cobra.Command) *cobra.Command {
	s := submission{makesUpRef: in.Kind == instruction.Hold || in.Kind == instruction.Cancel}
	command := s.command(in, help)
	command.Flags().StringVar(&in.Target, "target", "", "the `REF` of the instruction")
	command.Flags().Func("target-sender", "the `MEMBER` whose ref that is, if you signed another's transfer, or the payer of a market claim", func(text string) error {
		member, err := strconv.ParseUint(text, 10, 64)
		in.TargetSender = &member
		return err
	})
	cli.Require(command, "target")
	s.addFlags(command)
	return command
}
