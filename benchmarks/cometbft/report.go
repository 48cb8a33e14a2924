package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// report has the fields of Tidewater's report.json. Its waits run until the
// outcome is proved; ToCommit's, until the transfer is proved to be in a block.
type report struct {
	Validators       int     `json:"validators"`
	SettledPerSecond float64 `json:"settled_per_s"`
	waits
	Violations int     `json:"violations"`
	Cores      float64 `json:"cores_per_validator"`
	RSS        float64 `json:"rss_mb_per_validator"`
	Sent       float64 `json:"sent_bytes_per_s_per_validator"`

	ToCommit     waits         `json:"to_commit"`
	Faults       []faultReport `json:"faults,omitempty"`
	Blocks       int           `json:"blocks"`
	FailedRounds int           `json:"failed_rounds"`
	Tuning       tuning        `json:"tuning"`
}

// waits are null where they fall on a row without an answer, which waits for ever.
type waits struct {
	P50     *workload.Millis `json:"p50_ms"`
	P99     *workload.Millis `json:"p99_ms"`
	Max     *workload.Millis `json:"max_ms"`
	Unknown int              `json:"unknown"`
}

// A fault's window runs from this long before it to this long after.
const windowBefore, windowAfter workload.Millis = 10_000, 30_000

type faultReport struct {
	At          workload.Millis `json:"at_ms"`
	Description string          `json:"description"`
	Window      waits           `json:"window"`
	ToCommit    waits           `json:"window_to_commit"`
}

// summarize takes percentiles by nearest rank, of rows of which only some were answered.
func summarize(answered []workload.Millis, rows int) waits {
	slices.Sort(answered)
	percentile := func(percent int) *workload.Millis {
		if rank := (rows*percent + 99) / 100; 0 < rank && rank <= len(answered) {
			return &answered[rank-1]
		}
		return nil
	}
	return waits{percentile(50), percentile(99), percentile(100), rows - len(answered)}
}

func waitsBetween(answers []answer, from, until workload.Millis) (toProof, toCommit waits) {
	var proved, committed []workload.Millis
	rows := 0
	for _, answer := range answers {
		if answer.at < from || answer.at > until {
			continue
		}
		rows++
		if answer.proved != never {
			proved = append(proved, answer.proved-answer.at)
		}
		if answer.committed != never {
			committed = append(committed, answer.committed-answer.at)
		}
	}
	return summarize(proved, rows), summarize(committed, rows)
}

func newReport(load *workload.Workload, record record, costs []cost, tuning tuning) report {
	r := report{Validators: len(costs), Violations: record.violations, Blocks: record.blocks, FailedRounds: record.failedRounds, Tuning: tuning}
	first, last := never, load.LastRow()
	for _, transfer := range load.Transfers {
		first = min(first, transfer.At)
	}
	r.SettledPerSecond = float64(record.settled) / max(1, (last-first).Duration().Seconds())
	r.waits, r.ToCommit = waitsBetween(record.answers, first, last)
	for _, fault := range load.Faults {
		window, toCommit := waitsBetween(record.answers, fault.At-windowBefore, fault.At+windowAfter)
		r.Faults = append(r.Faults, faultReport{fault.At, load.Describe(fault), window, toCommit})
	}

	// A validator's cost is its rate while it ran, so that the dead don't flatter the mean.
	var resident []int64
	ran := slices.DeleteFunc(costs, func(c cost) bool { return c.running == 0 })
	for _, cost := range ran {
		r.Cores += cost.cpu.Seconds() / cost.running.Seconds() / float64(len(ran))
		r.Sent += float64(cost.sent) / cost.running.Seconds() / float64(len(ran))
		resident = append(resident, cost.last.RSS)
	}
	slices.Sort(resident)
	if len(resident) > 0 {
		r.RSS = float64(resident[len(resident)/2]) / 1e6
	}
	return r
}

func writeResults(out string, report report, answers []answer) error {
	summary, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	fmt.Println(string(summary))
	if report.Violations > 0 {
		err = fmt.Errorf("%d blocks failed their proofs", report.Violations)
	}
	return errors.Join(err,
		os.WriteFile(filepath.Join(out, "report.json"), append(summary, '\n'), 0o644),
		os.WriteFile(filepath.Join(out, "results.csv"), resultsTable(answers), 0o644))
}

func resultsTable(answers []answer) []byte {
	table := bytes.NewBufferString("row,at_ms,answered_ms,outcome,height,block_hash,committed_ms\n")
	for row, a := range answers {
		switch {
		case a.rejected:
			fmt.Fprintf(table, "%d,%d,%d,rejected,,,\n", row, a.at, a.proved)
		case a.proved == never:
			fmt.Fprintf(table, "%d,%d,,unknown,,,\n", row, a.at)
		case a.outcome == instruction.Settled:
			fmt.Fprintf(table, "%d,%d,%d,settled,%d,%x,%d\n", row, a.at, a.proved, a.height, a.hash, a.committed)
		default:
			fmt.Fprintf(table, "%d,%d,%d,refused,%d,%x,%d\n", row, a.at, a.proved, a.height, a.hash, a.committed)
		}
	}
	return table.Bytes()
}
