package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newCosignCommand() *cobra.Command {
	var d delivery
	var key string
	var submit bool
	command := &cobra.Command{
		Use:   "cosign DRAFT [--key FILE] [--submit]",
		Short: "Read, sign or submit an instruction that several members must sign",
		Long: `A draft is an instruction on its way round those who must sign it; any command writes one with
--draft. Alone, cosign shows what it says and who has yet to sign: read that first. With --key it
adds your signature to the file. With --submit it sends it, and only that needs the network.

The file holds no secret. But anyone can submit it once it is fully signed, until it expires.`,
		Example: "  tidewater cosign A-9.draft\n  tidewater cosign A-9.draft --key operator-b.key --submit --receipt A-9.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			draft, err := d.cosign(paths[0], key)
			switch {
			case err != nil:
				return err
			case !submit:
				return printDraft(command.OutOrStdout(), draft, d.json)
			case draft.Lacks() != "":
				return fmt.Errorf("nothing was sent: %s must still sign", draft.Lacks())
			}
			return d.send(command, &draft.Instruction)
		},
	}
	command.Flags().StringVar(&key, "key", "", "sign with this key `FILE`")
	command.Flags().BoolVar(&submit, "submit", false, "submit it, and wait for a verified receipt")
	d.addNoWait(command)
	d.addFlags(command)
	return command
}

// cosign reads a draft and, given a key, signs and saves it.
func (d *desk) cosign(path, key string) (*drafts.Draft, error) {
	latest, err := d.loadEpoch()
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	draft, err := drafts.ParseDraft(text, latest)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if key == "" {
		return draft, nil
	}
	signer, err := readSigner(key)
	if err != nil {
		return nil, err
	}
	if err := draft.Sign(signer); err != nil {
		return nil, fmt.Errorf("--key: %w", err)
	}
	return draft, saveJSON(path, draft)
}

func printDraft(output io.Writer, draft *drafts.Draft, asJSON bool) error {
	var signers []string
	for _, member := range draft.Signers() {
		signers = append(signers, strconv.FormatUint(member, 10))
	}
	fields := append([]receipt.Field{{Name: "status", Value: "draft"}}, describeUnsettled(&draft.Instruction)...)
	fields = append(fields,
		receipt.Field{Name: "signed_by", Value: strings.Join(signers, " ")},
		receipt.Field{Name: "yet_to_sign", Value: cmp.Or(draft.Lacks(), "nobody")})
	if asJSON {
		return cli.PrintJSON(output, asObject(fields))
	}
	return printFields(output, inPlainWords(fields, &draft.Instruction, draft.Epoch))
}
