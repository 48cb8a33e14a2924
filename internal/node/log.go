package node

import (
	"io"
	"log/slog"

	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/logqueue"
)

// shieldLog is logqueue.Shield, for a node that has its process to itself.
func (o *Options) shieldLog() (flush func()) {
	if !o.OwnsProcess {
		return func() {}
	}
	o.Log, flush = logqueue.Shield(o.Log)
	return flush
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
