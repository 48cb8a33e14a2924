package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/audit"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

func newAuditCommand() *cobra.Command {
	var workloadDir, outsidePath string
	var asJSON bool
	command := &cobra.Command{
		Use:   "audit --workload DIR RECORD_DIR...",
		Short: "Check the record of a bench against each promise",
		Long: `Find every record under the given directories, and give a verdict on each promise of docs/specification/promises.md:
kept, broken, or not exercised by this run. The exit status is 0 only if none is broken.

The audit shares no code with the node. The bench's report sums up the same verdict.`,
		Example: "  tidelab audit --workload outage results",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, records []string) error {
			findings, err := auditRecords(workloadDir, outsidePath, records)
			if err != nil {
				return err
			}
			return reportFindings(command, findings, asJSON)
		},
	}
	flags := command.Flags()
	flags.StringVar(&workloadDir, "workload", "", "directory of the workload that was played")
	flags.StringVar(&outsidePath, "outside-faults", "", "`FILE` like faults.json, of faults that the bench did not play itself, such as real power cuts")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	cli.Require(command, "workload")
	return command
}

func newAuditFeedsCommand() *cobra.Command {
	var genesisPath string
	var asJSON bool
	command := &cobra.Command{
		Use:   "audit-feeds --genesis FILE < FEEDS",
		Short: "Check members' feeds against the rules for locks and defaults",
		Long: `Read a line of JSON for each member, whose "outcomes" are its whole feed. Each has the fields of a receipt's file, and
its block's time as "block_ms". Give the feeds of all supervisors, issuers that repay, and members that a lock or a default concerns.`,
		Example: "  tidelab audit-feeds --genesis genesis.json < feeds.jsonl",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			file, err := genesis.Load(genesisPath)
			if err != nil {
				return err
			}
			findings, err := audit.CheckFeeds(file, command.InOrStdin())
			if err != nil {
				return err
			}
			return reportFindings(command, findings, asJSON)
		},
	}
	command.Flags().StringVar(&genesisPath, "genesis", "", "the network's genesis `FILE`")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cli.Require(command, "genesis")
	return command
}

func reportFindings(command *cobra.Command, findings *audit.Findings, asJSON bool) error {
	if !asJSON {
		printFindings(command.OutOrStdout(), findings)
	} else if err := cli.PrintJSON(command.OutOrStdout(), findings); err != nil {
		return err
	}
	if broken := findings.Broken(); len(broken) > 0 {
		return fmt.Errorf("broken: %s", strings.Join(broken, ", "))
	}
	return nil
}

func auditRecords(workloadDir, outsidePath string, records []string) (*audit.Findings, error) {
	defer bench.SpareMemory()()
	played, err := workload.Read(workloadDir)
	if err != nil {
		return nil, err
	}
	var outside []workload.Fault
	if outsidePath != "" {
		if outside, err = played.ReadFaults(outsidePath); err != nil {
			return nil, fmt.Errorf("--outside-faults: %w", err)
		}
	}
	recorded, err := record.Read(records...)
	if err != nil {
		return nil, err
	}
	return audit.Check(played, recorded, outside)
}

func printFindings(output io.Writer, findings *audit.Findings) {
	const indent = "              "
	for _, verdict := range findings.Verdicts {
		result, details := string(verdict.Result), []string{verdict.Name}
		switch verdict.Result {
		case audit.Broken:
			result, details = "BROKEN", append(details, fmt.Sprintf("%d of %d cases", verdict.Failed, verdict.Checked))
		case audit.Kept:
			details = append(details, fmt.Sprintf("%d checked", verdict.Checked))
		}
		if verdict.Note != "" {
			details = append(details, verdict.Note)
		}
		fmt.Fprintf(output, "%-*s%s [%s]\n", len(indent), result, verdict.Promise, strings.Join(details, "; "))
		for _, counterexample := range verdict.Counterexamples {
			fmt.Fprintf(output, "%s- %s\n", indent, counterexample)
		}
	}
	for _, gap := range findings.Gaps {
		fmt.Fprintf(output, "Gap in the record: %s.\n", gap)
	}
}
