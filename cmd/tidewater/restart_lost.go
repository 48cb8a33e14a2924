package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/receiptfile"
	"github.com/tidewater-clearing/tidewater/internal/desk/resending"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newRestartLostCommand() *cobra.Command {
	var d memberDesk
	var renewalPath string
	command := &cobra.Command{
		Use:   "lost --key FILE RECORD...",
		Short: "List what a restart has undone of your receipts and exports",
		Long: `List what your own records show, and the chain no longer has. A record is a receipt, a file or a directory of them, or
what "tidewater export" has printed. Each is compared with your proven history since the chains parted.

What both chains settled is not listed, and nor is what you have sent again since. NOW is the last outcome that the
ref has had on the kept chain.

Lost refusals, voids, holds and cancellations are listed apart, and a file is written that renews them. Submit that file
first: otherwise a line that was refused could settle beside the one that you sent in its place. Then send the rest again
under the same refs, once what funded it has settled again.
Only receipts show what was stopped, so give all that you have. An export has only movements. The void of a ref that was
used already is renewed from the notes beside handovers.json.`,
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
				voided, err := d.refusals.UndoneStandIns(signer.Member)
				if losses.AddVoids(voided); err != nil { // The holds can't wait for that.
					d.warn(fmt.Errorf("the voids of refs that were used already are left out: %w", err))
				}
				r := &records{verification: verification{verifier: c.Verifier()}, losses: losses, report: lossReport{Statements: []string{}}}
				for _, path := range paths {
					if err := filepath.WalkDir(path, r.visit); err != nil {
						return err
					}
				}
				if r.report.Findings, err = losses.Find(ctx, c, signer); err != nil {
					return err
				}
				r.report.noteRestarts(c.Restarts())
				r.report.hasPutOff = resending.PutOffAt(c.Verifier().History()) == int64(c.Restarts()[len(c.Restarts())-1].Time)
				last := r.report.Restarts[len(r.report.Restarts)-1]
				if err := r.report.writeRenewal(ctx, c, signer, cmp.Or(renewalPath, fmt.Sprintf("renew-%d-%.8s.csv", signer.Member, last.ID.String()))); err != nil {
					return err
				}
				if d.json {
					return cli.PrintJSON(command.OutOrStdout(), r.report)
				}
				return r.report.print(command.OutOrStdout())
			})
		},
	}
	command.Flags().StringVar(&renewalPath, "out", "", "write the renewal to this `FILE`, and not to renew-MEMBER-RESTART.csv")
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
	statement.Findings
	// Statements are the files of those that are given up or unproven.
	Statements []string `json:"statements"`
	// RenewalFile is empty if there is nothing to renew.
	RenewalFile string         `json:"renewal_file,omitempty"`
	Restarts    []knownRestart `json:"restarts"`

	hasExport, hasPutOff bool
}

type knownRestart struct {
	ID     genesis.Hash `json:"id"`
	Time   string       `json:"time"`
	Common uint64       `json:"common_height"`
	// Untraced is the restart's MayGoDeeper.
	Untraced bool `json:"untraced,omitempty"`
}

func (r *lossReport) noteRestarts(all []receipt.Restart) {
	for _, restart := range all {
		r.Restarts = append(r.Restarts, knownRestart{restart.ID, formatTime(int64(restart.Time)), restart.Common, restart.MayGoDeeper})
	}
}

func (r *lossReport) writeRenewal(ctx context.Context, c *client.Client, signer instruction.Signer, path string) error {
	lines := r.Renewal.Lines
	if len(lines) == 0 {
		return nil
	}
	for i := range lines {
		if lines[i].Ref == "" {
			ref, err := c.NewRef(ctx)
			if err != nil {
				return err
			}
			lines[i].Name(signer.OwnRef(ref))
		}
	}
	var text bytes.Buffer
	if err := r.Renewal.WriteCSV(&text); err != nil {
		return err
	}
	header, _, _ := bytes.Cut(text.Bytes(), []byte("\n"))
	if old, _ := os.ReadFile(path); len(old) > 0 && !bytes.HasPrefix(old, header) {
		return fmt.Errorf("%s exists, and is no renewal: name another file with --out", path)
	} else if err := durable.WriteFile(path, text.Bytes()); err != nil {
		return fmt.Errorf("the renewal can't be written, so name another file with --out: %w", err)
	}
	r.RenewalFile = path
	return nil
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
		err, r.report.hasExport = r.losses.AddExport(input, opening[0] == '{'), true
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
		givenUp = &receipt.GivenUpError{Restart: doubt.Restart}
	} else if !isGivenUp {
		if claim, noReceipt := receipt.UnverifiedClaim(data); err == nil && noReceipt == nil {
			r.losses.AddKept(claim)
		}
		return err
	}
	if !receiptfile.OpensAsReceipt(data) && (receipt.IsStatement(data) || statement.IsProven(data) || statement.IsHolders(data)) {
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
	printLosses(table, "", slices.DeleteFunc(slices.Clone(r.Lost), func(l *statement.Loss) bool { return l.IsStop }))
	printLosses(table, "These refusals, voids, holds and cancellations were undone:\n", slices.DeleteFunc(slices.Clone(r.Lost), func(l *statement.Loss) bool { return !l.IsStop }))
	for _, loss := range r.Unjudged {
		fmt.Fprintf(table, "%s of member %d, of height %d, may be lost: no node has given the history from there.\n", printable(loss.Ref), loss.Sender, loss.Height)
	}
	for _, caution := range r.Renewal.Cautions {
		fmt.Fprintf(table, "%s of member %d %s.\n", printable(caution.Ref), caution.Sender, caution.Advice)
	}
	for _, path := range r.Statements {
		fmt.Fprintf(table, "%s is a statement that was given up, or can no longer be proven. Draw it up again.\n", printable(path))
	}
	fmt.Fprintf(table, "%d lost, of what these records show. Everything up to height %d stands.\n", len(r.Lost), r.Common)
	for _, restart := range r.Restarts {
		if restart.Untraced {
			fmt.Fprintf(table, "The restart of %s can't tell where the chains parted, so give your records from before height %d too.\n", restart.Time, restart.Common)
		} else if len(r.Restarts) > 1 {
			fmt.Fprintf(table, "The restart of %s has the common height %d.\n", restart.Time, restart.Common)
		}
	}
	if r.hasExport {
		fmt.Fprintln(table, "An export shows no refusal, void, hold or cancellation. Only your receipts do.")
	}
	fmt.Fprintf(table, "If your gateway refuses its state, replay from %v.\n", r.Since)
	if r.hasPutOff && len(r.Lost) > 0 {
		fmt.Fprintf(table, "Trades and payouts that were open wait until %.0f minutes after the chain moved again. Send no line again before what funded it has settled, or it will be refused for good.\n", epoch.RenewalTime.Minutes())
	} else if len(r.Lost) > 0 {
		fmt.Fprintln(table, "The last restart has put nothing off. Open trades settle as soon as they are due, so stop any at once.")
	}
	if r.RenewalFile != "" {
		fmt.Fprintf(table, "Before you send anything else, run: tidewater submit %s --exact-refs --key FILE\n", printable(r.RenewalFile))
	}
	return errors.Join(table.Flush(), buffered.Flush())
}

func printLosses(table io.Writer, heading string, losses []*statement.Loss) {
	if len(losses) > 0 {
		fmt.Fprintln(table, heading+"HEIGHT\tSENDER\tREF\tKIND\tWAS\tNOW")
	}
	for _, loss := range losses {
		kind := loss.Kind
		if loss.Target != "" {
			kind += " of " + loss.Target
		}
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\t%s\n", loss.Height, loss.Sender, printable(loss.Ref), printable(kind), printable(loss.Was), cmp.Or(loss.Now, "nothing"))
	}
}
