package consensus

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
)

func TestTheTimeOfANewBlock(t *testing.T) {
	for name, test := range map[string]struct {
		afterParent  time.Duration
		stalled      bool
		full         bool
		needed, want uint64
	}{
		"on time":                           {afterParent: 2000 * ms, want: 2000},
		"late":                              {afterParent: 3000 * ms, want: 2000},
		"full":                              {afterParent: 2500 * ms, full: true, want: 500},
		"with a later instruction":          {afterParent: 3000 * ms, needed: 2700, want: 2700},
		"with one that is beyond the clock": {afterParent: 3000 * ms, needed: 9000, want: 3000},
		"after a stall":                     {afterParent: time.Minute, stalled: true, want: 58_000},
	} {
		c := newTestCore(t, aRelay)
		c.wait(test.afterParent)
		c.height.enteredAt, c.height.afterStall = c.clock.Now, test.stalled
		parent := c.chain.Origin.Time
		if got := c.dating.blockTime(0, &link.Selection{Full: test.full, NeededTime: parent + test.needed}); got != parent+test.want {
			t.Errorf("%s: it is %d ms after its parent's", name, got-parent)
		}
	}
}

func TestABlocksTimeIsBetweenItsParentsAndTheClockAndOfTheDayWhenItCame(t *testing.T) {
	for name, test := range map[string]struct {
		now, came, dated time.Duration
		misdated         bool
	}{
		"before its parent":            {0, 0, -ms, true},
		"within the tolerance":         {time.Minute, time.Minute, time.Minute + 2000*ms, false},
		"beyond it":                    {time.Minute, time.Minute, time.Minute + 2001*ms, true},
		"on the grid, by a slow clock": {-time.Minute, -time.Minute, 2000 * ms, false},
		"of yesterday":                 {25 * time.Hour, 25 * time.Hour, 2000 * ms, true},
		"seen yesterday too":           {25 * time.Hour, 2000 * ms, 2000 * ms, false},
	} {
		c := newTestCore(t, aRelay)
		block := &offer{Block: c.block(0), sentBy: c.clock.Now.Add(test.came)}
		block.Time = uint64(c.clock.Now.Add(test.dated).UnixMilli())
		if c.wait(test.now); c.dating.isMisdated(block) != test.misdated {
			t.Errorf("it is wrong about a block that is %s", name)
		}
	}
}
