package node

import (
	"errors"
	"os"
	"os/exec"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-clearing/tidewater/internal/must"
)

func TestOnlyWorkThatYieldsHasTheLowerPriority(t *testing.T) {
	const lowest = 1
	priority := func() int { return must.Get(unix.Getpriority(unix.PRIO_PROCESS, 0)) }
	usual, failure := priority(), errors.New("the work's own")
	for range 20 {
		var others sync.WaitGroup
		check := func() {
			if got := priority(); got != usual {
				t.Errorf("other work has priority %d, and not %d", got, usual)
			}
		}
		err := yielding(func() error {
			if got := priority(); got != max(usual-yieldingNiceness, lowest) {
				t.Errorf("the work has priority %d, and others %d", got, usual)
			}
			others.Go(check)
			others.Wait()
			return failure
		})
		if err != failure {
			t.Errorf("got %v", err)
		}
		others.Go(check)
		others.Wait()
	}
}

func TestTimersHaveMoreSlackThanTheKernelGives(t *testing.T) {
	const kernels = 50_000
	if slack := must.Get(unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)); slack == kernels {
		t.Errorf("the slack is %d ns", slack)
	}
}

// A process that may not raise its priority again must keep it.
func TestAProcessThatStandsBackGetsItsPriorityBackAndPassesNoneOn(t *testing.T) {
	niceness := func() int { return 20 - must.Get(unix.Getpriority(unix.PRIO_PROCESS, os.Getpid())) }
	want := usualNiceness
	if yielding(restoreThread) == nil {
		want = min(usualNiceness+1, 19)
	}
	restore := standBack(1)
	defer restore()
	if niceness() != want {
		t.Errorf("its niceness is %d, and not %d", niceness(), want)
	}
	child := exec.Command("sleep", "60")
	must.Succeed(t, startAtUsualPriority(child))
	if got := 20 - must.Get(unix.Getpriority(unix.PRIO_PROCESS, child.Process.Pid)); got != usualNiceness {
		t.Errorf("its child's is %d", got)
	}
	must.Succeed(t, child.Process.Kill())
	_ = child.Wait() // It reports the kill.
	if restore(); niceness() != usualNiceness {
		t.Errorf("afterwards it is %d", niceness())
	}
}
