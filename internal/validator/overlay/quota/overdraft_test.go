package quota

import (
	"math/rand/v2"
	"testing"
	"time"
)

// verdictsOn plays a minute of a link that begins with a backlog, of which inboxed are read before any wait is obeyed.
// The peer sends so many a second, and after a hang-up has two seconds' worth in its queue.
func verdictsOn(backlog, inboxed int, perSecond float64) (verdicts []Verdict) {
	var buckets Buckets
	start, gap := time.Unix(1e9, 0), time.Duration(float64(time.Second)/perSecond)
	now, sentAt := start, start.Add(-time.Duration(backlog)*gap)
	for read := 0; now.Sub(start) < time.Minute; read++ {
		if sentAt = sentAt.Add(gap); sentAt.After(now) {
			now = sentAt
		}
		wait := buckets.Charge(1, 100, Quota{AtOnce: 768, PerTimeout: 12}, Moment{Now: now, Timeout: 600 * time.Millisecond})
		if wait == 0 {
			continue
		}
		switch verdict := buckets.Judge(1); verdict {
		case Wait:
		case HangUp:
			verdicts, sentAt = append(verdicts, verdict), now.Add(-2*time.Second)
		case Shed:
			return append(verdicts, verdict)
		}
		if read > inboxed {
			now = now.Add(wait)
		}
	}
	return verdicts
}

func TestNoBacklogGetsAPeerShedThatKeepsWellWithinItsQuota(t *testing.T) {
	random, hangUps := rand.New(rand.NewPCG(1, 1)), 0
	for range 500 {
		backlog, perSecond := random.IntN(20_000), 0.1+14*random.Float64()
		inboxed := random.IntN(backlog + 1)
		verdicts := verdictsOn(backlog, inboxed, perSecond)
		if hangUps += len(verdicts); len(verdicts) > 1 {
			t.Fatalf("a backlog of %d, with %d read at once, and then %.1f a second earns %v", backlog, inboxed, perSecond, verdicts)
		}
	}
	if hangUps == 0 {
		t.Error("no backlog was dropped")
	}
}

func TestAPeerThatStaysBeyondItsQuotaIsHungUpOnAndThenShed(t *testing.T) {
	for _, perSecond := range []float64{40, 1000} {
		if got := verdictsOn(0, 0, perSecond); len(got) != 2 || got[0] != HangUp || got[1] != Shed {
			t.Errorf("%v a second earns %v", perSecond, got)
		}
	}
}
