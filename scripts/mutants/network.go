package main

func init() { mutants = append(mutants, networkMutants...) }

// networkMutants each let a validator vote on a false record, or some members shut out the rest.
var networkMutants = []mutant{
	{"network: a node takes another chain's data", "internal/node/genesiscache/genesiscache.go",
		`before.ChainID() != history.First().ID`, `false`, []string{"internal/node/genesiscache"}},
	{"network: a few members fill a relay's memory", mempool + "/submissions.go",
		`max(free, assuredMemory)`, `free`, []string{mempool}},
	{"network: a twin that is cut off takes over", engine + "/takeover.go",
		`= standby.isolated,`, `= false,`, []string{engine}},
	{"network: a relay stays where no desk can call it", engine + "/takeover.go",
		`has[secondBest] = active.Unpublished`, `has[secondBest] = false`, []string{engine}},
}
