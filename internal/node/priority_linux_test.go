package node

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestTimersHaveMoreSlackThanTheKernelGives(t *testing.T) {
	const kernels = 50_000
	if slack := must.Get(unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)); slack == kernels {
		t.Errorf("the slack is %d ns", slack)
	}
}

func TestOnlyBackgroundJobsRunAtALowerPriority(t *testing.T) {
	ended := make(chan error)
	all := lanes{background: &background{niceness: backgroundNiceness}, finish: func(_ job.Job, err error) { ended <- err }}
	defer all.stop()
	for round := range 20 {
		isBackground, niceness := round%2 == 1, 0
		all.Start(job.Job{Lane: job.Ledger, Background: isBackground, Work: func() error {
			niceness = 20 - must.Get(unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()))
			return errStopped
		}})
		want := usualNiceness
		if isBackground {
			want = min(want+backgroundNiceness, 19)
		}
		if err := <-ended; err != errStopped || niceness != want {
			t.Fatalf("background %v: the niceness is %d and not %d, or the error %v is not the job's", isBackground, niceness, want, err)
		}
	}
}
