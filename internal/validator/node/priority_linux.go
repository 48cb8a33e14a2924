package node

import (
	"runtime"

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
