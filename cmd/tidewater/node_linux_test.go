package main

import (
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/must"
)

// loneValidator founds a network of one validator, and returns its home too.
func loneValidator(t *testing.T) (home string, cluster *devnet.Cluster) {
	parameters := genesis.DefaultParameters()
	parameters.BlockInterval = 500
	cluster, err := devnet.Found(devnet.Options{Dir: t.TempDir(), Workload: must.Get(devnetWorkload("", cli.StakeFlags{Validators: 1, Shape: "equal"})), Parameters: parameters})
	must.Succeed(t, err)
	t.Cleanup(cluster.Close)
	return filepath.Join(cluster.Dir, "validators", "0"), cluster
}

// awaitChild returns a process's child, once it has one other than the last.
func awaitChild(t *testing.T, parent, last int) (child int) {
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
		for _, process := range must.Get(procfs.AllProcs()) {
			if stat, err := process.Stat(); err == nil && stat.PPID == parent && stat.PID != last {
				return stat.PID
			}
		}
	}
	t.Fatal("the validator starts no ledger node")
	return 0
}

func TestOneCommandRunsBothProcessesAndRestartsALedgerNodeThatDies(t *testing.T) {
	t.Parallel()
	home, cluster := loneValidator(t)
	validator := exec.CommandContext(t.Context(), string(clitest.Self), "node", "--home", home)
	log := must.Get(validator.StderrPipe())
	must.Succeed(t, validator.Start())
	ledgerNode := 0
	for _, ref := range []string{"first", "second"} {
		if ledgerNode != 0 {
			must.Succeed(t, syscall.Kill(ledgerNode, syscall.SIGKILL))
		}
		ledgerNode = awaitChild(t, validator.Process.Pid, ledgerNode)
		clitest.Self.Succeed(t, cluster.Dir, "transfer --key members/1.key --from 1/1 --to 2/1 --isin "+devnetBond+" --quantity 1 --ref "+ref)
	}
	must.Succeed(t, validator.Process.Kill())
	lines := string(must.Get(io.ReadAll(log))) // This ends only when both processes have.
	_ = validator.Wait()
	if strings.Count(lines, "msg=started") != 3 || !strings.Contains(lines, "signal: killed") {
		t.Errorf("one validator and two ledger nodes logged:\n%s", lines)
	}
}
