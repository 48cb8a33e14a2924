package client

import (
	"fmt"
	"slices"
	"time"
)

// The other rules each mend a fault that they understand. This one is for those that they don't: a client that gets
// nothing while blocks go on throws away what it holds of the relays, as a restart would. Sending again is always safe.
//
// In a stall that would only add load. But links that show no blocks look just like a stall. So the client then
// replaces one link, since a new link shows the newest block, and goes further only once it has seen the chain move.
type watchdog struct {
	// since is when the client last had a receipt, had nothing to wait for, or started afresh. blocks is frontier.blocks then.
	since  time.Time
	blocks int
	// movedAt is when the first block after since was seen.
	movedAt  time.Time
	probedAt time.Time
	// starts counts the fresh starts that have brought no receipt.
	starts int
}

// reviewWatchdog returns a warning if the client has started afresh.
func (c *Client) reviewWatchdog(now time.Time) error {
	w := &c.watchdog
	c.probeStall(now)
	// What relays have rejected has had an answer, and may be waiting for a long read of the history.
	waits := slices.ContainsFunc(c.queue, func(s *submission) bool { return s.outstanding > s.disputed })
	if !waits || w.since.IsZero() || c.frontier.answeredAt.After(w.since) {
		*w = watchdog{since: now, blocks: c.frontier.blocks, probedAt: w.probedAt}
	}
	if w.movedAt.IsZero() && c.frontier.blocks > w.blocks || c.backOff > 0 {
		w.movedAt = now
	}
	if c.frontier.blocks < w.blocks+3 || now.Sub(w.movedAt) < afreshTime<<min(w.starts, 2) {
		return nil
	}
	warning := fmt.Errorf("starting afresh, since blocks have brought no receipt for %v; %s", now.Sub(w.since).Round(time.Second), c.describePool(now))
	c.startAfresh(w.starts > 0, now)
	*w = watchdog{since: now, blocks: c.frontier.blocks, probedAt: now, starts: w.starts + 1}
	return warning
}

func (c *Client) probeStall(now time.Time) {
	w := &c.watchdog
	if len(c.submissions)+len(c.withheld) == 0 || w.probedAt.IsZero() || c.frontier.learnedAt.After(w.probedAt) {
		w.probedAt = now
	}
	if now.Sub(w.probedAt) < afreshTime+c.table.network.Parameters.BlockInterval.Duration() {
		return
	}
	w.probedAt = now
	if oldest := slices.IndexFunc(c.links, func(l *link) bool { return l.serving }); oldest >= 0 {
		c.drop(c.links[oldest], errNotNeeded, now)
	}
}

// startAfresh spares the tails at first, since to give one up has every open trade sent again.
func (c *Client) startAfresh(withTails bool, now time.Time) {
	for _, l := range slices.Clone(c.links) {
		c.drop(l, errNotNeeded, now)
	}
	for _, node := range c.candidates {
		if !node.wasLeaf {
			node.redialAt, node.suspectedUntil = time.Time{}, time.Time{}
		}
	}
	for _, s := range c.queue {
		s.isReplicated, s.passes, s.wasCutOff, s.failedBy, s.awaitsTailTo = false, 0, false, nil, 0
	}
	for i := 0; i < len(c.tails.all) && withTails; i++ {
		c.breakOff(c.tails.all[i], now)
	}
}
