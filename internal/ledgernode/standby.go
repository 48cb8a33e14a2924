package ledgernode

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A relay may have a second ledger node, which stands by: see engine.Twins. The two show the same key, so each knows the
// other, its twin, by their validator's own number. A standby has no other peer. It is shown the same blocks as its twin, and gets
// their batches from that, checking all as usual. It serves no desk.

var errStandsBy = errors.New("this ledger node only stands by")

// twinship is what a ledger node on a machine of its own keeps for the choice between it and its twin.
type twinship struct {
	// isShownBlocks is set once its validator has shown it any. One of an older build shows a standby none.
	isShownBlocks bool
	// hasHeardPeer says that another relay has spoken since the last pulse.
	hasHeardPeer bool
}

func (n *Node) pulse() {
	if n.config.Remote && n.relay {
		lacks := n.starved || slices.ContainsFunc(n.checks, func(check link.Check) bool { return n.pool.Holds(check.Candidate) == chain.Missing })
		n.report(link.Pulse{Lacks: lacks, HearsNobody: !n.hasHeardPeer && len(n.roster.Relays) > 1})
		n.hasHeardPeer = false
	}
}

func (n *Node) standsBy() bool { return n.follows != "" }

func (n *Node) isReadyStandby() bool {
	isMoving := n.standing.Condition == condition.Healthy || n.standing.Condition == condition.Emergency
	return n.standsBy() && isMoving && n.isSure() && n.final.Height+maxLag >= n.standing.Final && !n.halted() && !n.mayLackHistory()
}

// withTwin lets the twin in. Only a standby dials, and it knows nobody else.
func (n *Node) withTwin(directory peer.Directory) peer.Directory {
	if !n.config.Remote || !n.relay {
		return directory
	}
	twin := peer.Peer{Keys: directory.Peers[n.self].Keys, Relay: true}
	if n.standsBy() {
		directory.Peers = make([]peer.Peer, len(directory.Peers))
		if n.follows != link.NotListening {
			twin.Addresses = []string{n.follows}
		}
	} else {
		directory.Peers = n.peersIfActive()
	}
	directory.Peers[n.self], directory.HasTwin = twin, true
	return directory
}

// peersIfActive returns whom a ledger node on a machine of its own calls, by index. Nobody may know its address. If the same goes
// for a peer, that can be called only through its validator.
func (n *Node) peersIfActive() []peer.Peer {
	peers := n.roster.LedgerDirectory(n.self, n.key, n.asksRetired).Peers
	for _, relay := range n.roster.Relays {
		for _, at := range n.roster.Addresses(relay) {
			peers[relay].Addresses = append(peers[relay].Addresses, at.Peer)
		}
	}
	return peers
}

// knock answers link.Knock. It makes no handshake, since a key has one place at each peer, and its twin may have that. A relay's
// validator counts too, so the answer comes even while the ledger nodes there are down, or stand by.
func (n *Node) knock() {
	if !n.config.Remote || !n.standsBy() {
		return
	}
	var reached stake.Set
	isAnswered := false
	reach := func(relay stake.Index) {
		if reached.Add(relay); !isAnswered && n.electorate().CanVouch(reached) {
			isAnswered = true
			n.report(link.Knock{})
		}
	}
	reach(n.self)
	peers := n.peersIfActive()
	for _, relay := range n.roster.Relays {
		for _, address := range peers[relay].Addresses {
			if relay != n.self && !isAnswered {
				n.config.Knock(address, func() { reach(relay) })
			}
		}
	}
}

// linkTwin has the active ledger node fetch from its standby too. That may have been active until just now, and so may have the only
// copy of the newest blocks.
func (n *Node) linkTwin(now time.Time, up bool) {
	n.pool.HasStandby, n.catchUp.HasStandby = up, up
	n.catchUp.Follow(now, n.electorate(), n.peers())
}

// takeOver makes a standby the active ledger node. Its twin may have told desks of blocks that it lacks, so it must find
// out afresh whether it is current.
func (n *Node) takeOver() {
	n.config.Log.Info("taking over from the other ledger node", "final", n.final.Height)
	n.currency = currency{standing: n.standing, meshed: true}
	for _, relay := range n.roster.Relays { // It is isolated until its calls get through.
		n.unlinked[relay] = relay != n.self
	}
	n.toldBarred, n.checks, n.want, n.moved = nil, nil, link.Want{}, true
	n.greet()
	for _, done := range slices.SortedFunc(maps.Values(n.executions), func(a, b *execution) int {
		return cmp.Or(cmp.Compare(a.block.Height, b.block.Height), a.began.Compare(b.began))
	}) {
		if done.block.Height > n.final.Height {
			n.reportExecuted(done.block.Hash())
		}
	}
	n.reportBarred()
}
