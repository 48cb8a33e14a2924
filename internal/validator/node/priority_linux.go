package node

import (
	"os"
	"os/exec"
	"runtime"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// yieldingNiceness leaves a thread a third of the share of an ordinary one. A greater one would protect
// neighbours a little better, but on a machine that is always busy it would make a return many times slower.
const yieldingNiceness = 5

// yielding does work on a thread of lower priority, so that other processes on the machine come first.
//
// Nothing urgent may run in this process meanwhile, since it could wait for a lock or a garbage collection that the thread holds up.
// Only root can raise a priority again, so the thread ends with the work.
func yielding(work func() error) error {
	runtime.LockOSThread() // This may be the main thread, which can't end. So keep the work off it.
	defer runtime.UnlockOSThread()
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		// On Linux a priority belongs to a thread, and the kernel reports it as 20 less the niceness.
		if reported, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-reported+yieldingNiceness) // Only speed depends on it.
		}
		result <- work()
	}()
	return <-result
}

// usualNiceness is what the process was started with.
var usualNiceness = func() int {
	reported, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	return 20 - reported
}()

// standBack lowers the priority of the whole process, and returns what restores it. It does nothing
// unless the process may do that, which takes root or a limit such as systemd's LimitNICE=+0.
func standBack(niceness int) (restore func()) {
	if yielding(restoreThread) != nil {
		return func() {}
	}
	setNiceness(usualNiceness + niceness)
	return sync.OnceFunc(func() { setNiceness(usualNiceness) })
}

func restoreThread() error { return unix.Setpriority(unix.PRIO_PROCESS, 0, usualNiceness) }

// startAtUsualPriority keeps a child from inheriting the priority of a process that stands back.
func startAtUsualPriority(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = restoreThread() // If it may not, it was never lowered.
	return command.Start()
}

// setNiceness goes through the threads until none is left to change, since one may start another meanwhile.
func setNiceness(niceness int) {
	done := map[int]bool{}
	for found := true; found; {
		found = false
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			if !done[thread.PID] {
				found, done[thread.PID] = true, true
				_ = unix.Setpriority(unix.PRIO_PROCESS, thread.PID, niceness) // It may have ended.
			}
		}
	}
}
