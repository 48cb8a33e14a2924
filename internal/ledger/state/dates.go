package state

import (
	"github.com/tidewater-clearing/tidewater/genesis"
)

// How many business days a trade stays open after the one on which it was first due, at most.
const UnmatchedDays, MatchedDays = 20, 60

// OnBusinessDay moves a due time that is not in a business day to the start of the next one. 0 means now, and stays.
func OnBusinessDay(due int64, calendar genesis.Calendar) int64 {
	if date := calendar.DateAt(due); due != 0 && !calendar.IsBusinessDay(date) {
		return calendar.Start(calendar.AddBusinessDays(date, 0))
	}
	return due
}
