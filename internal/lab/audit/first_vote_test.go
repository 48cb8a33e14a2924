package audit

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// A relay gives a final height, and so the event Voting, only once its ledger node is back too.
func TestARelayThatVotesWhileItsLedgerNodeIsBehindCountsAsVoting(t *testing.T) {
	s := newSoundRun(t)
	s.drop(record.Voting, 66_000)
	s.drop(record.Accused, 125_000)
	s.workload.Faults[5] = workload.Fault{At: 90_000, Action: workload.Heal}
	s.Events = append(s.Events, record.Event{At: 66_000, Kind: record.Voted, Validators: []int{0}, Started: 60_000})
	if broken := s.audit(t).Broken(); slices.Contains(broken, "votes-again") {
		t.Errorf("it has voted, but the audit says that it broke %v", broken)
	}
}

func TestARelayThatVotesMustStillCatchUp(t *testing.T) {
	s := newSoundRun(t)
	s.drop(record.Accused, 125_000)
	s.workload.Faults[5] = workload.Fault{At: 90_000, Action: workload.Heal}
	s.Events = append(s.Events, record.Event{At: 61_000, Kind: record.Voted, Validators: []int{0}, Started: 60_000})
	if broken := s.audit(t).Broken(); len(broken) > 0 {
		t.Errorf("it has caught up, but the audit says that it broke %v", broken)
	}
	s.drop(record.Voting, 66_000)
	if broken := s.audit(t).Broken(); !slices.Equal(broken, []string{"catches-up"}) {
		t.Errorf("it has never caught up, and the audit says that it broke %v", broken)
	}
}

func TestALateReportOfAVoteFromBeforeARestartDoesNotCount(t *testing.T) {
	s := newSoundRun(t)
	s.drop(record.Voting, 66_000)
	s.drop(record.Accused, 125_000)
	s.workload.Faults[5] = workload.Fault{At: 90_000, Action: workload.Heal}
	s.Events = append(s.Events, record.Event{At: 66_000, Kind: record.Voted, Validators: []int{0}, Started: 1_000})
	if broken := s.audit(t).Broken(); !slices.Equal(broken, []string{"votes-again"}) {
		t.Errorf("it has not voted since its restart, and the audit says that it broke %v", broken)
	}
}
