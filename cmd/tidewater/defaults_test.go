package main

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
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
	if openbug.Fails(t, 647, "got <nil>, want") {
		return
	}
	_, expect := openDesk(t)
	const header, terms = "ref,kind,from_member,from_account,to_member,to_account,currency,amount\n", ",FUND,,,1,0,USD,1\n"
	clitest.WriteText(t, ".", "day.csv", header+"20270109000000001"+terms)
	expect("submit day.csv --key 2.key", "", "")
	clitest.WriteText(t, ".", "day.csv", header+"20270109000000000"+terms)
	expect("submit day.csv --key 2.key", "", "line 2 has the ref")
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

func TestTwoOperatorsGetNoDefaultThreshold(t *testing.T) {
	t.Parallel()
	dir, key := withFoundersFiles(t)
	other := clitest.Self.Succeed(t, dir, "keygen member --plain --member 2 --out other.key")
	clitest.WriteText(t, dir, "members.csv", "member,name,public_key,roles\n1,A,"+key+",operator\n2,B,"+other+",operator\n")
	clitest.Self.Fail(t, dir, foundFromFiles, "one lost key")
	clitest.Self.Succeed(t, dir, foundFromFiles+" --operator-threshold 1")
}
