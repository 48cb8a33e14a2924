package main

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
)

const operatorsHelp = `

As many operators must sign as the genesis file's operator_threshold says. The first writes a
--draft, the others cosign it on their own machines, and anyone submits it.`

func newAdmitCommand() *cobra.Command {
	in := instruction.Instruction{Kind: instruction.Admit}
	command := newOperatorsCommand(&in, cobra.Command{
		Use:   "admit --key FILE --ref REF --member NUMBER --public-key KEY",
		Short: "Admit a member",
		Long:  "Admit a member, with the public key that its `tidewater keygen member` printed." + operatorsHelp,
		Example: `  tidewater admit --key operator-a.key --ref A-9 --member 9 --public-key 1ba8...aa71 --bic ALDRGB2L --draft A-9.draft
  tidewater cosign A-9.draft --key operator-b.key --submit`,
	})
	command.Flags().Func("public-key", "the new member's public `KEY`", func(text string) error {
		key, ok := drafts.ParseKey(text)
		if !ok {
			return errors.New("must be 64 hexadecimal digits")
		}
		in.Key = key
		return nil
	})
	command.Flags().Func("bic", "the `BIC` that names it in ISO 20022 messages, which can't be changed later", func(text string) error {
		in.BIC = instruction.FullBIC(text)
		return instruction.CheckBIC(in.BIC)
	})
	cli.Require(command, "public-key")
	return command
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
	var s submission
	command := s.command(in, help)
	command.Flags().Uint64Var(&in.Subject, "member", 0, "the member's `NUMBER`")
	cli.Require(command, "member")
	s.addFlags(command, settlesAtOnce)
	return command
}

func newReplaceKeyCommand() *cobra.Command {
	var s submission
	var newKey string
	command := &cobra.Command{
		Use:   "replace-key --key FILE --new-key FILE --ref REF",
		Short: "Replace your key with a new one",
		Long: `Replace your key with one that keygen made for the next version. Nobody can give you a key back,
so this takes the new secret, to be sure that you hold it; back it up first.

Once it has settled the old key can neither sign nor read, not even to repeat this command. If you
were interrupted, ask with the new one: tidewater status REF --key NEW.`,
		Example: `  tidewater keygen member --member 7 --version 1 --out desk-1.key
  tidewater replace-key --key desk.key --new-key desk-1.key --ref K-1`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			signers, err := readSigners([]string{s.keys[0], newKey})
			if err != nil {
				return err
			}
			old, next := signers[0], signers[1]
			if next.Member != old.Member || next.KeyVersion != old.KeyVersion+1 {
				return fmt.Errorf("--new-key: make it with `tidewater keygen member --member %d --version %d`", old.Member, old.KeyVersion+1)
			}
			return s.run(command, instruction.Instruction{Kind: instruction.ReplaceKey, Key: instruction.Key(next.Secret.Public().(ed25519.PublicKey))})
		},
	}
	command.Flags().StringVar(&newKey, "new-key", "", "the new key's `FILE`")
	cli.Require(command, "new-key")
	s.addFlags(command, settlesAtOnce)
	return command
}
