package ledgernode

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestChoresWaitOnlyOnACrowdedMachineThatIsLate(t *testing.T) {
	for _, p := range []choresPause{{}, {isCrowded: true}, {keepsPace: true}, {isCrowded: true, keepsPace: true}} {
		if p.review(time.Unix(1, 0)) != (p.isCrowded && !p.keepsPace) {
			t.Errorf("%+v", p)
		}
	}
}

// A proposer can make any block late, and leave one in time now and then.
func TestChoresHaveHalfOfTheTimeWhicheverBlocksAreLate(t *testing.T) {
	for seed := range uint64(50) {
		random, p := rand.New(rand.NewPCG(seed, 0)), choresPause{isCrowded: true}
		var lead time.Duration // the most by which waiting has exceeded running, since any moment
		for second := range int64(1000) {
			p.keepsPace = random.Uint64N(100) < seed
			if p.review(time.Unix(second, 0)) {
				lead += time.Second
			} else {
				lead = max(lead-time.Second, 0)
			}
			if lead > mostPutOff {
				t.Fatalf("seed %d: after %d s they have waited %v longer than they have run", seed, second, lead)
			}
		}
	}
}
