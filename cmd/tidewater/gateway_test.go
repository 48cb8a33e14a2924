package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const holdRequest, cancelRequest = "hold.sese.030.xml", "cancel.sese.020.xml"

// patience only keeps a broken test from hanging.
const patience = 3 * time.Minute

var recentMonday = time.Now().UTC().AddDate(0, 0, -2).Truncate(7 * 24 * time.Hour).Format(time.DateOnly)

// A custodian is a back office, which knows the network only through its gateway's directories.
type custodian struct {
	*testing.T
	dir, name string
	member    int
	gateway   *exec.Cmd
	sent      int
	// flags are further ones for the gateway.
	flags string
	// opening is its holding of the bond at the start.
	opening int
	// seen are the replies that the test has already waited for.
	seen map[string]bool
}

func startProcess(t *testing.T, dir, log, line string, variables ...string) *exec.Cmd {
	process := clitest.Self.Command(t, dir, strings.Fields(line)...)
	output := must.Get(os.OpenFile(filepath.Join(dir, log), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer output.Close()
	process.Stdout, process.Stderr, process.Env = output, output, append(os.Environ(), variables...)
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
	must.Do(process.Start())
	t.Cleanup(func() { process.Wait() })
	return process
}

func waitFor(t *testing.T, done func() bool, complaint func() string) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatal(complaint())
		}
	}
}

func startDevnetForCustodians(t *testing.T, flags ...string) (dir string) {
	dir = t.TempDir()
	startProcess(t, dir, "devnet.log", "devnet --validators 4 --block-interval 500ms --round-trips 0s --parameter checkpoint_interval=8 "+strings.Join(flags, " "))
	status := func() bool {
		output, _ := clitest.Self.Command(t, dir, "status", "--genesis", "devnet/genesis.json").Output()
		return bytes.Contains(output, []byte("healthy"))
	}
	waitFor(t, status, func() string { return string(must.Get(os.ReadFile(dir + "/devnet.log"))) })
	return dir
}

// openCustodians starts a devnet, and the gateways of its members 1 and 2.
func openCustodians(t *testing.T, flags ...string) (first, second *custodian) {
	dir := startDevnetForCustodians(t, flags...)
	return openCustodian(t, dir, "alder", 1, ""), openCustodian(t, dir, "birch", 2, "")
}

func openCustodian(t *testing.T, dir, name string, member int, flags string) *custodian {
	c := &custodian{T: t, dir: dir, name: name, member: member, flags: flags, seen: map[string]bool{}}
	must.Do(os.MkdirAll(filepath.Join(dir, name, "inbox"), 0o700))
	c.start()
	return c
}

func (c *custodian) start() {
	c.gateway = startProcess(c.T, c.dir, c.name+".log", fmt.Sprintf("iso20022 gateway %s --genesis devnet/genesis.json --key devnet/members/%d.key --admin 127.0.0.1:0 %s", c.name, c.member, c.flags))
}

func (c *custodian) killAndRestart() {
	must.Do(c.gateway.Process.Kill())
	c.gateway.Wait()
	c.start()
}

func (c *custodian) send(example string, changes ...string) {
	c.sent++
	path := filepath.Join(c.dir, c.name, "inbox", fmt.Sprintf("%04d", c.sent))
	must.Do(os.WriteFile(path, messagetest.Example(c, example, changes...), 0o600))
	must.Do(os.Rename(path, path+".xml"))
}

// instruct sends one side of a trade with the other custodian, which has been due for some time.
func (c *custodian) instruct(movement, ref string, quantity int, changes ...string) {
	example, own, other := "deliver.sese.023.xml", fmt.Sprint("M00", c.member), 3-c.member
	parties := []string{"M001", "OWN", "M002", fmt.Sprint("M00", other), "OWN", own}
	if movement == "RECE" {
		example, parties = "receive.sese.023.xml", []string{"<Id>1</Id><Issr>", fmt.Sprintf("<Id>%d</Id><Issr>", other)}
	}
	terms := []string{"SALE-1|PURCHASE-1", ref, "<FaceAmt>[0-9.]*", fmt.Sprint("<FaceAmt>", quantity), "<Dt>2026-12-3[01]", "<Dt>" + recentMonday}
	c.send(example, slices.Concat(parties, terms, changes)...)
}

func (c *custodian) outbox(kind string) (paths []string, replies [][]byte) {
	paths = must.Get(filepath.Glob(filepath.Join(c.dir, c.name, "outbox", "*."+kind+"*.xml")))
	for _, path := range paths {
		replies = append(replies, must.Get(os.ReadFile(path)))
	}
	return paths, replies
}

// expect waits for a reply of some kind that has all the patterns, and that was not waited for before.
func (c *custodian) expect(kind string, patterns ...string) (found []byte) {
	c.Helper()
	waitFor(c.T, func() bool {
		paths, replies := c.outbox(kind)
		for i, reply := range replies {
			if !c.seen[paths[i]] && messagetest.Lacks(reply, patterns...) == "" {
				c.seen[paths[i]], found = true, reply
				return true
			}
		}
		return false
	}, func() string {
		_, replies := c.outbox(kind)
		return fmt.Sprintf("%s has no %s with %q among\n%s\n%s", c.name, kind, patterns, replies, must.Get(os.ReadFile(filepath.Join(c.dir, c.name+".log"))))
	})
	return found
}

func numberAfter(element string, message []byte) int {
	return must.Get(strconv.Atoi(string(regexp.MustCompile(`(?s)<` + element + `>.*?<FaceAmt>(\d+)<`).FindSubmatch(message)[1])))
}

func (c *custodian) askForHoldings() { c.send("query.semt.021.xml") }
func (c *custodian) holdings() int   { return numberAfter("AggtBal", c.expect("semt.002", "ADHO")) }

// reconcile books each confirmation, as a back office would, and compares the result with the depository's statement.
func (c *custodian) reconcile(confirmations, want int) {
	c.Helper()
	closing, booked := c.holdings(), c.opening
	_, replies := c.outbox("sese.025")
	for _, reply := range replies {
		if bytes.Contains(reply, []byte(">DELI<")) {
			booked -= numberAfter("SttldQty", reply)
		} else {
			booked += numberAfter("SttldQty", reply)
		}
	}
	if len(replies) != confirmations || booked != closing || closing != want {
		c.Errorf("%s has booked %d from %d confirmations, its statement says %d, and it should have %d", c.name, booked, len(replies), closing, want)
	}
}

func TestADayBetweenTwoCustodiansInISO20022Alone(t *testing.T) {
	t.Parallel()
	alder, birch := openCustodians(t)
	alder.askForHoldings()
	birch.askForHoldings()
	alder.opening, birch.opening = alder.holdings(), birch.holdings()

	// Alder sells 100 more than it has. Birch learns of it, Alder puts it on hold, and Birch matches it.
	sold := alder.opening + 100
	alder.instruct("DELI", "SALE-1", sold)
	alder.expect("sese.024", "SALE-1", "AckdAccptd", "CMIS")
	birch.expect("sese.028", "DELI", "M001ZZ22XXX", "<PrcgId>SALE-1", fmt.Sprint(">", sold, "<"))
	alder.send(holdRequest)
	alder.expect("sese.031", "SALE-1", "Cmpltd")
	birch.instruct("RECE", "PURCHASE-1", sold)
	alder.expect("sese.024", "SALE-1", "Mtchd", "PREA")
	birch.expect("sese.024", "PURCHASE-1", "Mtchd", "PRCY")

	// Released, it waits for the bonds, until Alder borrows them free of payment.
	alder.send(holdRequest, "true<", "false<")
	alder.killAndRestart()
	alder.expect("sese.024", "SALE-1", "LACK")
	birch.expect("sese.024", "PURCHASE-1", "CLAC")
	birch.instruct("DELI", "LOAN-OUT", 150, "APMT", "FREE", "TRAD<", "SECL<")
	alder.instruct("RECE", "LOAN-IN", 150, "APMT", "FREE", "TRAD<", "SECB<")
	alder.expect("sese.025", "LOAN-IN", "SECB")
	alder.expect("sese.025", "SALE-1", "DEAL-77", "<Rate>99.5<", `<SttldAmt><Amt Ccy="USD">501.25</Amt><CdtDbtInd>CRDT`)
	birch.expect("sese.025", "PURCHASE-1", "sese.025.002", `501.25</Amt><CdtDbtInd>DBIT`)

	// A second trade is matched and short, and takes both to cancel.
	alder.instruct("DELI", "SALE-2", 900)
	birch.instruct("RECE", "PURCHASE-2", 900)
	alder.expect("sese.024", "SALE-2", "LACK")
	alder.send(cancelRequest, "SALE-1", "SALE-2")
	alder.expect("sese.027", "SALE-2", "PdgCxl")
	birch.expect("sese.024", "PURCHASE-2", "CxlReqd")
	birch.send(cancelRequest, "SALE-1", "PURCHASE-2", "DELI", "RECE")
	for c, ref := range map[*custodian]string{alder: "SALE-2", birch: "PURCHASE-2"} {
		c.expect("sese.027", ref, "<Canc>")
		c.expect("sese.024", ref, "CANI")
		c.askForHoldings()
	}
	alder.reconcile(2, 50)
	birch.reconcile(2, birch.opening-150+sold)
	deliverWhileBeingKilled(alder, birch, birch.opening-150+sold)
}

func TestACorrectedTradeSettlesOnceAndOnlyForItsOwnClient(t *testing.T) {
	t.Parallel()
	alder, birch := openCustodians(t)
	alder.askForHoldings()
	alder.opening = alder.holdings()
	alder.instruct("DELI", "SALE-0", 5, "<Id>1</Id>", "<Id>NOPE</Id>")
	alder.expect("sese.024", ">SALE-0<", "Rjctd", "SAFE")
	alder.instruct("DELI", "SALE-1", 5)
	alder.expect("sese.024", ">SALE-1<", "AckdAccptd", "CMIS")
	birch.expect("sese.028", "<CmonId>DEAL-77<", "FUNDZZ22XXX")

	forClient := func(bic string) []string {
		return []string{"</DlvrgSttlmPties>", "$0<RcvgSttlmPties><Pty2><Id><AnyBIC>" + bic + "</AnyBIC></Id></Pty2></RcvgSttlmPties>"}
	}
	birch.instruct("RECE", "OTHER-CLIENT", 5, forClient("ELSEZZ22")...)
	birch.expect("sese.024", "OTHER-CLIENT", "ICUS", "SALE-1")
	birch.instruct("RECE", "OTHER-DEAL", 5, "</Pmt>", "$0<CmonId>DEAL-78</CmonId>")
	birch.expect("sese.024", "OTHER-DEAL", "IIND", "SALE-1")
	alder.killAndRestart()
	birch.instruct("RECE", "PURCHASE-1", 5, forClient("FUNDZZ22")...)
	birch.expect("sese.025", "PURCHASE-1")
	alder.expect("sese.025", ">SALE-1<")
	alder.instruct("DELI", "SALE-1", 5)
	alder.expect("sese.024", ">SALE-1<", "REFE")
	alder.askForHoldings()
	alder.reconcile(1, alder.opening-5)
}

// deliverWhileBeingKilled has Alder make deliveries that need no other side, so that a second instruction
// for one message would show. Both gateways are killed again and again meanwhile.
func deliverWhileBeingKilled(alder, birch *custodian, birchHas int) {
	const rounds, each = 8, 4
	for round := range rounds {
		for i := range each {
			alder.instruct("DELI", fmt.Sprint("GIFT-", round*each+i), 1, "APMT", "FREE", "</SctiesTxTp>", "$0<SttlmTxCond><Cd>DLWM</Cd></SttlmTxCond>")
		}
		// The kill comes as the gateway takes these, reads them, or sends them and waits.
		last := filepath.Join(alder.dir, alder.name, []string{"*", "read"}[round%2], fmt.Sprintf("*.%04d.xml", alder.sent))
		taken := func() bool { return len(must.Get(filepath.Glob(last))) > 0 }
		waitFor(alder.T, taken, func() string { return "the gateway takes nothing" })
		time.Sleep(time.Duration(round/2) * 120 * time.Millisecond)
		alder.killAndRestart()
		birch.killAndRestart()
	}
	for gift := range rounds * each {
		alder.expect("sese.025", fmt.Sprintf(">GIFT-%d<", gift))
	}
	alder.send("query.semt.021.xml", ">semt.002.001.12", ">semt.017.001.14")
	alder.askForHoldings()
	birch.askForHoldings()
	alder.reconcile(2+rounds*each, 50-rounds*each)
	birch.reconcile(2+rounds*each, birchHas+rounds*each)
	alder.expect("semt.017", "ADHO")

	_, alders := alder.outbox("")
	_, birchs := birch.outbox("")
	messagetest.Validate(alder.T, append(alders, birchs...)...)
	proofs := must.Get(filepath.Glob(filepath.Join(alder.dir, "alder/receipts/*.json")))
	clitest.Self.Succeed(alder.T, alder.dir, "verify --genesis devnet/genesis.json "+strings.Join(proofs, " "))
}
