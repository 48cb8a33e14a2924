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

// FirstProposer is that of iteration 0.
func FirstProposer(network *chain.Network, height uint64) []stake.Index {
	return []stake.Index{network.Proposer(height, 0)}
}

// AllProposers are those of the sequential iterations.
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

// publicCollectors get the votes on every block of a height, whoever proposed it.
func publicCollectors(network *chain.Network, height uint64) []stake.Index {
	order := CollectorsInOrder(network, height)
	return order[:min(len(order), int(network.Parameters.Collectors))]
}

// CollectorsInOrder are all the relays in a height's order, which starts with its public collectors.
func CollectorsInOrder(network *chain.Network, height uint64) []stake.Index {
	return slices.Clone(network.Collectors(height))
}

// SmallestCollector is the cheapest way to overhear the relays' votes on honest proposers' blocks.
func SmallestCollector(network *chain.Network, height uint64) []stake.Index {
	byStake := func(a, b stake.Index) int { return cmp.Compare(network.Table.Of(a), network.Table.Of(b)) }
	return []stake.Index{slices.MinFunc(publicCollectors(network, height), byStake)}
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
