package node

import (
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
)

// lanes is the job.Runner of a real validator. A lane starts goroutines as it needs them, and keeps them: a new
// goroutine for each job would have to grow its stack again, which took a ledger node 2% of its time.
type lanes struct {
	// finish is called, on the job's goroutine, with each job whose Work has returned.
	finish func(job.Job, error)
	// background, unless it is nil, runs the Work of background jobs.
	background *background

	mutex   sync.Mutex
	each    [job.Lanes]lane
	stopped bool
	running sync.WaitGroup
}

type lane struct {
	queue []job.Job
	// idle counts the workers that wait on wake, and have not been signalled.
	workers, idle int
	wake          sync.Cond
}

// Start implements job.Runner.
func (l *lanes) Start(next job.Job) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.stopped {
		return
	}
	own := &l.each[next.Lane]
	own.queue = append(own.queue, next)
	switch {
	case own.idle > 0:
		own.idle--
		own.wake.Signal()
	case own.workers < widthOf(next.Lane):
		if own.workers++; own.workers == 1 {
			own.wake.L = &l.mutex
		}
		l.running.Go(func() { l.work(own) })
	}
}

// widthOf returns how many of a lane's jobs may run at once. It leaves a processor to votes, if there is one to spare.
func widthOf(lane job.Lane) int {
	if lane == job.Check {
		return max(1, cores-1)
	}
	return 1
}

func (l *lanes) work(own *lane) {
	for next, found := l.take(own); found; next, found = l.take(own) {
		if next.Background && l.background != nil {
			l.finish(next, l.background.run(next.Work))
		} else {
			l.finish(next, next.Work())
		}
	}
}

// take waits for a lane's next job. It finds none once the lanes have stopped.
func (l *lanes) take(own *lane) (next job.Job, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(own.queue) == 0 && !l.stopped {
		own.idle++
		own.wake.Wait()
	}
	if l.stopped {
		return next, false
	}
	next, own.queue[0] = own.queue[0], job.Job{}
	own.queue = own.queue[1:]
	return next, true
}

// stop drops the jobs that are queued, and waits for those that have begun.
func (l *lanes) stop() {
	l.mutex.Lock()
	l.stopped = true
	for i := range l.each {
		l.each[i].wake.Broadcast()
	}
	l.mutex.Unlock()
	l.running.Wait()
	if l.background != nil {
		l.background.stop()
	}
}
