package cores

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

type testClock struct {
	now    time.Duration
	events []testEvent
}

type testEvent struct {
	at time.Duration
	do func()
}

func (c *testClock) Now() time.Duration { return c.now }
func (c *testClock) At(when time.Duration, do func()) {
	c.events = append(c.events, testEvent{when, do})
}

func (c *testClock) run() {
	for len(c.events) > 0 {
		slices.SortStableFunc(c.events, func(a, b testEvent) int { return cmp.Compare(a.at, b.at) })
		next := c.events[0]
		c.now, c.events = next.at, c.events[1:]
		next.do()
	}
}

// finishes gives each program a thread with some work, and returns when each is done.
func finishes(clock *testClock, programs []*Program, work ...time.Duration) []time.Duration {
	times := make([]time.Duration, len(work))
	for index, program := range programs {
		program.NewThread().Run(work[index], func() { times[index] = clock.now.Round(time.Microsecond) })
	}
	clock.run()
	return times
}

func expect(t *testing.T, got []time.Duration, want ...time.Duration) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestProgramsShareTheCoresEqually(t *testing.T) {
	clock := new(testClock)
	c := NewComputer(clock, 2, 1.5)
	// Four threads go at half speed until two have finished.
	expect(t, finishes(clock, []*Program{c.Start(1), c.Start(1), c.Start(1), c.Start(1)}, 2*ms, 2*ms, 30*ms, 50*ms), 6*ms, 6*ms, 48*ms, 78*ms)
	expect(t, []time.Duration{c.Busy().Round(time.Microsecond)}, 63*ms)
}

func TestALowerPriorityGetsASmallerShareAndAllThatIsLeft(t *testing.T) {
	for cores, want := range map[int][]time.Duration{1: {1679 * ms, 2048 * ms}, 2: {1024 * ms, 1024 * ms}} {
		clock := new(testClock)
		c := NewComputer(clock, cores, 1)
		yielding := c.Start(1)
		yielding.Yield(Nice2, 0)
		expect(t, finishes(clock, []*Program{c.Start(1), yielding}, 1024*ms, 1024*ms), want...)
	}
}

func TestAThreadWaitsOneSliceForItsProgramsOnlySlot(t *testing.T) {
	clock := new(testClock)
	p := NewComputer(clock, 8, 1).Start(1)
	expect(t, finishes(clock, []*Program{p, p}, 100*ms, ms), 101*ms, 11*ms)
}

func TestAKilledProgramLeavesTheCoresToOthers(t *testing.T) {
	clock := new(testClock)
	c := NewComputer(clock, 1, 1)
	doomed := c.Start(1)
	clock.At(4*ms, doomed.Kill)
	expect(t, finishes(clock, []*Program{doomed, c.Start(1)}, 5*ms, 5*ms), 0, 7*ms)
}

func TestAQueueKeepsItsOrderAndItsSlotWithinASlice(t *testing.T) {
	clock := new(testClock)
	p := NewComputer(clock, 1, 1).Start(1)
	queue := p.NewQueue()
	var times []time.Duration
	for _, work := range []time.Duration{4 * ms, ms, 6 * ms} {
		queue.Run(work, func() { times = append(times, clock.now.Round(time.Microsecond)) })
	}
	expect(t, finishes(clock, []*Program{p}, 2*ms), 12*ms)
	expect(t, times, 4*ms, 5*ms, 13*ms)
}

func TestAProgramKnowsHowLongItHasRunAndWaited(t *testing.T) {
	clock := new(testClock)
	c := NewComputer(clock, 1, 2)
	programs := []*Program{c.Start(1), c.Start(1), c.Start(1)}
	finishes(clock, programs, 30*ms, 30*ms, 30*ms)
	if ran, waited := programs[0].Usage(); ran != 60*ms || waited.Round(ms) != 120*ms {
		t.Errorf("it ran for %v and waited for %v", ran, waited)
	}
}

func TestALimitedProgramGetsItsShareAndLeavesTheRestToOthers(t *testing.T) {
	clock := new(testClock)
	c := NewComputer(clock, 1, 1)
	limited := c.Start(1)
	limited.Limit(0.1)
	// Its ten slices begin 100 ms apart, and the first two are shared with the other program.
	expect(t, finishes(clock, []*Program{limited, c.Start(1)}, 100*ms, 150*ms), 910*ms, 170*ms)
}
