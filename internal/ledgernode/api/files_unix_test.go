//go:build unix

package api

import (
	"syscall"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestBothListenersTogetherLeaveHalfOfAllFilesToTheNode(t *testing.T) {
	var usual syscall.Rlimit
	must.Do(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
	must.Do(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: usual.Max}))
	if room := ConnectionRoom(); 2*room != 512 {
		t.Errorf("each takes %d of 1,024", room)
	}
}
