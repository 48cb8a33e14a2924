package node

// While any goroutine runs, or waits for a core, Go's monitor thread wakes every 20 µs. Those naps, and the interrupts that
// end them, were a sixth of a validator's processor time on virtual machines. A timer slack lets the kernel stretch and
// merge them. Every thread gets 1 ms, which can delay any of our timers by that much, and is nothing beside a round trip.
//
// A validator's monitor gets 10 ms. It hands a processor on when a system call blocks, and a validator has little else to
// run then. That halves the times that a leaf is woken: see journal/leads.md.
//
// A thread inherits its slack, and may set only its own. So the first is set by a C constructor, before the runtime starts
// the monitor, and the second by a signal to the monitor, which is the first thread that the runtime starts. Both leave
// alone a slack that the operator has chosen.

/*
#cgo LDFLAGS: -Wl,--wrap=pthread_create
#include <pthread.h>
#include <signal.h>
#include <sys/prctl.h>

enum { kernels_slack = 50 * 1000, usual_slack = 1000 * 1000, monitors_slack = 10 * 1000 * 1000 };

static pthread_t monitor;
static int has_monitor;

__attribute__((constructor)) static void loosen_timers(void) {
	if (prctl(PR_GET_TIMERSLACK) == kernels_slack) {
		prctl(PR_SET_TIMERSLACK, (unsigned long)usual_slack);
	}
}

int __real_pthread_create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);

// The monitor starts threads too, and those must not inherit its slack.
int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *), void *argument) {
	int is_first = !has_monitor, own = prctl(PR_GET_TIMERSLACK);
	if (is_first) {
		has_monitor = 1;
	} else if (pthread_equal(pthread_self(), monitor) && own == monitors_slack) {
		prctl(PR_SET_TIMERSLACK, (unsigned long)usual_slack);
	}
	int failure = __real_pthread_create(thread, attributes, start, argument);
	if (is_first) {
		monitor = *thread;
	}
	prctl(PR_SET_TIMERSLACK, (unsigned long)own);
	return failure;
}

static void loosen_own_timers(int signal) {
	if (prctl(PR_GET_TIMERSLACK) == usual_slack) {
		prctl(PR_SET_TIMERSLACK, (unsigned long)monitors_slack);
	}
}

static void calm_monitor(void) {
	struct sigaction action = {.sa_handler = loosen_own_timers, .sa_flags = SA_ONSTACK | SA_RESTART};
	if (has_monitor && sigaction(SIGRTMAX - 1, &action, NULL) == 0) {
		pthread_kill(monitor, SIGRTMAX - 1);
	}
}
*/
import "C"

func calmMonitor() { C.calm_monitor() }
