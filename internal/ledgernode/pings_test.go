package ledgernode

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
)

// begun lists the jobs that a runner has been given, for a test to end in any order.
type begun []job.Job

func (b *begun) Start(next job.Job) { *b = append(*b, next) }

func TestAPingWaitsForEarlierJobsAndChoresWaitWithIt(t *testing.T) {
	var jobs begun
	pongs := 0
	p := pings{runner: &jobs, answer: func(link.Report) { pongs++ }}
	start := func(lane job.Lane) { p.Start(job.Job{Lane: lane, Done: func(time.Time) {}}) }
	expect := func(when string, wantJobs, wantPongs int) {
		t.Helper()
		if len(jobs) != wantJobs || pongs != wantPongs {
			t.Fatalf("%s, %d jobs have begun and %d pings are answered", when, len(jobs), pongs)
		}
	}
	p.receive()
	expect("with nothing to do", 0, 1)
	start(job.Check)
	start(job.Upkeep)
	p.receive()
	start(job.Check)
	start(job.Repair)
	jobs[2].Done(time.Time{})
	expect("once a later check has ended", 3, 1)
	jobs[0].Done(time.Time{})
	expect("once the earlier check has", 4, 1)
	jobs[1].Done(time.Time{})
	expect("once the earlier chore has", 4, 2)
}
