package node

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
)

func TestALaneKeepsItsOrderAndHoldsUpNoOther(t *testing.T) {
	finished := make(chan struct{})
	runner := &lanes{finish: func(job.Job, error) { finished <- struct{}{} }}
	recorded := make(chan struct{})
	var order []int
	for number := range 3 {
		runner.Start(job.Job{Lane: job.Ledger, Work: func() error {
			<-recorded
			order = append(order, number)
			return nil
		}})
	}
	runner.Start(job.Job{Lane: job.Record, Work: func() error { close(recorded); return nil }})
	for range 4 {
		<-finished
	}
	runner.stop()
	if !slices.Equal(order, []int{0, 1, 2}) {
		t.Errorf("the jobs ran in the order %v", order)
	}
}
