package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/workload"
)

// asProgram makes the test binary act as tidewater, for the tests and for the
// validators that they start in turn.
const asProgram = "TIDEWATER_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	os.Setenv(asProgram, "1")
	// A race inside a validator then ends it, which the tests notice.
	os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
	os.Exit(m.Run())
}

// program runs tidewater as a process in a directory.
func program(t *testing.T, dir string, arguments ...string) *exec.Cmd {
	t.Helper()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), self, arguments...)
	command.Dir = dir
	return command
}

func succeed(t *testing.T, dir, line string) string {
	t.Helper()
	output, err := program(t, dir, strings.Fields(line)...).CombinedOutput()
	if err != nil {
		t.Errorf("tidewater %s: %v\n%s", line, err, output)
	}
	return strings.TrimSpace(string(output))
}

func fail(t *testing.T, dir, line, complaint string) {
	t.Helper()
	if output, err := program(t, dir, strings.Fields(line)...).CombinedOutput(); err == nil || !bytes.Contains(output, []byte(complaint)) {
		t.Errorf("tidewater %s: %v, want a complaint about %q:\n%s", line, err, complaint, output)
	}
}

func writeText(t *testing.T, dir, name, text string) {
	t.Helper()
	if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}

const smallWorkload = "workload --out load --stake equal --members 5 --accounts 50 --bonds 10 --rate 40 "

// checkResults reads the output files as an outsider would.
func checkResults(t *testing.T, dir string, faults int) {
	t.Helper()
	var summary struct {
		Settled, Refused, Unknown, Violations int
		Compared                              int     `json:"members_compared"`
		Sent                                  float64 `json:"sent_bytes_per_s_per_validator"`
		Crashed                               []int
		Faults                                []struct {
			VotingAfter struct{ Unknown int } `json:"voting_after"`
		}
	}
	text, _ := os.ReadFile(filepath.Join(dir, "out/report.json"))
	if err := json.Unmarshal(text, &summary); err != nil {
		t.Fatal(err)
	}
	sound := summary.Settled > 100 && summary.Refused > 0 && summary.Unknown+summary.Violations+len(summary.Crashed) == 0 &&
		summary.Compared == 5 && summary.Sent > 0 && len(summary.Faults) == faults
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
	succeed(t, dir, "verify --genesis out/receipts/genesis.json "+strings.Join(receipts, " "))
}

func TestBenchSettlesThroughFaults(t *testing.T) {
	dir := t.TempDir()
	succeed(t, dir, smallWorkload+"--validators 7 --duration 9s")
	writeText(t, dir, "load/"+workload.FaultsFile, `[
		{"at_ms": 1000, "action": "partition", "sides": [[0], [1, 2, 3, 4, 5, 6]]},
		{"at_ms": 1000, "action": "pause", "validators": [1]},
		{"at_ms": 2500, "action": "heal"},
		{"at_ms": 2500, "action": "resume", "validators": [1]},
		{"at_ms": 4000, "action": "kill", "validators": [2, 3], "power_loss": true},
		{"at_ms": 6000, "action": "restart_empty_disk", "validators": [2]},
		{"at_ms": 6000, "action": "restart_old_disk", "validators": [3], "disk_from_ms": 2000}]`)
	succeed(t, dir, "bench --workload load --out out --block-interval 500ms")
	checkResults(t, dir, 7)
	checkAudit(t, dir)
	if left, _ := filepath.Glob(filepath.Join(dir, "out/data-*")); len(left) > 0 {
		t.Errorf("left behind %v", left)
	}
}

func TestBenchRefusesWhatItCannotPlay(t *testing.T) {
	dir := t.TempDir()
	succeed(t, dir, smallWorkload+"--validators 4 --duration 1s")
	writeText(t, dir, "load/"+workload.FaultsFile, `[{"at_ms": 500, "action": "melt"}]`)
	fail(t, dir, "bench --workload load --out out", "fault 0 (melt at 500 ms)")
}

func TestBenchLoadsARunningNetwork(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	succeed(t, dir, smallWorkload+"--validators 4 --duration 4s")
	devnet := program(t, dir, "devnet", "--workload", "load", "--data", "net", "--block-interval", "500ms")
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
	succeed(t, dir, fmt.Sprintf("transfer --genesis net/genesis.json --key net/members/0.key --ref past --from 0/0 --to 1/0 --quantity 5 --isin %s", played.Holdings[1].Asset))
	succeed(t, dir, "bench --workload load --out out --attach net")
	var summary struct{ Settled, Unknown int }
	text, _ := os.ReadFile(filepath.Join(dir, "out/report.json"))
	if json.Unmarshal(text, &summary) != nil || summary.Settled < 100 || summary.Unknown > 0 {
		t.Errorf("report.json: %s", text)
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	demo := exec.CommandContext(t.Context(), "../../scripts/demo.sh", program(t, "").Path, "--block-interval", "500ms")
	if output, err := demo.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestFoundingNeedsOnlyPublicKeys(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	one, two := succeed(t, dir, "keygen validator --out one.key"), succeed(t, dir, "keygen validator --out two.key")
	member := succeed(t, dir, "keygen member --member 7 --out member.key")
	succeed(t, dir, "keygen validator --out stranger.key")
	fail(t, dir, "keygen validator --out one.key", "exists")

	const found = "genesis --name test --validators validators.csv --members members.csv --holdings holdings.csv --out ."
	const voteKeyDigits = 2 * 96
	writeText(t, dir, "members.csv", "member,name,public_key,roles\n7,Alice,"+member+",issuer operator\n")
	writeText(t, dir, "holdings.csv", "member,account,asset,quantity\n8,1,USD,5\n")
	writeText(t, dir, "validators.csv", "name,stake,public_key\none,3,"+two[:voteKeyDigits]+one[voteKeyDigits:]+"\n")
	fail(t, dir, found, "validators[0].vote_key")
	writeText(t, dir, "validators.csv", "name,stake,public_key\none,3,"+one+"\ntwo,2,"+two+"\n")
	fail(t, dir, found, "member: 8")
	writeText(t, dir, "holdings.csv", "member,account,asset,quantity\n7,1,USD,5\n")
	fail(t, dir, found+" --parameter seats=1", "seats")
	succeed(t, dir, found)
	fail(t, dir, found, "never replaced")

	const initialize = "init --home home --genesis genesis.json --opening opening.state --addresses addresses.csv --key "
	writeText(t, dir, "addresses.csv", "validator,peer,api\n0,one:7400,\n1,two:7400,\n")
	fail(t, dir, initialize+"stranger.key", "not the key of any validator")
	if output := succeed(t, dir, initialize+"two.key"); !strings.Contains(output, "home of two") {
		t.Error(output)
	}
	fail(t, dir, initialize+"two.key", "a home already")
}
