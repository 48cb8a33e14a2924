package main

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// fullPipe returns a pipe that takes nothing more.
func fullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	must.Succeed(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	must.Get(writer.Write(make([]byte, must.Get(unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)))))
	return reader, writer
}

func TestANodeOutlivesAStuckLogABrokenOneAndAHangUp(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	home, cluster := firstValidatorOf(t, 1)
	reader, writer := fullPipe(t)
	validator := clitest.Self.Command(t, home, "node")
	validator.Stderr = writer
	must.Succeed(t, validator.Start())
	const transfer = "transfer --key members/1.key --from 1/1 --to 2/1 --isin " + devnetBond + " --quantity 1 --ref "
	clitest.Self.Succeed(t, cluster.Dir, transfer+"stuck")

	ledgerNode := awaitChild(t, validator.Process.Pid, 0)
	reader.Close()
	for _, process := range []int{validator.Process.Pid, ledgerNode} {
		must.Succeed(t, syscall.Kill(process, syscall.SIGHUP))
	}
	clitest.Self.Succeed(t, cluster.Dir, transfer+"broken")
	if awaitChild(t, validator.Process.Pid, 0) != ledgerNode {
		t.Error("the ledger node has been replaced")
	}
	metrics := must.Get(http.Get("http://" + must.Get(config.Load(home)).Listen.Admin + "/metrics"))
	defer metrics.Body.Close()
	if !regexp.MustCompile(`\ntidewater_log_dropped_lines_total [1-9]`).Match(must.Get(io.ReadAll(metrics.Body))) {
		t.Error("no dropped line is counted")
	}
	must.Succeed(t, validator.Process.Signal(syscall.SIGTERM))
	must.Succeed(t, validator.Wait())
}

func TestANodeThatFailsExitsThoughItsLogIsStuck(t *testing.T) {
	t.Parallel()
	home, _ := firstValidatorOf(t, 1)
	must.Succeed(t, os.Remove(filepath.Join(home, "validator.key")))
	validator := clitest.Self.Command(t, home, "node")
	_, validator.Stderr = fullPipe(t)
	if err := validator.Run(); validator.ProcessState.ExitCode() != 1 {
		t.Errorf("it ended with %v", err)
	}
}
