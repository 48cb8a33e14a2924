package ledgernode

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
)

// A ledger node checks every ratified block as it executes it. If it finds a ratified block false, then either enough
// stake to forge is faulty, or this node is. No program can tell which, and in neither case may the node go on. So it
// halts, and leaves a file that halts it again at every start, until someone has looked into the matter and removed
// that file.
//
// Only the ledger node halts. Its validator goes on voting, as any validator without a ledger node does, but signs no
// more Check or Execute votes. The exception is a fork, a final block that conflicts with this node's own. The
// validator may have skipped past that, so it is sent the proof, and halts too. It may also have the proof first, and
// then the node halts on its word, and leaves the file to it.

// alarmCost is what saving an alarm, or comparing a landmark, takes of a processor, for the simulator.
const alarmCost = 100 * time.Microsecond

func (n *Node) halted() bool { return n.alarm != "" || n.stopped != nil }

// raiseAlarm halts the node at once, and starts a job to save the reason. Nothing more reaches the validator, not even
// a verdict that was only waiting for the disk.
func (n *Node) raiseAlarm(cause error) {
	if n.halted() {
		return
	}
	c, reason := &n.config, cause.Error()
	fork, _ := errors.AsType[*chain.Fork](cause)
	n.alarm, n.fork = reason, fork
	c.Log.Error("ALARM: a ratified block is false, and this ledger node has halted", "reason", reason, "file", filepath.Join(c.Data, datadir.AlarmFile))
	c.Jobs.Start(job.Job{Lane: job.Record, Cost: alarmCost, Work: func() error {
		if fork != nil {
			return datadir.WriteFork(c.Files, c.Data, fork)
		}
		return datadir.WriteAlarm(c.Files, c.Data, reason)
	}})
	n.reportFork()
}

// recallAlarm halts a node that raised the alarm in an earlier run, unless it was for a fork that a restart has settled, or
// that the handovers which are now known show that retired keys could have forged.
func (n *Node) recallAlarm() error {
	c := &n.config
	reason, fork, err := datadir.ReadAlarm(c.Files, c.Data)
	if fork != nil {
		if doubt := fork.Verify(n.network); errors.Is(doubt, chain.ErrRetiredKeys) || errors.Is(doubt, chain.ErrForkResolved) {
			c.Log.Warn("the alarm is withdrawn", "reason", doubt)
			return datadir.SetAlarmAside(c.Files, c.Data)
		}
	}
	n.alarm, n.fork = reason, fork
	return err
}

// reportFork tells the validator if the alarm is for a fork. Nothing else is reported after an alarm.
func (n *Node) reportFork() {
	if !n.config.Observer && n.fork != nil {
		n.config.Report(link.Forked{Proof: n.fork, From: n.self})
	}
}

// AwaitsValidator reports whether the node has halted for a fork, and so stays up for as long as its link does.
func (s Status) AwaitsValidator() bool { return !s.Observer && s.Fork != nil }

// compareLandmark looks for a fork between a peer's old seal and the block that this node has at that height. Checking
// the proof is left to the validator, which knows what the peer's word is worth.
func (n *Node) compareLandmark(landmark link.Landmark) {
	if n.comparing[landmark.From] || landmark.Seal.Height > n.final.Height {
		return
	}
	n.comparing[landmark.From] = true
	var fork *chain.Fork
	lane := job.Serve
	if n.replica.IsInBucket(landmark.Seal.Height) {
		lane = job.Bucket
	}
	jobs{n}.Start(job.Job{Lane: lane, Cost: alarmCost, Work: func() error {
		if own, err := n.replica.Block(landmark.Seal.Height); err == nil { // If not, another relay may have it.
			fork = chain.FindFork(own.Lineage(), chain.Lineage{Seal: landmark.Seal})
		}
		return nil
	}, Done: func(time.Time) {
		if delete(n.comparing, landmark.From); fork != nil {
			n.report(link.Forked{Proof: fork, From: landmark.From})
		}
	}})
}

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
