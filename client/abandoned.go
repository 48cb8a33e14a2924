package client

import "context"

// A caller stops waiting by ending its context. A client may hold a million open trades for weeks, and
// to look at all their contexts takes 30 ms, during which no other transfer could move. So the client never looks: each
// context tells it.

// abandonedPerReview bounds how many abandoned items one review answers, so that a million at once hold up nothing.
const abandonedPerReview = 8192

// An abandonment is some neighbouring items of a submission, whose shared context has ended.
type abandonment struct {
	submission *submission
	items      []*item
}

// watchContexts has the contexts of a submission's items report to reviewAbandoned when they end. A file's
// instructions share one context, so a whole submission usually takes one watch.
func (c *Client) watchContexts(s *submission) {
	for rest := s.items; len(rest) > 0; {
		ctx, count := rest[0].ctx, 1
		for count < len(rest) && rest[count].ctx.Done() == ctx.Done() {
			count++
		}
		shared := abandonment{s, rest[:count]}
		s.stopWatching = append(s.stopWatching, context.AfterFunc(ctx, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.abandoned = append(c.abandoned, shared)
		}))
		rest = rest[count:]
	}
}

// reviewAbandoned answers items whose contexts have ended.
func (c *Client) reviewAbandoned(answers []answer) []answer {
	for count := 0; count < abandonedPerReview && len(c.abandoned) > 0; {
		next := c.abandoned[0]
		c.abandoned[0], c.abandoned = abandonment{}, c.abandoned[1:]
		for _, it := range next.items {
			answers = c.conclude(answers, next.submission, it, nil, it.ctx.Err())
		}
		count += len(next.items)
	}
	return answers
}
