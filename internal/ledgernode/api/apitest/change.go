package apitest

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// AddNode starts a node that will be a validator once a change gives it the Secrets of
// a name: a newcomer, or one that moves and replaces its keys. Call it before the first block.
func (c *Chain) AddNode(self stake.Index, name string) *Node {
	_, networkKey := c.Secrets(name)
	node := c.startNode(self, networkKey, false)
	c.Nodes = append(c.Nodes, node)
	return node
}

// Ordered returns an amendment that enough operators have approved.
func (c *Chain) Ordered(terms epoch.Terms) *epoch.Amendment {
	return c.Approve(terms, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))
}

// StartChange has the next few blocks change the table. Only desks see it: the ledgers know nothing of it.
func (c *Chain) StartChange(amendments ...*epoch.Amendment) {
	c.stepping.Lock()
	defer c.stepping.Unlock()
	c.changingTo = c.Propose(amendments...).Number
}

// StartProposedChange is StartChange for the one that the ledger has proposed, and reports whether there is one.
func (c *Chain) StartProposedChange() bool {
	c.stepping.Lock()
	defer c.stepping.Unlock()
	change := c.Nodes[0].ledger.Governance().Change
	if change != nil {
		c.changingTo, c.isLedgersChange = c.Propose(change.Amendments...).Number, true
	}
	return change != nil
}

// nameNext moves the electorate on. Unless the change is the ledger's, that is at even heights, where it takes no notice.
func (c *Chain) nameNext(header *chain.Header) {
	if chain.IsClosing(header.Height) != c.isLedgersChange && header.Electorate < chain.Alone(c.changingTo) {
		header.Next = max(header.Electorate+1, chain.Jointly(c.changingTo))
	}
}

// handOver does what consensus does with a joint seal.
func (c *Chain) handOver(sealed *chain.Block, proof *chain.Finality) {
	if sealed.Electorate.IsJoint() {
		must.Get(c.History.Complete(sealed.Header, proof.Seal))
	}
}
