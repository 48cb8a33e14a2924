package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
)

const fundingHeader = "ref,kind,to_member,to_account,currency,amount\n"

func TestAFileWhoseRefsWereRespeltIsNotPaidAgain(t *testing.T) {
	_, expect := openDesk(t)
	pairs := [][2]string{{"0042", "42"}, {"001-002", "2-Jan"}, {"5.", "5"}, {"MAR-45", "Mar-45"}, {"true", "TRUE"}}
	for _, pair := range pairs {
		clitest.WriteText(t, ".", "day.csv", fundingHeader+pair[0]+",FUND,1,0,USD,1\n")
		expect("submit day.csv --key 2.key --exact-refs", "1 settled", "")
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		clitest.WriteText(t, ".", "day.csv", fundingHeader+"NEW,FUND,1,0,USD,100\n"+pair[1]+",FUND,1,0,USD,1\n")
		expect("submit day.csv --key 2.key", "", fmt.Sprintf("line 3: ref: %q", pair[1]))
	}
	expect("positions --key 1.key", fmt.Sprintf("USD %d.00", len(pairs)), "")
}

// No node runs, so the refusal can't depend on one.
func TestEveryColumnWithARefIsCheckedAsTheFileIsRead(t *testing.T) {
	expect := deskFor(t, apitest.Start(t, 2))
	const trade = "kind,from_member,from_account,to_member,to_account,isin,quantity,wait,ref,%s\nDELIVER_FREE,1,0,2,7," + apitest.Bond + ",5,true,T-1,42\n"
	for _, c := range [][2]string{
		{"ref", "kind,%s\nVOID,42\n"}, {"target", "kind,ref,%s\nCANCEL,C-1,42\n"}, {"with", trade}, {"after", trade}, {"common_ref", trade},
	} {
		clitest.WriteText(t, ".", "day.csv", fmt.Sprintf(c[1], c[0]))
		expect("submit day.csv --key 1.key --node 127.0.0.1:1", "", "line 2: "+c[0]+`: "42" doesn't begin with a letter`)
		expect("submit day.csv --key 1.key --dry-run", "", "Don't change these refs")
		expect("submit day.csv --key 1.key --dry-run --exact-refs", "1 lines", "")
	}
}

func TestTheAdviceOnRefsSurvivesALongFile(t *testing.T) {
	expect := deskFor(t, apitest.Start(t, 2))
	var file strings.Builder
	for ref := range 500 {
		fmt.Fprintf(&file, "%d,FUND,1,0,USD,1\n", ref)
	}
	clitest.WriteText(t, ".", "day.csv", fundingHeader+file.String())
	expect("submit day.csv --key 2.key", "", "and 490 more\nDon't change these refs")
}

func TestASettledFileWithNumericRefsGetsItsReceiptsInAStall(t *testing.T) {
	chain := apitest.Start(t, 2)
	stall, expect := chain.Run(50*time.Millisecond), deskFor(t, chain)
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"42,FUND,2,0,USD,1\n")
	expect("submit day.csv --key 2.key --exact-refs", "1 settled", "")
	stall()
	time.Sleep(2 * chain.Genesis.Parameters.BlockInterval.Duration())
	expect("submit day.csv --key 2.key --exact-refs", "1 settled", "")
}
