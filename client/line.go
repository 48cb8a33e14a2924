package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// The client puts all relays in a line, drawn by stake, and its pool is the first poolSize of them that are up.
// A relay that fails keeps its place: the next in line stands in for it, and leaves when it is back.
// So whichever 30% of stake drops next, about 11 of the pool are left.
//
// If a relay that failed gave up its place instead, the pool would fill with the survivors of each outage.
// After two outages of 30%, most of it would then be in the 40% of stake that a third can take nearly all of.

// redialsAtOnce is how many of the line are dialled every redialTime while they are down. The next as many
// are dialled half as often, and so on, which keeps a client's work small when 1,500 relays are down.
const redialsAtOnce = 4 * poolSize

// A candidate is a node and its record, which outlives any one connection.
type candidate struct {
	// Node is how it is dialled next. After a failure its address changes places with otherAddress, if there is one.
	Node
	otherAddress string
	// listed is how the options give it, and place is where. published is its address on the chain, if that differs.
	listed    Node
	place     int
	published string
	// weight is its stake, if that is known. The node whose turn is least is first in line.
	weight, turn    float64
	linked, wasLeaf bool
	// failing says that its last link failed, and no new one has served yet.
	failing bool
	// witness is its link, if that is outside the pool. It is then still in line for the pool.
	witness        *link
	redialAt       time.Time
	suspectedUntil time.Time
	askedLastUntil time.Time
}

// drawTurn puts a node in line after the given turn. Waits that are exponential
// make the next in line a fresh draw by stake, whatever has been drawn before.
func (n *candidate) drawTurn(random *rand.Rand, after float64) {
	n.turn = after + random.ExpFloat64()/n.weight
}

func byTurn(a, b *candidate) int { return cmp.Compare(a.turn, b.turn) }

func (n *candidate) suspect(now time.Time) { n.suspectedUntil = now.Add(suspicionTime) }

// head returns the line up to the last member of the pool, with the failing nodes that are ahead of it.
func (p *nodePool) head() []*candidate {
	up := 0
	for place, node := range p.candidates {
		if up == poolSize {
			return p.candidates[:place]
		}
		if !node.failing {
			up++
		}
	}
	return p.candidates
}

// fillPool dials the head of the line, and lets go of the links that are no longer in it.
func (c *Client) fillPool(now time.Time) {
	head := c.head()
	for _, node := range head {
		if !node.linked && !node.redialAt.After(now) {
			c.dial(node, now)
		}
		node.witness = nil
	}
	for _, l := range slices.Clone(c.links) {
		l.standIn = l.outdatedAt.IsZero() && !l.isWitness() && !l.node.Own && !slices.Contains(head, l.node)
		if l.standIn && !slices.ContainsFunc(c.queue, func(s *submission) bool { return s.copyAt(l) != nil }) {
			c.drop(l, errNotNeeded, now)
		}
	}
}

// replace takes the place from a relay that is up, but no good. It goes back into the draw with all those behind the pool.
// If the untried went first, the pool would drift towards the smallest relays, most of which 30% of stake can hold.
func (c *Client) replace(l *link, now time.Time) {
	head := c.head()
	c.drop(l, errReplaced, now)
	l.node.drawTurn(c.random(), head[len(head)-1].turn)
	slices.SortFunc(c.candidates, byTurn)
}

// noteFailure decides when the node of a link that has failed is dialled again, and at which address.
func (c *Client) noteFailure(l *link, cause error, now time.Time) {
	node := l.node
	c.lastFailure = fmt.Errorf("%s: %w", node.Address, cause)
	if !l.serving && node.otherAddress != "" {
		node.Address, node.otherAddress = node.otherAddress, node.Address
	}
	node.failing, node.wasLeaf = true, errors.Is(cause, errLeaf)
	wait := redialTime * time.Duration(1+slices.Index(c.candidates, node)/redialsAtOnce)
	node.redialAt = now.Add(wait/2 + time.Duration(c.random().Int64N(int64(wait/2))))
	if errors.Is(cause, ErrForged) || node.wasLeaf {
		node.redialAt = now.Add(banTime)
	}
}
