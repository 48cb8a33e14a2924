package node

import (
	"fmt"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/api"
	"github.com/tidewater-clearing/tidewater/internal/consensus"
)

var standings = map[consensus.Standing]string{
	consensus.Voting:     "voting",
	consensus.SittingOut: "sitting out the heights at which it may have voted before it restarted",
	consensus.WithoutRecord: "not voting: its signing record is missing, corrupt or contradicted; " +
		"it votes again once the chain has moved on, or after `tidewater override-record`",
}

// status shares the core's status with the other goroutines.
type status struct {
	mutex sync.Mutex
	core  consensus.Status
	// current is set when the validator is known not to be stale: it has caught up
	// since it started, and has seen the chain either move on or stall. Until then
	// it may know less than it has already told a desk.
	current bool
}

func (s *status) set(core consensus.Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.core = core
}

func (s *status) get() consensus.Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.core
}

// isCurrent takes the final height that is on disk.
func (s *status) isCurrent(final uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	core := s.core
	level := core.Connected && final >= core.Final && final+1 >= core.Sealed
	s.current = !core.Behind && (s.current || level && (core.Standing == consensus.Voting || core.Stalled))
	return s.current
}

// describe is the validator's condition in the API's terms.
func (n *node) describe() api.Status {
	core, final := n.status.get(), n.replica.Final().Height
	status := api.Status{Condition: api.Healthy, Voting: core.Standing == consensus.Voting, StakePresent: core.Present}
	switch {
	case !n.status.isCurrent(final):
		status.Condition, status.Voting, status.Reason = api.CatchingUp, false, n.whyCatchingUp(core, final)
		status.CatchUp.Height, status.CatchUp.Target = final, max(final+1, core.Sealed)-1
	case core.Stalled:
		status.Condition = api.Stalled
		status.Reason = fmt.Sprintf("height %d has no quorum: a third of the stake or more is offline or out of reach", core.Ratified+1)
	case core.Emergency:
		status.Condition = api.Emergency
		status.Reason = fmt.Sprintf("the first iterations of height %d have failed, and the rest run in parallel", core.Ratified+1)
	}
	if status.Condition != api.CatchingUp && !status.Voting {
		status.Reason += "; this validator is " + standings[core.Standing]
	}
	return status
}

func (n *node) whyCatchingUp(core consensus.Status, final uint64) string {
	switch {
	case !core.Connected:
		return "no relay has answered yet"
	case core.Sealed > final+1:
		return fmt.Sprintf("fetching the chain: at height %d of %d", final, core.Sealed-1)
	}
	return "making sure that its copy of the chain is the newest"
}
