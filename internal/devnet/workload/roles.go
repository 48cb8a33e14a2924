package workload

import "github.com/tidewater-clearing/tidewater/internal/protocol/chain"

// ByRole chooses the victims of a fault with RolesFirst, given the last height of transfers that has opened. It takes
// as much stake as the fault names from those who will be missed most: the proposers and collectors of each coming
// block in turn, and then the largest. Nobody can know who will propose in emergency mode.
func (w *Workload) ByRole(fault Fault, network *chain.Network, opened uint64) []int {
	const minRanked = 128 // enough to reach past the open block, even with few relays
	var ranked []int
	for height := opened; len(ranked) < max(minRanked, len(network.Relays())); height += 2 {
		for iteration := range network.Parameters.SequentialIterations {
			ranked = append(ranked, int(network.Proposer(height+2, iteration)))
		}
		for _, collector := range network.AllCollectors(height) {
			ranked = append(ranked, int(collector))
		}
	}
	now := w.AsScheduled(fault.At)
	return now.Take(append(ranked, now.LargestFirst()...), now.Held(fault.Validators))
}
