package ledger

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

func TestAReleaseToSendLaterLiftsTheHoldOfALinkThatHadFailed(t *testing.T) {
	s := &script{T: t}
	s.run(t, &datadriven.TestData{Cmd: "ledger"})
	block := func(at, input string) string {
		return s.run(t, &datadriven.TestData{Cmd: "block", CmdArgs: []datadriven.CmdArg{{Key: "at", Vals: []string{at}}}, Input: input})
	}
	block("1s", "sale DVP 0>2 bond=50 EUR=1 wait hold\ncover FOP 0>3 bond=1 wait give-up=3s with=sale")
	block("4s", "")
	if told := block("8s", "blind RELEASE by=0 target=sale sent-later\nearly RELEASE by=0 target=sale sent-later checked=1"); strings.Contains(told, "settled") {
		t.Errorf("a release from before the failure has lifted the hold:\n%s", told)
	}
	if told := block("9s", "release RELEASE by=0 target=sale sent-later checked=2"); !strings.Contains(told, "sale settled") {
		t.Errorf("the sale is still held:\n%s", told)
	}
}
