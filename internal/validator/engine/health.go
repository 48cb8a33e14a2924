package engine

import (
	"math"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// An Archive is what a validator's settings and disk say of its history.
type Archive struct {
	// Kept means that its ledger node is known to keep every block, and Due that its stake obliges it to.
	Kept, Due bool
	// Remote means that its ledger node is on another machine, which alone knows whether it is an archive.
	Remote bool
}

// Health returns the condition that desks and operators are shown, and why all is not well. It is safe for concurrent use.
func (e *Engine) Health(status Status, archive Archive, now time.Time) (condition.Condition, string) {
	shown, reason := status.Condition, status.Reason()
	if doubt := e.doubtArchive(status, archive); doubt != "" && (shown == condition.Healthy || shown == condition.Emergency) {
		shown, reason = condition.Repairing, strings.TrimSuffix(doubt+"; "+reason, "; ")
	}
	return status.drought.Qualify(shown, reason, now)
}

// doubtArchive says why the validator may have an archive that is not whole, or is empty. An operator may delete other copies
// of the history once there is no doubt, and only a ledger node that follows the chain can remove it.
func (e *Engine) doubtArchive(status Status, archive Archive) string {
	switch {
	case status.repairing || status.Relay && !status.Followed && archive.Kept:
		return "its archive may lack blocks or signatures: its ledger node's status says which"
	case status.Relay && !archive.Kept && archive.Due:
		return "its stake has made it an archive, and it has yet to fetch the history"
	case status.Relay && !status.Followed && archive.Remote:
		return "its ledger node, which may be an archive, has yet to say that it lacks nothing"
	case !status.Relay && archive.Kept && e.HasBeenRelay():
		return "its archive may lack blocks, and gets none while it is no relay: keep every copy of its ledger/ until some relay is a healthy archive, and then set archive = false and remove ledger/archive"
	}
	return ""
}

// HasBeenRelay reports whether the validator has been a relay in any epoch. It asks the chain, since the disk may be a
// backup's. It is safe for concurrent use.
func (e *Engine) HasBeenRelay() bool {
	history, self := e.config.History, e.Status().Self
	if history.First().IsRelay(self) {
		return true
	}
	for _, handover := range history.Handovers(e.leafThrough.Load(), math.MaxInt) {
		number := handover.Change.Number
		if network, err := history.Network(chain.Alone(number)); err != nil || network.IsRelay(self) {
			return true
		}
		e.leafThrough.Store(number)
	}
	return false
}
