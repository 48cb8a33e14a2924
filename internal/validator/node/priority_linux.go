package node

import (
	"os"
	"os/exec"
	"runtime"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// usualNiceness is what the process was started with. On Linux a priority belongs to a thread, and the kernel reports it as 20 less the niceness.
var usualNiceness = func() int {
	reported, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	return 20 - reported
}()

// standBack gives the whole process the priority of one that is returning, and returns what gives it that of one that is back.
// It has the second from the start unless it is allowed to raise its priority, which takes root or a limit such as systemd's LimitNICE=+0.
func standBack(levels niceness) (restore func()) {
	restore = sync.OnceFunc(func() { setNiceness(usualNiceness + levels.back) })
	if mayRestore() {
		setNiceness(usualNiceness + levels.returning)
	} else {
		restore()
	}
	return restore
}

// mayRestore reports whether the process is allowed to raise its priority again, by lowering and raising that of one
// thread. It uses a thread that ends afterwards, since the thread may be left with the lower priority.
func mayRestore() bool {
	runtime.LockOSThread() // This may be the main thread, which can't end. Locking it keeps the goroutine below off it.
	defer runtime.UnlockOSThread()
	restored := make(chan bool)
	go func() {
		runtime.LockOSThread()
		restored <- unix.Setpriority(unix.PRIO_PROCESS, 0, usualNiceness+1) == nil && restoreThread() == nil
	}()
	return <-restored
}

func restoreThread() error { return unix.Setpriority(unix.PRIO_PROCESS, 0, usualNiceness) }

// startAtUsualPriority starts a child process at the usual priority, even if standBack has lowered this process's.
func startAtUsualPriority(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = restoreThread() // If this is not allowed, the priority was never lowered.
	return command.Start()
}

// setNiceness sets the niceness of every thread. It goes through the threads until it finds no new one, since a thread
// may start another meanwhile.
func setNiceness(niceness int) {
	done := map[int]bool{}
	for found := true; found; {
		found = false
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			if !done[thread.PID] {
				found, done[thread.PID] = true, true
				_ = unix.Setpriority(unix.PRIO_PROCESS, thread.PID, niceness) // The thread may have ended.
			}
		}
	}
}
