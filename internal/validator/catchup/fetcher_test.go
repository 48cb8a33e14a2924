package catchup

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
)

// heldJobs keeps jobs until a test runs them.
type heldJobs []job.Job

func (h *heldJobs) Start(next job.Job) { *h = append(*h, next) }

// A node that was cut off has put one request to several peers, and their answers come together.
func TestAnswersThatComeTogetherAreCheckedOnlyUntilOneWillDo(t *testing.T) {
	var jobs heldJobs
	f, checked, accepted := &fetcher{Config: &Config{Jobs: &jobs}, changed: func(time.Time) {}}, 0, 0
	r := f.add(&request{check: func([]byte) (func(time.Time), error) {
		if checked++; checked == 1 {
			return nil, chain.ErrUnknownElectorate
		}
		return func(time.Time) { accepted++ }, nil
	}})
	for range 6 {
		f.check(r, new(source), nil)
	}
	for i := 0; i < len(jobs); i++ {
		_ = jobs[i].Work()
		jobs[i].Done(time.Time{})
	}
	if checked != 2 || accepted != 1 {
		t.Errorf("%d answers were checked, and %d accepted", checked, accepted)
	}
}
