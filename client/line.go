package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
)

// The client puts all relays in a line, drawn by stake, and its pool is the first poolSize of them that are up. A relay
// that fails keeps its place: the next in line stands in for it, and leaves when it has been back for a while. So whichever 30% of stake
// drops next, about 11 of the pool's 16 are left.
//
// If a relay that failed gave up its place instead, the pool would fill with the survivors of each outage. After two
// outages of 30%, most of the pool would then be among the 40% of stake that neither outage touched, and a third outage
// could take nearly all of the pool at once.

// redialsAtOnce sets how often relays that are down are dialled. The first redialsAtOnce in the line are dialled every
// redialTime, the next as many half as often, the next a third as often, and so on. That keeps a client's work small
// when 1,500 relays are down.
const redialsAtOnce = 3 * poolSize / 2

// maxHandshakes bounds the relays of the line that are being called at once. On a starved machine every handshake is
// slow, and to call ever more stand-ins would only starve it further.
const maxHandshakes = 3 * poolSize

// servedHandshakes bounds those that have failed before, while others serve.
const servedHandshakes = 4

// A candidate is a node that the client may connect to, with what the client remembers of it from one connection to the
// next.
type candidate struct {
	// Node is how the node is dialled next. If a connection fails before it has served, the first of otherAddresses
	// takes its turn.
	Node
	otherAddresses []string
	// silences counts the times that one has been left for want of an answer, since a link last served.
	silences int
	// listed is the node as Options.Nodes gives it, and place is its index there. published is the node's address on
	// the chain, if that differs from the listed address.
	listed    Node
	place     int
	published string
	// weight is the node's stake, or 1 if that is not known. turn sets the node's place in the line: the lowest is
	// first.
	weight, turn    float64
	linked, wasLeaf bool
	// isBatcher is false for a relay that desks should spare new envelopes. lot decides between equally good homes, and faults counts against it.
	isBatcher bool
	lot       uint32
	faults    fading
	record    record
	// failing says that the last link to the node failed, and that no new link has served yet.
	failing bool
	// awayAt is when the node came back from failing, or has last been behind since.
	awayAt time.Time
	// lostAt is when a link to the node was last given up for want of an acknowledgement.
	lostAt time.Time
	// restsUntil is set if the node has refused the last link, and asked the client to come back later.
	restsUntil time.Time
	// witness is the link to the node, if the node is connected only as a witness. The node is then outside the pool,
	// but still in line for it.
	witness        *link
	redialAt       time.Time
	askedLastUntil time.Time
	// awaitedUntil is how long a node whose handshake is slow may still turn out to be in reach. The fault may be this
	// machine's, if that is starved.
	awaitedUntil time.Time
}

// greetingTime is how long a new link has to begin serving. A node's next address soon gets its turn. But it may be the line that
// is slow, so each round of silences doubles the time.
func (n *candidate) greetingTime() time.Duration {
	if len(n.otherAddresses) == 0 {
		return greetingTimeout
	}
	return min(answerTimeout<<min(n.silences/(1+len(n.otherAddresses)), 3), greetingTimeout)
}

// drawTurn gives a node a place in the line, somewhere after the given turn. The distance is exponentially distributed,
// and shorter for more stake. That distribution has no memory, so the next node in line is always a fresh draw by
// stake, whatever has been drawn before.
func (n *candidate) drawTurn(random *rand.Rand, after float64) {
	n.turn = after + random.ExpFloat64()/n.weight
}

func byTurn(a, b *candidate) int { return cmp.Compare(a.turn, b.turn) }

func (n *candidate) isReturning(now time.Time) bool {
	return !n.awayAt.IsZero() && now.Sub(n.awayAt) < returnTime
}

// head returns the line up to the last member of the pool, with the failing and the returning nodes that are ahead of it.
// Only so many of those have stand-ins, since after a power cut all are returning.
func (p *nodePool) head() []*candidate {
	up, returning := 0, 0
	for place, node := range p.candidates {
		switch {
		case up == poolSize:
			return p.candidates[:place]
		case node.failing:
		case returning < poolSize/2 && node.isReturning(p.reviewedAt):
			returning++
		default:
			up++
		}
	}
	return p.candidates
}

// fillPool dials the nodes at the head of the line. It closes a link that is no longer in the head, once that link
// holds no submission.
func (c *Client) fillPool(now time.Time) {
	head := c.head()
	room := maxHandshakes - count(c.links, func(l *link) bool { return !l.serving })
	hasPlenty := count(c.links, func(l *link) bool { return l.taking && !l.isWitness() }) >= poolSize/2
	var due []*candidate
	for _, node := range head {
		switch node.witness = nil; {
		case node.linked || node.redialAt.After(now):
		case hasPlenty && !node.Own && node.restsUntil.After(now):
		case node.failing:
			due = append(due, node)
		case room > 0:
			c.dial(node, now)
			room--
		}
	}
	if len(due) > 0 && c.isServed() {
		due, room = []*candidate{slices.MinFunc(due, func(a, b *candidate) int { return a.redialAt.Compare(b.redialAt) })}, min(room, c.roomForRedials(now))
	}
	for _, node := range due[:max(min(len(due), room), 0)] {
		c.dial(node, now)
		c.redialledAt = now
	}
	for _, l := range slices.Clone(c.links) {
		l.standIn = l.outdatedAt.IsZero() && !l.isWitness() && !l.node.Own && !slices.Contains(head, l.node)
		if l.standIn && !slices.ContainsFunc(c.queue, func(s *submission) bool { return s.copyAt(l) != nil }) {
			c.drop(l, errNotNeeded, now)
		}
	}
}

// isServed reports whether the client can do without the relays that have failed. A starved one can't tell which respond.
func (c *Client) isServed() bool {
	return count(c.links, func(l *link) bool { return l.responding || l.serving && c.slack > doubtTime }) >= 2
}

// roomForRedials paces the calls of a client that is served. Otherwise all its handshakes with relays that were paused would end at
// the moment when they return, and on a busy machine its receipts would wait behind those.
func (c *Client) roomForRedials(now time.Time) int {
	if now.Sub(c.redialledAt) < redialGap+c.slack/2 {
		return 0
	}
	return servedHandshakes - count(c.links, func(l *link) bool { return !l.serving && l.node.failing })
}

// replace drops a relay that is up but is doing badly, and gives it a new place in the line, drawn afresh among all the
// relays behind the pool. If it went to the very back, relays that were never tried would always go first. The pool
// would then drift towards the smallest relays, and an attacker with 30% of stake can own most of those.
func (c *Client) replace(l *link, now time.Time) {
	c.moveBack(l.node)
	c.drop(l, errReplaced, now)
}

func (c *Client) moveBack(node *candidate) {
	head := c.head()
	node.drawTurn(c.random(), head[len(head)-1].turn)
	c.table.lineUp(c.candidates)
}

// noteFailure decides when the node of a link that has failed is dialled again, and at which address.
func (c *Client) noteFailure(l *link, cause error, now time.Time) {
	node := l.node
	c.lastFailure = fmt.Errorf("%s: %w", node.Address, cause)
	if !l.serving && len(node.otherAddresses) > 0 {
		node.Address, node.otherAddresses = node.otherAddresses[0], slices.Concat(node.otherAddresses[1:], []string{node.Address})
		if errors.Is(cause, errNoAnswer) {
			node.silences++
		}
	}
	node.failing, node.wasLeaf = true, errors.Is(cause, errLeaf)
	wait := redialTime * time.Duration(1+slices.Index(c.candidates, node)/redialsAtOnce)
	node.redialAt = now.Add(wait/2 + time.Duration(c.random().Int64N(int64(wait/2))))
	if node.restsUntil = (time.Time{}); !l.serving && asksToWait(cause) {
		node.restsUntil = now.Add(refusalRest - time.Duration(c.random().Int64N(int64(refusalRest/2))))
	}
	if errors.Is(cause, ErrForged) || node.wasLeaf {
		node.redialAt = now.Add(banTime)
	}
}

// asksToWait reports whether a node has itself said that it can't serve yet. A call that reached no node has no details.
func asksToWait(err error) bool {
	var said *connect.Error
	return errors.As(err, &said) && said.Code() == connect.CodeUnavailable && len(said.Details()) > 0
}
