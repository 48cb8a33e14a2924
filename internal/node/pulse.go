package node

import (
	"sync/atomic"
	"time"
)

// A pulse notices a pause of a ledger node's process, or of its validator's. What is read just after a pause was queued during
// it, and looks like news. So the node is in doubt about the present until it has a block that is dated after the pause. If the
// chain has stalled or the clock is wrong, it is in doubt for wakingTime, by when it has heard from any peer that it can reach.
//
// After a shorter pause it has missed little, and only needs a moment to read that.
type pulse struct {
	last atomic.Pointer[beat]
	// isSlow says that the validator is of an older build, which is often silent for that long.
	isSlow bool
}

type beat struct {
	at, wokeAt time.Time
	// wokeDate is wokeAt by the clock that dates blocks, in Unix milliseconds.
	wokeDate uint64
	// readBy is when it should have read what was queued during its last pause, of any length.
	readBy time.Time
}

// beat says that the node has been told how things stand.
func (p *pulse) beat(now, trueTime time.Time) {
	next := beat{at: now}
	if last := p.last.Load(); p.isSilent(now) {
		next.wokeAt, next.wokeDate = now, uint64(trueTime.UnixMilli())
	} else if last != nil {
		next.wokeAt, next.wokeDate = last.wokeAt, last.wokeDate
	}
	next.readBy, _ = p.readBy(now)
	p.last.Store(&next)
}

// readBy returns when the node should know all that it has missed so far, and whether a pause may still be going on.
func (p *pulse) readBy(now time.Time) (_ time.Time, isPaused bool) {
	switch last := p.last.Load(); {
	case last == nil || p.isSlow:
		return time.Time{}, false
	case now.Sub(last.at) > shortestPause:
		return now.Add(readingTime), true
	default:
		return last.readBy, false
	}
}

// IsReading reports whether that time is still to come.
func (p *pulse) IsReading() bool {
	now := time.Now()
	until, _ := p.readBy(now)
	return now.Before(until)
}

// AwaitReading holds a question up until then, or until the silence is long enough for doubt.
func (p *pulse) AwaitReading() {
	for !p.isSilent(time.Now()) {
		if until, isPaused := p.readBy(time.Now()); !isPaused {
			time.Sleep(time.Until(until))
			return
		}
		time.Sleep(standingInterval)
	}
}

func (p *pulse) isSilent(now time.Time) bool {
	last := p.last.Load()
	return last != nil && now.Sub(last.at) > standingLife
}

// isInDoubt takes the date of the node's final block.
func (p *pulse) isInDoubt(now time.Time, finalDate uint64) bool {
	if p.isSilent(now) { // Asked first, since a beat may end the silence meanwhile.
		return true
	}
	last := p.last.Load()
	return last != nil && finalDate < last.wokeDate && now.Sub(last.wokeAt) < wakingTime
}
