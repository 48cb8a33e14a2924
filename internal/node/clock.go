package node

import (
	"context"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/clocks/kernel"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// compareClock shows the node's clock the time of a final block. A block may be dated an interval after a parent that
// was already as far ahead as validators tolerate.
func (f *front) compareClock(dated uint64) {
	parameters := f.history.Latest().Parameters
	f.clock.Compare(time.UnixMilli(int64(dated)), parameters.ClockTolerance.Duration()+parameters.BlockInterval.Duration())
}

func (l *ledgerProcess) trueTime() time.Time { return l.node.TrueTime(l.clock.Now()) }

func (v *validator) machineTime() (now time.Time, slewed time.Duration) {
	return v.Now(), time.Duration(v.slewed.Load())
}

// watchClock wakes the engine when the machine's clock is set. The engine then asks for a poll of the clocks, which
// can only succeed before an outage, and between blocks nothing else might wake it for a second. It also notes how
// far the clock has been slewed, which takes too long to read for every message.
func (v *validator) watchClock(ctx context.Context) error {
	for last, before := v.Now(), kernel.Slewed(); sleep(ctx, timer.UntilNext(clockWatchInterval, time.Now())); {
		v.slewed.Store(int64(kernel.Slewed() - before))
		now := v.Now()
		if step := now.Round(0).Sub(last) - now.Sub(last); step.Abs() > chain.PollSlack {
			v.loop.inTurn(v.engine.ClockSet)
		}
		last = now
	}
	return nil
}

// withClock adds what is wrong with the node's clock to its status. A node that is catching up, or sees a stall, has no
// new block to compare its clock with.
func (f *front) withClock(status api.Status) api.Status {
	following := status.Condition == api.Healthy || status.Condition == api.Emergency || status.Condition == api.Repairing
	if gap := f.clock.Gap(); gap != "" && following {
		status.Condition, status.Reason = api.WrongClock, gap+"; "+status.Reason
	}
	status.Reason = strings.Trim(strings.Trim(status.Reason, "; ")+"; "+f.clock.Jump(), "; ")
	return status
}
