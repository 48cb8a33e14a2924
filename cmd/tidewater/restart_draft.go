package main

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/desk/receiptfile"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/restart"
	"github.com/tidewater-clearing/tidewater/receipt"
)

type drafting struct {
	genesis, handovers, out string
	receipts, stakes        []string
	wait                    time.Duration
	options                 restart.Options
}

func newRestartDraftCommand() *cobra.Command {
	var d drafting
	command := &cobra.Command{
		Use:   "draft HALT-FILE...",
		Short: "Work out a restart from the survivors' files",
		Long: `Find the best block that the survivors can go on from, and write the restart for the operators to sign.

Then ask every member for its newest receipt, and run this again with them. A later receipt moves the restart up
to its block. If no survivor holds that block, or anything else would be lost, there is no restart without --declare-loss.
Running it again keeps the time at which the desks' wait ends.`,
		Example: "  tidewater restart draft *.halt --retire-absent --receipt receipts/",
		Args:    cobra.MinimumNArgs(1),
		RunE:    d.draft,
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringArrayVar(&d.receipts, "receipt", nil, "a desk's receipt or statement, as a `FILE` or a folder of them; may be repeated")
	flags.BoolVar(&d.options.RetireAbsent, "retire-absent", false, "take the stake of every validator that has given no file")
	flags.StringArrayVar(&d.stakes, "stake", nil, "set a validator's stake, as `NAME=STAKE`, where its number may stand for its name; may be repeated")
	flags.StringVar(&d.options.Keep, "keep", "", "after a fork, keep the chain of the relay that wrote this `HALT-FILE`")
	flags.BoolVar(&d.options.DeclareLoss, "declare-loss", false, "give up the blocks that can't be kept, with their receipts")
	flags.DurationVar(&d.wait, "wait", 30*time.Minute, "how long desks have to show receipts, before operators may sign")
	flags.StringVar(&d.out, "out", "restart.json", "the `FILE` to write")
	flags.StringVar(&d.genesis, "genesis", "genesis.json", "the network's genesis `FILE`")
	flags.StringVar(&d.handovers, "handovers", "", handoversUsage)
	return command
}

func (d *drafting) draft(command *cobra.Command, reports []string) error {
	origin, err := loadOrigin(d.genesis)
	if err != nil {
		return fmt.Errorf("--genesis: %w", err)
	}
	survey := restart.NewSurvey(origin)
	if err := errors.Join(d.readStakes(), addReports(survey, reports, origin.First().ID), d.addReceipts(survey)); err != nil {
		return err
	}
	d.options.Now = time.Now()
	handovers, losses, err := survey.Draft(d.options)
	for _, doubt := range survey.Doubts() {
		command.PrintErrln("warning:", doubt)
	}
	for _, loss := range losses {
		command.PrintErrf("Not kept: %v.\n", loss)
	}
	if err != nil {
		return withRemedy(err)
	}
	drafted := &checkedRestart{File: &restart.File{Handovers: handovers, Barred: survey.Barred()}}
	if drafted.Ancestry, err = survey.Prove(handovers); err != nil {
		return err
	}
	if drafted.from, drafted.next, err = drafted.Check(origin); err != nil {
		return err
	}
	if names, lowest := survey.Unjudged(&drafted.Restart().Header); len(names) > 0 {
		for _, name := range names {
			command.PrintErrf("Not compared: %s.\n", name)
		}
		command.PrintErrf("The files end at height %d, and an older receipt goes on verifying unless a loss is declared. If a fork may be older, halt a relay again, with more --heights.\n", lowest)
	}
	if len(drafted.signers().Operators) == 0 {
		return errors.New("this network has no operators, so nobody could sign a restart")
	}
	if drafted.SignAfter, err = d.signAfter(command, drafted, origin); err != nil {
		return err
	}
	if err := errors.Join(save(d.out, drafted.Marshal(origin.First().ID)), drafted.print(command.OutOrStdout())); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Desks may show receipts until %s. Then %d of the operators %v must run \"tidewater restart sign\".\n",
		d.out, drafted.SignAfter.UTC().Format(time.RFC3339), drafted.signers().Threshold, mayStillSign(drafted))
	for _, operator := range drafted.signers().Operators {
		if _, isNeeded := drafted.Barred.Endorser(operator); isNeeded && err == nil && !drafted.Barred.Excludes(drafted.signers(), operator) {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Member %d is replacing its key, so it signs twice: with the old key, and with the new.\n", operator.Member)
		}
	}
	return err
}

func mayStillSign(drafted *checkedRestart) (members []uint64) {
	for _, operator := range drafted.signers().Operators {
		if !drafted.Barred.Excludes(drafted.signers(), operator) {
			members = append(members, operator.Member)
		}
	}
	return members
}

func withRemedy(err error) error {
	switch {
	case errors.Is(err, restart.ErrForked):
		return fmt.Errorf("%w. Choose a chain, and name the file of one of its relays with --keep", err)
	case errors.Is(err, restart.ErrTooShort):
		return fmt.Errorf("%w. Halt a relay of each chain again, with more --heights", err)
	case errors.Is(err, restart.ErrLoss):
		return fmt.Errorf("%w. Find a relay or a backup that has the later blocks, or else add --declare-loss", err)
	case errors.Is(err, restart.ErrNoQuorum):
		return fmt.Errorf("%w. Add more validators' files, or change the table with --retire-absent or --stake", err)
	}
	return err
}

// signAfter returns when the desks' time ends. That began with the first draft since the chain last moved.
func (d *drafting) signAfter(command *cobra.Command, drafted *checkedRestart, origin *epoch.History) (time.Time, error) {
	earlier, err := readRestart(d.out, origin)
	switch {
	case err != nil:
	case len(earlier.Restart().Change.Restart.Approvals) > 0:
		return time.Time{}, fmt.Errorf("%s has operators' signatures, so it is not replaced: choose another name with --out", d.out)
	case earlier.from.Restarted == drafted.from.Restarted && drafted.Restart().Header.Time <= earlier.Restart().Change.Restart.Time && !command.Flags().Changed("wait"):
		return earlier.SignAfter, nil
	}
	return d.options.Now.Add(d.wait), nil
}

func (d *drafting) readStakes() error {
	d.options.Stakes = map[string]uint64{}
	for _, setting := range d.stakes {
		at := strings.LastIndex(setting, "=")
		amount, err := strconv.ParseUint(setting[at+1:], 10, 64)
		if _, isRepeated := d.options.Stakes[setting[:max(at, 0)]]; at < 0 || err != nil || isRepeated {
			return fmt.Errorf("--stake: %q is not NAME=STAKE with a whole number, or names a validator twice", setting)
		}
		d.options.Stakes[setting[:at]] = amount
	}
	return nil
}

func addReports(survey *restart.Survey, paths []string, chainID chain.Hash) error {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		report, err := restart.ParseReport(text, chainID)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		survey.AddReport(path, report)
	}
	return nil
}

func (d *drafting) addReceipts(survey *restart.Survey) error {
	if len(d.receipts) == 0 {
		return nil
	}
	verifier, err := (&desk{genesis: d.genesis, handovers: d.handovers}).loadVerifier()
	if err != nil {
		return err
	}
	handovers, seen := verifier.History().Handovers(0, math.MaxInt), map[string]bool{}
	return forEachReceipt(d.receipts, func(name string, text []byte) error {
		encoded, err := receipt.UnverifiedFinality(text)
		if err != nil || seen[string(encoded)] {
			return err
		}
		r := wire.NewReader(encoded)
		proof := chain.ReadFinality(r)
		if err := r.Finish(); err != nil {
			return err
		}
		seen[string(encoded)] = true
		survey.AddReceipt(name, proof, handovers)
		return nil
	})
}

// forEachReceipt reads each file that is named, and each in a folder that is named. A file may have a receipt on each line.
func forEachReceipt(paths []string, take func(name string, text []byte) error) error {
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return receiptfile.Read(file, func(line int, text []byte) error {
			if len(text) == 0 { // A submit that got no receipt leaves such a file.
				return nil
			}
			name := path
			if line > 0 {
				name = fmt.Sprintf("line %d of %s", line, path)
			}
			if err := take(name, text); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	for _, root := range paths {
		if err := filepath.WalkDir(root, visit); err != nil {
			return fmt.Errorf("--receipt: %w", err)
		}
	}
	return nil
}
