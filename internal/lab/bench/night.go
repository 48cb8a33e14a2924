package bench

import (
	"cmp"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// planNight sets the network's calendar so that a day begins just as the workload's largest night falls due. The
// calendar is part of the genesis, so a run without StartAt must choose its start before it founds the network.
func (r *run) planNight() {
	const day = 24 * time.Hour
	nights := r.workload.Nights()
	if len(nights) == 0 || r.Devnet.Settlement.DayLength != 0 || nights[0].Due > r.lastEnding {
		return
	}
	r.plannedStart = cmp.Or(r.StartAt, time.Now().Add(r.timeToPrepare()).Truncate(time.Second))
	r.Devnet.Settlement.DayLength = genesis.Milliseconds(day.Milliseconds())
	r.Devnet.FirstDay = r.plannedStart.Add(nights[0].Due.Duration() - day)
}

// timeToPrepare is a generous guess at how long one machine takes from founding the network until it is ready.
func (r *run) timeToPrepare() time.Duration {
	const least, perValidator, perLine, perSpentRef = 12 * time.Second, 100 * time.Millisecond, 5 * time.Microsecond, 100 * time.Microsecond
	return least + perValidator*time.Duration(len(r.workload.Validators)) + perLine*time.Duration(r.holdings+r.rows) + perSpentRef*time.Duration(r.SpentRefs)
}

// awaitNight puts the start off until the time that planNight chose, if it chose one.
func (r *run) awaitNight() {
	switch early := r.plannedStart.Sub(r.start); {
	case r.plannedStart.IsZero():
	case r.cluster.Resumed:
		r.display.say("the network has its calendar already, so no day begins as the night falls due")
	case early < 0:
		r.display.say("ready %v too late for a day to begin as the night falls due: give --start-at", -early.Round(time.Second))
	default:
		r.start = r.start.Add(early)
		r.display.say("starting in %v, so that a day begins as the night falls due", early.Round(time.Second))
	}
}
