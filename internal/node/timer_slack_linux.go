package node

// While any goroutine runs, Go's monitor thread wakes every 20 µs, and it starts afresh at that pace each time
// the process has been idle. A validator is woken hundreds of times a second, so those naps, and the interrupts that end
// them, were a sixth of its processor time on virtual machines. A timer slack of 1 ms lets the kernel stretch and merge
// them. It can also delay any of our timers by that much, which is nothing beside a round trip.
//
// A thread inherits its slack, and may set only its own. So this has to run before the Go runtime starts the monitor,
// which only a C constructor does. It leaves alone a slack that the operator has changed from the kernel's 50 µs.

/*
#include <sys/prctl.h>

__attribute__((constructor)) static void loosen_timers(void) {
	if (prctl(PR_GET_TIMERSLACK) == 50 * 1000) {
		prctl(PR_SET_TIMERSLACK, 1000 * 1000UL);
	}
}
*/
import "C"
