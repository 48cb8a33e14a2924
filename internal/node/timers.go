package node

import "time"

// Every timer of the package.
const (
	// alarmTime is how long a node that has halted goes on serving its status and metrics
	// before it exits, so that monitoring which looks every 15 s is sure to see why.
	alarmTime = 30 * time.Second
	// forkReviewInterval is how often a validator that has halted for a fork looks whether it has withdrawn the alarm.
	forkReviewInterval = 200 * time.Millisecond
	// A ledger node that has ended is started again after a pause, which doubles from the shortest to the longest as
	// long as each ledger node ends within steadyLife. Even the longest pause leaves a ledger node time to be back
	// within 10 s.
	shortestRestartPause, longestRestartPause = 100 * time.Millisecond, 3 * time.Second
	steadyLife                                = 10 * time.Second
	// firstLinksLead lets the ledger node at ledger.link, whose addresses are the published ones, be the active one
	// if it answers as well as the standby.
	firstLinksLead = time.Second
	// clockWatchInterval is how often a validator looks whether the machine's clock has been set.
	clockWatchInterval = 500 * time.Millisecond
	// predecessorPatience is how long a killed ledger node may take to let go of its directory.
	predecessorPatience = 10 * time.Second
	// stopPatience is how long a ledger node has to stop, once it has been asked to, before it is killed.
	stopPatience = 3 * time.Second
)
