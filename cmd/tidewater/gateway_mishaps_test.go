package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func (c *custodian) command(line string) string {
	c.Helper()
	return clitest.Self.Succeed(c.T, c.dir, fmt.Sprintf("%s --genesis devnet/genesis.json --key devnet/members/%d.key", line, c.member))
}

func (c *custodian) payMany(series string, count int) {
	c.Helper()
	lines := []byte("ref,kind,from_member,from_account,to_member,to_account,currency,amount\n")
	for i := range count {
		lines = fmt.Appendf(lines, "%s-%d,PAY,%d,1,3,1,USD,1.00\n", series, i+1, c.member)
	}
	must.Do(os.WriteFile(c.dir+"/payments.csv", lines, 0o600))
	if output := c.command("submit payments.csv"); !strings.Contains(output, fmt.Sprint(count, " settled, 0 open")) {
		c.Fatal(output)
	}
}

func TestOnABusyNetworkARepeatHasSettledANewPaymentSettlesAndAHoldHolds(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	alder, birch := openCustodians(t, "--keep-blocks 100000 --parameter refs_kept=32")
	alder.instruct("DELI", "SALE-1", 5)
	alder.expect("sese.024", "SALE-1", "CMIS")
	alder.payMany("A", 2100) // So that the ledger forgets some of the gateway's own member's refs too.
	birch.payMany("P", 5000)
	before := birch.command("positions")
	birch.payMany("P", 5000)
	dollars := regexp.MustCompile(`USD.*`)
	if after := birch.command("positions"); dollars.FindString(after) != dollars.FindAllString(before, 1)[0] {
		t.Errorf("the repeat has changed\n%s\nto\n%s", before, after)
	}
	birch.command("pay --ref NEW --from 2/1 --to 1/1 --currency USD --amount 1")

	alder.instruct("DELI", "A-0001", 6)
	alder.send(holdRequest)
	alder.expect("sese.031", "Cmpltd")
	alder.expect("sese.024", "A-0001", "CMIS")
	birch.instruct("RECE", "PURCHASE-1", 5)
	birch.expect("sese.024", "PURCHASE-1", "Mtchd", "PRCY")
	alder.send(holdRequest, "true<", "false<", "<Document", "<AppHdr><BizMsgIdr>R</BizMsgIdr></AppHdr>$0")
	alder.expect("sese.025", "SALE-1")
}

func TestAGatewayReplaysWhatItMissedAndIsUnhealthyOnceItsKeyIsReplaced(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	today := time.Now().UTC().Format(time.DateOnly)
	alder, birch := openCustodians(t)
	alder.instruct("DELI", "SALE-1", 5)
	alder.expect("sese.024", "SALE-1", "CMIS")
	must.Do(alder.gateway.Process.Kill())
	alder.gateway.Wait()
	must.Do(os.RemoveAll(alder.dir + "/alder/state"))
	birch.instruct("RECE", "PURCHASE-1", 5)
	birch.expect("sese.025", "PURCHASE-1")
	alder.flags = "--replay-from " + today
	alder.start()
	alder.expect("sese.025", ">SALE-1</AcctOwnrTxId><AcctSvcrTxId>")

	alder.awaitPage("/health", "200 OK healthy")
	clitest.Self.Succeed(t, alder.dir, "keygen member --plain --member 1 --version 1 --out new.key")
	alder.command("replace-key --keep-waiting --new-key new.key --ref K-1")
	alder.awaitPage("/health", "503 .* unhealthy: .*key")
	alder.awaitPage("/metrics", "\ntidewater_gateway_healthy 0\n")
}

func (c *custodian) awaitPage(path, pattern string) {
	c.Helper()
	address := regexp.MustCompile(`(?s).* admin=(\S+)`).FindSubmatch(must.Get(os.ReadFile(c.dir + "/" + c.name + ".log")))[1]
	var page string
	waitFor(c.T, func() bool {
		response := must.Get(http.Get("http://" + string(address) + path))
		defer response.Body.Close()
		page = response.Status + " " + string(must.Get(io.ReadAll(response.Body)))
		return regexp.MustCompile(pattern).MatchString(page)
	}, func() string { return page })
}
