package sim

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// strategies are the attacks of the attack study. journal/attacks.md says what each has cost.
var strategies = []strategy{
	// On the way of the votes: routing.go.
	{"drop-votes", first(smallestRelays), []tactic{withholdVotes}},
	{"drop-votes-largest", first(largest), []tactic{withholdVotes}},
	{"false-roll", coming(firstProposer, smallestCollector), []tactic{withholdVotes, lieInRolls, lieInHints, backdate}},
	{"mute-collectors", coming(allCollectors), []tactic{withholdVotes}},
	{"slow-collectors", coming(allCollectors), []tactic{withholdVotes, collectSlowly}},
	{"capture-uplinks", coming(allCollectors), []tactic{outrunUplinks}},

	// As proposers: proposals.go.
	{"never-propose", coming(allProposers), []tactic{withholdVotes, proposeNothing}},
	{"empty-blocks", coming(allProposers), []tactic{withholdVotes, proposeEmpty}},
	{"missing-batch", coming(allProposers), []tactic{withholdVotes, nameMissingBatch}},
	{"postdate", coming(firstProposer), []tactic{withholdVotes, omitNewest, postdate}},
	{"late-and-thin", coming(firstProposer), []tactic{withholdVotes, omitNewest, proposeLate}},
	{"last-moment", coming(allProposers), []tactic{withholdVotes, omitNewest, postdate, proposeAtLastMoment}},
	{"slow-and-late", coming(allCollectors, allProposers), []tactic{withholdVotes, collectSlowly, omitNewest, proposeAtLastMoment}},
	{"split-tickets", coming(allProposers), []tactic{withholdVotes, omitNewest, splitTickets}},
	{"stuff-blocks", coming(firstProposer), []tactic{withholdVotes, stuff, postdate}},
	{"rare-batch", coming(firstProposer, smallestCollector), []tactic{withholdVotes, omitNewest, postdate, nameRareBatch}},

	// With two blocks at a height: ambush.go and rivals.go.
	{"ambush", coming(firstProposer), []tactic{ambushLate}},
	{"split-vote", coming(firstProposer), []tactic{ambushEarly}},
	{"spoil-seal", coming(firstProposer, smallestCollector), []tactic{withholdVotes, spoilSeal}},
	{"emergency-loop", coming(allProposers, smallestCollector), []tactic{withholdVotes, omitNewest, spoilSeal}},
	{"late-seal", coming(allProposers, smallestCollector), []tactic{withholdVotes, omitNewest, spoilSeal, sealLate}},
	{"strand-leaves", coming(firstProposer, smallestCollector), []tactic{withholdVotes, omitNewest, postdate, strandLeaves}},

	// On honest relays' processors: exhaustion.go.
	{"forged-quorums", first(smallestRelays), []tactic{withholdVotes, forgeQuorums}},
	{"forged-certificates", first(smallest), []tactic{withholdVotes, forgeCertificates}},
	{"forged-candidates", first(smallest), []tactic{withholdVotes, forgeCandidates}},
	{"forged-votes", first(largestLeaves), []tactic{withholdVotes, forgeVotes}},
	{"pester-relays", first(smallestRelays), []tactic{withholdVotes, pester}},
	{"crowd-relays", first(smallest), []tactic{withholdVotes, crowdRelays}},

	// With outages that move: pursuit.go.
	{"follow-proposers", nil, []tactic{follow(allProposers)}},
	{"follow-roles", nil, []tactic{follow(allProposers, allCollectors, cheapestSeats)}},
	{"follow-tickets", nil, []tactic{followTickets}},
	{"flicker", nil, []tactic{flicker}},
	{"rolling-restarts", nil, []tactic{restartInTurn}},
	{"keep-nonces-out", half(coming(firstProposer)), []tactic{withholdVotes, omitNonces, omitNewest, restartByTheClock}},
	{"crowd-nonces", half(first(largestLeaves)), []tactic{withholdVotes, crowdNonces, handOver}},

	// On a change of the table: usurp.go.
	{falseReady, coming(firstProposer), []tactic{promoteSlowly, startAtOnce, desertTheChange}},
}

// first takes validators in the order of a ranking.
func first(rank func(*world) []stake.Index) recruiter {
	return func(w *world, amount uint64) stake.Set { return w.choose(rank(w), amount) }
}

// half leaves the other half of the adversary's share for an outage.
func half(recruit recruiter) recruiter {
	return func(w *world, amount uint64) stake.Set { return recruit(w, amount/2) }
}

func largest(w *world) []stake.Index  { return w.network.Table.Largest() }
func smallest(w *world) []stake.Index { return reversed(largest(w)) }

func smallestRelays(w *world) []stake.Index { return reversed(largest(w)[:len(w.network.Relays())]) }

// largestLeaves leaves a quorum in need of the smallest ones, and then takes relays.
func largestLeaves(w *world) []stake.Index {
	table := w.network.Table
	leaves := largest(w)[len(w.network.Relays()):]
	for left := uint64(0); left < table.Total()/20 && len(leaves) > 0; leaves = leaves[:len(leaves)-1] {
		left += table.Of(leaves[len(leaves)-1])
	}
	return slices.Concat(leaves, smallestRelays(w))
}

// A role picks validators by what they have to do at a height of transfers.
type role func(w *world, height uint64) []stake.Index

func firstProposer(w *world, height uint64) []stake.Index {
	return []stake.Index{w.network.Proposer(height, 0)}
}

func allProposers(w *world, height uint64) (proposers []stake.Index) {
	for iteration := range w.parameters.SequentialIterations {
		proposers = append(proposers, w.network.Proposer(height, iteration))
	}
	return proposers
}

func allCollectors(w *world, height uint64) []stake.Index { return w.firstCollectors(height) }

// smallestCollector is the cheapest way to overhear the relays' votes.
func smallestCollector(w *world, height uint64) []stake.Index {
	return []stake.Index{slices.MinFunc(w.firstCollectors(height), w.byStake)}
}

func (w *world) holders(roles []role, height uint64) (holders []stake.Index) {
	for _, role := range roles {
		holders = append(holders, role(w, height)...)
	}
	return holders
}

// coming takes the holders of some roles by how soon they are needed, so that the
// adversary has them all for as many heights in a row as it can afford.
func coming(roles ...role) recruiter {
	return first(func(w *world) (ranked []stake.Index) {
		next, pairs := w.nextHeight(), uint64(attackLength/w.parameters.BlockInterval.Duration())
		for pair := range pairs {
			ranked = append(ranked, w.holders(roles, next+2*pair)...)
		}
		return append(ranked, smallestRelays(w)...)
	})
}
