package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// A quorum has ratified every block that a relay executes. If one of them is false, then either a
// third of stake or more is faulty, or this validator is. No program can tell which, and in neither
// case may it go on. So it halts, and leaves a file that halts it again at every start, until
// someone has looked into the matter and removed that file.

// AlarmFile is in the data directory.
const AlarmFile = "alarm"

// ReadAlarm returns the reason of an alarm that was raised before, or nothing.
func ReadAlarm(files disk.FS, data string) (string, error) {
	reason, err := disk.ReadFile(files, filepath.Join(data, AlarmFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "", nil
	case err == nil && len(reason) == 0:
		return "the alarm's file gives no reason", nil
	}
	return string(reason), err
}

// WriteAlarm saves the reason of an alarm.
func WriteAlarm(files disk.FS, data, reason string) error {
	if err := disk.WriteFile(files, filepath.Join(data, AlarmFile), []byte(reason)); err != nil {
		return fmt.Errorf("saving the alarm (%s): %w", reason, err)
	}
	return nil
}

func (e *Engine) halted() bool { return e.alarm != "" || e.stopped != nil }

// stop halts a validator that can't go on, although nothing is wrong with the chain. Unlike an alarm, it leaves no trace.
func (e *Engine) stop(cause error) {
	if !e.halted() {
		e.stopped = cause
	}
}

// raiseAlarm halts the validator at once: not even a vote that is being saved will leave.
func (e *Engine) raiseAlarm(cause error) {
	if e.halted() {
		return
	}
	e.alarm = cause.Error()
	path, reason := filepath.Join(e.config.Data, AlarmFile), e.alarm
	e.config.Log.Error("ALARM: a ratified block is false, and this validator has halted", "reason", e.alarm, "file", path)
	e.config.Jobs.Start(job.Job{Lane: job.Record, Cost: syncCost, Work: func() error {
		return WriteAlarm(e.config.Files, e.config.Data, reason)
	}})
}

func (e *Engine) foundFalse(ratified *chain.Block, fault error) {
	e.raiseAlarm(fmt.Errorf("ratified block %d.%d (%v): %w", ratified.Height, ratified.Iteration, ratified.Hash(), fault))
}

// checkBranch compares each ratified block with what executing its parent gave here.
// The mempool does the same for desks' signatures, the replica for blocks that were fetched,
// and the follower for a closing block of which only the certificate has been shown.
func (r *relay) checkBranch() {
	for ; r.checked < r.ratified; r.checked++ {
		block := r.branch[r.checked]
		switch parent := r.executions[block.Parent]; {
		case block.Height <= r.final.Height:
		case parent == nil:
			return
		case parent.results != block.Results:
			r.engine.foundFalse(block.Block, fmt.Errorf("it gives its parent the results %+v, and here they are %+v", block.Results, parent.results))
		case parent.block.Time > block.Time:
			r.engine.foundFalse(block.Block, errors.New("its time is before its parent's"))
		}
	}
}
