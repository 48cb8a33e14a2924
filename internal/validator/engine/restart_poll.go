package engine

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A leaf has no ledger, so it can't tell whether a revoked key has helped to sign a restart. Relays can. So a leaf that is shown
// a restart asks them, the largest first, and takes it once a third of stake has. If a third lacks it instead, the leaf waits.
// If too few answer to tell, as when most stake is lost, no other chain is left to follow. A relay does the same while its
// ledger node has yet to open.

const (
	// relaysPerRound leaves room in maxUnchecked for the answer of whoever has shown the restart.
	relaysPerRound = maxUnchecked - 1
	// lastRounds of questions go by after the last relay has been asked, for its answer to come.
	lastRounds = 10
)

// A restartPoll is a leaf's round of the relays. Its zero value asks nobody.
type restartPoll struct {
	shownBy string
	relays  []stake.Index
	rounds  int
	// has is the id of the restart that each relay's last answer had, or zero.
	has map[stake.Index]chain.Hash
}

func (p *restartPoll) isAsking() bool {
	return p.has != nil && p.rounds <= len(p.relays)/relaysPerRound+lastRounds
}

// nextRound returns the addresses to ask. The last is that of whoever has shown the restart, so that it is considered again.
func (p *restartPoll) nextRound(of *roster.Roster) (addresses []string) {
	first := min(p.rounds*relaysPerRound, len(p.relays))
	for _, relay := range p.relays[first:min(first+relaysPerRound, len(p.relays))] {
		if known := of.Addresses(relay); len(known) > 0 {
			addresses = append(addresses, known[0].Peer)
		}
	}
	if p.rounds++; !p.isAsking() {
		addresses = append(addresses, p.shownBy)
	}
	return addresses
}

// hear notes an answer, if it is from a relay's address.
func (p *restartPoll) hear(of *roster.Roster, from string, restart chain.Hash) {
	for _, relay := range p.relays {
		if slices.ContainsFunc(of.Addresses(relay), func(known epoch.Addresses) bool { return known.Peer == from }) {
			p.has[relay] = restart
		}
	}
}

// allows reports whether the leaf may take a restart that an address has shown it. If that can't be told yet, it begins to ask.
func (p *restartPoll) allows(of *roster.Roster, from string, restart chain.Hash) bool {
	table := of.Latest.Table()
	if p.has == nil {
		largestFirst := func(a, b stake.Index) int { return cmp.Compare(table.Of(b), table.Of(a)) }
		*p = restartPoll{shownBy: from, relays: slices.SortedStableFunc(slices.Values(of.Relays), largestFirst), has: map[stake.Index]chain.Hash{}}
	}
	p.hear(of, from, restart)
	var having, lacking uint64
	for relay, id := range p.has {
		if id == restart {
			having += table.Of(relay)
		} else {
			lacking += table.Of(relay)
		}
	}
	mostFaulty := table.Total() - stake.Quorum(table.Total())
	if having > mostFaulty || p.isAsking() {
		return having > mostFaulty
	}
	*p = restartPoll{}
	return lacking <= mostFaulty
}
