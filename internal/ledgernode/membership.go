package ledgernode

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// membership is what a ledger node knows of its place among the others. All of that comes from its validator, and none
// of it is kept on disk.
type membership struct {
	self   stake.Index
	key    ed25519.PrivateKey
	roster *roster.Roster
	// relay is false for an observer, and for an archive whose validator is no longer a relay. Such an archive executes
	// no new blocks, has no part in the mempool and serves no desk. It only gives relays the old blocks that they lack.
	relay bool
	// becomesArchive is set once its validator's stake has made it an archive, which it will be after its next start.
	becomesArchive bool
	// follows is the address of its twin, while this node stands by.
	follows string
	// asksRetired is set while this node lacks old blocks that only a retired validator's archive may have.
	asksRetired bool
	// unlinked is true for the peers whose links have broken or could not be made.
	unlinked map[stake.Index]bool
}

func (n *Node) openMembership() error {
	n.self, n.roster = n.config.Table.Self, roster.New(n.config.History, nil)
	n.unlinked = map[stake.Index]bool{}
	err := n.learn(n.config.Table)
	n.relay = n.roster.IsRelay(n.self)
	return err
}

// learn brings the history and the roster to where the validator's are.
func (n *Node) learn(table link.Table) error {
	history, proposed := n.config.History, uint32(0)
	extend := history.Recall
	if n.config.Remote {
		extend = history.Take // A validator that learns of a restart makes a new link, so the ledger has yet to be opened.
	}
	for _, handover := range table.Handovers {
		if err := extend(handover); err != nil {
			return fmt.Errorf("from the validator: %w", err)
		}
	}
	if table.Proposed != nil {
		if err := history.Propose(table.Proposed); err != nil {
			return fmt.Errorf("the change that the validator says is proposed: %w", err)
		}
		proposed = table.Proposed.Number
	}
	if table.Founders != nil {
		n.roster = n.roster.WithFounders(table.Founders)
	}
	final := chain.Alone(history.Latest().Number)
	if table.Outgoing {
		final = 0
	}
	n.key, n.follows, n.roster = table.Key, table.Follows, n.roster.Next(final, proposed)
	return nil
}

func (n *Node) takeTable(now time.Time, table link.Table) {
	stoodBy := n.standsBy()
	if n.stopped = n.learn(table); n.stopped == nil {
		if stoodBy && !n.standsBy() {
			n.takeOver()
		}
		n.applyRoster(now)
		n.retryUnproven()
		n.reportReach()
		n.news = true // A proof of finality may have been waiting for a handover.
	}
}

func (n *Node) applyRoster(now time.Time) {
	n.becomesArchive = n.config.ArchiveByStake && !n.config.Observer && !n.config.Store.Archive && slices.Contains(custody.Keepers(n.roster.Latest.Table()), n.self)
	n.updateDirectory()
	n.keepLinks()
	n.followElectorate(now)
}

// keepLinks tells the transport which links to keep open. A relay dials all the other relays only once it has caught
// up. Until then it needs few links, and the relays that never left dial it. So when hundreds return together, their
// handshakes with each other are spread over the time that they take to catch up.
func (n *Node) keepLinks() {
	if n.isMeshed() || !n.relay {
		n.config.Transport.Keep(n.peers())
	}
}

// isMeshed reports whether the node keeps links to all relays. One that may have a standby must know from the start whether
// it is cut off.
func (n *Node) isMeshed() bool { return n.meshed || n.config.Remote }

func (n *Node) updateDirectory() {
	n.config.Transport.Update(n.withTwin(n.roster.LedgerDirectory(n.self, n.key, n.asksRetired)))
}

func (n *Node) followElectorate(now time.Time) {
	if n.relay && n.standsBy() {
		n.pool.Follow(now, n.electorate(), n.peers())
	} else if n.relay {
		n.pool.Follow(now, n.electorate(), n.roster.Relays)
	}
	n.catchUp.StandsBy = n.standsBy()
	n.catchUp.Follow(now, n.electorate(), n.peers())
}

// peers returns the ledger nodes to link to and fetch from: the relays. A retired archive has none, since no relay
// would take its calls.
func (n *Node) peers() []stake.Index {
	if n.isRetired() {
		return nil
	}
	if n.standsBy() {
		return []stake.Index{n.self}
	}
	return n.roster.Relays
}

// electorate returns the electorate that votes now, as far as this node knows.
func (n *Node) electorate() *chain.Network { return n.roster.Electorate(n.standing.Electorate) }

// isIsolated reports whether this relay's ledger node and those that it can reach hold too little stake for a Check
// certificate. Nothing that a desk sends it can then settle, even if the validators keep the chain moving.
func (n *Node) isIsolated() bool {
	var linked stake.Set
	for _, relay := range n.roster.Relays {
		if !n.unlinked[relay] {
			linked.Add(relay)
		}
	}
	return n.relay && n.isMeshed() && !n.electorate().CanVouch(linked)
}

// reportReach tells the validator, which signs Ready for a change only if its ledger node could serve under that.
func (n *Node) reportReach() {
	if n.roster.Proposed == nil || n.standsBy() {
		return
	}
	linked := stake.SetOf(n.self)
	for _, relay := range n.roster.Relays {
		if isDown, wasCalled := n.unlinked[relay]; wasCalled && !isDown {
			linked.Add(relay)
		}
	}
	n.report(link.Reach{Relays: linked})
}

// A validator that retires is shut out, but its ledger node may be the only archive that has some old blocks. So a
// retired archive keeps running, though it calls nobody. If an archive that is still in the table can't get a block
// from any of its peers, it allows links with retired archives, and asks them.
//
// The retired may be the very validators that were convicted, so such a link is good for one thing only: they answer
// our requests. Each answer is checked against a proof of finality, as any relay's is. Their own requests are refused,
// like those of anyone who is not a relay.

func (n *Node) isRetired() bool { return !n.roster.Admits(n.self) }

// turnToRetired implements catchup.Config.Lacking.
func (n *Node) turnToRetired(lacking bool) []stake.Index {
	lacking = lacking && n.config.Store.Archive && !n.isRetired()
	if lacking != n.asksRetired {
		n.asksRetired = lacking
		n.updateDirectory()
	}
	if !lacking {
		return nil
	}
	return n.roster.Retired()
}

func (n *Node) listensTo(from stake.Index, channel peer.Channel) bool {
	if channel == peer.Batch {
		return n.relay && (from != n.self || n.config.Remote) && !n.roster.HasRetired(from)
	}
	return channel == peer.CatchUp && (n.roster.Admits(from) || n.asksRetired)
}
