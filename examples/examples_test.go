// Package examples has programs that use only the public packages. Its test runs them.
package examples

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestADesksProgramsBuildAndRunWithoutCgo(t *testing.T) {
	chain, directory := apitest.Start(t, 2), t.TempDir()
	genesisPath := filepath.Join(directory, "genesis.json")
	must.Succeed(t, chain.Genesis.Save(genesisPath))
	build := exec.CommandContext(t.Context(), "go", "build", "-o", directory, "./transfer", "./outcomes")
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), t.Output()
	must.Succeed(t, build.Run())
	run := func(name string, member uint64, flags ...string) []byte {
		keyPath := filepath.Join(directory, fmt.Sprint(member, ".key"))
		must.Succeed(t, config.MemberKey{Member: member, Signing: config.Seed(ledgertest.Signer(member, 0).Secret.(ed25519.PrivateKey).Seed())}.Write(keyPath))
		program := exec.CommandContext(t.Context(), filepath.Join(directory, name), append(flags, "-genesis", genesisPath, "-key", keyPath, "-node", chain.Nodes[0].Address)...)
		program.Stderr = t.Output()
		output, err := program.Output()
		must.Succeed(t, err)
		return output
	}
	chain.Run(50 * time.Millisecond)

	r := must.Get(must.Get(receipt.LoadVerifier(genesisPath)).Verify(run("transfer", 1, "-isin", apitest.Bond, "-account", "0")))
	if r.Outcome != instruction.Settled {
		t.Errorf("the transfer is %v", r.Outcome)
	}
	if seen := run("outcomes", 2, "-name", chain.Genesis.Validators[0].Name, "-last", fmt.Sprint(r.Height)); !bytes.Contains(seen, fmt.Appendf(nil, "%q from member 1: settled", r.Instruction.Ref)) {
		t.Errorf("the receiver saw %s", seen)
	}
}
