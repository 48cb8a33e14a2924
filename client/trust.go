package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Some answers have no proof: that a ref is new, that an instruction is rejected, that a list is complete. The client
// believes such an answer only from nodes that are credible together. That means either a node that the desk names as
// its own, or validators with so much stake that one of them must be honest. docs/trust.md lists every such answer.
//
// Among 2,000 validators, the sixteen relays of the pool seldom hold that much. So when their word is not enough, the
// client also connects to the largest of the others, as witnesses. Witnesses get no new instructions unless they are
// drawn into the pool, and are let go once they have not been needed for a while.

// ErrUnconfirmed means that an answer has no proof, and that the nodes which gave it are too few
// to be believed. It may be false, so nothing follows from it: an instruction may yet settle, or may have.
var ErrUnconfirmed = errors.New("unconfirmed: that takes a node of your own, or nodes with a third of stake")

// errTooFewNodes is the ErrUnconfirmed for when every listed node has answered, so that asking again is no use.
var errTooFewNodes = fmt.Errorf("%w, and all the nodes that were given hold less", ErrUnconfirmed)

var errNotNeeded = errors.New("it is no longer needed")

// credible reports whether what all these nodes say must be true. The mutex is held.
func (c *Client) credible(nodes stake.Set) bool {
	table := c.table.network.Table
	held := table.Sum(nodes) // An observer has no stake.
	return c.includesOwn(nodes) || held > table.Total()-stake.Quorum(table.Total())
}

func (c *Client) includesOwn(nodes stake.Set) bool {
	for own := range c.own.All() {
		if nodes.Has(own) && !c.table.namesakes.Has(own) {
			return true
		}
	}
	return false
}

// believes is the same as credible, but takes the mutex itself.
func (c *Client) believes(nodes stake.Set) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.credible(nodes)
}

// weightOf is how much a node's word counts: its stake, or all stake if it is the desk's own node.
func (c *Client) weightOf(l *link) uint64 {
	table := c.table.network.Table
	if l.node.Own && !c.table.namesakes.Has(l.validator) {
		return table.Total()
	}
	return table.Sum(stake.SetOf(l.validator))
}

// callWitnesses connects to the largest relays outside the pool, at most once in witnessPause. It also keeps the
// present witnesses connected for another witnessTime.
func (c *Client) callWitnesses(now time.Time) {
	c.witnessesNeededAt = now
	if now.Sub(c.witnessesCalledAt) < witnessPause {
		return
	}
	c.witnessesCalledAt = now
	free := slices.DeleteFunc(slices.Clone(c.candidates), func(n *candidate) bool { return n.linked || n.redialAt.After(now) })
	// Nodes that have failed go last. Otherwise, in an outage, the same large relays that are down could be called
	// every time.
	slices.SortFunc(free, func(a, b *candidate) int {
		return cmp.Or(a.redialAt.Compare(b.redialAt), cmp.Compare(b.weight, a.weight))
	})
	for _, node := range free[:min(len(free), witnessesAtOnce)] {
		node.witness = c.dial(node, now)
	}
}

// witnessesAtOnce is how many witnesses are called together. It is about as many as hold a third of
// stake, on a real table of 1,283 validators.
const witnessesAtOnce = 16

// mayHearMore reports whether some node has yet to have its first chance to connect.
func (p *nodePool) mayHearMore() bool {
	return slices.ContainsFunc(p.candidates, func(n *candidate) bool { return !n.linked && n.redialAt.IsZero() }) ||
		slices.ContainsFunc(p.links, (*link).isFirstTry)
}

func (p *nodePool) awaitsOwn() bool {
	return slices.ContainsFunc(p.links, func(l *link) bool { return l.node.Own && l.isFirstTry() })
}

func (l *link) isWitness() bool { return l.node.witness == l }

// isFirstTry reports whether the link is still connecting, to a node that has never failed.
func (l *link) isFirstTry() bool { return !l.serving && l.node.redialAt.IsZero() }

// reviewWitnesses keeps the desk's own nodes connected, as many as fit in the pool, and lets idle witnesses go.
func (c *Client) reviewWitnesses(now time.Time) {
	isOwn := func(l *link) bool { return l.node.Own }
	for i := 0; i < len(c.candidates) && c.hasOwn; i++ {
		if node := c.candidates[i]; node.Own && !node.linked && !node.redialAt.After(now) && count(c.links, isOwn) < poolSize {
			c.dial(node, now)
		}
	}
	if now.Sub(c.witnessesNeededAt) < witnessTime {
		return
	}
	for _, l := range slices.Clone(c.links) {
		if l.isWitness() {
			c.drop(l, errNotNeeded, now)
			l.node.redialAt = time.Time{}
		}
	}
}

func without(nodes, others stake.Set) (rest stake.Set) {
	for node := range nodes.All() {
		if !others.Has(node) {
			rest.Add(node)
		}
	}
	return rest
}
