package devnet

import (
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what a validator and its ledger nodes have used of their machine.
type Usage struct {
	// Awake is how long the validator has run, over all of its restarts, and without its pauses.
	Awake time.Duration
	// Share is what the validator and its ledger node have used together. Ledger is the ledger node's part of that.
	Share
	Ledger Share
}

// A Share is what some processes have used.
type Share struct {
	// CPU includes the time of earlier processes that have ended.
	CPU time.Duration
	// Queued is how long the threads that they have now have waited for a core.
	Queued time.Duration
	// Resident is the bytes of memory that they hold now.
	Resident int64
}

// Usage asks the operating system, not the validator.
func (v *Validator) Usage() Usage {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	usage := Usage{Awake: v.awake, Share: Share{CPU: v.cpu}, Ledger: Share{CPU: v.ledgerCPU}}
	if v.process == nil {
		return usage
	}
	if !v.paused {
		usage.Awake += time.Since(v.awakeSince)
	}
	own, endedChildren := shareOf(v.process.Process.Pid)
	ledger, _ := shareOf(v.process.ledgerNode())
	ledger.CPU += endedChildren
	usage.Ledger.add(ledger)
	usage.add(ledger)
	usage.add(own)
	return usage
}

func (s *Share) add(other Share) {
	s.CPU, s.Queued, s.Resident = s.CPU+other.CPU, s.Queued+other.Queued, s.Resident+other.Resident
}

// clockTick is the unit of the times in /proc.
const clockTick = 10 * time.Millisecond

// shareOf returns what a process has used, and the CPU time of its children that have ended and been waited for. Both
// are zero for a process that doesn't exist.
func shareOf(pid int) (own Share, endedChildren time.Duration) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return own, 0
	}
	stat, _ := process.Stat() // It may have ended just now.
	own = Share{CPU: time.Duration(stat.UTime+stat.STime) * clockTick, Resident: int64(stat.ResidentMemory())}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			own.Queued += time.Duration(stat.WaitingNanoseconds)
		}
	}
	return own, time.Duration(stat.CUTime+stat.CSTime) * clockTick
}
