package netting

import (
	"slices"
	"testing"
)

// Position 0's urgent payment has two rivals. One would take its cash, and the other starts a long circle that takes nothing.
func TestAnAvalancheIsTakenBackButForWhatTheUrgentTradeNeeds(t *testing.T) {
	const cash, rival, circle = 1, 2, 3
	candidates := []Candidate{urgent(0, 2, 100), pay(1, 0, 150), pay(0, 2, 150), pay(0, 3, 999)}
	for at := range int32(avalanche) {
		candidates = append(candidates, pay(3+at, 4+at, 999))
	}
	balances := make([]int64, 4+avalanche)
	balances[1] = 150
	taken := Choose(append(candidates, pay(3+avalanche, 0, 999)), balances, Effort{Value: Budget}).Taken
	if !taken[cash] || taken[rival] {
		t.Errorf("the cash comes: %v, and the rival takes it: %v", taken[cash], taken[rival])
	}
	if slices.Contains(taken[circle:], false) {
		t.Error("the circle is put off")
	}
}
