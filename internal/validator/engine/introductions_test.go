package engine

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// heldJobs is a job.Runner that runs nothing.
type heldJobs []job.Job

func (h *heldJobs) Start(next job.Job) { *h = append(*h, next) }

// In a stall every validator asks validators drawn by number, most of which an attacker can be.
func TestIntroductionsAreCheckedAwayFromTheVotesAndFewAtATime(t *testing.T) {
	n, work := chaintest.New(t, []uint64{10, 10, 10, 10}), new(heldJobs)
	history := n.History.Fork()
	e := &Engine{config: Config{History: history, Log: quiet, Jobs: work}}
	answer := roster.Introduction{Handovers: []*epoch.Handover{n.Change(2, n.Rotate(1, "second"))}}.Append(nil)
	for range 2 * maxUnchecked {
		e.Introduced("anyone", answer)
	}
	if history.Latest().Number != 0 || len(*work) != maxUnchecked || (*work)[0].Lane <= job.Check {
		t.Fatalf("it is in epoch %d, with the jobs %v", history.Latest().Number, *work)
	}
	if must.Succeed(t, (*work)[0].Work()); history.Latest().Number != 1 {
		t.Error("the job did not check it")
	}
}

// Any peer can send handovers while a height is overdue. If batches waited behind them, the next height would be overdue too.
func TestHandoversAreCheckedApartFromBatches(t *testing.T) {
	work := new(heldJobs)
	(&Engine{config: Config{Jobs: work}}).inBackground(func() {})
	if lane := (*work)[0].Lane; lane <= job.Check {
		t.Errorf("votes wait for lane %d", lane)
	}
}
