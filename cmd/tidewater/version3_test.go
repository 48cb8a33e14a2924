package main

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/format1/recording"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/builds"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/release"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/seaweed"
)

// If this fails, mend the code: never change the recording.
func TestTheRecordedNetworkOfVersion3UpgradesUnderLoadAndGoesOn(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	t.Run("directly", func(t *testing.T) { upgradeVersion3UnderLoad(t, 5) })
	t.Run("through version 4", func(t *testing.T) { upgradeVersion3UnderLoad(t, 4, 5) })
}

func upgradeVersion3UnderLoad(t *testing.T, versions ...int) {
	t.Parallel()
	m := migrated{t, recording.UnpackVersion3(t)}
	devnet := filepath.Join(m.dir, "devnet")
	nodes := m.startRecorded(14)
	m.expect("2", "status high-1500 --wait", settledReceipt)

	stopLoad := m.keepPaying()
	for _, version := range versions {
		clitest.Self.Succeed(t, devnet, fmt.Sprintf("upgrade --ref G-%d --version %[1]d --timeout 3m --key members/1.key", version))
		clitest.Self.Succeed(t, devnet, "governance --wait --timeout 3m")
	}
	if status := clitest.Self.Succeed(t, devnet, "status"); strings.Contains(status, "upgrade --version") {
		t.Errorf("the upgrade has not been made:\n%s", status)
	}
	m.checkWhatWasOpenInVersion3()
	cents := stopLoad()
	if want := fmt.Sprintf("%d.%02d", 10_000_000+cents/100, cents%100); !strings.Contains(m.as("4", "positions"), want) {
		t.Errorf("member 4 should have USD %s beside its coupon:\n%s", want, m.as("4", "positions"))
	}
	m.checkRecordedBooks("2027-01-09", "last")
	for _, directory := range []string{"validators/3/data", "machines/first/ledger", "machines/standby/ledger"} {
		if first, err := os.ReadFile(filepath.Join(devnet, directory, builds.FirstFile)); !strings.HasPrefix(string(first), must.Get(release.Build())) {
			t.Errorf("%s has %q as the build that brought version 4 in: %v", directory, first, err)
		}
	}
	m.checkGatewayStandbyAndBucket(nodes)
}

// recordedNodes are the running programs of a recording that has a standby.
type recordedNodes struct {
	first      *exec.Cmd
	validators []*exec.Cmd
	observer   string
	hasBucket  bool
}

// startRecorded verifies the recording's proofs, starts its nodes, and has the last transfer repeated.
func (m migrated) startRecorded(proofCount int) recordedNodes {
	devnet, proofs := filepath.Join(m.dir, "devnet"), must.Get(fs.Glob(os.DirFS(m.dir), "proofs/*"))
	if output := clitest.Self.Succeed(m.T, m.dir, "verify --quiet --genesis devnet/genesis.json "+strings.Join(proofs, " ")); output != fmt.Sprint(proofCount, " verified") {
		m.Error(output)
	}
	nodes := recordedNodes{hasBucket: m.moveIn(), observer: filepath.Join(devnet, "observers/0")}
	// With an empty disk, the observer executes every block from the genesis, and halts if a result differs.
	must.Succeed(m.T, os.Rename(filepath.Join(nodes.observer, "data"), filepath.Join(m.dir, "lost")))
	nodes.first = startProcess(m.T, devnet, "first.log", "ledger-node --home machines/first")
	startProcess(m.T, devnet, "standby.log", "ledger-node --home machines/standby")
	startProcess(m.T, devnet, "observer.log", "node --home observers/0")
	for i, home := range must.Get(filepath.Glob(devnet + "/validators/*")) { // Unpacked, their signing records count as copies.
		must.Succeed(m.T, node.OverrideRecord(must.Get(config.Load(home))))
		nodes.validators = append(nodes.validators, startProcess(m.T, devnet, fmt.Sprint(i, ".log"), "node --home "+home))
	}
	m.expect("2", "transfer --ref last --from 2/1 --to 3/1 --isin XS0000000017 --quantity 11", m.oldAnswer("last"))
	return nodes
}

func (m migrated) checkGatewayStandbyAndBucket(nodes recordedNodes) {
	clitest.WriteText(m.T, m.dir, "gateway/state/moved", "")
	c := &custodian{T: m.T, dir: m.dir, name: "gateway", member: 1, seen: map[string]bool{}}
	c.start()
	c.send(cancelRequest)
	c.expect("sese.024", ">SALE-1<", "CANI")

	must.Succeed(m.T, nodes.first.Process.Kill())
	must.Succeed(m.T, nodes.validators[3].Process.Kill())
	last := m.expect("2", "pay --ref by-standby --from 2/1 --to 3/1 --currency USD --amount 1", settledReceipt)
	m.awaitHeight(must.Get(config.Load(nodes.observer)), must.Get(strconv.ParseUint(last["height"], 10, 64)), false)
	if nodes.hasBucket {
		clitest.Self.Succeed(m.T, m.dir+"/devnet", "bucket rehearse --home validators/1 --recovery-key ../recovery.txt")
		clitest.Self.Succeed(m.T, m.dir+"/devnet", "bucket check --home validators/1")
	}
}

// moveIn gives the recorded network a loopback address of its own, and a store with its bucket's objects if there is SeaweedFS.
func (m migrated) moveIn() (hasBucket bool) {
	host := fmt.Sprintf("127.%d.%d.%d:", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	changes := []string{"127.0.0.1:", host}
	if _, err := exec.LookPath("weed"); err == nil {
		settings := seaweed.Start(m.T).Bucket("history")
		store, stored := must.Get(objects.NewS3(settings)), os.DirFS(m.dir+"/bucket")
		must.Do(fs.WalkDir(stored, ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return store.Put(m.Context(), name, must.Get(fs.ReadFile(stored, name)))
		}))
		changes = slices.Concat([]string{"http://127.0.0.1:8333", settings.Endpoint, `credentials = ""`, fmt.Sprintf("credentials = %q", settings.Credentials)}, changes)
		hasBucket = true
	} else {
		changes = slices.Concat([]string{"http://127.0.0.1:8333", "", `name = "history"`, `name = ""`}, changes)
	}
	for _, path := range append(must.Get(filepath.Glob(m.dir+"/devnet/*/*/config.toml")), m.dir+"/devnet/addresses.csv") {
		clitest.WriteText(m.T, "", path, strings.NewReplacer(changes...).Replace(string(must.Get(os.ReadFile(path)))))
	}
	return hasBucket
}

// keepPaying has member 1 pay member 4 a cent at a time, in files of 200. stop returns the cents that member 4 has got since the genesis.
func (m migrated) keepPaying() (stop func() (cents int)) {
	const lines, coupon = 200, 100_00
	var paying sync.WaitGroup
	var isStopped atomic.Bool
	files := 0
	paying.Go(func() {
		for ; !isStopped.Load() && !m.Failed() && m.Context().Err() == nil; files++ {
			text := "ref,kind,from_member,from_account,to_member,to_account,currency,amount\n"
			for line := range lines {
				text += fmt.Sprintf("load-%d-%d,PAY,1,1,4,1,USD,0.01\n", files, line)
			}
			clitest.WriteText(m.T, m.dir, "load.csv", text)
			if output := m.as("1", "submit ../load.csv"); !strings.Contains(output, fmt.Sprint(lines, " settled")) {
				m.Errorf("file %d: %s", files, output)
			}
		}
	})
	m.Cleanup(paying.Wait)
	return func() int {
		isStopped.Store(true)
		paying.Wait()
		return coupon + files*lines
	}
}

func (m migrated) checkWhatWasOpenInVersion3() {
	for i, held := range []string{"~claim-ec375f20727a7f4f3a491284 --target-sender 3", "repo"} {
		m.expect("2", fmt.Sprint("release --ref release-", i, " --target ", held), settledReceipt)
	}
	m.expect("anna", "status repo --wait", settledReceipt)
	waitFor(m.T, func() bool {
		open := m.as("2", "trades")
		return strings.Contains(open, "second") && !strings.Contains(open, "claim") && !strings.Contains(open, "normal-")
	}, func() string { return "the claim or the backlog has not settled:\n" + m.as("2", "trades") })
	m.expect("3", "receive --ref other-side --from 2/1 --to 3/1 --isin XS0000000017 --currency USD --amount 497.50 --quantity 2 --settlement-date 2999-01-07 --no-wait",
		map[string]string{"step": "awaiting date"})
	m.expect("2", "pay --ref voided --from 2/1 --to 3/1 --currency USD --amount 1", map[string]string{"outcome": "ref already used"})
	m.expect("2", "authorisation cosigned --out ../fetched.json", settledReceipt)
	if output := clitest.Self.Succeed(m.T, m.dir+"/devnet", "cosign ../drafts/cosigned-unsent.draft"); !strings.Contains(output, "cosigned-unsent") {
		m.Errorf("the old draft reads:\n%s", output)
	}
}

// checkRecordedBooks takes the date of the recorded statement, and the ref of the first movement after the recorded export.
func (m migrated) checkRecordedBooks(date, next string) {
	columns := []string{"height", "account", "asset", "quantity", "kind", "ref", "counterparty", "time", "id", "reason"}
	old, now := string(must.Get(os.ReadFile(m.dir+"/books/statement.csv"))), m.as("2", "statement --from "+date+" --to "+date)
	for _, entry := range []string{"opening", "movement", "closing", "waiting"} {
		if !slices.Equal(rowsOf(old, entry, columns...), rowsOf(now, entry, columns...)) {
			m.Errorf("the statement was\n%s\nand is\n%s", old, now)
		}
	}
	cursors := rowsOf(string(must.Get(os.ReadFile(m.dir+"/books/export.csv"))), "movement", "cursor")
	if later := rowsOf(m.as("2", "export --since "+cursors[len(cursors)-1]), "movement", "ref"); len(later) < 6000 || later[0] != next {
		m.Errorf("the old cursor gives %d movements, the first being %q", len(later), later[:min(1, len(later))])
	}
}
