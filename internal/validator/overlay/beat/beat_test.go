package beat

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

func TestBeatsKeepTheirDistanceAndNothingIsLate(t *testing.T) {
	const gap = 200 * time.Millisecond
	for _, perSecond := range []int{1, 10, 300} {
		random, start := rand.New(rand.NewPCG(1, uint64(perSecond))), time.Unix(1000, 0)
		clock := &timer.Clock{Now: start}
		var b Beat
		var waiting []time.Time
		var last time.Time
		for ; clock.Now.Sub(start) < time.Minute; clock.Now = clock.Now.Add(time.Millisecond) {
			if random.IntN(1000) < perSecond {
				waiting = append(waiting, clock.Now.Add(gap+time.Duration(random.IntN(400))*time.Millisecond))
			}
			if b.Strike(clock, timer.FirstDeadline(waiting...), gap) {
				if clock.Now.Sub(last) < gap || !slices.Contains(waiting, clock.Now) {
					t.Fatalf("a beat came %v after the last, with %v waiting", clock.Now.Sub(last), waiting)
				}
				last, waiting = clock.Now, slices.DeleteFunc(waiting, b.Takes)
			}
			if timer.HasPassed(timer.FirstDeadline(waiting...), clock.Now) {
				t.Fatalf("at %d a second, something is late after %v", perSecond, clock.Now.Sub(start))
			}
		}
	}
}
