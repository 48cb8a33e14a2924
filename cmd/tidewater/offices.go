package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func newAppointCommand() *cobra.Command {
	return newRoleCommand(instruction.Appoint, cobra.Command{
		Use:     "appoint --key FILE --ref REF --member NUMBER --role ROLE",
		Short:   "Make a member an issuer, a cash agent or a supervisor",
		Long:    "Let a member issue bonds, fund cash, or supervise. A supervisor has no account and no other role, and gets its powers\nafter the same notice as a new key." + operatorsHelp,
		Example: "  tidewater appoint --key operator-a.key --ref P-9 --member 9 --role issuer --draft P-9.draft",
	})
}

func newDismissCommand() *cobra.Command {
	return newRoleCommand(instruction.Dismiss, cobra.Command{
		Use:     "dismiss --key FILE --ref REF --member NUMBER --role ROLE",
		Short:   "End a member's role as an issuer, a cash agent or a supervisor",
		Long:    "End a member's role. Its assets can still be transferred, but their supply is fixed until you assign them." + operatorsHelp,
		Example: "  tidewater dismiss --key operator-a.key --ref D-9 --member 9 --role cash-agent --draft D-9.draft",
	})
}

func newRoleCommand(kind instruction.Kind, help cobra.Command) *cobra.Command {
	in := instruction.Instruction{Kind: kind}
	command := newOperatorsCommand(&in, help)
	command.Flags().Func("role", "the `ROLE`: issuer, cash-agent or supervisor", func(name string) (err error) {
		in.Role, err = instruction.ParseRole(name)
		return err
	})
	cli.Require(command, "role")
	return command
}

func newAssignCommand() *cobra.Command {
	in := instruction.Instruction{Kind: instruction.Assign}
	command := newOperatorsCommand(&in, cobra.Command{
		Use:     "assign --key FILE --ref REF --member NUMBER --asset ASSET",
		Short:   "Give a bond another issuer, or a currency another cash agent",
		Long:    "Make a member the only one that changes an asset's supply. It must have the role. No position moves." + operatorsHelp,
		Example: "  tidewater assign --key operator-a.key --ref G-9 --member 9 --asset EUR --draft G-9.draft",
	})
	command.Flags().StringVar(&in.Asset, "asset", "", "an ISIN or a currency")
	cli.Require(command, "asset")
	return command
}

func newAnnounceKeyCommand() *cobra.Command {
	return newRecoveryCommand(instruction.AnnounceKey, cobra.Command{
		Use:   "announce-key --key FILE --ref REF --member NUMBER --version VERSION --public-key KEY",
		Short: "Give public notice that a member which has lost its key is to get a new one",
		Long: `Put up the notice that restore-key needs. "tidewater governance" shows it to everyone, and for a week, or
whatever delay the genesis file has, whoever holds the member's present key can object.` + operatorsHelp,
		Example: "  tidewater announce-key --key operator-a.key --ref N-9 --member 9 --version 1 --public-key 1ba8...aa71 --draft N-9.draft",
	})
}

func newRestoreKeyCommand() *cobra.Command {
	return newRecoveryCommand(instruction.RestoreKey, cobra.Command{
		Use:     "restore-key --key FILE --ref REF --member NUMBER --version VERSION --public-key KEY",
		Short:   "Give a member the key that was announced, once nobody has objected",
		Long:    "Give a member the very key that announce-key gave notice of. It is refused until the delay is over.\nFor an operator, this also sends the set-operators that puts the new key in the table, and waits for it." + operatorsHelp,
		Example: "  tidewater restore-key --key operator-a.key --ref K-9 --member 9 --version 1 --public-key 1ba8...aa71 --draft K-9.draft",
	})
}

func newRecoveryCommand(kind instruction.Kind, help cobra.Command) *cobra.Command {
	in := instruction.Instruction{Kind: kind}
	var s submission
	command := s.operatorsCommand(&in, help)
	command.Flags().Uint64Var(&in.Version, "version", 0, "the new key's `VERSION`: one more than that of the key that was lost")
	cli.Require(command, "version")
	requirePublicKey(command, &in, "the member's new public `KEY`")
	if kind == instruction.RestoreKey {
		s.addDropFlag(command)
	}
	return command
}

func newObjectCommand() *cobra.Command {
	var s submission
	command := s.command(&instruction.Instruction{Kind: instruction.Object}, cobra.Command{
		Use:     "object --key FILE --ref REF",
		Short:   "Stop the operators from giving you a new key",
		Long:    `Take down the notice of a new key for your membership, by showing that you hold the present one.`,
		Example: "  tidewater object --key desk.key --ref O-1",
	})
	s.addFlags(command)
	return command
}
