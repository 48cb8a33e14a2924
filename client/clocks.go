package client

import (
	"cmp"
	"maps"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// To a slow clock an old block looks fresh. So a block must be fresh by the nodes' clocks too, which they give in
// each acknowledgement.

// nodeClocks has the last reading of each node's clock.
type nodeClocks struct {
	readings map[stake.Index]clockReading
	prunedAt time.Time
}

type clockReading struct{ said, heardAt time.Time }

// note takes a node's time in Unix milliseconds. A node of release 0.3 gives 0, and has no say. Readings are forgotten only
// as others come, so a client that has lost every link still has the last.
func (n *nodeClocks) note(node stake.Index, said int64, now time.Time) {
	if said == 0 {
		return
	}
	if n.readings == nil {
		n.readings = map[stake.Index]clockReading{}
	}
	n.readings[node] = clockReading{time.UnixMilli(said), now}
	if now.Sub(n.prunedAt) > clockMemory {
		n.prunedAt = now
		maps.DeleteFunc(n.readings, func(_ stake.Index, r clockReading) bool { return now.Sub(r.heardAt) > clockMemory })
	}
}

// split divides the nodes by whether something holds of a moment, as their own clocks had it.
func (n *nodeClocks) split(asked access.Moment, now time.Time, holds func(access.Moment) bool) (agree, object stake.Set) {
	for node, r := range n.readings {
		if lead := r.said.Add(now.Sub(r.heardAt)).Sub(now); holds(asked + access.Moment(lead.Milliseconds())) {
			agree.Add(node)
		} else {
			object.Add(node)
		}
	}
	return agree, object
}

// covers reports whether a verified block, which may be nil, is fresh for a moment by this machine's clock and by the nodes'.
// One of the desk's own nodes can object by itself. Any others are overruled by credible nodes, or by more stake, so that
// a liar can't make every read fail. The mutex is held.
func (c *Client) covers(block *receipt.Block, asked access.Moment) bool {
	isFresh, _ := c.weighClocks(block, asked)
	return isFresh
}

// weighClocks is covers. It also says if the block fails only by the word of nodes that may all be faulty, which witnesses
// could overrule.
func (c *Client) weighClocks(block *receipt.Block, asked access.Moment) (isFresh, isDisputed bool) {
	if asked == access.Whenever || block == nil {
		return asked == access.Whenever, false
	}
	isCovered := func(m access.Moment) bool {
		return m.IsCoveredBy(block.Height, block.Time, block.Electorate, c.network)
	}
	if !isCovered(asked) {
		return false, false
	}
	agree, object := c.clocks.split(asked, c.now(), isCovered)
	table := c.table.network.Table
	outweigh := cmp.Or(cmp.Compare(table.Sum(agree), table.Sum(object)), cmp.Compare(agree.Len(), object.Len())) > 0
	isFresh = object.Len() == 0 || !c.includesOwn(object) && (outweigh || c.credible(agree))
	return isFresh, !isFresh && !c.credible(object)
}
