package main

import (
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/release"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// This holds the promises of docs/compatibility.md. If it fails, fix the code: never record a release again.
func TestEveryReleasesChainStillReplaysAndVerifies(t *testing.T) {
	if _, err := os.Stat("testdata/releases/" + release.Number + ".tar.gz"); err != nil {
		t.Fatalf("record this release with scripts/record-chain.sh: %v", err)
	}
	for _, archive := range must.Get(filepath.Glob("testdata/releases/*.tar.gz")) {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			dir := t.TempDir()
			must.Do(exec.Command("tar", "--extract", "--file", archive, "--directory", dir).Run())
			for _, proof := range must.Get(filepath.Glob(dir + "/proofs/*")) {
				clitest.Self.Succeed(t, dir, "verify proofs/"+filepath.Base(proof))
			}
			data := filepath.Join(dir, "validators/0/ledger")
			t.Run("from its checkpoint", func(t *testing.T) { replay(t, dir, data) })
			if len(must.Get(os.ReadDir(filepath.Join(data, "checkpoints")))) == 0 {
				t.Error("its checkpoints were taken for damaged")
			}
			must.Do(os.RemoveAll(filepath.Join(data, "checkpoints")))
			must.Do(os.RemoveAll(filepath.Join(data, "refs")))
			t.Run("from its genesis", func(t *testing.T) { replay(t, dir, data) })
		})
	}
}

// replay opens a ledger node's data. That executes its blocks, and fails if the results of one differ from those in the next one's header.
func replay(t *testing.T, dir, data string) {
	genesisPath := filepath.Join(dir, "genesis.json")
	history := must.Get(epoch.NewHistory(must.Get(genesis.Load(genesisPath)), chain.BLS()))
	must.Get(roster.OpenHandovers(disk.OS{}, filepath.Join(dir, "validators/0/data"), history, slog.Default()))
	files := must.Get(store.Open(disk.OS{}, data, store.Options{Archive: true}))
	defer files.Close()
	opening := must.Get(os.Open(filepath.Join(dir, "opening.state")))
	defer opening.Close()
	ledger, err := replica.Open(replica.Config{
		Store: files, Network: history.First(), Opening: io.NewSectionReader(opening, 0, must.Get(opening.Stat()).Size()),
	})
	if err != nil {
		t.Fatal(err)
	}
	last := must.Get(must.Get(receipt.LoadVerifier(genesisPath)).Verify(must.Get(os.ReadFile(filepath.Join(dir, "proofs/last.json")))))
	if final := ledger.Final().Height; final < last.Height {
		t.Errorf("it got to height %d, and the last receipt is of height %d", final, last.Height)
	}
}
