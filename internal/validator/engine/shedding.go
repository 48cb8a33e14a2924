package engine

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/quota"
)

const (
	// recallAfter is longer than an outage of 30% holds up a block, as a rule, and leaves the recalled time to vote within the promised wait.
	recallAfter = 2 * time.Second
	// usualInterval is the least that counts as the time between blocks, since full machines stretch shorter ones to that.
	usualInterval = 2 * time.Second
	// On shared cores a ratified height puts the recall off by stepTime, until slowestPair after the last final block.
	stepTime, slowestPair = 3500 * time.Millisecond, 10 * time.Second
	// recallGap is how often the shed peers are recalled while the chain stands.
	recallGap = 500 * time.Millisecond
)

// A peer that has been shed stays out only while the chain moves without it. It may have been repaired, and nobody can
// tell. So once a final block is recallAfter late, all are let back in, but for those that offended in the last 7 s.
//
// But on full machines blocks are late because of such peers, and each recall would begin that again. There a height that
// is ratified shows for a while that a quorum can do without them.
type shedding struct {
	// recallAt is when to recall them, unless a block becomes final first. From lastsUntil on, there are none.
	recallAt, lastsUntil time.Time
	finalAt              time.Time
}

func (s *shedding) noteShed(now time.Time) { s.lastsUntil = now.Add(peer.ShedTime) }

func (s *shedding) noteFinal(now time.Time, interval time.Duration) {
	s.finalAt, s.recallAt = now, now.Add(max(interval, usualInterval)+recallAfter)
}

// noteSlowStep is for a height that has been ratified while this validator shares its cores.
func (s *shedding) noteSlowStep(now time.Time) {
	s.recallAt = timer.Later(s.recallAt, timer.Earlier(now.Add(stepTime), s.finalAt.Add(slowestPair)))
}

// isDue reports whether to recall the shed peers now.
func (s *shedding) isDue(now time.Time) bool {
	if !now.Before(s.lastsUntil) {
		s.lastsUntil = time.Time{}
		return false
	}
	if now.Before(s.recallAt) {
		return false
	}
	s.recallAt = now.Add(recallGap)
	return true
}

// deadline returns when to ask isDue again, or zero.
func (s *shedding) deadline() time.Time { return timer.Earlier(s.recallAt, s.lastsUntil) }

func (e *Engine) shed(now time.Time, offender stake.Index, reason string) {
	e.health.Ban(offender, now)
	if !rule.OffendersAreShed.HoldsIn(e.config.History.Latest().Version) {
		e.config.Transport.Ban(offender, reason)
		return
	}
	e.shedding.noteShed(now)
	e.config.Transport.Shed(offender, reason)
}

// holdBack deals with a peer that is beyond its quota.
func (e *Engine) holdBack(now time.Time, sender stake.Index, wait time.Duration) {
	switch e.config.Transport.Pause(sender, wait); e.router.Judge(sender) {
	case quota.Wait:
	case quota.HangUp:
		e.config.Transport.HangUp(sender)
	case quota.Shed:
		e.shed(now, sender, "it keeps sending more than its quota")
	}
}
