package engine

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAValidatorThatGetsNoBlocksFindsTheKeyThatItLacks(t *testing.T) {
	n := chaintest.New(t, []uint64{1, 1, 1, 1})
	n.Change(2, n.Rotate(0, "next"))
	e, _ := openAlone(n)
	jobs, now := e.config.Jobs.(*heldJobs), time.UnixMilli(int64(n.Genesis.Time))
	pass := func(span time.Duration) {
		for end := now.Add(span); now.Before(end); now = now.Add(100 * time.Millisecond) {
			if due := e.Deadline(); !due.IsZero() && !now.Before(due) {
				e.Tick(now)
			}
			for len(*jobs) > 0 {
				next := (*jobs)[0]
				*jobs = (*jobs)[1:]
				must.Do(next.Work())
				next.Done(now)
			}
		}
	}
	if pass(5 * time.Second); !e.Status().lacksKey || e.Status().Voting {
		t.Fatalf("without the key, its status is %q", e.Status().Reason())
	}
	vote, network := n.Secrets("next")
	keys := append(must.Get(e.config.ReadKeys()), roster.Key{Vote: vote.Public(), Signer: vote, Network: network})
	e.config.ReadKeys = func() ([]roster.Key, error) { return keys, nil }
	if pass(2 * time.Second); e.Status().lacksKey {
		t.Error("it has not read the key")
	}
}
