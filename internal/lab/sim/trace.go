package sim

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"

	"github.com/tidewater-clearing/tidewater/internal/lab/steps"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

func (w *world) note(format string, arguments ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%10.4f  %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// noteMessage gives a checksum, so that two traces are the same only if every byte sent was.
func (w *world) noteMessage(from *process, to stake.Index, channel peer.Channel, payload []byte) {
	if !w.Messages {
		return
	}
	kind := fmt.Sprintf("%v %x", channel, payload[:min(len(payload), 4)])
	if channel == peer.Consensus {
		message, _ := overlay.Decode(payload) // Its receiver will object if need be.
		kind = fmt.Sprintf("%T", message)
	}
	w.note("%v -> v%d: %s, %d bytes, %08x", from, to, kind, len(payload), crc32.ChecksumIEEE(payload))
}

// logHandler puts a validator's log in the trace, and its timelines in the survey.
type logHandler struct{ *process }

func (logHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h logHandler) WithAttrs([]slog.Attr) slog.Handler     { return h }
func (h logHandler) WithGroup(string) slog.Handler          { return h }

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	line := record.Message
	record.Attrs(func(attribute slog.Attr) bool {
		line += " " + attribute.String()
		return true
	})
	if pair, isTimeline := timeline.Parse(" msg=" + line); isTimeline && h.world.play != nil {
		h.world.play.timelines = append(h.world.play.timelines, steps.Line(int(h.index), pair))
	}
	h.world.note("%v: %s", h.process, line)
	return nil
}
