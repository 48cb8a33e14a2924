package ledgernode

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
)

// pings runs the node's jobs, and answers each link.Ping once all the jobs that were started before the ping have
// ended. So the answer shows that neither the loop nor any lane is stuck, and it needs no job of its own.
//
// The validator doesn't kill a ledger node that is late with its answer but is still working, since that may be merely
// slow. But on a slow machine, chores (see isChore) can keep the process working for ever, and so hide a stuck lane. So
// while the answer waits for a job that is no chore, no new chore begins. That is usually for milliseconds.
type pings struct {
	runner job.Runner
	answer func(link.Report)
	// received counts the pings. The validator sends no other until the last is answered.
	received uint64
	// running counts the jobs that have not ended. awaited counts those of them that the answer to a ping waits for.
	running, awaited jobCount
	heldChores       []job.Job
}

type jobCount struct{ chores, others int }

// isChore reports whether a lane's jobs are background work, which no block and no peer waits for.
func isChore(lane job.Lane) bool {
	return lane == job.Upkeep || lane == job.Repair || lane == job.Index
}

func (c *jobCount) add(lane job.Lane, jobs int) {
	if isChore(lane) {
		c.chores += jobs
	} else {
		c.others += jobs
	}
}

func (p *pings) receive() {
	p.received, p.awaited = p.received+1, p.running
	p.proceed()
}

// Start implements job.Runner.
func (p *pings) Start(next job.Job) {
	if next.Lane == job.Bucket { // If it is stuck, that is the object store's fault, and a new ledger node would not help.
		p.runner.Start(next)
		return
	}
	if isChore(next.Lane) && p.awaited.others > 0 {
		p.heldChores = append(p.heldChores, next)
		return
	}
	p.running.add(next.Lane, 1)
	receivedAtStart, done := p.received, next.Done
	next.Done = func(now time.Time) {
		p.running.add(next.Lane, -1)
		if receivedAtStart < p.received {
			p.awaited.add(next.Lane, -1)
			p.proceed()
		}
		done(now)
	}
	p.runner.Start(next)
}

func (p *pings) proceed() {
	if p.awaited.others > 0 {
		return
	}
	held := p.heldChores
	p.heldChores = nil
	for _, chore := range held {
		p.Start(chore)
	}
	if p.awaited.chores == 0 {
		p.answer(link.Pong{})
	}
}
