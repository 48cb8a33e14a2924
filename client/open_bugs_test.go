package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// Among hundreds of relays a block takes nearly its interval. So the next has opened before the client has seen through the lie.
func TestALiarCostsOneBlockThoughBlocksTakeNearlyTheirInterval(t *testing.T) {
	if openbug.Fails(t, 1518, "one liar costs it 4s") {
		return
	}
	waitBehind := func(liars int) (wait time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, 4)
			m.faulty, m.failing, m.decision = liars, failings["lying"], modelInterval-100*time.Millisecond
			for time.Since(m.start) < 3*modelInterval {
				m.step()
			}
			m.run(1, reviewInterval)
			wait = m.worst
		})
		return wait
	}
	if cost := waitBehind(1) - waitBehind(0); cost > modelInterval {
		t.Errorf("one liar costs it %v", cost)
	}
}
