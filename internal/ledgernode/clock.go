package ledgernode

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

// A correction is the validator's last word on the true time, and when that came.
type correction struct {
	link.Correction
	heardAt time.Time
}

// TrueTime corrects a reading of the node's clock, if a poll has shown the validator's clock to be wrong. Whatever
// compares the clock with a time that others wrote, such as an expiry, must use it. Timers needn't. It is safe for
// concurrent use.
//
// A clock that is within the bounds is left alone, as it may be if this node has a machine of its own.
func (n *Node) TrueTime(now time.Time) time.Time {
	c := n.correction.Load()
	if c == nil || c.IsZero() {
		return now
	}
	passed := now.Sub(c.heardAt)
	return timer.Later(c.Earliest.Add(passed), timer.Earlier(now, c.Latest.Add(passed)))
}
