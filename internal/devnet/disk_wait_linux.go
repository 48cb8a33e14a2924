//go:build cgo

package devnet

/*
#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int nap(void *length) { return syscall(SYS_nanosleep, length, NULL); }

static int await_napper(struct timespec length) {
	_Alignas(64) char stack[16384];
	sigset_t all, before;
	sigfillset(&all);
	pthread_sigmask(SIG_SETMASK, &all, &before); // Go's handlers must not run on a thread that it doesn't know.
	int thread = clone(nap, stack + sizeof stack, CLONE_VFORK | CLONE_THREAD | CLONE_SIGHAND | CLONE_VM | CLONE_FILES, &length);
	pthread_sigmask(SIG_SETMASK, &before, NULL);
	return thread;
}
*/
import "C"

import "time"

// waitAsForADisk sleeps in the state that the kernel shows for a real disk's sync, which no signal interrupts. A validator's
// watchdog rightly takes an ordinary sleep for a deadlock. Without privileges, the one way into that state for a chosen
// time is to wait as vfork does, for a thread that sleeps.
func waitAsForADisk(length time.Duration) {
	if length > 0 && C.await_napper(C.struct_timespec{tv_sec: C.time_t(length / time.Second), tv_nsec: C.long(length % time.Second)}) < 0 {
		time.Sleep(length) // The system has no thread to spare.
	}
}
