package ledger

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestALinkIsNotMetByAColleagueWhoTookItsRefFirst(t *testing.T) {
	if openbug.Fails(t, 282, "the bonds have left for a cent") {
		return
	}
	s := &script{T: t}
	s.run(t, &datadriven.TestData{Cmd: "ledger"})
	outcomes := s.run(t, &datadriven.TestData{Cmd: "block", CmdArgs: []datadriven.CmdArg{{Key: "at", Vals: []string{"1s"}}},
		Input: `u1 ADD_USER by=2 user=anna role=instruct limit=EUR:10:10
			old PAY 2>3 EUR=1 due=2s as=anna
			swap FOP 2>3 bond=50 wait with=old`})
	outcomes += s.run(t, &datadriven.TestData{Cmd: "block", CmdArgs: []datadriven.CmdArg{{Key: "at", Vals: []string{"3s"}}}})
	if strings.Contains(outcomes, "swap settled") {
		t.Fatal("the bonds have left for a cent:\n", outcomes)
	}
}
