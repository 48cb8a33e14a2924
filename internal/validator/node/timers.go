package node

import "time"

// Every timer of the package.
const (
	// alarmTime is how long a node that has halted goes on serving its status and metrics
	// before it exits, so that monitoring which looks every 15 s is sure to see why.
	alarmTime = 30 * time.Second
)
