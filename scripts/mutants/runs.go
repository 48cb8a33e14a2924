package main

func init() { mutants = append(mutants, runMutants...) }

// runMutants each have a cycle's run settle what it must not, or pass a trade over.
var runMutants = []mutant{
	{"runs: a slice settles a revoked trade", ledger + "/trades/run_booking.go",
		` || !x.isLive(t)`, ``, []string{ledger}},
	{"runs: a slice settles a trade that has been held", ledger + "/trades/run_booking.go",
		`t.held != 0 || `, ``, []string{ledger}},
	{"runs: a discarded run is not begun again", ledger + "/trades/run.go",
		`next; !isExplained {`, `next; isExplained {`, []string{ledger}},
	{"runs: revocations can keep a run from ending", ledger + "/trades/run.go",
		`const mostStrikes = 3`, `const mostStrikes = 3000`, []string{ledger}},
	{"runs: a partial run looks for no senior", ledger + "/trades/run_roster.go",
		`return r.isPartial && `, `return false && `, []string{ledger}},
	{"runs: a group has its first trade's rank", ledger + "/trades/run_roster.go",
		`range group[1:] {`, `range group[:0] {`, []string{ledger, naive}},
	{"runs: a payment within one account needs no cover", ledger + "/trades/run_input.go",
		`uint64(position.Held) >= leg.quantity`, `position.Held >= 0`, []string{ledger, naive}},
	{"runs: a checkpoint forgets the steps that are paid", ledger + "/trades/run_encoding.go",
		`uint64(n.plans), uint64(n.paid)`, `uint64(n.plans), 0`, []string{ledger, naive}},
	{"runs: the input has what transfers have left", ledger + "/trades/run_input.go",
		`int64(x.AsOfNow(at.Figure(), int(held)))`, `int64(held)`, []string{ledger, naive}},
	{"runs: a junior takes a follower's cover", ledger + "/netting/decide.go",
		`publish(rehearse(s))`, `publish(&Plan{Slices: problem.Decided, IsLast: true})`, []string{ledger}},
	{"runs: followers are told between slices", ledger + "/trades/moment.go",
		` || r.phase == running:`, `:`, []string{ledger, naive}},
}
