// Package job is how a validator's deterministic parts get slow work done.
//
// A validator's parts all run on one loop, one call at a time, so they need no locks. A ledger node's parts run on
// another such loop. Votes and verdicts pass through those loops too, so nothing on them may wait for the disk or take
// long. A part hands such work to a Runner instead, and hears of the result in a later call on the loop.
//
// A real node runs jobs on threads. The simulator runs them on a simulated machine and charges their Cost to its
// processors, and Manual runs them when a test says so.
package job

import "time"

// A Lane is a queue of jobs. Lanes don't wait for each other. Except in Check, the
// jobs of a lane run one at a time and finish in the order in which they were started.
type Lane uint8

const (
	// Record syncs the signing record. Votes wait for it.
	Record Lane = iota
	// Contents stores and syncs batches. A Check vote promises that the batches are on disk, so it waits for this lane.
	Contents
	// Ledger is the only lane that changes the replica: it executes, finalizes and restores.
	Ledger
	// Check verifies signatures and hashes. Its jobs run on all processors at once, and finish in any order.
	Check
	// Serve reads the disk for peers.
	Serve
	// Upkeep is for what nobody waits for: checkpoints and compaction.
	Upkeep
	// Repair fills the gaps in the stored history of blocks. A new archive has the whole history to fetch, so that work
	// must not queue behind checkpoints in Upkeep.
	Repair
	// Table checks changes, handovers and introductions. A false one can take seconds to refute. So they are kept out
	// of Check, which votes wait for, and which on a small machine has only one thread.
	Table
	// Index builds an archive's index of refs. A checkpoint that is due must not queue behind that.
	Index
	// Bucket reads an archive's bucket for peers. Its jobs may wait for the network, so nothing may wait for them.
	Bucket

	// Lanes is the number of lanes.
	Lanes
)

// Urgent reports whether votes wait for the lane, so that the end of its jobs should overtake other events.
func (l Lane) Urgent() bool { return l <= Ledger }

// A Job is a piece of slow work. Work passes its result to Done in variables that both capture.
type Job struct {
	Lane Lane
	// Background says that no block in flight waits for the job. Where cores are short, it gets less of them.
	Background bool
	// Cost is roughly the processor time that Work takes. Only the simulator uses it.
	Cost time.Duration
	// IsStopped, if not nil, reports whether Work would now give up early. Only the simulator uses it, to spare the rest of Cost.
	IsStopped func() bool
	// Work runs off the loop, so it must not touch what the loop owns. It never waits
	// for a peer, a timer or another job. An error is fatal, and stops the validator.
	Work func() error
	// Done, if not nil, runs on the loop once Work has succeeded.
	Done func(now time.Time)
}

// A Runner runs jobs.
type Runner interface {
	// Start queues a job and returns at once. The queue has no limit, so the caller must bound how many jobs it starts.
	// Neither Work nor Done runs before Start returns, and they may never run if the validator stops.
	Start(Job)
}

// Manual is a Runner that runs jobs only when it is told to, on the caller's goroutine.
type Manual struct{ queue []Job }

// Start queues a job.
func (m *Manual) Start(job Job) { m.queue = append(m.queue, job) }

// Drain runs the queued jobs, and those that they lead to, until none is left or one fails.
func (m *Manual) Drain(now time.Time) error {
	for len(m.queue) > 0 {
		next := m.queue[0]
		m.queue = m.queue[1:]
		if err := next.Work(); err != nil {
			return err
		}
		if next.Done != nil {
			next.Done(now)
		}
	}
	return nil
}
