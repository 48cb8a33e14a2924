package node

import (
	"runtime"
	"syscall"
)

// inBackground runs work at a low priority and waits for it, so that a validator
// replaying the chain doesn't delay the votes of others on the same machine.
func inBackground(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		// Only root may raise a priority again. A thread that stays locked ends with its goroutine.
		runtime.LockOSThread()
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), 10) // Only speed depends on it.
		work()
	}()
	<-done
}
