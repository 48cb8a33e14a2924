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
	if now.Sub(c.inTouchAt) < answerTimeout || c.final == 0 {
		return nil
	}
	c.inTouchAt = now
	banned := 0
	for _, node := range c.candidates {
		if !node.wasLeaf && node.redialAt.Sub(now) > suspicionTime {
			node.redialAt = now
			banned++
		}
	}
	return fmt.Errorf("no relay has worked for %v, at height %d: %d are connected, %d are being dialled, and %d had sent false answers; the last failure: %v",
		answerTimeout, c.final, count(c.links, func(l *link) bool { return l.serving }), count(c.links, func(l *link) bool { return !l.serving }), banned, c.lastFailure)
}
