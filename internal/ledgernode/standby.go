package ledgernode

import (
	"errors"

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
		// Nobody may know this node's address. If the same goes for a peer, that can be called only through its validator.
		for _, relay := range n.roster.Relays {
			for _, at := range n.roster.Addresses(relay) {
				directory.Peers[relay].Addresses = append(directory.Peers[relay].Addresses, at.Peer)
			}
		}
	}
	directory.Peers[n.self], directory.HasTwin = twin, true
	return directory
}

// takeOver makes a standby the active ledger node. Its twin may have told desks of blocks that it lacks, so it must find
// out afresh whether it is current.
func (n *Node) takeOver() {
	n.config.Log.Info("taking over from the other ledger node", "final", n.final.Height)
	n.currency = currency{standing: n.standing, meshed: true}
	n.startFollowing()
	for _, relay := range n.roster.Relays {
		n.unlinked[relay] = relay != n.self
	}
	n.reportProgress() // It is isolated until its calls get through.
}
