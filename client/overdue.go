package client

import (
	"slices"
	"time"
)

// A desk may send an instruction after its expiry, to get a receipt that says so. But only a block's time decides what
// has expired, and that can lag. An honest relay with a right clock holds such an instruction back, but any other could
// have it settle. So the client shows it to nobody until it has verified a final block that is dated after its deadline.
// No later block can be dated earlier.

// An overdueItem has passed its deadline by the desk's clock, and not yet by the chain's time.
type overdueItem struct {
	*item
	deadline int64
	route    route
}

// sendUnlessOverdue sends an item, or keeps it for reviewOverdue.
func (c *Client) sendUnlessOverdue(next overdueItem, now time.Time) {
	if c.isOverdue(next.deadline, now) {
		c.overdue = append(c.overdue, next)
	} else {
		c.gather(next.item, next.route)
	}
}

func (c *Client) isOverdue(deadline int64, now time.Time) bool {
	return deadline < now.UnixMilli() && (c.newest == nil || int64(c.newest.Time) <= deadline)
}

// reviewOverdue sends the items that can no longer settle, and answers those that nobody waits for any more.
func (c *Client) reviewOverdue(answers []answer, now time.Time) []answer {
	c.overdue = slices.DeleteFunc(c.overdue, func(held overdueItem) bool {
		if err := held.ctx.Err(); err != nil {
			answers = append(answers, held.fail(err))
		} else if !c.isOverdue(held.deadline, now) {
			c.gather(held.item, held.route)
		} else {
			return false
		}
		return true
	})
	return answers
}
