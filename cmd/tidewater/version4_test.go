package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/format1/recording"
	"github.com/tidewater-clearing/tidewater/internal/release"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// If this fails, mend the code: never change the recording.
func TestTheRecordedNetworkOfVersion4UpgradesUnderLoadAndGoesOn(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	m := migrated{t, recording.UnpackVersion4(t)}
	devnet := filepath.Join(m.dir, "devnet")
	// The released build is not at hand to run the network meanwhile, so this one is approved as in a stall.
	clitest.Self.Succeed(t, devnet, fmt.Sprintf("build approve --urgent --after 0 --key members/1.key --draft build.draft %[1]s --keep %[1]s", must.Get(release.Build())))
	for _, home := range []string{"machines/first", "machines/standby", "validators/1", "validators/2", "validators/3"} {
		clitest.Self.Succeed(t, devnet, "build admit build.draft --home "+home)
	}
	nodes := m.startRecorded(44)
	clitest.Self.Succeed(t, devnet, "cosign build.draft --key members/1.key --submit --timeout 3m")
	clitest.Self.Succeed(t, devnet, "governance --wait --timeout 3m")
	if status := clitest.Self.Succeed(t, devnet, "status"); !strings.Contains(status, "upgrade --version 5") {
		t.Errorf("the status doesn't ask for the upgrade:\n%s", status)
	}
	stopLoad := m.keepPaying()
	clitest.Self.Succeed(t, devnet, "upgrade --ref G-5 --version 5 --timeout 3m --key members/1.key")
	clitest.Self.Succeed(t, devnet, "governance --wait --timeout 3m")
	if status := clitest.Self.Succeed(t, devnet, "status"); strings.Contains(status, "upgrade --version") {
		t.Errorf("the upgrade has not been made:\n%s", status)
	}
	m.expect("2", "status high-1500 --wait", settledReceipt)
	m.checkWhatWasOpenInVersion3()
	m.checkTheRecordedDefault()
	m.checkTheRecordedLocks()
	m.checkTheRecordedService()
	cents := stopLoad()
	if want := fmt.Sprintf("%d.%02d", 10_000_000+cents/100, cents%100); !strings.Contains(m.as("4", "positions"), want) {
		t.Errorf("member 4 should have USD %s beside its coupon:\n%s", want, m.as("4", "positions"))
	}
	m.checkRecordedBooks("2027-01-10", "served")
	m.checkGatewayStandbyAndBucket(nodes)
}

func (m migrated) checkTheRecordedDefault() {
	for _, ref := range []string{"defaulters-repo", "defaulters-trade"} {
		m.expect("11", "status "+ref, map[string]string{"outcome": "closed out"})
	}
	if frozen := m.as("90", "frozen"); !strings.Contains(frozen, "11,HOUSE") {
		m.Errorf("the freeze has gone:\n%s", frozen)
	}
}

// The agent had sent one payment, and had not seen the lock of another.
func (m migrated) checkTheRecordedLocks() {
	m.expect("2", "status lock-settled-deliver", m.oldAnswer("lock-settled"))
	m.expect("2", "status lock-returned-deliver", m.oldAnswer("lock-returned"))
	m.expect("2", "status lock-dated-deliver", map[string]string{"step": "awaiting date"})
	m.expect("2", "status lock-unmatched-deliver", map[string]string{"step": "unmatched"})
	startProcess(m.T, m.dir+"/devnet", "agent.log", "agent ../agent --key members/30.key --accounts ../banks.csv --folders ../bank --listen 127.0.0.1:0")
	sent := func() []string { return must.Get(filepath.Glob(m.dir + "/bank/outbox/[^.]*.xml")) }
	waitFor(m.T, func() bool { return len(sent()) > 0 }, func() string { return string(must.Get(os.ReadFile(m.dir + "/devnet/agent.log"))) })
	for ref, payment := range map[string]string{"lock-locked": sent()[0], "lock-being-paid": m.dir + "/payments/lock-being-paid.xml"} {
		text := string(must.Get(os.ReadFile(payment)))
		if !strings.Contains(text, ">"+ref+"<") {
			m.Fatalf("this is not the payment of %s:\n%s", ref, text)
		}
		clitest.WriteText(m.T, m.dir, "bank/inbox/answer", `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
			<GrpHdr><MsgId>`+ref+`</MsgId><CreDtTm>2027-01-10T14:00:00Z</CreDtTm></GrpHdr>
			<TxInfAndSts><OrgnlUETR>`+regexp.MustCompile(`<UETR>(.*)</UETR>`).FindStringSubmatch(text)[1]+`</OrgnlUETR><TxSts>ACSC</TxSts></TxInfAndSts>
			</FIToFIPmtStsRpt></Document>`)
		must.Succeed(m.T, os.Rename(m.dir+"/bank/inbox/answer", m.dir+"/bank/inbox/"+ref+".xml"))
		m.expect("2", "status "+ref+"-deliver --wait", settledReceipt)
	}
	if len(sent()) != 1 {
		m.Errorf("the agent has sent %q, where one payment was due", sent())
	}
}

func (m migrated) checkTheRecordedService() {
	kept := func(name string) string { return string(must.Get(os.ReadFile(m.dir + "/serve/" + name))) }
	must.Succeed(m.T, os.Rename(m.dir+"/serve/credential", m.dir+"/devnet/secret"))
	c := startService(m.T, m.dir+"/devnet", "--key members/2.key --timeout 3m")
	c.expect("/v1/instructions", kept("request.json"), http.StatusOK, `"ref":"served","outcome":"settled","height":503`)
	cursors := regexp.MustCompile(`"cursor":"([^"]+)"`).FindAllStringSubmatch(kept("events.jsonl"), -1)
	if later := c.expect("/v1/events?since="+cursors[len(cursors)-1][1], "", http.StatusOK, `"ref":"last"`); strings.Contains(later, `"ref":"served"`) {
		m.Error("the old cursor gives an event again")
	}
}
