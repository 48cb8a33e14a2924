package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const (
	// warmLinks trusted nodes are kept connected: enough that two survive almost
	// any outage, that one is almost surely near, and that checking signatures at
	// the door burdens none of them.
	warmLinks = 12
	// maxLinks leaves room for suspects while their replacements connect.
	maxLinks = 2 * warmLinks

	// A connection that takes longer than dialPatience gets a rival, and one
	// that takes longer than dialTimeout is dropped.
	dialPatience = 750 * time.Millisecond
	dialTimeout  = 5 * time.Second
	// maxReturning bounds the connections under way while relays replace leaves.
	maxReturning = 4
	// A node that failed is tried again after a wait that doubles between these.
	minRedial, maxRedial = 100 * time.Millisecond, 2 * time.Second

	// A node is silent if an acknowledgement is this much later than usual.
	silenceMargin = 250 * time.Millisecond
	// A node lags if it is this much later than another with a final block.
	lagMargin = 400 * time.Millisecond
	// pingInterval is the longest that a link goes untested while anything is outstanding.
	pingInterval = 500 * time.Millisecond
	// Nodes within nearMargin of the shortest round trip count as near.
	nearMargin = 25 * time.Millisecond

	// Suspicion lasts for a time that doubles with each offence, between these.
	minSuspicion, maxSuspicion = 2 * time.Second, 64 * time.Second
	// forgiveAfter a clean record of this length, past offences don't count.
	forgiveAfter = time.Minute
	// forgeryBan keeps a node away that sent something provably false.
	forgeryBan = 10 * time.Minute
)

var errReplaced = errors.New("replaced by a better node")

// A candidate is a node and its record, which outlives any one connection.
type candidate struct {
	Node
	order          int // lower is preferred
	relay          bool
	linked         bool
	failures       int // connections in a row that came to nothing
	redialAt       time.Time
	suspicion      time.Duration
	suspectedUntil time.Time
}

// suspect records an offence. One that merely continues is not counted again.
func (n *candidate) suspect(now time.Time) {
	if clean := now.Sub(n.suspectedUntil); clean > forgiveAfter {
		n.suspicion = minSuspicion
	} else if clean > 0 {
		n.suspicion = min(2*n.suspicion, maxSuspicion)
	}
	n.suspectedUntil = now.Add(n.suspicion)
}

// A standing says how much can be left to a link.
type standing int

const (
	failing    standing = iota // not connected, silent or lagging just now
	responsive                 // working, but under suspicion: the last resort
	trusted
)

func (s standing) reachedBy(l *link) bool { return l.standing >= s }

// roster is the client's view of the nodes.
type roster struct {
	candidates  []*candidate
	links       []*link // by their candidates' order
	lastFailure error
	// final is the highest block that any node has proved.
	final *receipt.Block
}

// rank puts relays first. The order is otherwise random, so that desks spread
// over the network and no one outage takes all of a desk's nodes.
func rank(network *chain.Network, nodes []Node) ([]*candidate, error) {
	if len(nodes) == 0 {
		return nil, errors.New("nodes: give at least one")
	}
	relays := map[string]bool{}
	for _, relay := range network.Relays() {
		relays[network.Genesis.Validators[relay].Name] = true
	}
	candidates := make([]*candidate, len(nodes))
	for i, order := range rand.Perm(len(nodes)) {
		if _, err := baseURL(nodes[i].Address); err != nil {
			return nil, err
		}
		relay := relays[nodes[i].Name]
		if !relay {
			order += len(nodes)
		}
		candidates[i] = &candidate{Node: nodes[i], order: order, relay: relay}
	}
	return candidates, nil
}

// reviewLinks updates each link's standing, and replaces those that fall short.
func (c *Client) reviewLinks(now time.Time) {
	promising := 0
	for _, l := range slices.Clone(c.links) {
		if !l.serving {
			if age := now.Sub(l.dialled); age > dialTimeout {
				c.drop(l, errors.New("no answer"), now)
			} else if age < dialPatience {
				promising++
			}
			continue
		}
		c.judge(l, now)
		if l.standing == trusted {
			promising++
		}
		if len(c.parcels) > 0 && len(l.unacknowledged) == 0 && now.Sub(l.lastSent) > pingInterval {
			l.ping(now)
		}
	}
	c.returnToRelays(now)
	for ; promising < warmLinks; promising++ {
		next := c.nextCandidate(now, func(*candidate) bool { return true })
		if next == nil || len(c.links) >= maxLinks && !c.evict(now) {
			return
		}
		c.dial(next, now)
	}
}

// returnToRelays replaces the leaves that stood in while relays were away.
// Under a third of stake can be all the leaves, but not all the relays.
func (c *Client) returnToRelays(now time.Time) {
	var spare *link
	working, standIns, dialling := 0, 0, 0
	for _, l := range c.links {
		switch {
		case !l.serving && l.node.relay && now.Sub(l.dialled) < dialPatience:
			dialling++
		case l.standing > failing && !l.node.relay:
			standIns++
		}
		if l.standing == trusted {
			if working++; !l.node.relay {
				spare = l
			}
		}
	}
	if spare != nil && working > warmLinks {
		c.drop(spare, errReplaced, now)
		return
	}
	for ; dialling < min(standIns, maxReturning) && len(c.links) < maxLinks; dialling++ {
		next := c.nextCandidate(now, func(n *candidate) bool { return n.relay && now.After(n.suspectedUntil) })
		if next == nil {
			break
		}
		c.dial(next, now)
	}
}

func (c *Client) judge(l *link, now time.Time) {
	broken := l.silent(now) || l.lagging(c.finalHeight(), now)
	if broken || c.withholding(l) {
		l.node.suspect(now)
		l.owesSpreadSince = time.Time{}
	}
	switch {
	case broken:
		l.standing = failing
	case now.Before(l.node.suspectedUntil):
		l.standing = responsive
	default:
		l.standing = trusted
	}
	if !broken {
		l.workedAt = now
	}
}

// withholding reports whether a node has long got nothing through to the other
// validators, while other nodes have. In a stall nobody is to blame.
func (c *Client) withholding(l *link) bool {
	return !l.owesSpreadSince.IsZero() && c.lastSpread.Sub(l.owesSpreadSince) > 2*c.hedgeDelay()
}

// nextCandidate prefers a clean record to a good place in the order, so that
// dead relays can't keep the client from ever trying a live leaf.
func (r *roster) nextCandidate(now time.Time, eligible func(*candidate) bool) (best *candidate) {
	for _, n := range r.candidates {
		if n.linked || now.Before(n.redialAt) || !eligible(n) {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(n.failures, best.failures), n.suspectedUntil.Compare(best.suspectedUntil), cmp.Compare(n.order, best.order)) < 0 {
			best = n
		}
	}
	return best
}

// evict makes room by dropping the worst link that has had a fair trial, leaves first.
func (c *Client) evict(now time.Time) bool {
	for _, worst := range []standing{failing, responsive} {
		for _, l := range slices.Backward(c.links) {
			if l.standing == worst && now.Sub(l.dialled) > minSuspicion {
				c.drop(l, errReplaced, now)
				return true
			}
		}
	}
	return false
}

// drop closes a link. What it held is sent elsewhere at the next review.
func (c *Client) drop(l *link, cause error, now time.Time) {
	if l.dropped {
		return
	}
	l.dropped, l.standing = true, failing
	l.hangUp()
	c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == l })
	c.lastFailure = fmt.Errorf("%s: %w", l.node.Address, cause)

	node := l.node
	if l.serving {
		node.suspect(now)
	}
	if l.serving && now.Sub(l.dialled) > maxRedial {
		node.failures = 0
	}
	node.linked, node.redialAt = false, now.Add(min(minRedial<<min(node.failures, 8), maxRedial))
	node.failures++
	if errors.Is(cause, ErrForged) {
		node.redialAt = now.Add(forgeryBan)
	}
}

func (r *roster) ready(now time.Time) bool {
	return slices.ContainsFunc(r.links, func(l *link) bool { return l.standing > failing }) &&
		!slices.ContainsFunc(r.links, func(l *link) bool { return !l.serving && now.Sub(l.dialled) < dialPatience && l.node.failures == 0 })
}

func (r *roster) finalHeight() uint64 {
	if r.final == nil {
		return 0
	}
	return r.final.Height
}

// advance notes a verified block, which every node is now expected to have.
func (r *roster) advance(block *receipt.Block, now time.Time) {
	if block.Height <= r.finalHeight() {
		return
	}
	for _, l := range r.links {
		if l.height >= r.finalHeight() {
			l.behindSince = now
		}
	}
	r.final = block
}

// choose picks one of the eligible links for one more copy of the
// parcel. A near relay gets the first, for speed; any node gets the others, so that
// the copies don't share a region's fate, though signers go first: see reachQuorum.
func (r *roster) choose(p *parcel, eligible func(*link) bool, now time.Time) *link {
	fit := make([]*link, 0, maxLinks)
	for _, l := range r.links {
		if eligible(l) && l.hasRoom(now) && !p.heldBy(l) {
			fit = append(fit, l)
		}
	}
	if len(fit) == 0 {
		return nil
	}
	fit = prefer(fit, trusted.reachedBy)
	if len(p.copies) == 0 {
		if p.route.fixed {
			return fit[p.route.slot%uint(len(fit))]
		}
		// What an unheard node batches would be a burden to all once it is heard again.
		fit = prefer(fit, func(l *link) bool {
			return !slices.ContainsFunc(r.links, func(witness *link) bool { return witness.missing(l) })
		})
		fit = prefer(fit, func(l *link) bool { return l.node.relay })
		nearest := slices.MinFunc(fit, func(a, b *link) int { return cmp.Compare(a.shortestTrip, b.shortestTrip) })
		fit = slices.DeleteFunc(fit, func(l *link) bool { return l.shortestTrip > nearest.shortestTrip+nearMargin })
	} else {
		for _, signers := range r.unreached(p) {
			fit = prefer(fit, func(l *link) bool { return signers.Has(l.validator) })
		}
	}
	return fit[rand.IntN(len(fit))]
}

// prefer keeps only the better links, if there are any.
func prefer(links []*link, better func(*link) bool) []*link {
	if !slices.ContainsFunc(links, better) {
		return links
	}
	return slices.DeleteFunc(links, func(l *link) bool { return !better(l) })
}
