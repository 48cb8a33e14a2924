package main

import (
	"bufio"
	"bytes"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// exitOf runs a command line as a process.
func exitOf(t *testing.T, dir, line string) (cli.Status, string) {
	command := clitest.Self.Command(t, dir, strings.Fields(line)...)
	output, _ := command.CombinedOutput()
	return cli.Status(command.ProcessState.ExitCode()), string(output)
}

func TestEveryKindOfProofOfARetiredTableHasItsOwnStatus(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 1 --block-interval 250ms --parameter checkpoint_interval=8")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	for _, line := range []string{"open --ref O --account 2/X --receipt a", "authorisation O --out b", "positions --proof c", "statement --proof d"} {
		succeed(line + " --key members/2.key")
	}
	succeed("verify a b c d")
	succeed("set-stake --ref G 0=77 --key members/1.key")
	succeed("governance --wait")
	for _, proof := range []string{"a", "b", "c", "d"} {
		if status, output := exitOf(t, dir, "verify --quiet "+proof); status != cli.Unreliable || !strings.Contains(output, "has retired") {
			t.Errorf("%s has status %d:\n%s", proof, status, output)
		}
	}
	if status, _ := exitOf(t, dir, "verify a genesis.json"); status != cli.Failed {
		t.Errorf("beside a file that fails, the status is %d", status)
	}
	succeed("status O --key members/2.key --receipt a")
	succeed("verify a")
}

func TestATableRetiresOnlyWhenAStakeOrAKeyChanges(t *testing.T) {
	chain, expect := openDesk(t)
	expect("transfer --ref T --receipt old.json "+fiveOfTheBond, "outcome settled", "")
	for i, failure := range []string{"", "1 of 1 can't be relied on"} {
		chain.StartChange(chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: chain.Genesis.Validators[0].Stake + uint64(i)}}}))
		for range 6 {
			chain.Step()
		}
		expect("handovers", "reaches epoch "+string(rune('1'+i)), "")
		expect("verify old.json", "old.json: verified", failure)
	}
}

func TestAStatementWithARowThatIsKnownToBeWrongHasItsOwnStatus(t *testing.T) {
	_, expect := openDesk(t, func(file *genesis.File) {
		file.Settlement.Tolerances = []genesis.Tolerance{{Currency: "EUR", Small: 200, Threshold: 1e7, Large: 2500}}
	})
	const trade = " --ref T --from 1/0 --to 3/0 --quantity 5 --currency EUR --hold --no-wait --trade-date 2020-01-06 --isin " + apitest.Bond
	expect("receive --key 3.key --amount 10.00"+trade, "", "")
	expect("deliver --key 1.key --amount 10.20"+trade, "on hold", "")
	expect("statement --key 3.key --proof day.json", "10.20", "")
	expect("verify day.json", "waiting 1", "")
	// The first programs showed a buyer its own amount.
	must.Do(os.WriteFile("day.json", bytes.ReplaceAll(must.Get(os.ReadFile("day.json")), []byte(`"1020"`), []byte(`"1000"`)), 0o600))
	if status, output := exitOf(t, ".", "verify --quiet day.json"); status != cli.Unreliable || !strings.Contains(output, "wrong amount") {
		t.Errorf("it has status %d:\n%s", status, output)
	}
}

func TestASignalEndsAnExportThatFollowsWithoutFailure(t *testing.T) {
	openDesk(t)
	export := clitest.Self.Command(t, ".", "export", "--key", "1.key", "--follow")
	rows := bufio.NewReader(must.Get(export.StdoutPipe()))
	must.Succeed(t, export.Start())
	must.Get(rows.ReadString('\n'))
	must.Succeed(t, export.Process.Signal(syscall.SIGTERM))
	must.Succeed(t, export.Wait())
}
