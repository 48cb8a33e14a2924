package main

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/lab/audit"
)

// checkAudit audits a real run, and then the same record against a workload
// whose opening positions are not those that were played.
func checkAudit(t *testing.T, dir string) {
	t.Helper()
	// The exit status is not looked at, since a slow machine breaks the promises of speed.
	text, _ := clitest.Self.Command(t, dir, "audit", "--json", "--workload", "load", "out").Output()
	var findings audit.Findings
	if err := json.Unmarshal(text, &findings); err != nil || len(findings.Verdicts) == 0 {
		t.Fatalf("%v: %s", err, text)
	}
	ofSpeed := []string{"ten-seconds", "under-attack", "keeps-confirming", "resumes"}
	for _, verdict := range findings.Verdicts {
		if verdict.Result == audit.Broken && !slices.Contains(ofSpeed, verdict.Name) {
			t.Errorf("%+v", verdict)
		}
	}
	clitest.WriteText(t, dir, "load/holdings.csv", "member,account,asset,quantity\n")
	clitest.Self.Fail(t, dir, "audit --workload load out", "broken: outcomes, no-overdraft")
}
