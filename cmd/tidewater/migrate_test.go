package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/format1/recording"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A migrated is the recording of format 1, once it has been migrated and started.
type migrated struct {
	*testing.T
	dir string
}

// as runs a desk's command, whatever its outcome.
func (m migrated) as(key, line string) string {
	output, _ := clitest.Self.Command(m.T, m.dir+"/devnet", strings.Fields(line+" --timeout 3m --key members/"+key+".key")...).Output()
	return string(output)
}

// expect returns the fields of a command's receipt, which must have some values.
func (m migrated) expect(key, line string, want map[string]string) map[string]string {
	m.Helper()
	output := m.as(key, line+" --json")
	got := fieldsOfProof([]byte(output))
	for name, value := range want {
		if got[name] != value {
			m.Errorf("%s: %s is not %q in %s", line, name, value, output)
		}
	}
	return got
}

func fieldsOfProof(data []byte) (fields map[string]string) {
	_ = json.Unmarshal(data, &fields) // It goes on past a value that is no string.
	return fields
}

// oldAnswer returns what a receipt in the recording says of its outcome.
func (m migrated) oldAnswer(name string) map[string]string {
	old := fieldsOfProof(must.Get(os.ReadFile(fmt.Sprintf("%s/proofs/%s.json", m.dir, name))))
	return map[string]string{"outcome": old["outcome"], "step": old["step"], "height": old["height"], "block_time": old["block_time"]}
}

var settledReceipt = map[string]string{"outcome": "settled"}

// This holds the promises of docs/compatibility.md. If it fails, mend the code: never change the recording.
func TestTheRecordedDevnetAndGatewayAreMigratedAndGoOn(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	m := migrated{t, recording.Unpack(t)}
	for _, line := range []string{"devnet --validators 4", "positions --genesis devnet/genesis.json --key devnet/members/2.key"} {
		clitest.Self.Fail(t, m.dir, line, "tidewater migrate")
	}
	m.verifyOldProofs("devnet/genesis.json")
	m.migrateWhileBeingKilled("devnet")
	m.verifyOldProofs("devnet/before-migration/genesis.json")
	clitest.Self.Fail(t, m.dir, "verify --genesis devnet/genesis.json proofs/last.json", "before-migration")

	tell := startDevnet(t, m.dir+"/devnet", "--validators 4 --observers 1 --round-trips 0s")
	m.expect("4-1", "status soon-sale --wait", settledReceipt)
	m.checkOldRefs()
	m.checkOldStatements()
	m.checkOpenTrades()
	m.checkAuthorisations()
	m.checkGateway()

	tell("restart_empty_disk 1")
	waitFor(t, func() bool {
		return strings.Contains(clitest.Self.Succeed(t, m.dir+"/devnet", "governance --json"), `"collectors": 4`)
	}, func() string { return "the amendment that was waiting has not been made" })
	// The validator that lost its disk and the observer must both have got this far from the new genesis.
	height := m.expect("2", "pay --ref after --from 2/1 --to 3/1 --currency USD --amount 1", settledReceipt)["height"]
	for _, home := range []string{"validators/1", "observers/0"} {
		m.awaitHeight(must.Get(config.Load(filepath.Join(m.dir, "devnet", home))), must.Get(strconv.ParseUint(height, 10, 64)), home == "validators/1")
	}
}

func (m migrated) verifyOldProofs(genesis string) {
	proofs := strings.Join(must.Get(fs.Glob(os.DirFS(m.dir), "proofs/*")), " ")
	if status, output := exitOf(m.T, m.dir, "verify --quiet --genesis "+genesis+" "+proofs); status != cli.Unreliable || !strings.Contains(output, "66 verified\ntidewater: 33 of 66") { // Its first table retired.
		m.Error(output)
	}
}

// migrateWhileBeingKilled gives each run a little longer than the last, until one finishes.
func (m migrated) migrateWhileBeingKilled(dir string) {
	for life := 20 * time.Millisecond; ; life += life / 4 {
		var complaint bytes.Buffer
		command := clitest.Self.Command(m.T, m.dir, "migrate", dir)
		command.Stderr = &complaint
		must.Do(command.Start())
		time.AfterFunc(life, func() { command.Process.Kill() })
		if err := command.Wait(); err == nil {
			return
		} else if command.ProcessState.Exited() {
			m.Fatalf("%v: %s", err, &complaint)
		}
	}
}

func (m migrated) checkOldRefs() {
	const transfer, pay = "transfer --from 2/1 --to 3/1 --isin XS2027000012 ", "pay --from 2/1 --to 3/1 --currency USD "
	for proof, line := range map[string]string{
		"last":         transfer + "--ref last --quantity 11",
		"free":         transfer + "--ref free --quantity 7",
		"short":        transfer + "--ref short --quantity 99999",
		"reused":       pay + "--ref reused --amount 1.00",
		"reused@again": pay + "--ref reused --amount 2.00",
	} {
		m.expect("2", line, m.oldAnswer(proof))
	}
	m.expect("3", "pay --ref poor --from 3/1 --to 2/1 --currency EUR --amount 71.00", map[string]string{"outcome": "ref already used"})
	m.expect("2", transfer+"--ref free --quantity 8", map[string]string{"outcome": "ref already used"})
	m.expect("2", pay+"--ref expired --amount 3.00", settledReceipt)
}

// checkOldStatements compares the statement of the recording's day with the old one, as far as that went.
func (m migrated) checkOldStatements() {
	day := m.oldAnswer("last")["block_time"][:len(time.DateOnly)]
	columns := []string{"account", "asset", "quantity", "kind", "ref", "counterparty"}
	for _, key := range []string{"1", "2", "3", "4-1", "11-1", "12"} {
		old, now := string(must.Get(os.ReadFile(m.dir+"/books/statement-"+key+".csv"))), m.as(key, "statement --from "+day)
		for entry, columns := range map[string][]string{"opening": columns, "movement": append(columns, "height", "time")} {
			was, is := rowsOf(old, entry, columns...), rowsOf(now, entry, columns...)
			if len(is) < len(was) || !slices.Equal(was, is[:len(was)]) {
				m.Errorf("member %s's statement was\n%s\nand is\n%s", key, old, now)
			}
		}
	}
}

func (m migrated) checkOpenTrades() {
	const far = " --from 2/1 --to 3/1 --isin XS2027000012 --free --quantity 3 --settlement-date 2999-01-07 --no-wait"
	m.expect("3", "receive --ref unmatched-free"+far, m.oldAnswer("unmatched-free"))
	m.expect("2", "deliver --ref other-side"+far, map[string]string{"step": "awaiting date"})
	m.expect("2", "status held", m.oldAnswer("held"))
	m.expect("2", "release --ref RL-11 --target held", settledReceipt)
	m.expect("2", "cancel --target matched-late", settledReceipt)
	m.expect("3", "status dispute-late --wait", settledReceipt)
	m.expect("1", "cancel --target far-coupon", settledReceipt)
}

func (m migrated) checkAuthorisations() {
	m.expect("11-1", "pay --ref new --from 11/CUSTODY-1 --to 2/1 --currency USD --amount 1", settledReceipt)
	for line, key := range map[string]string{"dvp --sender 11": "2", "G-3 --sender 3": "2", "release": "11-1", "soon-sale": "4-1", "new": "11-1"} {
		m.expect(key, "authorisation "+line+" --out ../fetched.json", settledReceipt)
		clitest.Self.Succeed(m.T, m.dir, "verify --genesis devnet/genesis.json fetched.json")
		must.Do(os.RemoveAll(m.dir + "/fetched.json"))
	}
}

// checkGateway goes on with the recorded gateway. It had confirmed one trade, had one on hold, and had missed the settlement
// of a third. A fourth was in its inbox.
func (m migrated) checkGateway() {
	clitest.Self.Fail(m.T, m.dir, "iso20022 gateway gateway --genesis devnet/genesis.json --key devnet/members/1.key", "tidewater migrate")
	m.migrateWhileBeingKilled("gateway")
	c := &custodian{T: m.T, dir: m.dir, name: "gateway", member: 1, seen: map[string]bool{}}
	c.start()
	c.expect("sese.025.4", ">ISO-UNSEEN<", ">MSG-4<")
	c.expect("sese.024.5", ">ISO-WAITING<", "AckdAccptd")
	c.instruct("DELI", "ISO-SETTLED", 500)
	c.expect("sese.024", ">ISO-SETTLED<", "REFE", "'settled'")
	c.killAndRestart()
	c.send(holdRequest, "SALE-1", "ISO-OPEN", "true<", "false<")
	c.send(cancelRequest, "SALE-1", "ISO-OPEN")
	c.expect("sese.031", ">ISO-OPEN<", ">false<", "Cmpltd")
	c.expect("sese.024.2", ">ISO-OPEN<", ">MSG-2<", "CANI")
	c.send("query.semt.021.xml", ">semt.002.001.12", ">semt.017.001.14")
	c.expect("semt.017", ">ISO-SETTLED<", ">ISO-UNSEEN<")
	if paths, _ := c.outbox("sese.025.[14]"); len(paths) != 2 {
		m.Errorf("two trades have the confirmations %v", paths)
	}
	proof := must.Get(filepath.Glob(m.dir + "/gateway/receipts/*.sese.025.4.json"))[0]
	clitest.Self.Succeed(m.T, m.dir, "verify --genesis devnet/genesis.json "+proof)
}

// awaitHeight also waits for an archive that has lost the old history to say so, since no peer can give it that.
func (m migrated) awaitHeight(home config.Home, height uint64, isArchive bool) {
	file, address := must.Get(genesis.Load(home.Paths.Genesis)), home.Listen.API
	if home.IsObserver() {
		address = fmt.Sprintf("%x@%s", [32]byte(must.Get(config.ReadObserverKey(home.Paths.Key)).Public()), address)
	}
	desk := must.Get(client.New(client.Options{Genesis: file, Handovers: receipt.HandoversBeside(home.Paths.Genesis), Nodes: []client.Node{{Address: address}}, OnlyNodes: true}))
	defer desk.Close()
	waitFor(m.T, func() bool {
		status, err := desk.Network(m.Context())
		return err == nil && status.Final.GetHeight() >= height && (!isArchive || status.Condition != v1.Condition_CONDITION_REPAIRING)
	}, func() string { return fmt.Sprint(home.Paths.Data, " is not whole, or has not reached height ", height) })
	if isArchive {
		m.expectOldHistoryFrom(desk)
	}
}

// expectOldHistoryFrom asks an archive that has lost its disk for what only its peers can have given it.
func (m migrated) expectOldHistoryFrom(archive *client.Client) {
	key := must.Get(config.ReadMemberKey(m.dir + "/devnet/members/2.key"))
	signer := instruction.Signer{Member: 2, KeyVersion: key.Version, Secret: key.Signing.Ed25519()}
	var refs []string
	must.Succeed(m, archive.Feed(m.Context(), signer, client.FeedRequest{}, func(page *receipt.FeedPage) error {
		for _, outcome := range page.Outcomes {
			refs = append(refs, outcome.Instruction.Ref)
		}
		return nil
	}))
	if !slices.Contains(refs, "free") || !slices.Contains(refs, "after") {
		m.Errorf("its history has %q", refs)
	}
	waitFor(m.T, func() bool {
		_, booksErr := archive.Books(m.Context(), signer, 0, 0)
		_, err := archive.Authorisation(m.Context(), signer, 2, "free")
		return booksErr == nil && err == nil
	}, func() string { return "it lacks the first books, or the signatures of an old instruction" })
}

func TestAccountsThatAreNamedLikePledgesAreMigratedUnderOtherNames(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	m := migrated{t, recording.UnpackNames(t)}
	if output := clitest.Self.Succeed(t, m.dir, "migrate devnet"); !strings.Contains(output, "renamed-accounts.txt") {
		t.Errorf("it doesn't say so: %s", output)
	}
	clitest.Self.Succeed(t, m.dir, "verify --genesis devnet/before-migration/genesis.json proofs/moved.json proofs/authorisation.json")
	startDevnet(t, m.dir+"/devnet", "--validators 1 --round-trips 0s")
	const bonds = " --from 1/1~pledg1~2 --to 2/1 --isin XS2027000012"
	m.expect("1", "transfer --ref moved --quantity 7"+bonds, m.oldAnswer("moved"))
	m.expect("2", "receive --ref purchase --free --quantity 4 --settlement-date 2999-01-07 --no-wait"+bonds, map[string]string{"step": "awaiting date"})
	m.expect("1", "cancel --ref stop --target far-coupon", settledReceipt)
	m.expect("1", "transfer --ref rest --quantity 993"+bonds, settledReceipt)
	m.expect("1", "authorisation moved", map[string]string{"from_account": "1~pledg1~2", "signer_1": "1"})
	for key, rows := range map[string][]string{
		"1": {",1~pledg1~2,XS2027000012,-7,", ",no~pledg1~,"}, "3": {",~pledg2~pledg2~,USD,3.00,FUND", ",~pledg1~pledg1~,USD,5.00,FUND", ",~pledg2~pledg2~,USD,3.00,,"},
	} {
		statement := m.as(key, "statement --from-height 1")
		for _, row := range rows {
			if !strings.Contains(statement, row) {
				t.Errorf("member %s's statement lacks %s:\n%s", key, row, statement)
			}
		}
	}
	clitest.Self.Succeed(t, m.dir, "migrate gateway")
	c := &custodian{T: t, dir: m.dir, name: "gateway", member: 1, seen: map[string]bool{}}
	c.start()
	c.send(cancelRequest, "<Id>1<", "<Id>1~pledg1~2<")
	c.expect("sese.024.sale", ">SALE-1<", ">1~pledg1~2<", "CANI")
}
