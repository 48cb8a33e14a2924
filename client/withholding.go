package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/footprint"
)

// Nothing may count as of a time before it was sent. But only a block's time decides what has expired or missed a cut-off,
// and that can lag. A signature that is made as the desk sends keeps an instruction out of earlier blocks. A draft's are
// older, and a faulty relay can take its dispatch off, if it has one at all. So the client shows a draft to nobody until it
// has verified a final block of about the time of its submission. No later block can be dated earlier, whatever the
// validators' clocks show. Likewise, what has expired waits for a block that is dated after its deadline.

// A withheldItem waits for a final block that is dated after some time, in Unix milliseconds. If that is 0, it needs none.
type withheldItem struct {
	*item
	until int64
	route route
}

// sendOrWithhold sends an item, or keeps it for reviewWithheld. signedAt is the latest time that can't be taken off it.
func (c *Client) sendOrWithhold(it *item, via route, signedAt, deadline int64) {
	c.overtaking.number(it)
	if it.kind == instruction.Hold && it.class.asOf != 0 { // To date a hold earlier does no harm, and to send it later may.
		signedAt = it.submittedAt
	}
	until := access.Moment(it.submittedAt).HoldUntil(signedAt, deadline, c.table.network.Parameters.ClockTolerance.Duration())
	if len(c.withheld) == 0 {
		c.withheldSubjects = nil
	}
	before, follows := c.withheldSubjects[it.subject]
	if !follows && c.hasPassed(until) {
		if c.gather(it, via); footprint.Stops(it.kind) {
			c.sendAhead(it.sender)
		}
		return
	}
	until = max(until, before)
	if c.withheld = append(c.withheld, withheldItem{it, until, via}); it.class.asOf != 0 {
		if c.withheldSubjects == nil {
			c.withheldSubjects = map[footprint.Key]int64{}
		}
		c.withheldSubjects[it.subject] = until
	}
}

func (c *Client) hasPassed(until int64) bool {
	return until == 0 || c.newest != nil && int64(c.newest.Time) > until
}

// reviewWithheld sends the items whose time has come, and answers those that nobody waits for any more.
func (c *Client) reviewWithheld(answers []answer) []answer {
	c.withheld = slices.DeleteFunc(c.withheld, func(held withheldItem) bool {
		if err := held.ctx.Err(); err != nil {
			answers = append(answers, held.fail(err))
		} else if c.hasPassed(held.until) {
			c.gather(held.item, held.route)
		} else {
			return false
		}
		return true
	})
	return answers
}

// explainWithheld returns a warning once in each answerTimeout for which an item has been withheld.
func (c *Client) explainWithheld(now time.Time) error {
	if len(c.withheld) == 0 || c.newest == nil {
		c.withheldSince = now
	}
	if now.Sub(c.withheldSince) < answerTimeout {
		return nil
	}
	c.withheldSince = now
	return fmt.Errorf("the chain's time is %v behind this machine's clock, so what was signed earlier or has expired is not sent yet: it could count as of then",
		now.Sub(time.UnixMilli(int64(c.newest.Time))).Round(time.Second))
}
