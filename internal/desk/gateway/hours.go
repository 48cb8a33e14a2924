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

// hours keeps the desk's calendar up to date.
type hours struct {
	facts[struct{}, genesis.Calendar]
	// through is the last date that had begun when the calendar was read. The operators can change only later ones.
	through instruction.Date
	retryAt time.Time
}

// readHours gives the desk the calendar as of the final block.
func (g *Gateway) readHours() (trouble error) {
	calendar, trouble := g.hours.answer(g, struct{}{}, func(ctx context.Context, _ struct{}) (genesis.Calendar, error) { return g.Network.Calendar(ctx) })
	if trouble == nil {
		g.desk.Hours = &calendar
	}
	return trouble
}

// knowsHoursOf reports whether an outcome can be reported yet. Only the status of a dated trade needs the calendar, to say
// whether it is pending or failing. That is not worth holding up the confirmations behind it, if the nodes don't answer.
func (g *Gateway) knowsHoursOf(r *receipt.Receipt) bool {
	h, date := &g.hours, g.Genesis.Calendar().DateAt(int64(r.Time))
	if date <= h.through || r.Outcome.Ended() || !r.Instruction.Scheduled() || g.now().Before(h.retryAt) {
		return true
	}
	switch err := g.readHours(); {
	case errors.Is(err, errWait):
		return false
	case err != nil:
		g.Log.Warn("statuses go by the cut-offs and holidays that were last known", "error", err)
		h.retryAt = g.now().Add(hoursRetry)
	default:
		h.through = date
	}
	return true
}
