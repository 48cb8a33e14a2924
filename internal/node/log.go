package node

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/logqueue"
)

// logPatience is how long a node that ends waits for its last lines to be written.
const logPatience = time.Second

// shieldLog keeps whatever happens to a process's log from stopping its node: a reader that is stuck or gone, or the
// SIGHUP that tools send after they have rotated a log or renewed a certificate. Call flush before the process ends.
func (o *Options) shieldLog() (flush func()) {
	if !o.OwnsProcess {
		return func() {}
	}
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	queue := logqueue.New(o.Log)
	o.Log = queue
	return func() { queue.Flush(logPatience) }
}

func (o *Options) droppedLogLines() uint64 {
	if queue, shielded := o.Log.(*logqueue.Queue); shielded {
		return queue.Dropped()
	}
	return 0
}

func newLogger(settings config.Log, out io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: settings.Level}
	if settings.Format == "json" {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}
