package main

import (
	"bufio"
	"cmp"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// firstValidatorOf founds a network of equal validators, and returns the first one's home too. It starts none.
func firstValidatorOf(t *testing.T, validators int) (home string, cluster *devnet.Cluster) {
	parameters := genesis.DefaultParameters()
	parameters.BlockInterval = 500
	cluster, err := devnet.Found(devnet.Options{Dir: t.TempDir(), Workload: must.Get(devnetWorkload("", cli.StakeFlags{Validators: validators, Shape: "equal"})), Parameters: parameters})
	must.Succeed(t, err)
	t.Cleanup(cluster.Close)
	return filepath.Join(cluster.Dir, "validators", "0"), cluster
}

// awaitChild returns a process's child, once it has one other than the last.
func awaitChild(t *testing.T, parent, last int) (child int) {
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
		for _, process := range must.Get(procfs.AllProcs()) {
			if stat, err := process.Stat(); err == nil && stat.PPID == parent && stat.PID != last {
				if words, _ := process.CmdLine(); slices.Contains(words, "ledger-node") { // Go first makes one to probe the kernel.
					return stat.PID
				}
			}
		}
	}
	t.Fatal("the validator starts no ledger node")
	return 0
}

func TestOneCommandRunsBothProcessesAndRestartsALedgerNodeThatDies(t *testing.T) {
	t.Parallel()
	home, cluster := firstValidatorOf(t, 1)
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

// The validator is one of four, so it can neither vote nor catch up, and the chain waits for it.
func TestANodeThatTheChainWaitsForHasThePriorityOfOneThatIsBack(t *testing.T) {
	t.Parallel()
	home, _ := firstValidatorOf(t, 4)
	validator := exec.CommandContext(t.Context(), string(clitest.Self), "node", "--home", home)
	log := bufio.NewScanner(must.Get(validator.StderrPipe()))
	must.Succeed(t, validator.Start())
	defer validator.Wait()
	defer validator.Process.Kill()
	for started := 0; started < 2 && log.Scan(); {
		started += strings.Count(log.Text(), "msg=started")
	}
	niceness := func(pid int) int { return must.Get(must.Get(procfs.NewProc(pid)).Stat()).Nice }
	usual := niceness(os.Getpid())
	if got := niceness(validator.Process.Pid); got != usual {
		t.Errorf("the validator's niceness is %d, and not %d", got, usual)
	}
	if got, want := niceness(awaitChild(t, validator.Process.Pid, 0)), min(usual+2, 19); got != want {
		t.Errorf("its ledger node's niceness is %d, and not %d", got, want)
	}
}

// Only root can give a home away. For anyone else, the home is their own.
func TestRootMakesNoRecordThatTheValidatorCouldNotRead(t *testing.T) {
	home, _ := firstValidatorOf(t, 1)
	must.Succeed(t, os.Chown(home, cmp.Or(os.Geteuid(), 65534), -1))
	if _, err := runLine(t.Context(), "restart halt --out "+filepath.Join(home, "a.halt")+" --home "+home); (err != nil) != (os.Geteuid() == 0) {
		t.Errorf("as user %d: %v", os.Geteuid(), err)
	}
}

// A script stands for the next release, which is put in place before the validator's turn to restart.
func TestAValidatorStartsItsLedgerNodeFromItsOwnProgram(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	home, cluster := firstValidatorOf(t, 1)
	installed := filepath.Join(t.TempDir(), "tidewater")
	must.Succeed(t, exec.Command("cp", string(clitest.Self), installed).Run())
	validator := exec.CommandContext(t.Context(), installed, "node", "--home", home)
	must.Succeed(t, validator.Start())
	defer validator.Wait()
	defer validator.Process.Signal(syscall.SIGTERM)
	first := awaitChild(t, validator.Process.Pid, 0)
	must.Succeed(t, os.Remove(installed))
	must.Succeed(t, os.WriteFile(installed, []byte("#!/bin/sh\n: > \"$0.ran\"\nexec '"+clitest.Self+"' \"$@\"\n"), 0o700))
	must.Succeed(t, syscall.Kill(first, syscall.SIGKILL))
	clitest.Self.Succeed(t, cluster.Dir, "transfer --key members/1.key --from 1/1 --to 2/1 --isin "+devnetBond+" --quantity 1 --ref A")
	if _, err := os.Stat(installed + ".ran"); err == nil {
		t.Error("the validator has started its ledger node from the program that was put in its place")
	}
}
