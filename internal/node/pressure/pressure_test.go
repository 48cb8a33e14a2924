package pressure

import (
	"math"
	"runtime"
	"strings"
	"testing"
	"time"
)

// machine feeds a gauge with a process that has two cores.
type machine struct {
	Gauge
	usage Usage
}

func newMachine() *machine {
	m := &machine{usage: Usage{At: time.Unix(1_000_000, 0), Ran: time.Hour, Waited: time.Hour, CoresAllowed: 2}}
	m.Update(m.usage, 0)
	return m
}

// pass lets some time go by, in which so many threads run and so many wait.
func (m *machine) pass(duration time.Duration, running, waiting, congested float64) Reading {
	for range duration / Interval {
		m.usage.At = m.usage.At.Add(Interval)
		m.usage.Ran += time.Duration(running * float64(Interval))
		m.usage.Waited += time.Duration(waiting * float64(Interval))
		m.Update(m.usage, congested)
	}
	return m.Reading()
}

func TestALastingShortageIsNamedAndThenForgotten(t *testing.T) {
	for name, c := range map[string]struct {
		running, waiting, congested float64
		shortage                    string
		slowdown                    float64
	}{
		"room to spare":         {running: 1, waiting: 0.3, congested: 0.3, slowdown: 1.3},
		"crowded out":           {running: 0.1, waiting: 1.5, shortage: "short of cores", slowdown: 16},
		"using all that it has": {running: 1.95, shortage: "short of cores", slowdown: 1},
		"a narrow link":         {running: 0.1, congested: 0.9, shortage: "short of bandwidth", slowdown: 1},
	} {
		m := newMachine()
		reading := m.pass(30*time.Second, c.running, c.waiting, c.congested)
		if named, _, _ := strings.Cut(reading.Shortage(), ":"); named != c.shortage || math.Abs(reading.Slowdown()-c.slowdown) > 0.01 {
			t.Errorf("%s: %q, and a slowdown of %v", name, reading.Shortage(), reading.Slowdown())
		}
		if after := m.pass(10*time.Second, 0.1, 0, 0); after.Shortage() != "" || after.Slowdown() > 5 {
			t.Errorf("%s: afterwards %+v", name, after)
		}
	}
}

func TestAProcessWithOneThreadCanBeShortOfCores(t *testing.T) {
	m := newMachine()
	m.usage.CoresAllowed = 1
	if reading := m.pass(30*time.Second, 0.1, 0.5, 0); reading.ShortOfCores() {
		t.Errorf("with time to spare: %+v", reading)
	}
	if reading := m.pass(30*time.Second, 0.24, 0.75, 0); !reading.ShortOfCores() {
		t.Errorf("always running or waiting to: %+v", reading)
	}
}

func TestABurstOrAThreadThatEndsIsNoShortage(t *testing.T) {
	m := newMachine()
	if reading := m.pass(Interval, 2, 1.5, 1); reading.Shortage() != "" || reading.Slowdown() > 2 {
		t.Errorf("after a burst: %+v", reading)
	}
	if reading := m.pass(Interval, -100, -100, 0); reading.Waiting < 0 || reading.Running < 0 {
		t.Errorf("after the totals fell: %+v", reading)
	}
}

func TestLinuxSaysWhatThisProcessHasUsed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux does")
	}
	time.Sleep(time.Millisecond) // The kernel adds up a thread's time when it stops running.
	if usage := OwnUsage(); usage.Ran == 0 || usage.CoresAllowed == 0 {
		t.Errorf("%+v", usage)
	}
}
