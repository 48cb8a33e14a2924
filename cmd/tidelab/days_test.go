package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/report"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// hasten has a night's trades enter within a second, and fall due at 8 s.
func hasten(dir string) {
	const due, earlier workload.Millis = 8_000, 82_000
	night := must.Get(workload.Read(dir))
	for row := range night.Transfers {
		transfer := &night.Transfers[row]
		if transfer.At /= 10; transfer.Scheduled() {
			transfer.At, transfer.Due, transfer.GiveUp = transfer.At/8, due, max(0, transfer.GiveUp-earlier)
		}
	}
	must.Do(night.Write(dir))
}

func TestBenchPlaysANightThroughGreyFaults(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	dir := t.TempDir()
	clitest.Self.Succeed(t, dir, smallWorkload+"--validators 4 --scenario night --dated 400 --repos 40 --rate 2 --duration 105s")
	hasten(filepath.Join(dir, "load"))
	clitest.WriteText(t, dir, "load/"+workload.FaultsFile, `[
		{"at_ms": 2000, "action": "slow", "validators": [0], "factor": 3},
		{"at_ms": 2000, "action": "slow_disk", "validators": [0], "sync_ms": 50, "write_mb_per_s": 1},
		{"at_ms": 2000, "action": "lose_packets", "validators": [0], "loss": 0.1},
		{"at_ms": 5000, "action": "stutter", "validators": [0], "freeze_ms": 300, "every_ms": 1000},
		{"at_ms": 9000, "action": "stutter", "validators": [0]}]`)
	clitest.Self.Succeed(t, dir, "bench --workload load --out out --block-interval 500ms --spend-refs 500")
	checkResults(t, dir, 5)
	var summary report.Summary
	must.Do(json.Unmarshal(must.Get(os.ReadFile(filepath.Join(dir, "out/report.json"))), &summary))
	checked := map[string]int{}
	for _, verdict := range summary.Audit.Verdicts {
		checked[verdict.Name] = verdict.Checked
	}
	if clients := must.Get(record.Read(filepath.Join(dir, "out"))).Runs[0].Clients; checked["expected"] != 440 || checked["both-sides"] < 100 || clients != 5 {
		t.Errorf("%d clients, and the audit checked %v", clients, checked)
	}
}

func TestBenchSendsRowsOnOthersReceipts(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	dir := t.TempDir()
	clitest.Self.Succeed(t, dir, smallWorkload+"--validators 4 --rate 200 --chains 4 --matched 0.5 --duration 5s")
	clitest.Self.Succeed(t, dir, "bench --workload load --out out --block-interval 500ms")
	checkResults(t, dir, 0)
	var summary report.Summary
	must.Do(json.Unmarshal(must.Get(os.ReadFile(filepath.Join(dir, "out/report.json"))), &summary))
	if summary.Chains[2].Count != 10 || summary.Chains[6].Count != 10 {
		t.Errorf("the chains are %v", summary.Chains)
	}
	answers := map[int]record.Answer{}
	for _, answer := range must.Get(record.Read(filepath.Join(dir, "out"))).Answers {
		answers[answer.Row] = answer
	}
	for row, transfer := range must.Get(workload.Read(filepath.Join(dir, "load"))).Transfers {
		if own, followed := answers[row], answers[row-transfer.Behind]; transfer.Behind > 0 && (own.Sent < followed.Answered || own.Height <= followed.Height) {
			t.Errorf("%+v was to follow %+v", own, followed)
		}
	}
}
