package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/receiptfile"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// verification is the flags of the verify command, and its count of what it has checked.
type verification struct {
	genesis, handovers     string
	json, checkKeys, quiet bool

	verifier                    *receipt.Verifier
	inForceSince                uint32
	checked, failed, unreliable int
	// unlisted are the unreliable ones that are unproven.
	unlisted int
}

func newVerifyCommand() *cobra.Command {
	var v verification
	command := &cobra.Command{
		Use:   "verify --genesis FILE RECEIPT...",
		Short: "Verify receipts, statements and authorisations offline",
		Long: `Verify receipts against the genesis file, and print what each proves. No node is asked. If the validators'
table has changed, that also takes handovers.json, which is looked for beside the genesis file. A proof of
a chain that a restart has given up is refused, once that file has the restart: "tidewater handovers" fetches it.
It is "given up" once you have confirmed that restart, and "unproven" until then. So is one that the restart may have
kept or undone, and a party to that must ask a node again.

A receipt is a JSON file or the compact form that the API gives; - reads standard input.
A file may hold many, one to a line, as "tidewater submit --receipts FILE.jsonl" writes them.
What "tidewater authorisation" saves is verified likewise, with its signatures, and so is what
"positions", "statement" or "holders" saves with --proof: that each row is true, and that none is missing.

The exit status is 1 if any does not verify. It is 4 if all do, but one has a warning: its validators have retired, it is
older than a restart can vouch for, or it is a statement with a row that is known to be wrong. A genuine receipt may be of a refusal: read its outcome.`,
		Example: "  tidewater verify --genesis genesis.json T-1001.json",
		Args:    cobra.MinimumNArgs(1),
		RunE:    v.run,
	}
	flags := command.Flags()
	flags.StringVar(&v.genesis, "genesis", "genesis.json", "the network's genesis `FILE`")
	flags.StringVar(&v.handovers, "handovers", "", handoversUsage)
	// --check-keys finds a genesis file with a key that was made from others' keys, whose owner could forge their
	// votes. That gain has no figure. It is off by default, because it costs a signature check for each validator, and
	// says the same every time. Give it once for each new file. See journal/console.md.
	flags.BoolVar(&v.checkKeys, "check-keys", false, "also check the validators' proofs of possession; do so once for a genesis file that is new to you")
	flags.BoolVar(&v.quiet, "quiet", false, "print only those that fail or have a warning, and then the count")
	flags.BoolVar(&v.json, "json", false, "print a JSON object for each receipt")
	return command
}

func (v *verification) run(command *cobra.Command, paths []string) error {
	if err := v.load(); err != nil {
		return err
	}
	v.inForceSince = v.verifier.InForceSince()
	for _, path := range paths {
		if err := v.verifyFile(command, path); err != nil {
			return err
		}
	}
	if v.failed > 0 {
		return fmt.Errorf("%d of %d did not verify", v.failed, v.checked)
	}
	if v.quiet && !v.json {
		fmt.Fprintf(command.OutOrStdout(), "%d verified\n", v.checked-v.unlisted)
	}
	if v.unreliable > 0 {
		return cli.WithStatus(cli.Unreliable, fmt.Errorf("%d of %d can't be relied on: see the warnings", v.unreliable, v.checked))
	}
	return nil
}

func (v *verification) load() error {
	file, err := genesis.Load(v.genesis)
	if err == nil && v.checkKeys {
		err = file.VerifyProofs()
	}
	if err == nil {
		v.verifier, err = receipt.NewVerifier(file)
	}
	if err != nil {
		return fmt.Errorf("--genesis: %w", err)
	}
	if _, err := os.Stat(v.handovers); v.handovers != "" && err != nil {
		return fmt.Errorf("--handovers: %w", err)
	}
	return v.verifier.LoadHandovers(v.handoversPath())
}

func (v *verification) handoversPath() string {
	return cmp.Or(v.handovers, receipt.HandoversBeside(v.genesis))
}

func (v *verification) report(output io.Writer, name string, fields []receipt.Field, fault error) error {
	v.checked++
	if doubt, isUnproven := errors.AsType[*receipt.UnprovenError](fault); isUnproven && doubt.IsUnlisted {
		v.unreliable, v.unlisted = v.unreliable+1, v.unlisted+1
	} else if fault != nil {
		v.failed++
	} else if slices.ContainsFunc(fields, func(f receipt.Field) bool { return f.Name == "warning" }) {
		v.unreliable++
	} else if v.quiet {
		return nil
	}
	if missing, short := errors.AsType[*receipt.MissingHandoverError](fault); short {
		fault = v.explain(missing)
	}
	return printVerdict(output, name, fields, fault, v.json)
}

// explain says what to do about a proof that can't be checked for lack of a handover. Such a proof may well be genuine.
func (v *verification) explain(missing *receipt.MissingHandoverError) error {
	if missing.Restart != (genesis.Hash{}) {
		return fmt.Errorf("it can't be checked yet, since %w. Run `tidewater handovers` where a node can be reached, or copy %s from anyone who has it", missing, v.handoversPath())
	}
	state := fmt.Sprintf("%s is too short: it reaches only epoch %d", v.handoversPath(), missing.Have)
	if missing.Have == 0 {
		state = fmt.Sprintf("%s is missing or empty", v.handoversPath())
	}
	extend := "tidewater handovers --genesis " + v.genesis
	if v.handovers != "" {
		extend += " --handovers " + v.handovers
	}
	return fmt.Errorf("it can't be checked yet, since it names the validators' table of epoch %d, and %s. "+
		"To extend it, run `%s --node HOST:PORT` where a node can be reached, or copy the file from anyone who has a longer one",
		missing.Need, state, extend)
}

// verifyFile reports on each proof in a file. It fails only if it can't print.
func (v *verification) verifyFile(command *cobra.Command, path string) error {
	input, output := command.InOrStdin(), command.OutOrStdout()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return v.report(output, path, nil, err)
		}
		defer file.Close()
		input = file
	}
	err := receiptfile.Read(input, func(line int, data []byte) error {
		fields, err := v.verify(data)
		if line > 0 {
			return v.report(output, fmt.Sprint(path, ":", line), fields, err)
		}
		return v.report(output, path, fields, err)
	})
	if err != nil {
		return v.report(output, path, nil, err)
	}
	return nil
}

// verify returns what a proof proves.
func (v *verification) verify(data []byte) ([]receipt.Field, error) {
	mayBeOther := !receiptfile.OpensAsReceipt(data) // Each test for another kind parses all of it.
	if mayBeOther && receipt.IsStatement(data) {
		return v.verifyStatement(data)
	}
	if mayBeOther && statement.IsProven(data) {
		return v.verifyPeriod(data)
	}
	if mayBeOther && statement.IsHolders(data) {
		return v.verifyHolders(data)
	}
	if mayBeOther && receipt.IsAuthorisation(data) {
		a, err := v.verifier.VerifyAuthorisation(data)
		if err != nil {
			return nil, err
		}
		return v.warnIfRetired(a.Fields(), a.Epoch), nil
	}
	r, err := v.verifier.Verify(data)
	if err != nil {
		return nil, err
	}
	return v.warnIfRetired(r.Fields(), r.Electorate.Epoch()), nil
}

func (v *verification) warnIfRetired(fields []receipt.Field, epoch uint32) []receipt.Field {
	if epoch < v.inForceSince {
		return append(fields, receipt.Field{Name: "warning", Value: retiredWarning})
	}
	return fields
}

const retiredWarning = "the validators' table that signed it, or a part of it, has retired, so it is only as good as those old keys are secret; " +
	"a party to it gets a fresh proof by asking again, as with `tidewater status REF --receipt FILE`"

// verifyPeriod checks what "tidewater statement --proof" saves. The file has the rows, so they are only counted here.
func (v *verification) verifyPeriod(data []byte) ([]receipt.Field, error) {
	s, err := statement.Verify(v.verifier, data)
	if err != nil {
		return nil, err
	}
	var fields []receipt.Field
	add := func(used bool, name string, value any) {
		if used {
			fields = append(fields, receipt.Field{Name: name, Value: fmt.Sprint(value)})
		}
	}
	add(true, "member", s.Member)
	add(!s.Period.From.IsZero(), "from", s.Period.From.Format(time.RFC3339Nano))
	add(!s.Period.Until.IsZero(), "until", s.Period.Until.Format(time.RFC3339Nano))
	add(s.Period.FirstHeight != 0, "first_height", s.Period.FirstHeight)
	add(s.Period.LastHeight != 0, "last_height", s.Period.LastHeight)
	add(s.Provisional, "provisional", "it stops at last_height, and the period may have had more")
	add(s.HasOldFaults, "warning", "it has an earlier program's faults: a failed or waiting row has the wrong amount, time or at_fault, "+
		"a closing leg has the wrong sender, or a repayment lacks its rows of supply; draw it up again")
	add(true, "opening_positions", len(s.Opening))
	add(true, "movements", len(s.Movements))
	add(true, "closing_positions", len(s.Closing))
	add(true, "supply", len(s.Supply))
	add(true, "failed", len(s.Failed))
	add(true, "waiting", len(s.Waiting))
	return v.warnIfRetired(fields, s.Epoch), nil
}

func (v *verification) verifyStatement(data []byte) ([]receipt.Field, error) {
	statement, err := v.verifier.VerifyStatement(data)
	if err != nil {
		return nil, err
	}
	fields := append(statement.Fields(), receipt.Field{Name: "positions", Value: fmt.Sprint(len(statement.Positions), ", and no others")})
	for i, p := range statement.Positions {
		if !v.json { // The file has them in JSON already.
			fields = append(fields, receipt.Field{Name: fmt.Sprint("position_", i+1), Value: fmt.Sprint(instruction.FormatAmount(p.Asset, p.Quantity), " ", p.Asset, " in account ", p.Account)})
		}
	}
	return v.warnIfRetired(fields, statement.Epoch), nil
}

func printVerdict(output io.Writer, path string, fields []receipt.Field, fault error, asJSON bool) error {
	verdict := "verified"
	if fault != nil {
		verdict, fields = "NOT VERIFIED", []receipt.Field{{Name: "error", Value: fault.Error()}}
	}
	isGivenUp := errors.Is(fault, receipt.ErrGivenUp)
	if isGivenUp {
		verdict += ": given up"
	}
	isUnproven := errors.As(fault, new(*receipt.UnprovenError))
	if isUnproven {
		verdict += ": unproven"
	}
	if !asJSON {
		fmt.Fprintf(output, "%s: %s\n", path, verdict)
		return printFields(output, fields)
	}
	object := map[string]any{"file": path, "verified": fault == nil}
	if isGivenUp {
		object["given_up"] = true
	}
	if isUnproven {
		object["unproven"] = true
	}
	for _, field := range fields {
		if earlier, has := object["warning"]; has && field.Name == "warning" {
			field.Value = fmt.Sprint(earlier, ". Also, ", field.Value)
		}
		object[field.Name] = field.Value
	}
	return cli.PrintJSON(output, object)
}
