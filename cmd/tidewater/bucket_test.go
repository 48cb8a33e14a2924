//go:build cgo && unix

package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/seaweed"
)

func TestABucketsKeyIsRecoveredWithTheRecoveryKeyAlone(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	server := seaweed.Start(t)
	dir, self := t.TempDir(), clitest.Self
	file := chaintest.New(t, []uint64{1}).Genesis
	must.Do(file.Save(filepath.Join(dir, "genesis.json")))
	home := config.Default()
	must.Do(home.Write(dir))
	self.Fail(t, dir, "bucket init --recovery-key offline.txt", "set endpoint and name")
	home.Bucket.Settings = server.Bucket("history")
	must.Do(home.Write(dir))
	self.Fail(t, dir, "bucket check", "tidewater bucket init")

	auditor := must.Get(age.GenerateHybridIdentity())
	must.Do(os.WriteFile(filepath.Join(dir, "auditor.txt"), []byte(auditor.String()+"\r\n"), 0o600))
	must.Do(os.WriteFile(filepath.Join(dir, "stranger.txt"), []byte(must.Get(age.GenerateHybridIdentity()).String()), 0o600))
	self.Succeed(t, dir, "bucket init --recovery-key offline.txt --also "+auditor.Recipient().String())
	self.Fail(t, dir, "bucket init --recovery-key other.txt", "prepared for this chain already")
	path := filepath.Join(dir, "bucket.key")
	key := must.Get(os.ReadFile(path))

	for _, recovery := range []string{"offline.txt", "auditor.txt"} {
		must.Do(os.Remove(path))
		if said := self.Succeed(t, dir, "bucket rehearse --recovery-key "+recovery); !strings.Contains(said, "gives the key") {
			t.Errorf("a rehearsal says %q", said)
		}
		self.Fail(t, dir, "bucket check", "tidewater bucket recover") // So the rehearsal has written nothing.
		self.Fail(t, dir, "bucket recover --recovery-key stranger.txt", "not this bucket's")
		if self.Succeed(t, dir, "bucket recover --recovery-key "+recovery); !bytes.Equal(must.Get(os.ReadFile(path)), key) {
			t.Errorf("%s gives another key", recovery)
		}
		self.Succeed(t, dir, "bucket check")
	}
	self.Succeed(t, dir, "bucket rotate --recovery-key next.txt")
	self.Succeed(t, dir, "bucket reencrypt")
	self.Fail(t, dir, "bucket rehearse --recovery-key auditor.txt", "not this bucket's")
	self.Succeed(t, dir, "bucket rotate --recovery-key offline.txt")
	rotated := must.Get(os.ReadFile(path))
	must.Do(os.WriteFile(path, key, 0o600))
	self.Fail(t, dir, "bucket rotate --recovery-key offline.txt", "has been rotated")
	if self.Succeed(t, dir, "bucket recover --recovery-key offline.txt"); !bytes.Equal(must.Get(os.ReadFile(path)), rotated) {
		t.Error("a home with the old key doesn't get the new one")
	}
	must.Do(os.WriteFile(path, vault.NewKey().Text(), 0o600))
	self.Fail(t, dir, "bucket check", "not this bucket's")
	self.Fail(t, dir, "bucket recover --recovery-key offline.txt", "move it aside")
}

func TestOnALedgerNodesOwnMachineTheBucketsCommandsKnowThePresentTable(t *testing.T) {
	c, dir, home := apitest.Start(t, 2), t.TempDir(), config.Default()
	for c.StartChange(c.Ordered(&epoch.Upgrade{Version: c.History.Latest().Version, Parameters: c.Parameters})); c.History.Latest().Number == 0; {
		c.Step()
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "a")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "b")
	address := c.Nodes[0].Address // Only the API is called.
	home.Listen.API, home.Ledger.Link, home.Ledger.LinkKey, home.Bucket.Endpoint, home.Bucket.Name = address, "127.0.0.1:7409", "link.key", "https://"+address, "history"
	must.Do(errors.Join(c.Genesis.Save(filepath.Join(dir, "genesis.json")), home.Write(dir)))
	h := &bucketHome{dir: dir}
	if must.Succeed(t, h.load(t.Context())); epoch.HistoryOf(h.network).Latest().Number == 0 {
		t.Error("they know only the table of the genesis")
	}
}
