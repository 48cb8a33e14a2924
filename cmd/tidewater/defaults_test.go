package main

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestAFileWhoseRefsWereRespeltIsNotPaidAgain(t *testing.T) {
	_, expect := openDesk(t)
	submit := func(refs, quantity, printed, failure string) {
		t.Helper()
		file := "ref,kind,from_member,from_account,to_member,to_account,currency,amount\n"
		for ref := range strings.FieldsSeq(refs) {
			file += ref + ",FUND,,,1,0,USD," + quantity + "\n"
		}
		clitest.WriteText(t, ".", "day.csv", file)
		expect("submit day.csv --key 2.key", printed, failure)
	}
	for range 2 {
		submit("0042 7.10 1E3 9 05 5 20270109000000001", "1", "7 settled", "")
	}
	for _, ref := range []string{"42", "042", "7.1", "1000", "0009"} {
		submit("NEW "+ref, "1", "", "line 3 has the ref "+ref)
	}
	expect("positions --key 1.key", "USD 7.00", "")
	submit("5 43 20270109000000002", "1", "3 settled", "")
	submit("42", "2", "1 settled", "")
}

func TestARefThatLostItsLastDigitsIsNotPaidAgain(t *testing.T) {
	_, expect := openDesk(t)
	const header, terms = "ref,kind,from_member,from_account,to_member,to_account,currency,amount\n", ",FUND,,,1,0,USD,1\n"
	clitest.WriteText(t, ".", "day.csv", header+"20270109000000001"+terms)
	expect("submit day.csv --key 2.key", "", "")
	clitest.WriteText(t, ".", "day.csv", header+"20270109000000000"+terms)
	expect("submit day.csv --key 2.key", "", "line 2 has the ref")
}

const fundingHeader = "ref,kind,to_member,to_account,currency,amount\n"

func TestARefThatBecameADateIsNotPaidAgainThoughItsAccountWasRespeltToo(t *testing.T) {
	_, expect := openDesk(t)
	for _, account := range []string{"007", "7"} {
		expect("open --key 2.key --ref O-"+account+" --account 2/"+account, "outcome settled", "")
	}
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"3-1,FUND,2,007,USD,1\n")
	expect("submit day.csv --key 2.key", "1 settled", "")
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"1-Mar,FUND,2,7,USD,1\n")
	expect("submit day.csv --key 2.key", "", "you have sent the same as 3-1")
	expect("submit day.csv --key 2.key --exact-refs", "1 settled", "")
}

func TestARefWhoseFirstSpellingIsOutOfReachIsNotPaidAgain(t *testing.T) {
	expect := openPruningDesk(t, "fund --key 2.key --ref 0042 --to 2/0 --currency USD --amount 1")
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"42,FUND,2,0,USD,1\n")
	expect("submit day.csv --key 2.key", "", "can't be ruled out")
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"43,FUND,2,0,USD,1\n")
	expect("submit day.csv --key 2.key --exact-refs", "1 settled", "")
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"T-44,FUND,2,0,USD,1\n")
	expect("submit day.csv --key 2.key", "1 settled", "")
}

func TestARespeltRefOfASecondKeyIsNotPaidAgain(t *testing.T) {
	_, expect := openDesk(t)
	clitest.WriteText(t, ".", "day.csv", "sender,"+fundingHeader+"2,0042,FUND,2,0,USD,1\n")
	expect("submit day.csv --key 1.key --key 2.key", "1 settled", "")
	clitest.WriteText(t, ".", "day.csv", "sender,"+fundingHeader+"2,42,FUND,2,0,USD,1\n")
	expect("submit day.csv --key 1.key --key 2.key", "", "you have sent the same as 0042")
}

func TestARespeltRefIsNotSentWhileItsFirstSpellingIsUndecided(t *testing.T) {
	_, expect := openDesk(t)
	expect("user add --key 2.key --name rita --role read --public-key "+expect("keygen user --plain --member 2 --out rita.key", "", ""), "settled", "")
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"0042,FUND,2,0,USD,1\n")
	expect("submit day.csv --key rita.key", "1 unknown", "are undecided") // Relays turn it away, which proves nothing.
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"42,FUND,2,0,USD,1\n")
	expect("submit day.csv --key 2.key", "", "you have sent the same as 0042")
}

func TestAnOldHistoryRulesOutNoRespelling(t *testing.T) {
	chain := apitest.Start(t, 2, func(file *genesis.File) { file.Time = uint64(time.Now().Add(-2 * time.Hour).UnixMilli()) })
	chain.SetLag(time.Hour)
	expect := openDeskOn(t, chain)
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"42,FUND,2,0,USD,1\n")
	expect("submit day.csv --key 2.key", "", "the nodes can't rule out")
}

func TestASettledFileWithNumericRefsGetsItsReceiptsInAStall(t *testing.T) {
	if openbug.Fails(t, 728, "the nodes can't rule out") {
		return
	}
	chain := apitest.Start(t, 2)
	stall, expect := chain.Run(50*time.Millisecond), deskFor(t, chain)
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"42,FUND,2,0,USD,1\n")
	expect("submit day.csv --key 2.key --exact-refs", "1 settled", "")
	stall()
	time.Sleep(2 * chain.Genesis.Parameters.BlockInterval.Duration())
	expect("submit day.csv --key 2.key", "1 settled", "")
}

func TestARefThatWasRespeltInARareWayIsNotPaidAgain(t *testing.T) {
	if openbug.Fails(t, 715, "got <nil>, want") {
		return
	}
	_, expect := openDesk(t)
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"001-002,FUND,2,0,USD,1\n")
	expect("submit day.csv --key 2.key", "1 settled", "")
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"2-Jan,FUND,2,0,USD,1\n")
	expect("submit day.csv --key 2.key", "", "you have sent the same")
}

func TestADeskWithAnObserverTakesNoReceiptFromARelay(t *testing.T) {
	chain, expect := openDesk(t)
	absent := strings.Repeat("ab", 32) + "@" + chain.Nodes[1].Address
	for _, nodes := range []string{"--addresses addresses.csv --own-node ", "--node " + chain.Nodes[0].Address + " --node "} {
		line := "transfer --ref A " + fiveOfTheBond + " " + nodes + absent
		expect(line+" --also-relays", "outcome settled", "")
		expect(line+" --timeout 1s", "", "nothing was sent")
	}
}

func TestReplaceKeyGoesOnWithoutTheObserverWhosePermitItHasEnded(t *testing.T) {
	chain, expect := openDesk(t)
	const replace = "replace-key --key 2.key --new-key new.key --ref K"
	expect("keygen member --plain --member 2 --version 1 --out new.key", "", "")
	expect(replace, "outcome settled", "")
	expect(replace+" --operator-only --addresses addresses.csv --own-node "+strings.Repeat("ab", 32)+"@"+chain.Nodes[1].Address, "", "")
}

func TestTwoOperatorsGetNoDefaultThreshold(t *testing.T) {
	t.Parallel()
	dir, key := withFoundersFiles(t)
	other := clitest.Self.Succeed(t, dir, "keygen member --plain --member 2 --out other.key")
	clitest.WriteText(t, dir, "members.csv", "member,name,public_key,roles\n1,A,"+key+",operator\n2,B,"+other+",operator\n")
	clitest.Self.Fail(t, dir, foundFromFiles, "one lost key")
	clitest.Self.Succeed(t, dir, foundFromFiles+" --operator-threshold 1")
}
