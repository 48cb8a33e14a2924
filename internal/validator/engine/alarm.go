package engine

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// A validator raises the alarm when it or its ledger node sees two final blocks that conflict. Desks may hold receipts
// of both chains, and no program can tell which to keep. So the validator stops signing and answering, and leaves a
// file that halts it again at every start, until someone has looked into the matter and removed that file.

// alarmCost is what saving an alarm takes of a processor, for the simulator.
const alarmCost = 100 * time.Microsecond

// ErrAlarm is in Status.Stopped if the validator has raised the alarm.
var ErrAlarm = errors.New("ALARM")

func (e *Engine) raiseAlarm(reason string) {
	if e.halted() {
		return
	}
	c := &e.config
	e.stopForAlarm(reason)
	c.Jobs.Start(job.Job{Lane: job.Record, Cost: alarmCost, Work: func() error { return store.WriteAlarm(c.Files, c.Data, reason) }})
}

// recallAlarm halts a validator that raised the alarm in an earlier run.
func (e *Engine) recallAlarm() error {
	reason, err := store.ReadAlarm(e.config.Files, e.config.Data)
	if reason != "" {
		e.stopForAlarm(reason)
	}
	return err
}

func (e *Engine) stopForAlarm(reason string) {
	e.stop(fmt.Errorf("%w: %s; once that is explained, remove %s", ErrAlarm, reason, filepath.Join(e.config.Data, store.AlarmFile)))
}
