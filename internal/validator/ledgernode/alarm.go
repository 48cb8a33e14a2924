package ledgernode

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/link"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// A ledger node checks every ratified block as it executes it. If it finds a ratified block false, then either enough
// stake to forge is faulty, or this node is. No program can tell which, and in neither case may the node go on. So it
// halts, and leaves a file that halts it again at every start, until someone has looked into the matter and removed
// that file.
//
// Only the ledger node halts. Its validator goes on voting, as any validator without a ledger node does, but signs no
// more Check or Execute votes. The exception is a fork, a final block that conflicts with this node's own. The
// validator may have skipped past that, and its votes would build on one of the two chains. So it is told, and halts too.

// alarmCost is what saving an alarm takes of a processor, for the simulator.
const alarmCost = 100 * time.Microsecond

func (n *Node) halted() bool { return n.alarm != "" || n.stopped != nil }

// raiseAlarm halts the node at once, and starts a job to save the reason. Nothing more reaches the validator, not even
// a verdict that was only waiting for the disk.
func (n *Node) raiseAlarm(cause error) {
	if n.halted() {
		return
	}
	n.alarm = cause.Error()
	path, reason := filepath.Join(n.config.Data, store.AlarmFile), n.alarm
	n.config.Log.Error("ALARM: a ratified block is false, and this ledger node has halted", "reason", n.alarm, "file", path)
	n.config.Jobs.Start(job.Job{Lane: job.Record, Cost: alarmCost, Work: func() error {
		return store.WriteAlarm(n.config.Files, n.config.Data, reason)
	}})
	n.reportFork()
}

// isFork goes by the reason's words, since those are all that the alarm's file keeps.
func isFork(alarm string) bool { return strings.HasPrefix(alarm, chain.ErrFork.Error()) }

// reportFork tells the validator if the alarm is for a fork. Nothing else is reported after an alarm.
func (n *Node) reportFork() {
	if !n.config.Observer && isFork(n.alarm) {
		n.config.Report(link.Forked{Reason: n.alarm})
	}
}

// AwaitsValidator reports whether the node has halted for a fork, and so needs its link until the validator has heard.
func (s Status) AwaitsValidator() bool { return !s.Observer && isFork(s.Alarm) }

func (n *Node) foundFalse(ratified *chain.Block, fault error) {
	n.raiseAlarm(fmt.Errorf("ratified block %d.%d (%v): %w", ratified.Height, ratified.Iteration, ratified.Hash(), fault))
}

// checkBranch raises the alarm if a ratified block's header disagrees with what executing its parent gave here. False
// blocks are caught in three other places too. The mempool checks desks' signatures, the replica checks blocks that
// were fetched, and checkClosingBlock checks a closing block of which we have only the certificate.
func (n *Node) checkBranch() {
	for ; n.checked < n.ratified; n.checked++ {
		block := n.branch[n.checked]
		switch parent := n.executions[block.Parent]; {
		case block.Height <= n.final.Height:
		case parent == nil:
			return
		default:
			if fault := parent.checkChild(block.Block); fault != nil {
				n.foundFalse(block.Block, fault)
			}
		}
	}
}

func (e *execution) checkChild(child *chain.Block) error {
	switch {
	case child.Results != e.results:
		return fmt.Errorf("it gives its parent the results %+v, and here they are %+v", child.Results, e.results)
	case child.Time < e.block.Time:
		return errors.New("its time is before its parent's")
	}
	return nil
}
