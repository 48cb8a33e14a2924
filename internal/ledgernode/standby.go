package ledgernode

import (
	"errors"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
)

// A relay may have a second ledger node, which stands by: see engine.Twins. The two show the same key, so each knows the
// other, its twin, by their validator's own number. A standby has no other peer. It catches up from its twin, checking
// every proof as usual, and serves no desk.

var errStandsBy = errors.New("this ledger node only stands by")

func (n *Node) standsBy() bool { return n.follows != "" }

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
	n.startFollowing()
	n.reportBarred()
}
