package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// PageFile is the report for people.
const PageFile = "report.html"

// Write saves all the output files in a directory.
func (r *Report) Write(out string) error {
	summary, err := json.MarshalIndent(r.Summary, "", "  ")
	if err := errors.Join(err, os.MkdirAll(out, 0o755)); err != nil {
		return err
	}
	return errors.Join(
		csvfile.WriteFile(filepath.Join(out, "results.csv"), []string{"row", "at_ms", "answered_ms", "outcome", "height", "block_hash"}, r.writeResults),
		csvfile.WriteFile(filepath.Join(out, "observations.csv"), []string{"at_ms", "validator", "status", "height", "iteration", "block_hash"}, r.writeObservations),
		r.writeReceipts(filepath.Join(out, "receipts")),
		os.WriteFile(filepath.Join(out, "report.json"), append(summary, '\n'), 0o644),
		r.writeSteps(filepath.Join(out, "steps.txt")),
		r.writePage(filepath.Join(out, PageFile)),
	)
}

func (r *Report) writeResults(out *csvfile.Writer) {
	for row, answer := range r.answers {
		out.Int(int64(row)).Int(int64(r.workload.Transfers[row].At))
		if answer.Outcome == record.Unknown {
			out.Text("")
		} else {
			out.Int(int64(answer.Answered))
		}
		out.Text(string(answer.Outcome))
		if answer.Proven() {
			out.Uint(answer.Height).Text(r.blockHashOf(answer)).End()
		} else {
			out.Text("").Text("").End()
		}
	}
}

// blockHashOf falls back on what validators reported, for a receipt by history.
func (r *Report) blockHashOf(answer *record.Answer) string {
	if answer.IsExact() {
		return answer.BlockHash.String()
	}
	index, reported := slices.BinarySearchFunc(r.finals, answer.Height, func(final record.Observation, height uint64) int { return cmp.Compare(final.Height, height) })
	if !reported {
		return ""
	}
	return r.finals[index].BlockHash.String()
}

func (r *Report) writeObservations(out *csvfile.Writer) {
	for _, seen := range r.record.Observations {
		out.Int(int64(seen.At)).Int(int64(seen.Validator)).Text(string(seen.Status))
		out.Uint(seen.Height).Uint(uint64(seen.Iteration)).Text(seen.BlockHash.String()).End()
	}
}

func (r *Report) writeReceipts(dir string) error {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	for _, kept := range r.record.Receipts {
		if err := os.WriteFile(filepath.Join(dir, fmt.Sprintf("row-%07d.json", kept.Row)), append(kept.Receipt, '\n'), 0o644); err != nil {
			return err
		}
	}
	if r.record.Handovers != nil {
		if err := os.WriteFile(filepath.Join(dir, record.HandoversFile), r.record.Handovers, 0o644); err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(dir, record.GenesisFile), r.record.Genesis, 0o644)
}

// Print writes the main figures for a terminal.
func (s *Summary) Print(terminal io.Writer) {
	s.printSteps(terminal)
	out := tabwriter.NewWriter(terminal, 0, 0, 2, ' ', 0)
	defer out.Flush()
	fmt.Fprintf(out, "rows\t%d settled, %d refused, %d rejected, %d unknown; %.0f settled a second\n", s.Settled, s.Refused, s.Rejected, s.Unknown, s.SettledPerSecond)
	fmt.Fprintf(out, "wait\tp50 %v, p99 %v, worst %v; sent at most %d ms late\n", s.P50, s.P99, s.Max, s.SendLag)
	if s.Scheduled != nil || s.StillOpen > 0 {
		fmt.Fprintf(out, "  ordinary\tp50 %v, p99 %v, worst %v\n", s.Ordinary.P50, s.Ordinary.P99, s.Ordinary.Max)
		waits := cmp.Or(s.Scheduled, &Waits{})
		fmt.Fprintf(out, "  scheduled\tp50 %v, p99 %v, worst %v after they were due; %d netted, %d still open\n", waits.P50, waits.P99, waits.Max, s.Netted, s.StillOpen)
	}
	s.printChainsAndNight(out)
	fmt.Fprintf(out, "chain\t%d heights: %d retried, %d in emergency mode, %d emergency blocks; longest gap %v\n",
		s.Chain.Heights, s.Chain.Retried, s.Chain.EmergencyMode, s.Chain.EmergencyBlocks, s.Chain.LongestGap)
	s.printHosts(out)
	s.printCosts(out)
	s.printBacklog(out)
	for _, fault := range s.Faults {
		fmt.Fprintf(out, "at %v\t%s; p99 %v, worst %v\n", Wait(fault.At), fault.Description, fault.Window.P99, fault.Window.Max)
		if fault.InForceAfter != nil {
			fmt.Fprintf(out, "\tin force after %v\n", *fault.InForceAfter)
		}
		if fault.During != nil {
			fmt.Fprintf(out, "\tuntil the next fault: p99 %v, worst %v\n", fault.During.P99, fault.During.Max)
		}
		for _, line := range fault.FirstVotes() {
			fmt.Fprintf(out, "\t  first vote of %s\n", line)
		}
	}
	for _, change := range s.Changes {
		fmt.Fprintf(out, "epoch %d\tfrom %v until %v, version %d; p99 %v, worst %v\n", change.Epoch, Wait(change.Started), change.Done, change.Version, change.Window.P99, change.Window.Max)
	}
	for _, stall := range s.Stalls {
		stall.print(out)
	}
	if len(s.Crashed) > 0 {
		fmt.Fprintf(out, "CRASHED\tvalidators %v\n", s.Crashed)
	}
	s.printVerdict(out)
}

func (s *Summary) printCosts(out io.Writer) {
	for _, group := range groups {
		if costs, measured := s.Costs[group]; measured {
			fmt.Fprintf(out, "%s (%d)\t%.3f core (busiest %.3f), %.2f threads wait (most %.2f), %.0f MB, sends %s (busiest %s), receives %s\n",
				group, costs.Validators, costs.Cores.Mean, costs.Cores.Max, costs.Waiting.Median, costs.Waiting.Max,
				costs.RSS.Median, byteRate(costs.Sent[all].Mean), byteRate(costs.Sent[all].Max), byteRate(costs.Received[all].Mean))
		}
	}
	for _, span := range s.Spans {
		validators, both := span.Costs["relay_validators"], span.Costs[all]
		fmt.Fprintf(out, "%.0f to %.0f s\tp99 %v, worst %v; busiest honest validator %.3f core, sends %s, receives %s; with its ledger node sends %s\n",
			span.From.Duration().Seconds(), span.Until.Duration().Seconds(), span.P99, span.Max,
			validators.Cores.Max, byteRate(validators.Sent[all].Max), byteRate(validators.Received[all].Max), byteRate(both.Sent[all].Max))
	}
}

func (s *Summary) printBacklog(out io.Writer) {
	backlog := s.Backlog
	if backlog == nil {
		return
	}
	fmt.Fprintf(out, "backlog\tfrom %v until %v, up to %d rows; settled %.0f a second at best and %.0f at worst; normal waits %v after it\n",
		Wait(backlog.From), backlog.Gone, backlog.Rows, backlog.Peak, backlog.Lowest, backlog.NormalAfter)
	fmt.Fprint(out, "\tsettled/offered a second, 10 s at a time:")
	for _, pace := range s.Pace {
		fmt.Fprintf(out, " %.0f/%.0f", pace.Settled, pace.Offered)
	}
	fmt.Fprintln(out)
}

var groups = []string{all, "relays", "relay_validators", "ledger_nodes", "leaves"}

func byteRate(perSecond float64) string {
	if perSecond >= megabyte {
		return fmt.Sprintf("%.2f MB/s", perSecond/megabyte)
	}
	return fmt.Sprintf("%.1f KB/s", perSecond/1000)
}
