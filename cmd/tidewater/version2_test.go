package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/format1/recording"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// If this fails, mend the code: never change the recording.
func TestTheRecordedNetworkOfVersion2ReplaysUpgradesAndClosesItsRepo(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	m := migrated{t, recording.UnpackFormat2(t)}
	devnet := filepath.Join(m.dir, "devnet")
	proofs := must.Get(fs.Glob(os.DirFS(m.dir), "proofs/*"))
	if output := clitest.Self.Succeed(t, m.dir, "verify --quiet --genesis devnet/genesis.json "+strings.Join(proofs, " ")); output != "10 verified" {
		t.Error(output)
	}
	// With an empty disk, the observer executes every block from the genesis, and halts if a result differs.
	observer := filepath.Join(devnet, "observers/0")
	must.Succeed(t, os.Rename(filepath.Join(observer, "data"), filepath.Join(m.dir, "lost")))
	for _, home := range must.Get(filepath.Glob(devnet + "/validators/*")) { // Unpacked, their signing records count as copies.
		must.Succeed(t, node.OverrideRecord(must.Get(config.Load(home))))
	}
	startDevnet(t, devnet, "--validators 4 --observers 1 --round-trips 0s --block-interval 250ms --day-change 07:31 --parameter checkpoint_interval=128")
	m.expect("2", "transfer --ref last --from 2/1 --to 3/1 --isin XS0000000017 --quantity 11", m.oldAnswer("last"))
	m.expect("2", "pay --ref before --from 2/1 --to 3/1 --currency USD --amount 1", settledReceipt)

	isAdvised := func() bool {
		return strings.Contains(clitest.Self.Succeed(t, devnet, "status"), "upgrade --version 5")
	}
	if !isAdvised() {
		t.Error("the status doesn't ask for the upgrade")
	}
	clitest.Self.Succeed(t, devnet, "upgrade --ref G-12 --version 5 --timeout 3m --key members/1.key")
	waitFor(t, func() bool { return !isAdvised() }, func() string { return "the upgrade has not been made" })

	// The genesis file of a machine that has no handovers says that a cosigner needs no ref.
	const sale = "transfer --key members/2.key --ref drafted --from 2/1 --to 3/1 --isin XS0000000017 --quantity 1 --currency USD --amount 1 --draft ../sale"
	clitest.Self.Succeed(t, devnet, sale)
	clitest.Self.Fail(t, devnet, "cosign ../sale --key members/3.key --handovers ../none.json", "give --ref a new ref")
	clitest.Self.Fail(t, devnet, sale+" --key members/3.key --handovers ../none-either.json", "give --cosigner-ref a new ref")

	for _, held := range []string{"~claim-ec375f20727a7f4f3a491284 --target-sender 3", "repo"} {
		m.expect("2", "release --ref R-"+held+" --target "+held, settledReceipt)
	}
	closed := m.expect("anna", "status repo --wait", settledReceipt)
	waitFor(t, func() bool {
		open := m.as("2", "trades")
		return strings.Contains(open, "second") && !strings.Contains(open, "claim")
	}, func() string { return "the claim has not been paid:\n" + m.as("2", "trades") })
	m.awaitHeight(must.Get(config.Load(observer)), must.Get(strconv.ParseUint(closed["height"], 10, 64)), false)

	c := &custodian{T: t, dir: m.dir, name: "gateway", member: 1, seen: map[string]bool{}}
	c.start()
	c.send(cancelRequest)
	c.expect("sese.024", ">SALE-1<", "CANI")
}
