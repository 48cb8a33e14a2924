package consensus

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Every candidate jumps to its proposer's clock in a height that has stalled, and in the next: see yieldsToSlowClocks. If
// the quorum needs a validator that refuses the jump, both heights end empty, and waiting them out takes 7 s. So such a
// validator says that it refuses. The stalled height is then given up at once, and the next one's wait is not doubled.
//
// Anyone may say so, since that never lets a candidate leave out its jump. The next height is still a whole trial, with a
// quorum that has just shown itself to be there, and is longer than an honest candidate needs. A lie costs one empty
// block after a stall.

// AddRefusal takes a validator's word that its clock refuses the jump of a height's candidates. It reports whether that
// is news, and so should be passed on.
func (c *Core) AddRefusal(height uint64) (news bool) {
	h := c.height
	news = height == h.number && !chain.IsClosing(height) && !h.jumpRefused && c.height.mustJump()
	h.jumpRefused = h.jumpRefused || news
	return news
}

// Refusal returns the open height, and whether this validator has given or taken such a word for it.
func (c *Core) Refusal() (height uint64, refused bool) {
	return c.height.number, c.height.jumpRefused && !chain.IsClosing(c.height.number)
}

// noteOwnRefusal reports whether to give this validator's own word, if its clock has refused a block and a wave has lately failed. Others
// may take that for a stall, as they do if they have just started.
func (h *height) noteOwnRefusal() (news bool) {
	news = h.untimely < math.MaxUint32 && !h.jumpRefused && (h.mustJump() || h.pacemaker.failed || h.afterFailure)
	h.jumpRefused = h.jumpRefused || news
	return news
}

// mustJump reports whether every candidate of the open height jumps towards its proposer's clock.
func (h *height) mustJump() bool { return h.afterStall || h.mayHaveStalled() }

// isCutShort reports whether a refusal has made it time to request the first wave's emergency block.
//
// The wait is doubled after an emergency block in case blocks are slow to check. So a relay does without that only once it
// has checked or refused one, and no quorum can do without the relays.
func (h *height) isCutShort() bool {
	p := &h.pacemaker
	if !h.jumpRefused || p.wave > 0 || !p.inEmergencyMode() || h.isRatifying() {
		return false
	}
	judged := h.hints.Preselected() || h.untimely < math.MaxUint32 || slices.ContainsFunc(h.candidates, func(o *offer) bool { return o.checked })
	return h.mayHaveStalled() || judged && h.clock.Due(p.openedAt.Add(h.waits.ShortestRequest()))
}
