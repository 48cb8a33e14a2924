package watchdog

import (
	"time"

	"github.com/prometheus/procfs"
)

// VitalsOf reads a process's vitals from Linux's /proc. A process that it can't see counts as working, so on other
// systems no ledger node is ever found hung.
func VitalsOf(pid int) Vitals {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return Vitals{State: Working}
	}
	vitals := Vitals{State: Asleep}
	working := false
	for _, thread := range threads {
		switch stat, _ := thread.Stat(); stat.State {
		case "S":
		case "T", "t":
			vitals.State = Stopped
		default:
			working = true
		}
		schedule, err := thread.Schedstat()
		if err != nil {
			return Vitals{State: Working}
		}
		vitals.Ran += time.Duration(schedule.RunningNanoseconds)
	}
	if working {
		vitals.State = Working
	}
	return vitals
}
