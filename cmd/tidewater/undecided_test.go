package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestWithoutAnAnswerEverySendingCommandSaysUndecided(t *testing.T) {
	expect := deskFor(t, apitest.Start(t, 2)) // It makes no blocks.
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"F-1,FUND,2,0,USD,1\n")
	expect("keygen member --plain --member 2 --version 1 --out new.key", "", "")
	const both = " --key 0.key --key 1.key"
	for _, line := range []string{
		"transfer --ref A " + fiveOfTheBond, "hold --target A --key 1.key", "void --ref A --key 1.key", "submit day.csv --key 2.key", "status A --wait --key 1.key",
		"suspend --ref S --member 3" + both, "set-stake --ref G-11 1=9" + both, "upgrade --ref G-12 --parameter uplinks=3" + both,
		"replace-key --key 2.key --new-key new.key --ref K --cancel-waiting",
	} {
		for _, nodes := range []string{"", " --node 127.0.0.1:1"} { // This may be the repeat of a run that did reach a node.
			output, err := runLine(t.Context(), line+" --json --timeout 200ms"+nodes)
			var said struct{ Status, Ref string }
			if cli.StatusOf(err) != cli.Undecided || json.Unmarshal([]byte(output), &said) != nil || said.Status != "undecided" {
				t.Errorf("%s%s: status %d for %v, and\n%s", line, nodes, cli.StatusOf(err), err, output)
			}
			if strings.Contains(line, "--ref") && !strings.Contains(line, "--ref "+said.Ref+" ") {
				t.Errorf("%s: the JSON has the ref %q", line, said.Ref)
			}
		}
	}
}

func TestOnlyARefusalOrBadInputFailsPlainly(t *testing.T) {
	_, expect := openDesk(t)
	expect("user add --key 2.key --ref U --name rita --role read --public-key "+expect("keygen user --plain --member 2 --out rita.key", "", ""), "settled", "")
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"F-1,FUND,2,0,USD,1\n")
	clitest.WriteText(t, ".", "kept.csv", fundingHeader+"F-2,FUND,2,0,USD,1\n")
	must.Succeed(t, os.MkdirAll("receipts/line-2.json", 0o700))
	const pay = "pay --key 1.key --from 1/0 --to 1/0 --currency USD"
	for line, want := range map[string]cli.Status{
		"transfer --key 1.key --ref A --from 1/0 --to 2/7 --quantity 999999999999999999 --isin " + apitest.Bond: cli.Failed,
		pay + " --ref B --amount 0":                                      cli.Failed,
		"transfer --ref C --receipt absent/C.json " + fiveOfTheBond:      cli.Undecided, // It has settled.
		"submit kept.csv --key 2.key --receipts receipts":                cli.Undecided, // So has this.
		"submit kept.csv --key 2.key --receipts absent/all.jsonl":        cli.Undecided, // This may be its repeat.
		"submit kept.csv --key 2.key --receipts day.csv":                 cli.Undecided,
		"submit day.csv --key rita.key":                                  cli.Undecided, // Relays turn it away, which proves nothing.
		"fund --key rita.key --ref D --to 2/0 --currency USD --amount 1": cli.Undecided,
	} {
		if _, err := runLine(t.Context(), line); err == nil || cli.StatusOf(err) != want {
			t.Errorf("%s: status %d for %v", line, cli.StatusOf(err), err)
		}
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, errors.New("no space left on device") }

func TestWhatHasSettledButCannotBeReportedIsUndecided(t *testing.T) {
	_, expect := openDesk(t)
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"F-1,FUND,2,0,USD,1\n")
	expect("transfer --ref A "+fiveOfTheBond, "outcome settled", "")
	const both = " --key 0.key --key 1.key"
	for _, line := range []string{
		"submit day.csv --key 2.key", "transfer --ref A " + fiveOfTheBond, "status A --wait --key 1.key", "void --ref V --key 1.key", "total --key 2.key --asset USD",
		"open --key 1.key --ref O --account 1/NEW", "add-holiday --ref H --date 2999-01-04" + both, "suspend --ref S --member 3" + both,
	} {
		for _, format := range []string{"", " --json"} {
			root := newRootCommand()
			root.SetArgs(strings.Fields(line + format))
			root.SetOut(fullDisk{})
			root.SetErr(io.Discard)
			if err := root.ExecuteContext(t.Context()); cli.StatusOf(err) != cli.Undecided {
				t.Errorf("%s%s: status %d for %v", line, format, cli.StatusOf(err), err)
			}
		}
	}
	for _, path := range []string{"absent/A.json", "day.csv/A.json", ".", "day.csv"} {
		for _, line := range []string{"status A --wait --key 1.key", "transfer --ref A " + fiveOfTheBond} {
			if _, err := runLine(t.Context(), line+" --receipt "+path); cli.StatusOf(err) != cli.Undecided {
				t.Errorf("%s, with a receipt that can't be saved as %s: status %d for %v", line, path, cli.StatusOf(err), err)
			}
		}
	}
}

func TestWaitingForAStatusWithNoNodeInReachIsUndecided(t *testing.T) {
	deskFor(t, apitest.Start(t, 2))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond) // It stands for the minute after which the command gives up.
	defer cancel()
	if output, err := runLine(ctx, "status A --wait --json --key 1.key --node 127.0.0.1:1"); cli.StatusOf(err) != cli.Undecided || !strings.Contains(output, `"undecided"`) {
		t.Errorf("status %d for %v, and %s", cli.StatusOf(err), err, output)
	}
}
