package consensus

import (
	"testing"
	"time"
)

func TestOnlyALateLedgerNodeHasARelayWaitForCandidatesAndNoneMakesItWaitForLong(t *testing.T) {
	for name, test := range map[string]struct {
		results, waveEnds, want time.Duration
		isBacked, isJumpRefused bool
	}{
		"in time, and a candidate that is never judged": {results: 600 * ms, isBacked: true, want: 0},
		"late, and no candidate":                        {results: 9000 * ms, want: 2100 * ms},
		"late, and the wave ends":                       {results: 9000 * ms, waveEnds: 1000 * ms, want: 3100 * ms},
		"late, and a candidate that never wins":         {results: 9000 * ms, isBacked: true, want: 6300 * ms},
		"late, and a clock refuses the candidates":      {results: 9000 * ms, isBacked: true, isJumpRefused: true, want: 1200 * ms},
	} {
		c := newTestCore(t, aRelay)
		h := c.newHeight(1)
		h.pacemaker.openNext()
		c.wait(test.results)
		if h.resultsAt, h.jumpRefused = c.clock.Now, test.isJumpRefused; test.isBacked {
			h.candidates.insert(&offer{Block: c.block(7), chosen: true})
		}
		var waited time.Duration
		for ; h.owesCandidatesTime(); waited += 100 * ms {
			if c.wait(100 * ms); waited+100*ms == test.waveEnds {
				h.waveBeganAt = c.clock.Now
			}
		}
		if waited != test.want {
			t.Errorf("%s: it waits %v, not %v", name, waited, test.want)
		}
	}
}

func TestOnlyALateRelayGivesUpOnItsRivalsAndNotAtOnce(t *testing.T) {
	for results, isLate := range map[time.Duration]bool{0: false, 5000 * ms: true} {
		c := newTestCore(t, aRelay)
		h := c.newHeight(1)
		h.pacemaker.openNext()
		c.wait(results)
		h.resultsAt = c.clock.Now
		atOnce := h.hasWaitedForRivals()
		if c.wait(c.waits.ShortestRequest()); atOnce || h.hasWaitedForRivals() != isLate {
			t.Errorf("with results after %v, it gives up at once: %t, and later: %t", results, atOnce, h.hasWaitedForRivals())
		}
	}
}
