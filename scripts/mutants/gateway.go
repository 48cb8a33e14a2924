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
}
