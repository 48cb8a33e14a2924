package client

import "time"

// On a machine that is short of cores, a relay's answer may wait seconds to be read. If the client took that for the
// relay's silence, it would ping, send again and call others, and starve the more. So it measures how late its own
// reviews are, and judges relays as of a time that much earlier, several times over.
type starvation struct {
	reviewedAt time.Time
	// slack is that allowance. It fades by half in about slackMemory.
	slack time.Duration
}

func (s *starvation) noteReview(now time.Time) {
	if !s.reviewedAt.IsZero() {
		gap := now.Sub(s.reviewedAt)
		faded := s.slack - time.Duration(float64(s.slack)*min(gap.Seconds()/(2*slackMemory).Seconds(), 1))
		s.slack = max(faded, min(4*(gap-3*reviewInterval), answerTimeout))
	}
	s.reviewedAt = now
}

// judging returns the time as of which to judge how late a relay is.
func (s *starvation) judging(now time.Time) time.Time { return now.Add(-s.slack) }
