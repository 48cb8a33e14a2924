package adversary

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// ShadowPairs is for how many pairs of heights ShadowChain plans ahead.
const ShadowPairs = 12

// ShadowChain keeps a chain going that most relays never hear of. The attackers, the leaves and a few honest relays,
// the followers, make a quorum. If a relay that is not a collector never passes a certificate to other relays, the
// attackers can keep the followers moving on time, and keep back every seal. All other relays, every honest collector
// among them, are left at an old height, and nothing becomes final anywhere. The attack breaks no signing rule, so it
// leaves no evidence.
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
		collected := a.collect(statement, ballots)
		if collected == nil {
			return
		}
		if statement.Kind == chain.Ratify && statement.Height == a.NextHeight {
			agent.played("left relays behind")
			leftBehind = stake.SetOf(slices.DeleteFunc(slices.Clone(a.honestRelays), followers.Has)...)
		} else if statement.Kind == chain.Ratify {
			agent.played("went on in the shadow")
		}
		a.publish(agent, collected, slices.DeleteFunc(LargestRelays(a.network()), leftBehind.Has)...)
		a.tellLeaves(collected)
	})
}

// followers returns honest relays that make a quorum with the attackers and the leaves. None is an anchor. Relays
// that will be collectors are taken last, and those whose turn is soonest last of all.
func (a *Attack) followers(from uint64) (followers stake.Set) {
	network, urgency := a.network(), map[stake.Index]int{}
	table := network.Table
	for pair := ShadowPairs; pair >= 0; pair-- {
		for _, relay := range AllCollectors(network, from+2*uint64(pair)) {
			urgency[relay] = ShadowPairs + 1 - pair
		}
	}
	ranked := slices.DeleteFunc(slices.Clone(a.honestRelays), stake.SetOf(anchors(network, from)...).Has)
	slices.SortStableFunc(ranked, func(x, y stake.Index) int { return urgency[x] - urgency[y] })
	held := table.Total() - table.Sum(stake.SetOf(a.honestRelays...))
	for _, relay := range ranked {
		if held < stake.Quorum(table.Total())+table.Total()/40 {
			followers.Add(relay)
			held += table.Of(relay)
		}
	}
	return followers
}

// SealFor shows each seal to some leaves alone, which then see nothing amiss.
func SealFor(leaves ...stake.Index) Tactic {
	return func(a *Attack) {
		a.mute("kept a seal back", func(_ *Agent, to stake.Index, message overlay.Message) bool {
			shown, is := message.(*overlay.Certified)
			return is && shown.Certificate.Kind == chain.Seal && !slices.Contains(leaves, to)
		})
		a.onVotes(func(_ *Agent, _ stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
			if statement.Kind != chain.Seal {
				return
			}
			if seal := a.collect(statement, ballots); seal != nil {
				for _, uplink := range a.relays { // A leaf would replace one that stayed silent.
					uplink.tell(seal, leaves...)
				}
			}
		})
	}
}
