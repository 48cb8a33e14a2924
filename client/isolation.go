package client

import (
	"fmt"
	"slices"
	"time"
)

// reviewIsolation acts once in each answerTimeout in which no relay has worked. It lifts all bans on liars, since a
// fault that every relay shows may be the client's own. It returns a warning for the desk, or nil.
func (c *Client) reviewIsolation(now time.Time) error {
	if c.inTouchAt.IsZero() || slices.ContainsFunc(c.links, func(l *link) bool { return l.working && l.height > 0 }) {
		c.inTouchAt = now
	}
	isBanned := func(node *candidate) bool { return !node.wasLeaf && node.redialAt.Sub(now) > suspicionTime }
	if now.Sub(c.inTouchAt) < answerTimeout || c.final == 0 && !slices.ContainsFunc(c.candidates, isBanned) {
		return c.reviewDrought(now)
	}
	c.inTouchAt = now
	banned := 0
	for _, node := range c.candidates {
		if isBanned(node) {
			node.redialAt = now
			banned++
		}
	}
	return fmt.Errorf("no relay has worked for %v, and %d had sent false answers; %s", answerTimeout, banned, c.describePool(now))
}

// reviewDrought returns a warning once in each droughtTime in which instructions have waited, blocks have come, and no
// receipt has.
func (c *Client) reviewDrought(now time.Time) error {
	if len(c.queue) == 0 || c.answeredAt.After(c.droughtSince) || now.Sub(c.cadence.learnedAt) > answerTimeout {
		c.droughtSince = now
	}
	if now.Sub(c.droughtSince) < droughtTime {
		return nil
	}
	c.droughtSince = now
	oldest := c.queue[0]
	return fmt.Errorf("blocks come, but no receipt has for %v: %d envelopes wait, the oldest at %d relays and with %d instructions rejected; %s",
		droughtTime, len(c.queue), len(oldest.copies), oldest.disputed, c.describePool(now))
}

func (c *Client) describePool(now time.Time) string {
	serving := func(is func(*link) bool) int { return count(c.links, func(l *link) bool { return l.serving && is(l) }) }
	return fmt.Sprintf("at height %d, %d relays are being called and %d are connected, of which %d are silent, %d behind, %d replicate nothing and %d are overloaded; the last failure: %v",
		c.final, count(c.links, func(l *link) bool { return !l.serving }), serving(func(*link) bool { return true }),
		serving(func(l *link) bool { return l.silence(now) > silenceTime }), serving(func(l *link) bool { return l.behind(c.final, now) }),
		serving(func(l *link) bool { return l.stuck(c.replicationTime(now), now) }), serving(func(l *link) bool { return l.pressure.hasJustRefused(now) }), c.lastFailure)
}
