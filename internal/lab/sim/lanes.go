package sim

import (
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/cores"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
)

// slownessCheck is how much of a job is done before the machine's slowness is looked at again.
const slownessCheck = 100 * time.Millisecond

var laneActivities = [job.Lanes]costs.Activity{
	job.Record: costs.Disk, job.Contents: costs.Disk, job.Ledger: costs.Executing, job.Check: costs.Mempool,
	job.Serve: costs.Serving, job.Upkeep: costs.Upkeep, job.Repair: costs.Upkeep, job.Index: costs.Upkeep, job.Table: costs.Engine,
}

type lane struct {
	queue   []job.Job
	workers int
	// stuck is set once a fault has deadlocked it, after which it begins no job.
	stuck bool
	// looping is set once a fault has put it in an endless loop, after which a job takes a day.
	looping bool
}

// Start implements job.Runner.
func (p *process) Start(next job.Job) {
	p.lanes[next.Lane].queue = append(p.lanes[next.Lane].queue, next)
	p.dispatch(next.Lane)
}

// dispatch begins a lane's next job, if it has a worker free. The job's work takes
// effect only once its declared cost is spent, so that nothing can come to rely on its being quick.
func (p *process) dispatch(which job.Lane) {
	l, width := &p.lanes[which], 1
	if which == job.Check {
		width = max(1, p.threads-1)
	}
	if len(l.queue) == 0 || l.stuck || l.workers >= width {
		return
	}
	next, thread := l.queue[0], p.program.NewThread()
	l.queue[0], l.queue = job.Job{}, l.queue[1:]
	l.workers++
	if next.Background && p.world.play != nil {
		thread.Priority = cores.Nice8
	}
	declared := time.Duration(float64(next.Cost) * p.world.meter.Jobs[which])
	p.bill.Time[laneActivities[which]] += declared
	if l.looping {
		declared = 24 * time.Hour
	}
	p.compute(thread, declared, next.IsStopped, func() { p.work(thread, next) })
}

// compute spends a job's time a part at a time, since a fault may make the machine slower or faster meanwhile,
// or the job be stopped. isStopped may be nil.
func (p *process) compute(thread *cores.Thread, left time.Duration, isStopped func() bool, then func()) {
	if isStopped != nil && isStopped() {
		left = 0
	}
	needed := time.Duration(float64(left) * p.slowness)
	p.computed += min(left, time.Duration(float64(slownessCheck)/p.slowness))
	if needed <= slownessCheck {
		thread.Run(needed, func() { p.whenAwake(then) })
		return
	}
	left -= time.Duration(float64(slownessCheck) / p.slowness)
	thread.Run(slownessCheck, func() { p.whenAwake(func() { p.compute(thread, left, isStopped, then) }) })
}

// work does a job, spends what the meter has charged for it, and waits for its syncs.
func (p *process) work(thread *cores.Thread, begun job.Job) {
	var err error
	syncs := p.disk.syncs
	if onProof := p.world.onProof; onProof != nil && begun.Lane == job.Check && p == p.machine.ledgerNode {
		p.world.meter.OnSum = func(statement []byte) { onProof(p.machine, statement) }
	}
	spent := p.metered(func() { err = begun.Work() })
	p.world.meter.OnSum = nil
	if err != nil {
		p.exit(fmt.Errorf("in a job: %w", err))
		return
	}
	if begun.Lane == job.Record {
		p.votes.checkRecord()
	}
	diskWait := p.world.upTo(p.disk.latency * time.Duration(p.disk.syncs-syncs))
	p.compute(thread, spent, nil, func() {
		if diskWait == 0 {
			p.finish(begun)
		} else {
			p.syncing++
			p.after(diskWait, func() {
				p.syncing--
				p.finish(begun)
			})
		}
	})
}

func (p *process) finish(ended job.Job) {
	p.post(ended.Lane.Urgent(), func(now time.Time) {
		if ended.Done != nil {
			ended.Done(now)
		}
		p.lanes[ended.Lane].workers--
		p.dispatch(ended.Lane)
	})
}
