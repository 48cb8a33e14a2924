package ledgernode

import (
	"os"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
)

func tries(option string) bool { return strings.Contains(trial, option) }

var trial = os.Getenv("TIDEWATER_TRIAL")

// rightOfWay keeps the cores free for each block of transfers as it opens.
type rightOfWay struct {
	opening  time.Time
	interval time.Duration
	waiting  []job.Job
	resumeAt time.Time
}

func (r *rightOfWay) rushEnds(now time.Time) time.Time {
	since := now.Sub(r.opening) + r.interval/16
	if since.Abs() >= r.interval || r.opening.IsZero() {
		return time.Time{}
	}
	if left := r.interval*3/8 - (since+r.interval)%r.interval; left > 0 {
		return now.Add(left)
	}
	return time.Time{}
}

func (r *rightOfWay) proceed(now time.Time, runner job.Runner) {
	if len(r.waiting) == 0 {
		return
	}
	if r.resumeAt.IsZero() {
		r.resumeAt = r.rushEnds(now)
	}
	if now.Before(r.resumeAt) {
		return
	}
	for _, next := range r.waiting {
		runner.Start(next)
	}
	r.waiting, r.resumeAt = nil, time.Time{}
}

type forPool struct{ *Node }

func (p forPool) Start(slow job.Job) {
	slow.Background = slow.Background || tries("a") && slow.Lane == job.Check && p.busy
	jobs(p).Start(slow)
}
