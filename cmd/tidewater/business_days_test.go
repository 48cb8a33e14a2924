package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

func TestNoDateIsCountedByANodeThatHasMissedAHoliday(t *testing.T) {
	testkit.Slow(t)
	chain, expect := openDesk(t, withTrueInterval)
	today := chain.Genesis.Calendar().DateAt(time.Now().UnixMilli())
	expect("transfer --ref A "+fiveOfTheBond, "settled", "")
	chain.Nodes[1].Fail(apitest.CutOff)
	expect(fmt.Sprint("add-holiday --key 0.key --key 1.key --ref H --date ", chain.Genesis.Calendar().AddBusinessDays(today, 2)), "settled", "")

	cutOff := " --timeout 2s --node " + chain.Nodes[1].Address
	sign := fmt.Sprintf("transfer --ref B --trade-date %v --settlement-date T+3 --sign-only %s", today, fiveOfTheBond)
	expect(sign+cutOff, "", "nothing was signed: to count T+N")
	expect(sign+" --node "+chain.Nodes[0].Address, "instructions", "")
	clitest.WriteText(t, ".", "day.csv", fmt.Sprintf("ref,kind,from_member,from_account,to_member,to_account,isin,quantity,trade_date,settlement_date\n"+
		"T-1,FOP,1,1,2,1,%s,5,%v,T+3\n", apitest.Bond, today))
	expect("submit day.csv --key 1.key"+cutOff, "", "nothing was sent: to count T+N")
}
