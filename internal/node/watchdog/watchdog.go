// Package watchdog tells a ledger node that hangs from one that is merely slow.
//
// Time alone can't do that. A starved ledger node may take a minute over one job, and replacing it would throw that
// work away and add the opening of a ledger, just when its machine has least to spare. But a ledger node's jobs and its
// loop never wait for a peer or a timer. So while a healthy ledger node owes an answer, one of its threads is running,
// is waiting for a core, or is waiting for the disk. The kernel knows which. If they all sleep, nothing is going to
// wake them. An endless loop looks like work, and is left to a LoopGuard.
package watchdog

import (
	"errors"
	"time"
)

const (
	// Interval is the pause between two looks at the ledger node's vitals.
	Interval = 500 * time.Millisecond
	// patience is how many looks in a row must find the ledger node idle before it counts as hung. It counts looks and
	// not time, so if a validator is paused together with its ledger node, the pause is not held against the ledger
	// node.
	patience = 5
	// strike is what a look that finds the ledger node idle adds to its score. A look that finds it working takes 1
	// off.
	strike = 4
)

// ErrHung is why a ledger node is to be replaced.
var ErrHung = errors.New("it hangs: it has work to do, and is neither computing nor waiting for a core or the disk")

// State is what a process's threads are doing at one moment.
type State uint8

const (
	// Working means that one of the threads is running, is waiting for a core, or is in a call to the disk that no
	// signal can end.
	Working State = iota
	// Asleep means that they all wait for a lock, a timer or a message.
	Asleep
	// Stopped means that a signal or a debugger has stopped them.
	Stopped
)

// Vitals are what the kernel says of a process.
type Vitals struct {
	State State
	// Ran is the processor time that it has had so far.
	Ran time.Duration
}

// A Watchdog watches one wait for an answer. Its zero value is for a wait that has just begun.
type Watchdog struct {
	score int
	ran   time.Duration
	// stopped says that the last look found the process stopped.
	stopped bool
}

// Look takes the vitals of a ledger node that still owes its answer, and returns ErrHung once it is sure.
//
// One look proves little either way. A working process may be caught while one thread hands over to another, and a
// process with a deadlocked job still reads what its peers send. So it keeps a score, and it takes four looks that find
// work to cancel one look that finds none.
func (w *Watchdog) Look(vitals Vitals) error {
	if w.stopped && vitals.State != Stopped {
		w.score = 0 // It has been let go, so its stop says nothing more. It may be asleep because its answer is on the way.
	}
	w.stopped = vitals.State == Stopped
	switch {
	case vitals.State == Working:
		w.score = max(0, w.score-1)
	case vitals.State == Stopped && vitals.Ran != w.ran:
		w.score = strike // It has run since the last look. Some tools ration a process by stopping it for most of the time.
	default:
		w.score += strike
	}
	if w.ran = vitals.Ran; w.score >= patience*strike {
		return ErrHung
	}
	return nil
}
