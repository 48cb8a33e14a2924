package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/receiptfile"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newRestartLostCommand() *cobra.Command {
	var d memberDesk
	command := &cobra.Command{
		Use:   "lost --key FILE RECORD...",
		Short: "List what a restart has undone of your receipts and exports",
		Long: `List what your own records show, and the chain no longer has. A record is a receipt, a file or a directory of them, or
what "tidewater export" has printed. Each is compared with your proven history since the chains parted.

What both chains settled is not listed, and nor is what you have sent again since. NOW is the last outcome that the
ref has had on the kept chain. Send what is lost again under the same ref, which never settles twice.`,
		Example: "  tidewater restart lost --key desk.key monday.jsonl gateway/receipts movements.csv",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return d.runUntimed(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				if _, err := c.Final(ctx); err != nil { // That fetches any restart.
					return err
				}
				losses, err := statement.NewLosses(c.Verifier(), signer.Member)
				if err != nil {
					return err
				}
				losses.Show = d.names.Receipt
				r := &records{verification: verification{verifier: c.Verifier()}, losses: losses, report: lossReport{Lost: []*statement.Loss{}, Statements: []string{}}}
				for _, path := range paths {
					if err := filepath.WalkDir(path, r.visit); err != nil {
						return err
					}
				}
				lost, since, err := losses.Find(ctx, c, signer)
				if err != nil {
					return err
				}
				r.report.Lost, r.report.Common, r.report.Since = append(r.report.Lost, lost...), losses.Common(), since
				if d.json {
					return cli.PrintJSON(command.OutOrStdout(), r.report)
				}
				return r.report.print(command.OutOrStdout())
			})
		},
	}
	d.addFlags(command)
	return command
}

// records reads a desk's files.
type records struct {
	verification
	losses *statement.Losses
	report lossReport
}

type lossReport struct {
	Lost []*statement.Loss `json:"lost"`
	// Statements are the files of those that were given up.
	Statements []string         `json:"statements"`
	Common     uint64           `json:"common_height"`
	Since      instruction.Date `json:"replay_from,omitzero"`
}

func (r *records) visit(path string, entry fs.DirEntry, err error) error {
	if err != nil || entry.IsDir() {
		return err
	}
	if target, err := os.Stat(path); err == nil && target.IsDir() { // It is a link to one.
		return filepath.WalkDir(path+string(filepath.Separator), r.visit)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	input := bufio.NewReader(file)
	if opening, failure := input.Peek(16); failure != nil && failure != io.EOF {
		return failure
	} else if statement.IsExport(opening) {
		err = r.losses.AddExport(input, opening[0] == '{')
	} else if len(opening) > 0 { // An export of JSON without a movement is empty.
		err = receiptfile.Read(input, func(line int, data []byte) error {
			err := r.addProof(path, data)
			if err != nil && line > 0 {
				return fmt.Errorf("line %d: %w", line, err)
			}
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (r *records) addProof(path string, data []byte) error {
	_, err := r.verify(data)
	givenUp, isGivenUp := errors.AsType[*receipt.GivenUpError](err)
	if doubt, isUnproven := errors.AsType[*receipt.UnprovenError](err); isUnproven { // The history will show whether it stands.
		if givenUp = (&receipt.GivenUpError{Restart: doubt.Restart}); doubt.MayGoDeeper {
			givenUp.Common = min(doubt.Common, max(doubt.Height, 1)-1)
		}
	} else if !isGivenUp {
		return err
	}
	if !receiptfile.OpensAsReceipt(data) && (receipt.IsStatement(data) || statement.IsProven(data)) {
		r.report.Statements = append(r.report.Statements, path)
		return nil
	}
	claim, err := receipt.UnverifiedClaim(data)
	if err != nil {
		return err
	}
	return r.losses.AddReceipt(claim, givenUp.Restart)
}

func (r *lossReport) print(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	if len(r.Lost) > 0 {
		fmt.Fprintln(table, "HEIGHT\tSENDER\tREF\tKIND\tWAS\tNOW")
	}
	for _, loss := range r.Lost {
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\t%s\n", loss.Height, loss.Sender, printable(loss.Ref), printable(loss.Kind), printable(loss.Was), cmp.Or(loss.Now, "nothing"))
	}
	for _, path := range r.Statements {
		fmt.Fprintf(table, "%s is a statement that was given up. Draw it up again.\n", printable(path))
	}
	fmt.Fprintf(table, "%d lost. Everything up to height %d stands.\n", len(r.Lost), r.Common)
	if r.Since != 0 {
		fmt.Fprintf(table, "If your gateway refuses its state, replay from %v.\n", r.Since)
	}
	return errors.Join(table.Flush(), buffered.Flush())
}
