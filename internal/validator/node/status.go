package node

import (
	"cmp"
	"fmt"
	"strings"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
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
	// nonceAt is the height of a block that was ratified after this start, or 0.
	// Whatever the validator reported final before is at least two lower. Nothing
	// else shows that its disk, and those of the peers in reach, are not old.
	nonceAt uint64
	// level is set when it has caught up with the peers in reach, and has seen the
	// chain either move on or stall.
	level bool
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

func (s *status) noteNonce(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nonceAt = cmp.Or(s.nonceAt, height)
}

// judge takes the final height that is on disk. It reports whether the validator is
// level, and whether it is sure to know all that it reported before it started.
func (s *status) judge(final uint64) (level, sure bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	core := s.core
	sure = s.nonceAt > 0 && final+2 >= s.nonceAt
	fetched := core.Connected && final >= core.Final && final+1 >= core.Sealed
	s.level = !core.Behind && (s.level || fetched && (sure || core.Standing == consensus.Voting || core.Stalled))
	return s.level, sure
}

// describe is the validator's condition in the API's terms.
func (n *node) describe() api.Status {
	core, final := n.status.get(), n.replica.Final().Height
	level, sure := n.status.judge(final)
	status := api.Status{Condition: api.Healthy, Voting: core.Standing == consensus.Voting, StakePresent: core.Present, Unsure: !sure}
	switch {
	case !level:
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
		status.Reason = strings.TrimPrefix(status.Reason+"; this validator is "+standings[core.Standing], "; ")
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
