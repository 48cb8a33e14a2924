package node

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// usualNiceness is what the process was started with. On Linux a priority belongs to a thread, and the kernel reports it as 20 less the niceness.
var usualNiceness = func() int {
	reported, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	return 20 - reported
}()

// lowerPriority makes every thread nicer than usual. It goes through the threads until it finds no new one, since a
// thread may start another meanwhile.
func lowerPriority(niceness int) {
	done := map[int]bool{}
	for found := true; found; {
		found = false
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			if !done[thread.PID] {
				found, done[thread.PID] = true, true
				_ = unix.Setpriority(unix.PRIO_PROCESS, thread.PID, usualNiceness+niceness) // The thread may have ended.
			}
		}
	}
}

// lowerOwnPriority makes the calling thread nicer than usual. It reports false for the main thread, whose niceness is shown
// as that of the whole process.
func lowerOwnPriority(niceness int) bool {
	if unix.Gettid() == os.Getpid() {
		return false
	}
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), usualNiceness+niceness) // A system may forbid it, which only costs time.
	return true
}
