package node

import (
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-clearing/tidewater/internal/must"
)

func TestTimersHaveMoreSlackThanTheKernelGives(t *testing.T) {
	const kernels = 50_000
	if slack := must.Get(unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)); slack == kernels {
		t.Errorf("the slack is %d ns", slack)
	}
}

// A process that may not raise its priority again must keep it.
func TestAProcessThatStandsBackGetsItsPriorityBackAndPassesNoneOn(t *testing.T) {
	current := func() int { return 20 - must.Get(unix.Getpriority(unix.PRIO_PROCESS, os.Getpid())) }
	want := usualNiceness
	if mayRestore() {
		want = min(usualNiceness+1, 19)
	}
	restore := standBack(niceness{returning: 1})
	defer restore()
	if current() != want {
		t.Errorf("its niceness is %d, and not %d", current(), want)
	}
	child := exec.Command("sleep", "60")
	must.Succeed(t, startAtUsualPriority(child))
	if got := 20 - must.Get(unix.Getpriority(unix.PRIO_PROCESS, child.Process.Pid)); got != usualNiceness {
		t.Errorf("its child's is %d", got)
	}
	must.Succeed(t, child.Process.Kill())
	_ = child.Wait() // It reports the kill.
	if restore(); current() != usualNiceness {
		t.Errorf("afterwards it is %d", current())
	}
}
