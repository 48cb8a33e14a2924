package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A need is what a canvass still lacks.
type need int

const (
	// needWitnesses means that the answers so far are not credible.
	needWitnesses need = iota
	// needConnected means that the answers are credible, but that any node may yet have a better answer. That is worth
	// asking the connected nodes, but not worth new connections.
	needConnected
	needNothing
)

// A canvass puts a question to nodes until their answers are credible.
//
// It asks in waves. A wave is as few nodes as would be credible if they agreed: the desk's own node, or else those with
// the most stake. The next wave goes out once the last wave has replied without settling the question, or has been
// slow. So a silent node costs one short wait, and later questions go to it last. When all is well, only the first wave
// is asked.
type canvass[Answer any] struct {
	timeout time.Duration
	// wait is how long a node may hold its answer back because the question tells it to, as when it waits for a
	// receipt.
	wait time.Duration
	// patience is how long the first wave has to reply before it counts as slow; 0 means queryStagger. It doubles with
	// each slow wave.
	patience time.Duration
	// everyone makes each wave include all the connected nodes.
	everyone bool
	ask      func(context.Context, *Connection) (Answer, error)
	// hear is given the answers one at a time, and returns what is still needed.
	hear func(from stake.Index, answer Answer) need

	need                    need
	asked, replied, refused stake.Set
	failures                []error
	// wave has the nodes of the newest wave, which counts as slow after slowAt.
	wave   stake.Set
	slowAt time.Time
}

// A word is one node's reply in a canvass.
type word[Answer any] struct {
	from stake.Index
	reply[Answer]
}

// run returns nil if the answers that it has heard are credible, as hear judges them.
func (v *canvass[Answer]) run(ctx context.Context, c *Client) error {
	if err := c.Ready(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, v.wait+v.timeout)
	defer cancel()
	words, floor := make(chan word[Answer]), c.floorNow()
	v.patience = cmp.Or(v.patience, queryStagger)
	v.slowAt = time.Now().Add(v.wait + v.patience)
	for v.need != needNothing {
		links, over := v.review(c, time.Now())
		if over {
			break
		}
		for _, l := range links {
			v.asked.Add(l.validator)
			go askFor(ctx, l, words, refusingNotBelow(floor, l, v.ask))
		}
		select {
		case next := <-words:
			v.take(c, next)
		case <-time.After(reviewInterval):
		case <-ctx.Done():
			return v.conclude(c, ctx.Err())
		case <-c.ctx.Done():
			return c.Err()
		}
	}
	return v.conclude(c, nil)
}

// review returns the nodes to ask now, or says that there is no more to wait for.
func (v *canvass[Answer]) review(c *Client, now time.Time) (links []*link, over bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	idle, slow := v.asked.Len() == v.replied.Len(), now.After(v.slowAt)
	if slow && v.everyone && v.need == needConnected && !c.includesOwn(without(v.asked, v.replied)) {
		return nil, true
	}
	if slow {
		v.patience *= 2
		c.askLast(without(v.asked, v.replied), now)
	}
	if slow || idle && c.credible(v.wave) {
		v.wave, v.slowAt = nil, now.Add(v.patience)
	}
	links = v.fillWave(c, now)
	if v.need == needConnected || c.credible(v.refused) {
		return links, idle && len(links) == 0 && !c.awaitsOwn()
	}
	if slices.ContainsFunc(links, func(l *link) bool { return l.isWitness() }) {
		c.witnessesNeededAt = now
	}
	// Call witnesses if the wave has too little stake. But a question that waits for a receipt is likely to get one,
	// which needs no witnesses, so it calls them only once nobody is left to ask.
	if !c.credible(v.wave) && (v.wait == 0 || idle && len(links) == 0) {
		c.callWitnesses(now)
	}
	return links, idle && len(links) == 0 && !c.mayHearMore()
}

// fillWave adds connected nodes to the wave until the wave would be credible if it agreed, and returns the nodes that
// it added.
func (v *canvass[Answer]) fillWave(c *Client, now time.Time) (added []*link) {
	links := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return !l.serving || v.asked.Has(l.validator) })
	rank := func(l *link) uint64 {
		if !l.working || now.Before(l.node.askedLastUntil) {
			return 0
		}
		return c.weightOf(l)
	}
	slices.SortFunc(links, func(a, b *link) int {
		return cmp.Or(cmp.Compare(rank(b), rank(a)), cmp.Compare(a.shortestTrip, b.shortestTrip))
	})
	for _, l := range links {
		if !v.wave.Has(l.validator) && (v.everyone || v.need == needConnected || !c.credible(v.wave)) {
			v.wave.Add(l.validator)
			added = append(added, l)
		}
	}
	return added
}

// askLast keeps nodes that have failed to answer out of the first waves for a while.
func (p *nodePool) askLast(nodes stake.Set, now time.Time) {
	for _, l := range p.links {
		if l.serving && nodes.Has(l.validator) {
			l.node.askedLastUntil = now.Add(suspicionTime)
		}
	}
}

// askFor passes on one node's reply, unless nobody waits for it any more.
func askFor[Answer any](ctx context.Context, l *link, words chan<- word[Answer], ask func(context.Context, *Connection) (Answer, error)) {
	answer, err := ask(ctx, l.connection)
	select {
	case words <- word[Answer]{l.validator, reply[Answer]{answer, err}}:
	case <-ctx.Done():
	}
}

func (v *canvass[Answer]) take(c *Client, next word[Answer]) {
	v.replied.Add(next.from)
	if next.err == nil {
		v.need = v.hear(next.from, next.answer)
		return
	}
	c.mutex.Lock()
	c.askLast(stake.SetOf(next.from), time.Now())
	c.mutex.Unlock()
	v.failures = append(v.failures, next.err)
	if isRefusal(next.err) {
		v.refused.Add(next.from)
	}
}

// conclude returns nil if the answers were credible, and otherwise an error that says why they were not.
func (v *canvass[Answer]) conclude(c *Client, timeout error) error {
	if v.need != needWitnesses {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	passing := slices.DeleteFunc(slices.Clone(v.failures), isRefusal)
	switch all := v.replied.Len() >= len(c.candidates); {
	case v.refused.Len() > 0 && (c.credible(v.refused) || all && v.refused.Len() == v.replied.Len()):
		return v.failures[slices.IndexFunc(v.failures, isRefusal)]
	case all && len(passing) == 0 && !c.credible(v.replied):
		return errTooFewNodes
	case len(passing) > 0:
		return fmt.Errorf("%w (%d answered; another: %w)", ErrUnconfirmed, v.replied.Len()-len(v.failures), passing[0])
	}
	return errors.Join(fmt.Errorf("%w (%d answered)", ErrUnconfirmed, v.replied.Len()-len(v.failures)), timeout)
}
