package adversary

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// This file is all that attackers know of the public schedule.

// A Role picks validators by what they have to do at a height of transfers.
type Role func(network *chain.Network, height uint64) []stake.Index

// Holders returns those who have some roles at a height.
func Holders(network *chain.Network, height uint64, roles ...Role) (holders []stake.Index) {
	for _, role := range roles {
		holders = append(holders, role(network, height)...)
	}
	return holders
}

// FirstProposer is the proposer of iteration 0.
func FirstProposer(network *chain.Network, height uint64) []stake.Index {
	return []stake.Index{network.Proposer(height, 0)}
}

// AllProposers are the proposers of the sequential iterations.
func AllProposers(network *chain.Network, height uint64) (proposers []stake.Index) {
	for iteration := range network.Parameters.SequentialIterations {
		proposers = append(proposers, network.Proposer(height, iteration))
	}
	return proposers
}

// AllCollectors are those that the votes on a height's first block go to: its proposer, and the public collectors.
func AllCollectors(network *chain.Network, height uint64) []stake.Index {
	return slices.Concat(FirstProposer(network, height), publicCollectors(network, height))
}

// collectorsOf returns who gets the votes for one statement about a height's first block.
func collectorsOf(network *chain.Network, statement chain.Statement) []stake.Index {
	return slices.Concat(FirstProposer(network, (statement.Height-1)|1), network.CollectorsOf(statement))
}

// publicCollectors get the votes on a pair of heights, each in its round, whoever proposed it.
func publicCollectors(network *chain.Network, height uint64) []stake.Index {
	return slices.Clone(network.AllCollectors(height))
}

// CollectorsInOrder are all the relays in a height's order, which starts with its public collectors.
func CollectorsInOrder(network *chain.Network, height uint64) []stake.Index {
	return slices.Clone(network.Collectors(height))
}

// SmallestCollector returns the smallest collector of two rounds of votes: the Request at a height of transfers, and
// the Seal of its closing block. Owning those two is the cheapest way to overhear the votes that tactics need, when
// the proposer is honest.
func SmallestCollector(network *chain.Network, height uint64) []stake.Index {
	byStake := func(a, b stake.Index) int { return cmp.Compare(network.Table.Of(a), network.Table.Of(b)) }
	first, last := chain.Statement{Kind: chain.Request, Height: height}, chain.Statement{Kind: chain.Seal, Height: height + 1}
	return []stake.Index{slices.MinFunc(network.CollectorsOf(first), byStake), slices.MinFunc(network.CollectorsOf(last), byStake)}
}

// anchors get the votes too, once the collectors have failed.
func anchors(network *chain.Network, _ uint64) []stake.Index { return network.Anchors() }

// LargestRelays returns the relays by falling stake.
func LargestRelays(network *chain.Network) []stake.Index {
	return slices.DeleteFunc(network.Table.Largest(), func(validator stake.Index) bool { return !network.IsRelay(validator) })
}

// LargestLeaves returns the leaves by falling stake.
func LargestLeaves(network *chain.Network) []stake.Index {
	return slices.DeleteFunc(network.Table.Largest(), network.IsRelay)
}
