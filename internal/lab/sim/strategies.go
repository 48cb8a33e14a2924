package sim

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

type tactics = []adversary.Tactic

// strategies are the attacks of the attack study. journal/attacks.md says what each has cost.
var strategies = []strategy{
	// Attacks on the path that votes take.
	{"drop-votes", first(smallestRelays), tactics{adversary.WithholdVotes}, nil},
	{"drop-votes-largest", first(largest), tactics{adversary.WithholdVotes}, nil},
	{"false-roll", coming(adversary.FirstProposer, adversary.SmallestCollector), tactics{adversary.WithholdVotes, adversary.LieInRolls, adversary.LieInHints, adversary.Backdate}, nil},
	{"mute-collectors", coming(adversary.AllCollectors), tactics{adversary.WithholdVotes}, nil},
	{"slow-collectors", coming(adversary.AllCollectors), tactics{adversary.WithholdVotes, adversary.CollectSlowly}, nil},
	{"capture-uplinks", coming(adversary.FirstProposer, sealCollectors), tactics{adversary.OutrunUplinks}, nil},

	// Attacks as proposers.
	{"never-propose", coming(adversary.AllProposers), tactics{adversary.WithholdVotes, adversary.ProposeNothing}, nil},
	{"empty-blocks", coming(adversary.AllProposers), tactics{adversary.WithholdVotes, adversary.ProposeEmpty}, nil},
	{"missing-batch", coming(adversary.AllProposers), tactics{adversary.WithholdVotes, adversary.NameMissingBatch}, nil},
	{"postdate", coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.Postdate}, nil},
	{"late-and-thin", coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.ProposeLate}, nil},
	{"last-moment", coming(adversary.AllProposers), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.Postdate, adversary.ProposeAtLastMoment}, nil},
	{"slow-and-late", coming(adversary.AllCollectors, adversary.AllProposers), tactics{adversary.WithholdVotes, adversary.CollectSlowly, adversary.OmitNewest, adversary.ProposeAtLastMoment}, nil},
	{"split-tickets", coming(adversary.AllProposers), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.SplitTickets}, nil},
	{"waste-every-turn", coming(adversary.AllCollectors), tactics{adversary.WithholdVotes, adversary.NameMissingBatch}, nil},
	{stuffBlocks, coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.Stuff, adversary.Postdate}, nil},
	{"rare-batch", coming(adversary.FirstProposer, adversary.SmallestCollector), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.Postdate, adversary.NameRareBatch}, nil},

	// Attacks with two blocks at a height.
	{"ambush", coming(adversary.FirstProposer), tactics{adversary.ShowSecretLate}, nil},
	{"split-vote", coming(adversary.FirstProposer), tactics{adversary.ShowSecretEarly}, nil},
	{"spoil-seal", coming(adversary.FirstProposer, adversary.SmallestCollector), tactics{adversary.WithholdVotes, adversary.SpoilSeal}, nil},
	{"emergency-loop", coming(adversary.AllProposers, adversary.SmallestCollector), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.SpoilSeal}, nil},
	{"late-seal", coming(adversary.AllProposers, adversary.SmallestCollector), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.SpoilSeal, adversary.SealLate}, nil},
	{"strand-leaves", coming(adversary.FirstProposer, adversary.SmallestCollector), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.Postdate, adversary.StrandLeaves}, nil},

	// Attacks on honest relays' processors.
	{"forged-quorums", first(smallestRelays), tactics{adversary.WithholdVotes, adversary.ForgeQuorums}, nil},
	{"forged-certificates", first(smallestFirst), tactics{adversary.WithholdVotes, adversary.ForgeCertificates}, nil},
	{"forged-candidates", first(smallestFirst), tactics{adversary.WithholdVotes, adversary.ForgeCandidates}, nil},
	{"forged-votes", first(largestLeaves), tactics{adversary.WithholdVotes, adversary.ForgeVotes}, nil},
	{"pester-relays", first(smallestRelays), tactics{adversary.WithholdVotes, adversary.Pester}, nil},
	{"drain-relays", first(smallestRelays), tactics{adversary.WithholdVotes, adversary.DrainRelays}, nil},
	{"keep-asking", first(smallestRelays), tactics{adversary.WithholdVotes, adversary.KeepAsking}, nil},
	{"crowd-relays", first(smallestFirst), tactics{adversary.WithholdVotes, adversary.CrowdRelays}, nil},
	{"pose-as-strangers", first(smallestFirst), tactics{adversary.WithholdVotes, adversary.PoseAsStrangers}, nil},

	// Outages that move: see pursuit.go.
	{"follow-proposers", nil, nil, follow(adversary.AllProposers)},
	{"follow-roles", nil, nil, follow(adversary.AllProposers, adversary.AllCollectors, cheapestSeats)},
	{"follow-tickets", nil, nil, followTickets},
	{"follow-candidates", nil, nil, followCandidates},
	{"flicker", nil, nil, flicker},
	{"rolling-restarts", nil, nil, restartInTurn},
	{"keep-nonces-out", half(coming(adversary.FirstProposer)), tactics{adversary.WithholdVotes, adversary.OmitNonces, adversary.OmitNewest}, restartByTheClock},
	{"crowd-nonces", half(first(largestLeaves)), tactics{adversary.WithholdVotes, adversary.CrowdNonces}, handOver},

	// Attacks on a change of the table.
	{falseReady, coming(adversary.FirstProposer), tactics{adversary.StartAtOnce, adversary.DesertTheChange}, promoteSlowly},

	// Attacks on certificates and candidates that are sent only once.
	{"favour-ratify-late", coming(adversary.AllCollectors, adversary.AllProposers), tactics{adversary.WithholdVotes, adversary.FavourFew, adversary.OmitNewest, adversary.ProposeAtLastMoment}, nil},
	{"shadow-chain", shadowRecruits, tactics{adversary.WithholdVotes, adversary.ShadowChain}, nil},
	{"swap-after-candidates", nil, nil, swapAfterCandidates},

	// Attacks on the split between validators, which order blocks, and ledger nodes, which check them.
	{"hide-lists", coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.HideLists}, nil},
	{"dribble-batches", coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.DribbleBatches}, nil},
	{"rotate-checkers", coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.RotateCheckers}, nil},
	{"private-batches", first(smallestRelays), tactics{adversary.WithholdVotes, adversary.PlantPrivateBatches}, nil},
	{"slow-every-step", coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.SlowEveryStep}, nil},

	{"late-then-spoil", coming(adversary.FirstProposer, adversary.SmallestCollector), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.ByTurns(adversary.ProposeAtLastMoment, adversary.ProposeAtLastMoment, adversary.SpoilSeal)}, nil},

	// Attacks on the time bound of a round of votes, and on what a relay may be made to spend.
	{"crowd-tallies", coming(adversary.AllCollectors), tactics{adversary.WithholdVotes, adversary.CrowdTallies, adversary.TellLeavesFirst}, nil},
	{"silence-collectors", coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.SilenceCollectors, adversary.OmitNewest, adversary.ProposeAtLastMoment}, nil},
	{"request-everywhere", first(smallestFirst), tactics{adversary.WithholdVotes, adversary.RequestEverywhere}, nil},

	// Attacks that aim for the longest wait, which docs/specification/protocol.md adds up.
	{"frame-proposers", first(smallestRelays), tactics{adversary.WithholdVotes, adversary.FrameProposers}, nil},
	{"censor-and-drop", coming(adversary.AllProposers), tactics{adversary.WithholdVotes, adversary.DropBundles, adversary.OmitNewest, adversary.ProposeAtLastMoment}, nil},
	{"frame-and-spoil", coming(adversary.FirstProposer, adversary.SmallestCollector), tactics{adversary.WithholdVotes, adversary.FrameProposers, adversary.WasteTickets, adversary.SpoilSeal}, nil},
	{"hide-and-strand", coming(adversary.FirstProposer, adversary.SmallestCollector), tactics{
		adversary.WithholdVotes, adversary.OmitNewest, adversary.WasteTickets, adversary.HideRivalsBatches, adversary.StrandLeaves,
	}, nil},
	{"strand-then-spoil", coming(adversary.FirstProposer, adversary.SmallestCollector), tactics{
		adversary.WithholdVotes, adversary.OmitNewest, adversary.WasteTickets, adversary.HideRivalsBatches, adversary.ByTurns(adversary.StrandLeaves, adversary.SpoilSeal),
	}, nil},
	{"distract-relays", coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.WasteTickets, adversary.HideRivalsBatches, adversary.DistractRelays}, nil},
	{"distract-and-mute", coming(adversary.AllCollectors), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.WasteTickets, adversary.HideRivalsBatches, adversary.DistractRelays}, nil},

	// Attacks that request the emergency block although no iteration has failed.
	{"skip-first-wave", first(largest), tactics{adversary.WithholdVotes, adversary.SkipTheFirstWave}, nil},
	{"veto-blocks", coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.VetoHonestBlocks}, nil},
	{"veto-and-mute", coming(adversary.AllCollectors), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.VetoHonestBlocks}, nil},
	{"veto-and-frame", coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.OmitNewest, adversary.FrameProposers, adversary.VetoHonestBlocks}, nil},

	// Attacks on the path that batches take.
	{"starve-fetches", first(smallestRelays), tactics{adversary.WithholdVotes, adversary.KeepPrivateBatches, adversary.WasteRequests}, nil},
	{"starve-closing", coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.RotateCheckers, adversary.WasteRequests}, nil},
	{buryTransfers, coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.BuryTransfers}, nil},
	{outlastCanvass, first(smallestRelays), tactics{adversary.WithholdVotes, adversary.ProposeNothing, adversary.OutlastCanvass, adversary.SeizeExcusedHeights}, nil},
	{padShares, coming(adversary.FirstProposer), tactics{adversary.WithholdVotes, adversary.BuryTransfers}, nil},

	// The bench's behaviours that are not among those above.
	{"equivocate", coming(adversary.FirstProposer), adversary.Behaviours[workload.Equivocate], nil},
	{"lie-and-flood", first(smallestRelays), adversary.Behaviours[workload.LieAndFlood], nil},
	{"forge", coming(adversary.FirstProposer), adversary.Behaviours[workload.Forge], nil},

	{outlastWithForks, first(smallestRelays), tactics{adversary.WithholdVotes, adversary.ProposeNothing, adversary.OutlastWithForks, adversary.SeizeExcusedHeights}, nil},

	// Attacks on leaves' leads.
	{"starve-leaves", coming(adversary.AllCollectors), tactics{adversary.WithholdVotes, adversary.StarveLeaves}, nil},
	{"capture-leads", first(smallestRelays), tactics{adversary.WithholdVotes, adversary.KeepWaking, adversary.TellLeavesFirst}, nil},
	{"desert-at-the-seal", coming(adversary.AllCollectors), tactics{adversary.DesertAtTheSeal, adversary.KeepWaking}, nil},
	{"starve-and-spoil", coming(adversary.FirstProposer, adversary.SmallestCollector), tactics{
		adversary.WithholdVotes, adversary.StarveLeaves, adversary.OmitNewest, adversary.WasteTickets, adversary.ByTurns(adversary.ProposeAtLastMoment, adversary.SpoilSeal),
	}, nil},
}

// first takes validators in the order of a ranking.
func first(rank func(*world) []stake.Index) recruiter {
	return func(w *world, amount uint64) stake.Set { return w.choose(rank(w), amount) }
}

// half leaves the other half of the adversary's share for an outage.
func half(recruit recruiter) recruiter {
	return func(w *world, amount uint64) stake.Set { return recruit(w, amount/2) }
}

func largest(w *world) []stake.Index       { return w.network.Table.Largest() }
func smallestFirst(w *world) []stake.Index { return reversed(largest(w)) }

func smallestRelays(w *world) []stake.Index { return reversed(largest(w)[:len(w.network.Relays())]) }

// largestLeaves ranks the leaves from the largest, and then the relays from the smallest. It omits the smallest
// leaves, which hold a twentieth of all stake, so that a quorum will need those.
func largestLeaves(w *world) []stake.Index {
	table := w.network.Table
	leaves := largest(w)[len(w.network.Relays()):]
	for left := uint64(0); left < table.Total()/20 && len(leaves) > 0; leaves = leaves[:len(leaves)-1] {
		left += table.Of(leaves[len(leaves)-1])
	}
	return slices.Concat(leaves, smallestRelays(w))
}

// coming recruits the holders of some roles, in the order in which they are needed. The adversary then has all of
// those roles for as many heights in a row as it can afford.
func coming(roles ...adversary.Role) recruiter {
	return first(func(w *world) []stake.Index { return append(inTurn(roles...)(w), smallestRelays(w)...) })
}

// sealCollectors are those that are drawn to collect the seal of a height's closing block.
func sealCollectors(network *chain.Network, height uint64) []stake.Index {
	return network.CollectorsOf(chain.Statement{Kind: chain.Seal, Height: height + 1})
}

// shadowRecruits recruits the next block's collectors, and then the first proposer and smallest collector of each
// block of transfers in turn.
func shadowRecruits(w *world, amount uint64) stake.Set {
	next := w.judge.nextHeight()
	ranked := adversary.AllCollectors(w.network, next)
	for pair := range uint64(adversary.ShadowPairs) {
		ranked = append(ranked, adversary.Holders(w.network, next+2*pair, adversary.FirstProposer, adversary.SmallestCollector)...)
	}
	return w.choose(append(ranked, largest(w)...), amount)
}
