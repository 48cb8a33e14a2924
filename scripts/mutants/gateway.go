package main

func init() { mutants = append(mutants, gatewayMutants...) }

// gatewayMutants each have a gateway say what isn't so, or leave out what is.
var gatewayMutants = []mutant{
	{"gateway: a replay doesn't know older trades", gateway + "/beginning.go",
		`case g.isOwn(in):`, `case g.isOwn(in) && isNew:`, []string{gateway}},
	{"gateway: a replay leaves out the weekend", gateway + "/beginning.go",
		`!calendar.IsBusinessDay(first - 1)`, `false`, []string{gateway}},
	{"gateway: the day of a migration lacks its earlier cash", gateway + "/statements.go",
		`return p.PeriodStart < p.CashSince`, `return false`, []string{gateway}},
	{"gateway: a confirmation of format 1 gets a new id", gateway + "/receipts.go",
		`r.Height > migratedAt`, `r.Height > migratedAt || true`, []string{gateway}},
	{"gateway: a copy of a journal is opened", gateway + "/journal.go",
		`found.Matches(original)`, `found.Matches(found)`, []string{gateway}},
	{"gateway: a request waits for a claim that doesn't exist", gateway + "/messages.go",
		`status, _ = g.Network.Status`, `status, err = g.Network.Status`, []string{gateway}},
	{"gateway: a repo that opened has ended without settling", iso20022 + "/standing.go",
		` || progress.Closing`, ``, []string{gateway}},
	{"gateway: a flag says where the cash moves", iso20022 + "/parties.go",
		`r.CashAccountOf == nil`, `true`, []string{gateway}},
	{"gateway: a confirmation copies the message's cash account", iso20022 + "/status.go",
		`!t.isNameOf(name, used)`, `false`, []string{gateway}},
	{"gateway: a turn takes any number of messages before a hold", gateway + "/intake.go",
		`t.tries[c]++`, ``, []string{gateway}},
	{"gateway: the ledger forgets an old trade as it settles", ledger + "/trades/recent.go",
		`since = x.Now`, ``, []string{gateway}},
	{"gateway: a cancellation waits for a later side", gateway + "/requests.go",
		`e.Number < before && `, ``, []string{gateway}},
	{"gateway: a side in the queue can't forbid a cancellation", gateway + "/requests.go",
		`q.forbidsRequests`, `false`, []string{gateway}},
	{"gateway: a message forgets who is no member", gateway + "/members.go",
		`slices.Contains(message.strangers, sought)`, `false`, []string{gateway}},
}
