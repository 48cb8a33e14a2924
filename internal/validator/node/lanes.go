package node

import (
	"runtime"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/validator/job"
)

// lanes is the job.Runner of a real validator. A lane has goroutines only while it has work.
type lanes struct {
	// finish is called, on the job's goroutine, with each job whose Work has returned.
	finish func(job.Job, error)

	mutex   sync.Mutex
	queues  [job.Lanes][]job.Job
	workers [job.Lanes]int
	stopped bool
	running sync.WaitGroup
}

// Start implements job.Runner.
func (l *lanes) Start(next job.Job) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.stopped {
		return
	}
	l.queues[next.Lane] = append(l.queues[next.Lane], next)
	if l.workers[next.Lane] < widthOf(next.Lane) {
		l.workers[next.Lane]++
		l.running.Go(func() { l.work(next.Lane) })
	}
}

// widthOf leaves a processor to votes, if there is one to spare.
func widthOf(lane job.Lane) int {
	if lane == job.Check {
		return max(1, runtime.GOMAXPROCS(0)-1)
	}
	return 1
}

func (l *lanes) work(lane job.Lane) {
	for next, found := l.take(lane); found; next, found = l.take(lane) {
		l.finish(next, next.Work())
	}
}

// take returns a lane's next job, or else retires the caller as one of its workers.
func (l *lanes) take(lane job.Lane) (next job.Job, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := l.queues[lane]
	if len(queue) == 0 || l.stopped {
		l.workers[lane]--
		return next, false
	}
	next, queue[0] = queue[0], job.Job{}
	l.queues[lane] = queue[1:]
	return next, true
}

// stop drops the jobs that are queued, and waits for those that have begun.
func (l *lanes) stop() {
	l.mutex.Lock()
	l.stopped = true
	l.mutex.Unlock()
	l.running.Wait()
}
