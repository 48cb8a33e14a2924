package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/report"
)

// display prints messages, and beneath them a status line. A terminal has that line rewritten in place; a file gets a
// new status line now and then.
type display struct {
	mutex    sync.Mutex
	out      io.Writer
	interval time.Duration
	// erase takes the status line away, on a terminal.
	erase string
}

func newDisplay(out io.Writer) *display {
	if file, isFile := out.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			return &display{out: out, interval: 250 * time.Millisecond, erase: "\r\x1b[K"}
		}
	}
	return &display{out: out, interval: 5 * time.Second}
}

func (d *display) say(format string, arguments ...any) {
	d.print(fmt.Sprintf(format, arguments...) + "\n")
}

func (d *display) status(line string) {
	if d.erase == "" {
		line += "\n"
	}
	d.print(line)
}

func (d *display) print(text string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	io.WriteString(d.out, d.erase+text)
}

func (r *run) showProgress(ctx context.Context) {
	defer r.display.print("")
	for sleep(ctx, r.display.interval) == nil {
		line := fmt.Sprintf("%6.1f s  of %.0f", r.now().Duration().Seconds(), r.lastEnding.Duration().Seconds())
		if len(r.watched) > 0 {
			var height uint64
			var running, voting int
			for _, watcher := range r.watched {
				height = max(height, watcher.finalHeight.Load())
				if watcher.state().Running {
					running++
					if !watcher.returning() {
						voting++
					}
				}
			}
			line += fmt.Sprintf(" | height %d | %d/%d up, %d voting", height, running, len(r.watched), voting)
		}
		if desk := r.desk; desk != nil {
			answered := desk.answered.Load()
			line += fmt.Sprintf(" | %d answered, %d open | waited up to %v", answered, desk.sent.Load()-answered, report.Wait(desk.longest.Load()))
		}
		r.display.status(line)
	}
}
