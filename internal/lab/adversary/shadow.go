package adversary

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// ShadowPairs is for how many pairs of heights ShadowChain plans ahead.
const ShadowPairs = 12

// ShadowChain keeps a chain going that most relays never hear of. The attackers, the leaves and a few
// honest relays, the followers, make a quorum. If a relay that is no collector tells no other relay of a
// certificate, the attackers can keep those few moving on time, and keep back every seal. All other relays, every
// honest collector among them, are left at an old height, and nothing becomes final anywhere. It breaks no
// signing rule, so it leaves no evidence.
func ShadowChain(a *Attack) {
	followers := a.followers(a.NextHeight)
	var leftBehind stake.Set
	a.filters = append(a.filters, func(_ *Agent, to stake.Index, sent packet) []byte {
		if leftBehind.Has(to) && sent.channel == peer.Consensus {
			return nil
		}
		return sent.payload
	})
	a.onVotes(func(agent *Agent, _ stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		if statement.Height < a.NextHeight || statement.Kind.Attests() || statement.Iteration > 0 {
			return
		}
		certificate := a.pool(statement, ballots)
		if certificate == nil {
			return
		}
		if statement.Kind == chain.Ratify && statement.Height == a.NextHeight {
			agent.played("left relays behind")
			leftBehind = stake.SetOf(slices.DeleteFunc(slices.Clone(a.honestRelays), followers.Has)...)
		}
		agent.tell(certified(certificate), slices.DeleteFunc(LargestRelays(a.network()), leftBehind.Has)...)
		if statement.Kind == chain.Ratify {
			a.tellLeaves(certified(certificate))
		}
		if other := slices.IndexFunc(a.relays, func(other *Agent) bool { return other != agent }); other >= 0 {
			a.relays[other].tell(certified(certificate), agent.self) // Its own engine must follow too.
		}
	})
}

// followers returns honest relays that make a quorum with the attackers and the leaves. Those that will be
// collectors, or asked for news, come last, and the sooner that is the later they come.
func (a *Attack) followers(from uint64) (followers stake.Set) {
	// In a stall the roll shows most relays absent, so those that are left behind ask this far down their height's order.
	const askedInAStall = 24
	network, urgency := a.network(), map[stake.Index]int{}
	table, relays := network.Table, network.Relays()
	for pair := ShadowPairs; pair >= 0; pair-- {
		asked := relays[min(len(relays), 2*pair):min(len(relays), 2*pair+2)]
		for _, relay := range slices.Concat(AllCollectors(network, from+2*uint64(pair)), asked) {
			urgency[relay] = ShadowPairs + 1 - pair
		}
	}
	for _, relay := range CollectorsInOrder(network, from)[:min(len(relays), askedInAStall)] {
		urgency[relay] = ShadowPairs + 1
	}
	ranked := slices.DeleteFunc(slices.Clone(a.honestRelays), stake.SetOf(fallbackCollectors(network, from)...).Has)
	slices.SortStableFunc(ranked, func(x, y stake.Index) int { return urgency[x] - urgency[y] })
	held := table.Total() - table.Sum(stake.SetOf(a.honestRelays...))
	for _, relay := range ranked {
		if urgency[relay] == 0 || held < stake.Quorum(table.Total())+table.Total()/40 {
			followers.Add(relay)
			held += table.Of(relay)
		}
	}
	return followers
}
