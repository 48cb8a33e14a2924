// Package pressure tells whether a node is short of cores or of bandwidth.
//
// It goes by what the kernel says of this process and its sockets, and never by how soon peers answer. So it points at
// the machine that needs attention. Faulty peers can make a node seem short of cores only by really using its cores up.
// So it is safe for a validator that is short of cores to wait longer for collectors. But many small faulty peers
// together could feign congestion on most links, so that share is only reported. The mempool weighs the links by stake.
package pressure

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// Interval is how often a Gauge should be updated.
	Interval = 2 * time.Second
	// newest is the weight that the latest measurement gets in a Reading's moving averages. A Reading therefore covers
	// about the last 8 s.
	newest = 0.25

	// A process is short of cores if, on average, more than maxWaiting of its threads are ready to run and have no
	// core. It is also short if it wants over maxWanted of all the cores that it may use. Time spent waiting counts as
	// wanted: a process with one thread never has more than one waiting, and uses little of a core that it has to share.
	maxWaiting, maxWanted = 1, 0.9
	// A node is short of bandwidth if over maxCongested of its links are congested. A few links may be congested
	// through the fault of the peers at their other ends.
	maxCongested = 0.5
)

// A Reading holds means over the last few seconds.
type Reading struct {
	// Running is how many of the process's threads had a core, and Waiting how many were waiting for one.
	Running, Waiting float64
	// Wanted is the share of its allowed cores that the process used or was waiting for.
	Wanted float64
	// Congested is the share of its links on which packets were queued or lost.
	Congested float64
}

// ShortOfCores reports whether more cores would make the node faster.
func (r Reading) ShortOfCores() bool { return r.Waiting > maxWaiting || r.Wanted > maxWanted }

// ShortOfBandwidth reports whether its own connection to the network is the likely bottleneck.
func (r Reading) ShortOfBandwidth() bool { return r.Congested > maxCongested }

// Slowdown is how many times longer the process's work took than it would have with cores to itself.
func (r Reading) Slowdown() float64 {
	if r.Running == 0 {
		return 1
	}
	return 1 + r.Waiting/r.Running
}

// Shortage says in words what the node is short of, or is empty.
func (r Reading) Shortage() string {
	var lacks []string
	if r.ShortOfCores() {
		lacks = append(lacks, fmt.Sprintf("short of cores: on average %.2f of its threads have one, and %.2f are waiting for one", r.Running, r.Waiting))
	}
	if r.ShortOfBandwidth() {
		lacks = append(lacks, fmt.Sprintf("short of bandwidth: packets are queued or lost on %.0f%% of its links", 100*r.Congested))
	}
	return strings.Join(lacks, "; ")
}

// Usage is what a process has had of the processors since it started.
type Usage struct {
	At           time.Time
	Ran, Waited  time.Duration
	CoresAllowed float64
}

// Slowdown is as for a Reading.
func (u Usage) Slowdown() float64 {
	return Reading{Running: u.Ran.Seconds(), Waiting: u.Waited.Seconds()}.Slowdown()
}

// coresAllowed is read at the start, since a ledger node then allows itself more threads than cores. Go rounds a quota
// up, to two cores at least.
var coresAllowed = min(float64(runtime.GOMAXPROCS(0)), OwnLimits().Cores)

// OwnUsage is this process's. It counts nothing on a system without Linux's /proc.
func OwnUsage() Usage {
	usage := Usage{At: time.Now(), CoresAllowed: coresAllowed}
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			usage.Ran += time.Duration(stat.RunningNanoseconds)
			usage.Waited += time.Duration(stat.WaitingNanoseconds)
		}
	}
	return usage
}

// IdleTime is how long the cores that this process may use have stood idle since the machine started, on average. It is
// zero on a system without Linux's /proc.
func IdleTime() time.Duration {
	system, systemErr := procfs.NewDefaultFS()
	self, selfErr := procfs.Self()
	if systemErr != nil || selfErr != nil {
		return 0
	}
	status, _ := self.NewStatus()
	stat, _ := system.Stat()
	idle := 0.0
	for _, core := range status.CpusAllowedList {
		idle += stat.CPU[int64(core)].Idle + stat.CPU[int64(core)].Iowait
	}
	return time.Duration(idle * float64(time.Second) / float64(max(min(len(status.CpusAllowedList), len(stat.CPU)), 1)))
}

// A Gauge smooths its measurements, so that a burst or a neighbour's restart is not taken for a shortage.
type Gauge struct {
	last    Usage
	reading atomic.Pointer[Reading]
}

// Update takes the usage so far, and the share of the links that are congested now. It is for one goroutine to call.
func (g *Gauge) Update(usage Usage, congested float64) {
	last, reading := g.last, g.Reading()
	if g.last = usage; last.At.IsZero() {
		return
	}
	// share turns time spent into a share of the time since the last update. It is never negative, although the totals
	// fall when a thread ends.
	share := func(spent time.Duration) float64 { return max(0, float64(spent)/float64(usage.At.Sub(last.At))) }
	reading.Running += newest * (share(usage.Ran-last.Ran) - reading.Running)
	reading.Waiting += newest * (share(usage.Waited-last.Waited) - reading.Waiting)
	reading.Wanted = (reading.Running + reading.Waiting) / usage.CoresAllowed
	reading.Congested += newest * (congested - reading.Congested)
	g.reading.Store(&reading)
}

// Reading returns the current averages. It is safe for concurrent use.
func (g *Gauge) Reading() Reading {
	if reading := g.reading.Load(); reading != nil {
		return *reading
	}
	return Reading{}
}
