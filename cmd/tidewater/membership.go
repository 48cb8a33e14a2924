package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
)

const operatorsHelp = `

As many operators must sign as their threshold says. The first writes a
--draft, the others cosign it on their own machines, and anyone submits it.
Operators whose keys are given together all use the ref, in whichever order.`

func newAdmitCommand() *cobra.Command {
	in := instruction.Instruction{Kind: instruction.Admit}
	command := newOperatorsCommand(&in, cobra.Command{
		Use:   "admit --key FILE --ref REF --member NUMBER --public-key KEY",
		Short: "Admit a member",
		Long:  "Admit a member, with the public key that its `tidewater keygen member` printed." + operatorsHelp,
		Example: `  tidewater admit --key operator-a.key --ref A-9 --member 9 --public-key 1ba8...aa71 --name Alder --bic ALDRGB2L --draft A-9.draft
  tidewater cosign A-9.draft --key operator-b.key --ref B-9 --submit`,
	})
	requirePublicKey(command, &in, "the new member's public `KEY`")
	command.Flags().StringVar(&in.SubjectName, "name", "", "the firm's `NAME`, which can't be changed later")
	command.Flags().Func("bic", "the `BIC` that names it in ISO 20022 messages, which can't be changed later", func(text string) error {
		in.BIC = instruction.FullBIC(text)
		return instruction.CheckBIC(in.BIC)
	})
	return command
}

func requirePublicKey(command *cobra.Command, in *instruction.Instruction, usage string) {
	addPublicKey(command, in, usage)
	cli.Require(command, "public-key")
}

func addPublicKey(command *cobra.Command, in *instruction.Instruction, usage string) {
	command.Flags().Func("public-key", usage, func(text string) error {
		key, ok := drafts.ParseKey(text)
		if !ok {
			return errors.New("must be 64 hexadecimal digits")
		}
		in.Key = key
		return nil
	})
}

func newSuspendCommand() *cobra.Command {
	return newOperatorsCommand(&instruction.Instruction{Kind: instruction.Suspend}, cobra.Command{
		Use:     "suspend --key FILE --ref REF --member NUMBER",
		Short:   "Stop a member from sending or receiving assets",
		Long:    "Suspend a member. It keeps its positions, and can still cancel and replace its key." + operatorsHelp,
		Example: "  tidewater suspend --key operator-a.key --ref S-9 --member 9 --draft S-9.draft",
	})
}

func newReinstateCommand() *cobra.Command {
	return newOperatorsCommand(&instruction.Instruction{Kind: instruction.Reinstate}, cobra.Command{
		Use:     "reinstate --key FILE --ref REF --member NUMBER",
		Short:   "End a member's suspension",
		Long:    "End a member's suspension." + operatorsHelp,
		Example: "  tidewater reinstate --key operator-a.key --ref U-9 --member 9 --draft U-9.draft",
	})
}

func newOperatorsCommand(in *instruction.Instruction, help cobra.Command) *cobra.Command {
	return new(submission).operatorsCommand(in, help)
}

func (s *submission) operatorsCommand(in *instruction.Instruction, help cobra.Command) *cobra.Command {
	command := s.command(in, help)
	command.Flags().Uint64Var(&in.Subject, "member", 0, "the member's `NUMBER`")
	cli.Require(command, "member")
	s.addFlags(command)
	return command
}
