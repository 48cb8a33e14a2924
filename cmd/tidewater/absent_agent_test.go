package main

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
)

func TestARepeatIsUndecidedWhileTheAgentIsDown(t *testing.T) {
	openDesk(t)
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	clitest.WriteText(t, ".", "locks.csv", "ref,kind,from_member,from_account,to_member,to_account,isin,quantity,common_ref,agent,outside_currency,outside_amount\n"+
		"L-1,DELIVER_FREE,1,0,2,0,"+apitest.Bond+",5,DEAL,3,USD,1.50\n")
	for range 2 {
		for _, line := range []string{"submit locks.csv", "deliver --ref L-1 --from 1/0 --to 2/0 --currency USD --amount 1.50 --common-ref DEAL --agent 3" + bonds + "5"} {
			if _, err := runLine(t.Context(), line+" --key 1.key --agent-url "+agent.URL); cli.StatusOf(err) != cli.Undecided {
				t.Errorf("%s: the status is %d: %v", line, cli.StatusOf(err), err)
			}
		}
		agent.Close()
	}
}
