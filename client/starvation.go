package client

import (
	"time"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// On a machine that is short of cores, a relay's answer may wait seconds to be read. If the client took that for the
// relay's silence, it would ping, send again and call others, and starve the more. So it measures how late its own
// reviews are, and judges relays as of a time that much earlier, several times over.
type starvation struct {
	reviewedAt time.Time
	// slack is that allowance. It fades by half in about slackMemory.
	slack time.Duration
}

// noteReview returns for how long the process has stood still since the last. However long that is, it costs no link.
func (s *starvation) noteReview(now time.Time) (stood time.Duration) {
	if !s.reviewedAt.IsZero() {
		gap := now.Sub(s.reviewedAt)
		s.slack -= time.Duration(float64(s.slack) * min(gap.Seconds()/(2*slackMemory).Seconds(), 1))
		s.allowFor(gap)
		stood = max(gap-3*reviewInterval, 0)
	}
	s.reviewedAt = now
	return stood
}

// judging returns the time as of which to judge how late a relay is.
func (s *starvation) judging(now time.Time) time.Time { return now.Add(-s.slack) }

// verifierFor verifies the proofs of blocks that come on a link, and shows reviews how long that is taking. Every link
// waits for the same proof, and on a starved machine for seconds, while the reviews' timer still fires on time.
func (c *Client) verifierFor(l *link) func(finality []byte) (*receipt.Block, error) {
	note := func(since time.Time) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		l.verifyingSince = since
	}
	return func(finality []byte) (*receipt.Block, error) {
		if len(finality) <= maxKnownProof {
			note(c.now())
			defer note(time.Time{})
		}
		return c.receipts.VerifyBlock(c.proofs.inPlaceOf(finality, c.receipts))
	}
}

func (s *starvation) noteVerifying(l *link, now time.Time) {
	if !l.verifyingSince.IsZero() {
		s.allowFor(now.Sub(l.verifyingSince))
	}
}

func (s *starvation) allowFor(took time.Duration) {
	s.slack = max(s.slack, min(4*(took-3*reviewInterval), answerTimeout))
}
