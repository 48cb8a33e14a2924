package node

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestTimersHaveMoreSlackThanTheKernelGives(t *testing.T) {
	const kernels = 50_000
	if slack := must.Get(unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)); slack == kernels {
		t.Errorf("the slack is %d ns", slack)
	}
}
