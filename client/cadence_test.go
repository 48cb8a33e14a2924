package client

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// departuresBefore returns how long before the fourth of some evenly spaced blocks a busy member's envelopes leave, in
// milliseconds. The client learns of each block only after the next has been made.
func departuresBefore(interval, gap time.Duration) (leads []int64) {
	c, start := offlineClient(), time.UnixMilli(1_800_000_000_000)
	c.cadence.interval, c.links[1].shortestTrip = interval, 160*time.Millisecond
	c.senders.count(0, 1)
	for pair := range time.Duration(3) {
		made := start.Add((pair - 3) * gap)
		c.advance(&receipt.Block{Height: uint64(1 + 2*pair), Time: uint64(made.UnixMilli())}, made.Add(gap))
	}
	for now := start.Add(-c.lastCall()); now.Before(start.Add(gap - c.lastCall())); {
		now = now.Add(c.gatherTime(platform{}, now))
		leads = append(leads, start.Add(gap).Sub(now).Milliseconds())
	}
	return leads
}

// Late blocks made a client send more (bug 751).
func TestABusyMembersEnvelopesLeaveAFewTimesForEachBlockThatReallyComes(t *testing.T) {
	for gap, want := range map[time.Duration][]int64{250: {200}, 500: {375, 200}, 1000: {550, 200}, 2000: {1400, 700, 320, 200}, 3000: {2000, 950, 380, 200}} {
		for _, interval := range []time.Duration{250, min(gap, 2000)} {
			if got := departuresBefore(interval*time.Millisecond, gap*time.Millisecond); !slices.Equal(got, want) {
				t.Errorf("with blocks %d ms apart and an interval of %d, they leave %v ms before one, want %v", gap, interval, got, want)
			}
		}
	}
}

func TestWhileTheGapChangesEnvelopesLeaveAtEvenTimes(t *testing.T) {
	for _, test := range []struct{ interval, gap, want time.Duration }{{250, 400, 125}, {250, 800, 200}, {250, 1600, 400}, {2000, 2000, 600}} {
		c, made := offlineClient(), time.UnixMilli(1_800_000_000_000)
		c.cadence.interval = test.interval * time.Millisecond
		for pair, gap := range []time.Duration{0, test.gap + 100, test.gap} {
			made = made.Add(gap * time.Millisecond)
			c.advance(&receipt.Block{Height: uint64(1 + 2*pair), Time: uint64(made.UnixMilli())}, made)
		}
		if got := c.cadence.untilDeparture(0, made.Add(200*time.Millisecond)); got != test.want*time.Millisecond {
			t.Errorf("%+v: the next leaves in %v", test, got)
		}
	}
}

func TestALoneTransferLeavesAtOnceAndNoClockKeepsAnEnvelopeLong(t *testing.T) {
	c, now := offlineClient(), time.Now()
	c.advance(&receipt.Block{Height: 1, Time: uint64(now.UnixMilli())}, now)
	if got := c.gatherTime(platform{}, now); got != linger {
		t.Errorf("with nothing outstanding, it gathers for %v", got)
	}
	c.senders.count(0, 1)
	for skew := -time.Hour; skew < time.Hour; skew += 7777 * time.Millisecond {
		if got := c.gatherTime(platform{}, now.Add(skew)); got <= 0 || got > 800*time.Millisecond {
			t.Fatalf("with its clock %v ahead, it gathers for %v", skew, got)
		}
	}
}

func TestOnlyWhileBlocksAndRelaysAreBothSlowDoesAllWaitForTheLastCall(t *testing.T) {
	for _, test := range []struct {
		decision, answer time.Duration
		want             int
	}{{600, 0, 4}, {600, 500, 4}, {1900, 0, 4}, {1900, 500, 2}, {2400, 0, 4}, {2400, 500, 1}} {
		c, start := offlineClient(), time.UnixMilli(1_800_000_000_000)
		c.senders.count(0, 1)
		gap := max(modelInterval, test.decision*time.Millisecond)
		for pair := range time.Duration(3) {
			made := start.Add((pair - 2) * gap)
			c.advance(&receipt.Block{Height: uint64(1 + 2*pair), Time: uint64(made.UnixMilli())}, made.Add(test.decision*time.Millisecond))
		}
		c.links[0].noteDelay(test.answer*time.Millisecond, start)
		departures, last := 0, start.Add(gap-c.lastCall())
		for g, now := (&gathering{beganAt: start}), start; now.Before(last); {
			if now = now.Add(c.gatherTime(platform{}, now)); !c.waitsForLastCall(g, now) {
				departures, g.beganAt = departures+1, now
			}
		}
		if departures != test.want {
			t.Errorf("%+v: %d envelopes leave", test, departures)
		}
	}
}

func TestHowFarARelayMayLagIsCountedInSeconds(t *testing.T) {
	for gap, want := range map[time.Duration]uint64{250: 16, 500: 8, 2000: 2, 3000: 2} {
		c, start := offlineClient(), time.Now()
		c.cadence.interval = 250 * time.Millisecond
		for pair := range time.Duration(20) {
			made := start.Add(pair * gap * time.Millisecond)
			c.advance(&receipt.Block{Height: uint64(1 + 2*pair), Time: uint64(made.UnixMilli())}, made)
		}
		if got := c.final - c.level(); got != want {
			t.Errorf("with blocks %d ms apart it may lag by %d heights, want %d", gap, got, want)
		}
	}
}
