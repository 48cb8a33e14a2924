package node

import "time"

// Every timer of the package.
const (
	// longestStandBack is how long a returning node yields to its neighbours at most, and standBackPoll how often it looks whether it is back.
	longestStandBack, standBackPoll = time.Minute, 100 * time.Millisecond
	// alarmTime is how long a node that has halted goes on serving its status and metrics
	// before it exits, so that monitoring which looks every 15 s is sure to see why.
	alarmTime = 30 * time.Second
	// A ledger node that has ended is started again after a pause, which doubles from the shortest to
	// the longest while each one ends within steadyLife. The longest leaves time to be back within 10 s.
	shortestRestartPause, longestRestartPause = 100 * time.Millisecond, 3 * time.Second
	steadyLife                                = 10 * time.Second
	// stopPatience is how long a ledger node has to stop, once it has been asked to, before it is killed.
	stopPatience = 3 * time.Second
)
