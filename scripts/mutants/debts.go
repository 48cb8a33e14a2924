package main

func init() { mutants = append(mutants, debtMutants...) }

// debtMutants each lose a debt, or let a restart or a backlog change an ending.
var debtMutants = []mutant{
	{"debts: a passed side stays hidden from the clock", ledger + "/trades/matching.go",
		`if x.queues.unmatched.hasPassed && !x.OldRules {`, `if false {`, []string{ledger}},
	{"debts: a search ahead of the clock ends an overdue side", ledger + "/trades/dead_sides.go",
		` || x.Overtaking && x.isOverdue(best)`, ``, []string{ledger}},
	{"debts: a block ends any number of dead sides", ledger + "/trades/dead_sides.go",
		`x.cleared == mostCleared || `, ``, []string{ledger}},
	{"debts: what a position owes wraps", ledger + "/trades/debts.go",
		`return capped(sum)`, `return sum.Low`, []string{ledger}},
	{"debts: a trade takes any number of links", ledger + "/trades/links.go",
		`>= mostLinks && !x.OldRules`, `>= mostLinks && false`, []string{ledger}},
	{"debts: last calls try unpaid coupons", ledger + "/payouts/payouts.go",
		`if isLastCall && !x.OldRules {`, `if false {`, []string{ledger}},
	{"debts: an obstacle ends a debt", ledger + "/trades/obstacles.go",
		`t.isDebt() && !x.OldRules`, `false`, []string{ledger}},
	{"debts: a fifth claim is dropped", ledger + "/trades/market_claims.go",
		`< maxClaims || !x.OldRules`, `< maxClaims`, []string{ledger}},
	{"debts: a claim stays held after its trade's release", ledger + "/trades/requests.go",
		`released != 0 {`, `released != 0 && false {`, []string{ledger}},
	{"debts: an undated coupon raises no claims", ledger + "/payouts/payouts.go",
		`!p.isUndatedCoupon() || x.OldRules`, `true`, []string{ledger}},
	{"debts: a waiting cancellation gives links no notice", ledger + "/trades/requests.go",
		`if !x.OldRules { // No trade`, `if false { // No trade`, []string{ledger}},
	{"debts: a trade leaves behind one that awaits approval", ledger + "/execute.go",
		`if x.leavesPartnerBehind(p) {`, `if false {`, []string{ledger}},
	{"debts: a rest outlasts the cut-off", ledger + "/trades/retries.go",
		`if t.cutOff != 0 && !x.OldRules {`, `if false {`, []string{ledger}},
	{"debts: a transfer spends a due trade's cover", ledger + "/trades/contests.go",
		`held-leg.quantity < taken`, `held < taken`, []string{ledger}},
	{"debts: a request stops a trade that has settled", ledger + "/trades/turns.go",
		`target.due <= x.Now && !x.OldRules`, `false`, []string{ledger}},
	{"debts: an issuer alone sets a minimum late", ledger + "/state/terms.go",
		`given.Minimum <= 1 || u.OldRules`, `true`, []string{ledger}},
}
