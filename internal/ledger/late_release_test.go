package ledger

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestAReleaseToSendLaterLiftsTheHoldOfALinkThatHadFailed(t *testing.T) {
	if openbug.Fails(t, 1591, "release cancelled") {
		return
	}
	s := &script{T: t}
	s.run(t, &datadriven.TestData{Cmd: "ledger"})
	block := func(at, input string) string {
		return s.run(t, &datadriven.TestData{Cmd: "block", CmdArgs: []datadriven.CmdArg{{Key: "at", Vals: []string{at}}}, Input: input})
	}
	block("1s", "sale DVP 0>2 bond=50 EUR=1 wait hold\ncover FOP 0>3 bond=1 wait give-up=3s with=sale")
	block("4s", "")
	if told := block("9s", "release RELEASE by=0 target=sale sent-later"); !strings.Contains(told, "sale settled") {
		t.Errorf("the sale is still held:\n%s", told)
	}
}
