package node

import (
	"context"
	"runtime"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/node/pressure"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// watchPressure keeps the gauge up to date, and passes each reading on. It does nothing for a node that shares its
// process, since such a node can't measure its own usage.
func (p *peerNode) watchPressure(ctx context.Context, each func(pressure.Reading)) error {
	for wasShort := false; p.OwnsProcess && sleep(ctx, timer.UntilNext(pressure.Interval, time.Now())); {
		p.pressure.Update(pressure.OwnUsage(), p.transport.Congestion())
		reading := p.pressure.Reading()
		if reading.Running > 0 { // The first has nothing to go by.
			each(reading)
		}
		shortage := reading.Shortage()
		if shortage != "" && !wasShort {
			p.log.Warn("this machine is too small for its work", "shortage", shortage)
		}
		wasShort = shortage != ""
	}
	return nil
}

// withShortage adds what the machine lacks to the reason in a status.
func (p *peerNode) withShortage(reason string) string {
	return strings.Trim(reason+"; "+p.pressure.Reading().Shortage(), "; ")
}

// slowdownSoFar is how crowded the machine has been since the process started. It is 1 if the ledger node is on another.
func (v *validator) slowdownSoFar() float64 {
	if !v.OwnsProcess || v.Home.Ledger.IsRemote() {
		return 1
	}
	return pressure.OwnUsage().Slowdown()
}

// awaitTurn returns once the ledger node may start. Until then it tells the engine how idle the cores are.
func (v *validator) awaitTurn(ctx context.Context) {
	began := time.Now()
	for before := pressure.IdleTime(); v.engine.Status().Staggered && sleep(ctx, engine.StaggerPoll); {
		if time.Since(began) >= turnsFrom {
			if turn, found := takeTurn("tidewater/returning", runtime.NumCPU()); found {
				time.AfterFunc(turnLength, func() { turn.Close() })
				v.loop.inTurn(v.engine.EndStagger)
				return
			}
		}
		idle := max(pressure.IdleTime()-before, 0)
		v.loop.inTurn(func(now time.Time) { v.engine.NoteIdle(now, idle) })
		before += idle
	}
}

func (v *validator) adaptToPressure(ctx context.Context) error {
	return v.watchPressure(ctx, func(reading pressure.Reading) {
		v.loop.inTurn(func(time.Time) { v.engine.SlowDown(reading.Slowdown()) })
	})
}

func (l *ledgerNode) adaptToPressure(ctx context.Context) error {
	return l.watchPressure(ctx, func(reading pressure.Reading) {
		l.loop.inTurn(func(time.Time) { l.node.SlowDown(reading.Slowdown()) })
	})
}
