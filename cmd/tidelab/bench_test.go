package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestMain(m *testing.M) { clitest.Main(m, main) }

const smallWorkload = "workload --out load --stake equal --members 5 --accounts 50 --bonds 10 --rate 40 "

// checkResults reads the output files as an outsider would.
func checkResults(t *testing.T, dir string, faults int) {
	t.Helper()
	var summary struct {
		Settled, Refused, Unknown, Violations int
		Compared                              int     `json:"members_compared"`
		Sent                                  float64 `json:"sent_bytes_per_s_per_validator"`
		Hosts                                 []struct {
			Busy    float64 `json:"busy_cores"`
			Packets float64 `json:"packets_per_s"`
		}
		Crashed []int
		Changes []struct{}
		Faults  []struct {
			VotingAfter struct{ Unknown int } `json:"voting_after"`
		}
	}
	text, _ := os.ReadFile(filepath.Join(dir, "out/report.json"))
	if err := json.Unmarshal(text, &summary); err != nil {
		t.Fatal(err)
	}
	sound := summary.Settled > 100 && summary.Refused > 0 && summary.Unknown+summary.Violations+len(summary.Crashed) == 0 &&
		summary.Compared == 5 && summary.Sent > 0 && len(summary.Faults) == faults
	if runtime.GOOS == "linux" {
		sound = sound && len(summary.Hosts) == 1 && summary.Hosts[0].Busy > 0 && summary.Hosts[0].Packets > 0
	}
	for _, fault := range summary.Faults {
		sound = sound && fault.VotingAfter.Unknown == 0
	}
	if !sound {
		t.Errorf("report.json: %s", text)
	}
	receipts, _ := filepath.Glob(filepath.Join(dir, "out/receipts/row-*"))
	if len(receipts) < 100 {
		t.Errorf("only %d receipts", len(receipts))
	}
	verify := clitest.Build(t, "tidewater").Command(t, dir, append([]string{"verify", "--quiet", "--genesis", "out/receipts/genesis.json"}, receipts...)...)
	// Those of a table that has retired since have a status of their own.
	if output, err := verify.CombinedOutput(); err != nil && (len(summary.Changes) == 0 || verify.ProcessState.ExitCode() != int(cli.Unreliable)) {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestBenchSettlesThroughFaults(t *testing.T) {
	dir := t.TempDir()
	clitest.Self.Succeed(t, dir, smallWorkload+"--validators 7 --duration 9s")
	clitest.WriteText(t, dir, "load/"+workload.FaultsFile, `[
		{"at_ms": 1000, "action": "partition", "sides": [[0], [1, 2, 3, 4, 5, 6]]},
		{"at_ms": 1000, "action": "pause", "validators": [1]},
		{"at_ms": 2500, "action": "heal"},
		{"at_ms": 2500, "action": "resume", "validators": [1]},
		{"at_ms": 4000, "action": "kill", "validators": [2, 3], "power_loss": true},
		{"at_ms": 6000, "action": "restart_empty_disk", "validators": [2]},
		{"at_ms": 6000, "action": "restart_old_disk", "validators": [3], "disk_from_ms": 2000}]`)
	clitest.Self.Succeed(t, dir, "bench --workload load --out out --block-interval 500ms")
	checkResults(t, dir, 7)
	checkAudit(t, dir)
	if left, _ := filepath.Glob(filepath.Join(dir, "out/data-*")); len(left) > 0 {
		t.Errorf("left behind %v", left)
	}
}

// Validator 5 joins as the largest, 0 retires, two others replace their keys, and then all go on to the next version.
func TestBenchChangesTheTable(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	clitest.Self.Succeed(t, dir, smallWorkload+"--validators 6 --duration 12s")
	clitest.WriteText(t, dir, "load/"+workload.StakeFile, "validator,stake,region\n0,9,a\n1,9,a\n2,9,a\n3,9,a\n4,1,a\n5,0,a\n")
	clitest.WriteText(t, dir, "load/"+workload.FaultsFile, `[
		{"at_ms": 500, "action": "set_stake", "validators": [0, 1, 2, 3, 4], "stakes": [0, 0, 0, 0, 0]},
		{"at_ms": 500, "action": "set_stake", "validators": [5, 0], "stakes": [10, 0]},
		{"at_ms": 1000, "action": "rotate_keys", "validators": [1, 4]},
		{"at_ms": 4000, "action": "upgrade", "validators": [0, 1, 4]},
		{"at_ms": 7000, "action": "upgrade", "validators": [2, 3, 5]},
		{"at_ms": 7000, "action": "request_version"}]`)
	clitest.Self.Succeed(t, dir, "bench --workload load --out out --block-interval 500ms --parameter minimum_relays=1")
	checkResults(t, dir, 6)
	checkAudit(t, dir)
	history := must.Get(receipt.LoadVerifier(filepath.Join(dir, "out/receipts/genesis.json"))).History()
	now := history.Latest()
	if v := now.Validators; now.Version != devnet.NextVersion || v[0].Stake != 0 || v[5].Stake != 10 || v[1].KeySince == 0 || v[4].KeySince == 0 {
		t.Errorf("the handovers lead to %+v", now)
	}
}

func TestBenchRefusesWhatItCannotPlay(t *testing.T) {
	dir := t.TempDir()
	clitest.Self.Succeed(t, dir, smallWorkload+"--validators 4 --duration 1s")
	clitest.WriteText(t, dir, "load/"+workload.FaultsFile, `[{"at_ms": 500, "action": "melt"}]`)
	clitest.Self.Fail(t, dir, "bench --workload load --out out", "fault 0 (melt at 500 ms)")
}

func TestBenchLoadsARunningNetwork(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	clitest.Self.Succeed(t, dir, smallWorkload+"--validators 4 --duration 4s")
	tidewater := clitest.Build(t, "tidewater")
	devnet := tidewater.Command(t, dir, "devnet", "--workload", "load", "--data", "net", "--block-interval", "500ms")
	if err := devnet.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { devnet.Wait() })
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(dir, "net/founded")); err == nil {
			break
		}
	}
	played, err := workload.Read(filepath.Join(dir, "load"))
	if err != nil {
		t.Fatal(err)
	}
	// The chain gets a past, so the holdings are no longer where the load starts.
	tidewater.Succeed(t, dir, fmt.Sprintf("transfer --genesis net/genesis.json --key net/members/0.key --ref past --from 0/0 --to 1/0 --quantity 5 --isin %s", played.Holdings[1].Asset))
	clitest.Self.Succeed(t, dir, "bench --workload load --out out --attach net")
	var summary struct{ Settled, Unknown int }
	text, _ := os.ReadFile(filepath.Join(dir, "out/report.json"))
	if json.Unmarshal(text, &summary) != nil || summary.Settled < 100 || summary.Unknown > 0 {
		t.Errorf("report.json: %s", text)
	}
}
