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

// Its clock is two minutes behind the tip, which it saw ratified 20 s ago.
func TestASlowClockRatifiesAJumpOnlyOnceItHasCountedAsFar(t *testing.T) {
	for name, test := range map[string]struct {
		jump, heightsSince uint64
		refused, early     bool
	}{
		"as far as it has counted": {jump: 19_990},
		"a little further":         {jump: 20_010, early: true},
		"over an interval further": {jump: 22_010, refused: true, early: true},
		"long after the stall":     {jump: 19_990, heightsSince: waryHeights + 1, refused: true, early: true},
	} {
		c := newTestCore(t, aRelay)
		dated, block, count := c.clock.Now, c.block(0), &c.dating.count
		c.wait(-2 * time.Minute)
		count.ofTip, c.height.transfersRatifiedAt = tipCount{c.clocks.CountFrom(dated), 2, c.clock.Now}, c.clock.Now
		c.wait(20 * time.Second)
		count.followTip()
		count.ofTip.height += test.heightsSince
		block.Time += test.jump
		if refused, early := c.dating.runsAhead(block), c.dating.isEarly(block); refused != test.refused || early != test.early {
			t.Errorf("%s: it refuses: %t, and withholds its vote: %t", name, refused, early)
		}
	}
}
