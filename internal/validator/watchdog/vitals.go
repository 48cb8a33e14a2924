package watchdog

import (
	"time"

	"github.com/prometheus/procfs"
)

// VitalsOf asks Linux's /proc about a process. Whatever it can't see counts as working, so no other system ever finds one hung.
func VitalsOf(pid int) Vitals {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return Vitals{State: Working}
	}
	vitals := Vitals{State: Asleep}
	for _, thread := range threads {
		switch stat, _ := thread.Stat(); stat.State {
		case "S":
		case "T", "t":
			vitals.State = Stopped
		default:
			return Vitals{State: Working}
		}
		schedule, err := thread.Schedstat()
		if err != nil {
			return Vitals{State: Working}
		}
		vitals.Ran += time.Duration(schedule.RunningNanoseconds)
	}
	return vitals
}
