package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/report"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func deepBookScale(t *testing.T) string {
	scale := os.Getenv("DEEP_BOOK_SCALE")
	if scale == "" {
		t.Skip("needs DEEP_BOOK_SCALE=1, and then four cores, 20 GB of memory and about 20 minutes")
	}
	return scale
}

// playDeepBook plays it with no fault, and returns the bench's report and what that printed.
func playDeepBook(t *testing.T, scale string) (summary report.Summary, printed string) {
	dir := t.TempDir()
	clitest.Self.Succeed(t, dir, "workload --out load --scenario deep-book --validators 4 --stake equal --seed 8837 --scale "+scale)
	clitest.WriteText(t, dir, "load/"+workload.FaultsFile, "[]")
	output, failure := clitest.Self.Command(t, dir, strings.Fields("bench --workload load --out out --clients 12")...).CombinedOutput()
	text, err := os.ReadFile(filepath.Join(dir, "out/report.json"))
	if err != nil {
		t.Fatalf("the bench left no report (%v):\n%s", failure, output)
	}
	must.Succeed(t, json.Unmarshal(text, &summary))
	return summary, string(output)
}

func TestFirstReceiptsAreOnTimeAsADeepBookFills(t *testing.T) {
	scale := deepBookScale(t)
	if openbug.MayFail(t, 300, "BROKEN.*ten-seconds") {
		return
	}
	if _, printed := playDeepBook(t, scale); strings.Contains(printed, "BROKEN") {
		t.Error(printed)
	}
}

func TestTheChainDoesNotPauseAsADeepBookFills(t *testing.T) {
	scale := deepBookScale(t)
	if summary, _ := playDeepBook(t, scale); summary.Chain.LongestGap >= 10_000 {
		t.Errorf("the chain paused for %v", summary.Chain.LongestGap)
	}
}
