package client

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// A relay may say that it has spread a submission and have dropped it. So may, in good
// faith, one that hears the others but is not heard. The client finds out from the chain,
// in one of two ways: later submissions are answered first, or, if the desk sends too
// few for that, the chain moves on for too long. Either way the copy lapses: it stops
// counting, and its relay becomes a last resort. A stall makes nothing lapse.

// maxDoublings bounds how far lapses raise a submission's copies and its patience. Full
// blocks and censoring proposers cause lapses too, and more copies don't help there.
const maxDoublings = 2

// A frontier says that the final blocks up to height hold something that was sent at time.
type frontier struct {
	height uint64
	time   time.Time
}

// pass notes a receipt. A retry is answered by a block older than itself, so the block's time bounds it.
func (f *frontier) pass(s *submission, block *receipt.Block) {
	sent := s.started
	if proposed := time.UnixMilli(int64(block.Time)); proposed.Before(sent) {
		sent = proposed
	}
	if sent.After(f.time) {
		f.height, f.time = max(f.height, block.Height), sent
	}
}

// overtook reports whether a copy should have been answered by now. Blocks take what
// has spread in about that order, so a backlog waiting its turn is not overtaken.
func (f frontier) overtook(h holding) bool {
	return h.spread() && f.time.Sub(h.spreadAt) > lagMargin && h.link.height >= f.height
}

func (c *Client) withdrawOvertaken(now time.Time) {
	for _, s := range c.queue {
		if s.lapses < maxDoublings && slices.ContainsFunc(s.copies, c.frontier.overtook) {
			s.lapse(c.frontier.overtook, now)
		}
	}
}

// withdrawOverdue is called for each new final block.
func (c *Client) withdrawOverdue(now time.Time) {
	interval := c.network.Parameters.BlockInterval.Duration()
	for _, s := range c.queue {
		// The new block doesn't count yet, since its receipts are still on their way.
		if len(s.copies) > 0 && s.waited > (interval+overdueMargin)<<min(s.lapses, maxDoublings) {
			s.lapse(func(holding) bool { return true }, now)
		}
		s.waited += min(now.Sub(c.advancedAt), now.Sub(s.started), interval)
	}
}

func (s *submission) lapse(lapsed func(holding) bool, now time.Time) {
	for _, h := range slices.Clone(s.copies) {
		if !lapsed(h) {
			continue
		}
		if h.counts() {
			h.link.node.suspect(now)
		}
		s.withdraw(h.link)
	}
	s.lapses++
}
