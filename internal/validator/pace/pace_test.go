package pace

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	ms                = time.Millisecond
	interval, longest = 250 * ms, 2000 * ms
)

// A machine spends perBlock on each block's votes, and the share load of its time on all else. It sets the pace alone.
type machine struct {
	Gauge
	perBlock, took time.Duration
	load           float64
	now            time.Time
	idle           time.Duration
	messages       int
	isEmpty        bool
}

// play returns the gaps between its blocks.
func (m *machine) play(length time.Duration) (gaps []time.Duration) {
	for end := m.now.Add(length); m.now.Before(end); {
		gap := max(min(m.Told(), longest), interval, m.took)
		for range 2 {
			m.now, m.idle = m.now.Add(gap/2), m.idle+max(scale(gap, 1-m.load)-m.perBlock, 0)/2
			m.Note(Sample{At: m.now, Idle: m.idle, Took: m.took / 2, HadBatches: !m.isEmpty}, longest)
			if _, isNews := m.News(m.now, interval, max(min(m.Told(), longest), interval), longest, 0); isNews {
				m.messages++
			}
		}
		gaps = append(gaps, gap)
	}
	return gaps
}

func TestAMachineWithRoomSaysNothing(t *testing.T) {
	m := machine{perBlock: 80 * ms, took: 400 * ms, load: 0.2}
	if gaps := m.play(time.Minute); slices.Max(gaps) != m.took || m.messages > 0 {
		t.Errorf("it sends %d messages, and the gaps are %v", m.messages, gaps)
	}
}

func TestTheGapSettlesWhereTheMachineHasRoom(t *testing.T) {
	for _, perBlock := range []time.Duration{200 * ms, 350 * ms, 600 * ms} {
		for _, load := range []float64{0, 0.1, 0.25} {
			m := machine{perBlock: perBlock, took: 600 * ms, load: load}
			gapFor := func(busy float64) time.Duration {
				return min(max(scale(perBlock, 1/(busy-load)), m.took), mostRest*m.took, longest)
			}
			m.play(20 * time.Second)
			m.messages = 0
			rising, steps := m.play(80*time.Second), math.Ceil(math.Log(float64(gapFor(leastBusy))/float64(gapFor(mostBusy)))/math.Log(notable))
			for i, gap := range rising {
				if gap < scale(gapFor(mostBusy), 0.85) || gap > scale(gapFor(leastBusy), 1.2) || scale(gap, notable) < slices.Max(rising[:i+1]) || m.messages > 2+int(steps) {
					t.Fatalf("%v a block beside %v: after 20 s it sends %d messages, and the gaps are %v", perBlock, load, m.messages, rising)
				}
			}
			m.messages = 0
			gaps := m.play(time.Minute)
			want := gapFor(aimAt(gaps[0]))
			if slices.Min(gaps) < scale(want, 0.85) || slices.Max(gaps) > scale(want, 1.2) || slices.Max(gaps) > scale(slices.Min(gaps), notable) || m.messages > 2 {
				t.Errorf("%v a block beside %v: it sends %d messages, and the gaps are from %v to %v, not %v", perBlock, load, m.messages, slices.Min(gaps), slices.Max(gaps), want)
			}
		}
	}
}

func TestEmptyBlocksLeaveRoomForTheWholeLoad(t *testing.T) {
	m := machine{perBlock: 200 * ms, took: 500 * ms, isEmpty: true}
	if gaps := m.play(time.Minute); gaps[len(gaps)-1] < 620*ms {
		t.Errorf("the gaps are %v", gaps)
	}
}

func TestAPeakLengthensTheGapAtOnceAndOnlyWhileItLasts(t *testing.T) {
	m := machine{perBlock: 200 * ms, took: 700 * ms}
	m.play(time.Minute)
	m.load = 0.8
	if gaps := m.play(5 * time.Second); len(gaps) > 4 || gaps[len(gaps)-1] != longest {
		t.Errorf("in a peak the gaps are %v", gaps)
	}
	m.load = 0
	if gaps := m.play(5 * halfLife); gaps[len(gaps)-1] != m.took || m.Told() != 0 || !slices.IsSortedFunc(gaps, func(a, b time.Duration) int { return int(b - a) }) {
		t.Errorf("afterwards they are %v", gaps)
	}
}

func TestAMachineThatUsuallyHasShortGapsGoesFullerInAPeak(t *testing.T) {
	m := machine{perBlock: 150 * ms, took: 450 * ms, load: 0.2}
	m.play(time.Minute)
	m.load = 0.33
	if gaps := m.play(10 * time.Second); slices.Max(gaps) > 800*ms {
		t.Errorf("in a peak the gaps are %v", gaps)
	}
}

func TestARelaySpeaksOnlyIfItsWordCouldMoveTheGap(t *testing.T) {
	now := time.Unix(1, 0)
	for name, c := range map[string]struct {
		told, need, gap time.Duration
		speaks          bool
	}{
		"it needs more":                {0, 900 * ms, 500 * ms, true},
		"others have asked for enough": {0, 900 * ms, 1000 * ms, false},
		"no gap is longer":             {0, 3000 * ms, longest, false},
		"it has been outvoted":         {1500 * ms, 3000 * ms, 500 * ms, false},
		"it holds the gap up":          {1500 * ms, 600 * ms, 1000 * ms, true},
		"it still needs that gap":      {1900 * ms, 1100 * ms, 1000 * ms, false},
		"only others hold it up":       {800 * ms, 0, 1000 * ms, false},
	} {
		g := Gauge{need: c.need, told: c.told, toldAt: now}
		_, early := g.News(now, interval, c.gap, longest, time.Second)
		if _, speaks := g.News(now.Add(time.Second), interval, c.gap, longest, time.Second); early || speaks != c.speaks {
			t.Errorf("%s: it speaks at once: %t, and after its patience: %t", name, early, speaks)
		}
	}
}

func TestOtherProgramsDoNotSlowBlocksThatCostLittle(t *testing.T) {
	m := machine{perBlock: ms, took: 50 * ms, load: 1}
	if gaps := m.play(time.Minute); slices.Max(gaps) != interval {
		t.Errorf("the gaps are up to %v", slices.Max(gaps))
	}
}

func TestTheGapSuitsHalfOfTheRelaysAndNearlyAllThatAreNeeded(t *testing.T) {
	var needs Needs
	var now time.Time
	stakeOf := func(relay stake.Index) uint64 { return []uint64{30, 10, 10, 0}[relay] }
	for relay, gap := range []time.Duration{time.Hour, 900 * ms, 600 * ms, time.Hour} {
		needs.Hear(now, stake.Index(relay), 700*ms)
		needs.Hear(now, stake.Index(relay), gap)
	}
	for _, c := range []struct {
		present, needed uint64
		want            time.Duration
	}{{100, 50, 0}, {80, 40, 600 * ms}, {75, 38, 900 * ms}, {100, 65, scale(900*ms, eased)}, {65, 38, scale(time.Hour, eased)}} {
		if got := needs.Gap(now, c.present, c.needed, stakeOf); got != c.want {
			t.Errorf("%+v: it is %v", c, got)
		}
	}
	if needs.Hear(now, 0, 0); needs.Gap(now, 10, 10, stakeOf) != 900*ms || needs.Gap(now.Add(life), 10, 10, stakeOf) != 0 {
		t.Error("a need that is withdrawn or old still counts")
	}
}
