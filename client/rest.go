package client

import (
	"slices"
	"time"
)

// An envelope can't be cut. A relay that rejects a few of its instructions, or can't yet judge them, takes it for the sake of
// the rest. In a backlog nearly every envelope has such a one, as a retry. If the client took those few to other relays at
// once, it would send thousands of sound instructions with them each time, and have them batched again.
//
// So the few wait until a block has carried the rest. By then the history has usually answered them. A liar gains nothing by
// that, since it could drop the envelope without rejecting any of it.

// largeRest is how many sound instructions are worth that wait. While no blocks come, any are.
const largeRest = 128

// awaitRest is called once a relay's objections to so many of a submission's items have been noted.
func (c *Client) awaitRest(s *submission, l *link, objections int, now time.Time) {
	held, rest := s.copyAt(l), s.outstanding-objections
	if held != nil && objections > 0 && (rest >= max(largeRest, objections) || rest > 0 && c.cadence.isDown(now)) {
		held.rejected, held.referred, held.askAgainAt, held.objections = false, false, time.Time{}, objections
	}
}

// resumeObjections lets them take their course once the rest has been answered, in a small envelope if the client has the keys.
func (c *Client) resumeObjections(s *submission, now time.Time) {
	isDue := func(held relayCopy) bool { return held.objections > 0 && s.outstanding <= held.objections }
	if !slices.ContainsFunc(s.copies, isDue) {
		return
	}
	for i := range s.copies {
		if held := &s.copies[i]; held.objections > 0 {
			if held.objections, held.rejected = 0, s.disputed > 0; !held.rejected {
				held.askAgainAt = now
			}
		}
	}
	for i := 0; i < len(s.items) && len(s.items) >= largeRest; i++ {
		if it := s.items[i]; !it.answered.Load() && !it.fixed && it.steppedAt == 0 {
			c.signAgain(s, it).class.most = fewInstructions
		}
	}
}

// isDisputed reports whether the client is taking some rejected item from relay to relay.
func (s *submission) isDisputed() bool {
	return s.disputed > 0 && !slices.ContainsFunc(s.copies, func(held relayCopy) bool { return held.objections > 0 })
}
