package catchup

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
)

// These are the figures of 38 relays among 198. Those that fetched were back in 45 s, and those that replayed in up to 105.
func TestAnEmptyRelayFetchesTheDeepBookAndDoesNotReplayIt(t *testing.T) {
	s := &syncSession{Service: newCluster(t, 4, keeping).nodes[0].Service}
	s.fetcher.all = nil
	for i := range 198 {
		has := holdings{oldest: 1}
		if i >= 38 {
			has.newest, has.checkpoint = 365, 360
		}
		s.fetcher.all = append(s.fetcher.all, &source{holdings: has})
	}
	manifest, errand := &replica.Manifest{Height: 360}, replica.Errand{Whole: true, Fetched: 529e6, Loaded: 529e6, SkippedRefs: 2_100_000}
	if replaying, fetching := s.costOfReplay(manifest, errand), s.costOfSnapshotSync(manifest, errand); replaying < 2*fetching {
		t.Errorf("it expects %v of replaying, and %v of fetching", replaying, fetching)
	}
}

func TestABulkRequestCostsTheBudgetLess(t *testing.T) {
	now := time.Now()
	for bulk, want := range map[bool]time.Duration{false: 2 * time.Second, true: time.Second} {
		s := newServer(new(Config))
		if s.charge(now, queued{1, message{kind: askState, bulk: bulk}}, 2*mostRate); (s.budget.freeAt.Sub(now) + burstTime).Truncate(time.Second) != want {
			t.Errorf("with bulk %v the budget is spent for %v", bulk, s.budget.freeAt.Sub(now))
		}
	}
}
