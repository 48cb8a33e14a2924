package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// hoursRetry is the pause after nodes have failed to give the calendar.
const hoursRetry = time.Minute

// hours keeps the desk's calendar up to date. The operators can change only the dates that have yet to begin, so once a day
// is enough.
type hours struct {
	asked questions[instruction.Date, genesis.Calendar]
	// through is the last date for which the desk has the calendar.
	through instruction.Date
	retryAt time.Time
}

// knowsHoursOf reports whether an outcome can be reported yet. Only the status of a dated trade needs the calendar, to say
// whether it is pending or failing. That is not worth holding up the confirmations behind it, if the nodes don't answer.
func (g *Gateway) knowsHoursOf(r *receipt.Receipt) bool {
	h, date := &g.hours, g.Genesis.Calendar().DateAt(int64(r.Time))
	if date <= h.through || r.Outcome.Ended() || !r.Instruction.Scheduled() || g.now().Before(h.retryAt) {
		return true
	}
	calendar, err := h.asked.answer(g, date, func(ctx context.Context, _ instruction.Date) (genesis.Calendar, error) {
		ctx, cancel := context.WithTimeout(ctx, networkTimeout)
		defer cancel()
		return g.Network.Calendar(ctx)
	})
	switch {
	case errors.Is(err, errWait):
		return false
	case err != nil:
		g.Log.Warn("statuses go by the cut-offs and holidays that were last known", "error", err)
		h.retryAt = g.now().Add(hoursRetry)
	default:
		h.through, g.desk.Hours = date, &calendar
	}
	return true
}
