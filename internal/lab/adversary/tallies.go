package adversary

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// These tactics attack the time bound of a round of votes, and the bound on a validator's traffic and work.

// CrowdTallies has every honest relay count votes for a thousand blocks that don't exist, at every height. If a relay
// made room by dropping votes for blocks that it doesn't know yet, it would lose the votes of leaves that heard of a
// block before it did.
func CrowdTallies(a *Attack) {
	const each, senders = 90, 12
	var height uint64
	a.every(100*time.Millisecond, func() {
		if a.tip == nil || a.tip.Height < height {
			return
		}
		height = a.tip.Height + 2
		for _, liar := range a.agents[:min(len(a.agents), senders)] {
			liar.played("crowded the tallies")
			ballot := overlay.Ballot{Signer: liar.self, Signature: liar.wrongSignature()}
			for range each {
				madeUp := chain.Statement{Kind: chain.Attest, Electorate: a.tip.Electorate, Height: height}
				binary.BigEndian.PutUint64(madeUp.Block[:], a.random.Uint64())
				liar.tell(a.votes(madeUp, ballot), a.honestRelays...)
			}
		}
	})
}

// TellLeavesFirst shows each validated block of transfers to the leaves a little before the relays, and counts no vote to ratify it.
func TellLeavesFirst(a *Attack) {
	a.onVotes(func(agent *Agent, _ stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		if statement.Kind != chain.Validate && statement.Kind != chain.Check {
			return
		}
		if collected := a.collect(statement, ballots); collected != nil {
			agent.played("told leaves first")
			a.tellLeaves(collected)
			a.after(2*longestTrip, func() { a.publish(agent, collected, a.network().Relays()...) })
		}
	})
}

// SilenceCollectors needs only one of a height's collectors to be an attacker. With their own votes the attackers
// have each certificate first, and show it to the honest collectors alone. Those collectors then have no certificate
// to make, and so might tell nobody.
func SilenceCollectors(a *Attack) {
	a.onVotes(func(agent *Agent, _ stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		collected := a.collect(statement, ballots)
		if collected == nil {
			return
		}
		collectors := collectorsOf(a.network(), statement)
		if block := a.blocks[statement.Block]; block != nil && block.Ticket != nil {
			collectors = append(collectors, block.Ticket.Proposer)
		}
		agent.played("silenced the collectors")
		agent.tell(collected, slices.DeleteFunc(collectors, a.Accomplices.Has)...)
	})
}

// RequestEverywhere has the attackers' leaves take every honest relay for an uplink, and request the emergency block as soon
// as a height begins. The votes are sound and get no certificate, so each relay checks them all, and may send them to every anchor.
func RequestEverywhere(a *Attack) {
	var height uint64
	a.every(50*time.Millisecond, func() {
		if a.tip == nil || !chain.IsClosing(a.tip.Height) || a.tip.Height < height {
			return
		}
		height = a.tip.Height + 1
		request := chain.RequestFor(a.tip.Electorate, height, chain.WaveLength-1)
		for _, leaf := range a.leaves {
			leaf.played("requested everywhere")
			leaf.tell(leaf.vote(request), a.honestRelays...)
		}
	})
}
