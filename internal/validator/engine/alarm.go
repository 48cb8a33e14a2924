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

func readAlarm(files disk.FS, data string) (string, error) {
	reason, err := disk.ReadFile(files, filepath.Join(data, AlarmFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "", nil
	case err == nil && len(reason) == 0:
		return "the alarm's file gives no reason", nil
	}
	return string(reason), err
}

func (e *Engine) halted() bool { return e.alarm != "" }

// raiseAlarm halts the validator at once: not even a vote that is being saved will leave.
func (e *Engine) raiseAlarm(cause error) {
	if e.halted() {
		return
	}
	e.alarm = cause.Error()
	path, reason := filepath.Join(e.config.Data, AlarmFile), []byte(e.alarm)
	e.config.Log.Error("ALARM: a ratified block is false, and this validator has halted", "reason", e.alarm, "file", path)
	e.config.Jobs.Start(job.Job{Lane: job.Record, Cost: syncCost, Work: func() error {
		if err := disk.WriteFile(e.config.Files, path, reason); err != nil {
			return fmt.Errorf("saving the alarm (%s): %w", reason, err)
		}
		return nil
	}})
}

func (e *Engine) foundFalse(ratified *chain.Block, fault error) {
	e.raiseAlarm(fmt.Errorf("ratified block %d.%d (%v): %w", ratified.Height, ratified.Iteration, ratified.Hash(), fault))
}
