package scenario

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// hotPosition is the busiest account's first bond, as a clearing house's account might hold a benchmark bond.
func (m *market) hotPosition() workload.Holding { return m.holdings[1] }

func (m *market) findHotHolders() {
	bond := m.hotPosition().Asset
	for rank := 1; rank < m.Accounts; rank++ {
		if slices.ContainsFunc(m.holdings[m.firstHolding[rank]:m.firstHolding[rank+1]], func(held workload.Holding) bool { return held.Asset == bond }) {
			m.hotHolders = append(m.hotHolders, rank)
		}
	}
}

// hotTerms makes up a trade between the hot position and another holder of its bond, in either direction.
func (m *market) hotTerms() workload.Terms {
	sold := m.hotPosition()
	if len(m.hotHolders) == 0 {
		return m.sale(sold, max(1, m.drawAccount()))
	}
	other := m.hotHolders[m.random.IntN(len(m.hotHolders))]
	if m.random.IntN(2) == 0 {
		return m.sale(sold, other)
	}
	sold.Account = m.holdings[m.firstHolding[other]].Account
	return m.sale(sold, 0)
}
