package ledger

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// The agent is lost with its secrets while it pays, and the seller is suspended. Both sides and an operator try all that there is.
func TestASuspendedMembersLockCanBeEndedWithoutItsAgent(t *testing.T) {
	if openbug.Fails(t, 1437, "the bonds are still locked") {
		return
	}
	s := &script{T: t}
	s.run(t, &datadriven.TestData{Cmd: "ledger"})
	told := s.run(t, &datadriven.TestData{Cmd: "block", CmdArgs: []datadriven.CmdArg{{Key: "at", Vals: []string{"1s"}}}, Input: `sell DELIVER_FREE 2>77 bond=10 agent=1
		buy RECEIVE_FREE 2>77 bond=10 agent=1
		start START_PAYMENT by=1 target=sell
		suspend SUSPEND by=0 subject=2
		waive UNLOCK by=2 target=sell
		ask CANCEL by=2 target=sell
		agree CANCEL by=77 target=buy
		deliver UNLOCK by=0 target=sell
		return CANCEL by=0 target=sell`})
	if !strings.Contains(told, "sell being paid") || !strings.Contains(told, "suspend settled") {
		t.Fatalf("the story has gone otherwise:\n%s", told)
	}
	if !strings.Contains(told, "sell settled") && !strings.Contains(told, "sell returned") {
		t.Errorf("the bonds are still locked:\n%s", told)
	}
}
