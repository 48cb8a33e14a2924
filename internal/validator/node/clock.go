package node

import (
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/api"
)

// compareClock shows the node's clock the time of a final block. A block may be dated an interval after a parent that
// was already as far ahead as validators tolerate.
func (f *front) compareClock(dated uint64) {
	parameters := f.history.Latest().Parameters
	f.clock.Compare(time.UnixMilli(int64(dated)), parameters.ClockTolerance.Duration()+parameters.BlockInterval.Duration())
}

// withClock adds what is wrong with the node's clock to its status. A node that is catching up, or sees a stall, has no
// new block to compare its clock with.
func (f *front) withClock(status api.Status) api.Status {
	if gap := f.clock.Gap(); gap != "" && (status.Condition == api.Healthy || status.Condition == api.Emergency) {
		status.Condition, status.Reason = api.WrongClock, gap+"; "+status.Reason
	}
	status.Reason = strings.Trim(strings.Trim(status.Reason, "; ")+"; "+f.clock.Jump(), "; ")
	return status
}
