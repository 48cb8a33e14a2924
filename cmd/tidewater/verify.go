package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newVerifyCommand() *cobra.Command {
	var genesisPath string
	var asJSON, checkKeys bool
	command := &cobra.Command{
		Use:   "verify --genesis FILE RECEIPT...",
		Short: "Verify receipts and authorisations offline",
		Long: `Verify receipts against the genesis file alone, and print what each proves. No node is asked.

A receipt is a JSON file or the compact form that the API gives; - reads standard input.
What "tidewater authorisation" saves is verified likewise, with its signatures.
The exit status is 0 only if every receipt is genuine. A genuine receipt may be of a refusal: read its outcome.`,
		Example: "  tidewater verify --genesis genesis.json T-1001.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			verifier, err := loadVerifier(genesisPath, checkKeys)
			if err != nil {
				return fmt.Errorf("--genesis: %w", err)
			}
			failed := 0
			for _, path := range paths {
				fields, err := verifyFile(verifier, path, command.InOrStdin())
				if err != nil {
					failed++
				}
				if err := printVerdict(command.OutOrStdout(), path, fields, err, asJSON); err != nil {
					return err
				}
			}
			if failed > 0 {
				return fmt.Errorf("%d of %d did not verify", failed, len(paths))
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&genesisPath, "genesis", "genesis.json", "the network's genesis `FILE`")
	flags.BoolVar(&checkKeys, "check-keys", false, "also check the validators' proofs of possession; do so once for a genesis file that is new to you")
	flags.BoolVar(&asJSON, "json", false, "print a JSON object for each receipt")
	return command
}

func loadVerifier(path string, checkKeys bool) (*receipt.Verifier, error) {
	file, err := genesis.Load(path)
	if err == nil && checkKeys {
		err = file.VerifyProofs()
	}
	if err != nil {
		return nil, err
	}
	return receipt.NewVerifier(file)
}

// verifyFile returns what a file proves.
func verifyFile(verifier *receipt.Verifier, path string, input io.Reader) ([]receipt.Field, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	data, err := io.ReadAll(io.LimitReader(input, receipt.MaxSize+1))
	if err != nil {
		return nil, err
	}
	var proof interface{ Fields() []receipt.Field }
	if receipt.IsAuthorisation(data) {
		proof, err = verifier.VerifyAuthorisation(data)
	} else {
		proof, err = verifier.Verify(data)
	}
	if err != nil {
		return nil, err
	}
	return proof.Fields(), nil
}

func printVerdict(output io.Writer, path string, fields []receipt.Field, fault error, asJSON bool) error {
	verdict := "verified"
	if fault != nil {
		verdict, fields = "NOT VERIFIED", []receipt.Field{{Name: "error", Value: fault.Error()}}
	}
	if !asJSON {
		fmt.Fprintf(output, "%s: %s\n", path, verdict)
		return printFields(output, fields)
	}
	object := map[string]any{"file": path, "verified": fault == nil}
	for _, field := range fields {
		object[field.Name] = field.Value
	}
	return cli.PrintJSON(output, object)
}
