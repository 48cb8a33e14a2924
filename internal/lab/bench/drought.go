package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// droughtTime is how long rows may be sent with no answer at all before the desks' stacks are saved.
const droughtTime = 10 * time.Second

// watchForDrought saves what every goroutine is doing, the first time that answers stop. A run on many machines can
// seldom be repeated, and its record alone can't tell stuck clients from a broken network.
func (d *desk) watchForDrought(ctx context.Context) {
	for sent, answered := int64(0), int64(-1); sleep(ctx, droughtTime) == nil; sent, answered = d.sent.Load(), d.answered.Load() {
		if d.answered.Load() == answered && sent > answered {
			file, err := os.Create(filepath.Join(d.record.Dir, "stacks.txt"))
			if err == nil {
				err = errors.Join(pprof.Lookup("goroutine").WriteTo(file, 1), file.Close())
			}
			if err != nil {
				d.display.say("the desks' stacks could not be saved: %v", err)
			}
			return
		}
	}
}

// warn shows and records a client's warning, unless another has just come.
func (r *run) warn(warning error) {
	r.warnings.Do(func() {
		r.display.say("a client warns: %v", warning)
		if r.begun.Load() {
			r.record.Events.Add(record.Event{At: r.now(), Kind: record.Warned, Reason: warning.Error()})
		}
	})
}
