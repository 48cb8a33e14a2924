package main

func init() { mutants = append(mutants, networkMutants...) }

// networkMutants each let a validator vote on a false record, or some members shut out the rest.
var networkMutants = []mutant{
	{"network: relays that become leaves make a change ready", consensus + "/change.go",
		`joint.WillBeRelay(relay) {`, `true {`, []string{sim}},
	{"network: an envelope that no lane can carry is taken", api + "/admission.go",
		`; load > most {`, `; load > most && false {`, []string{api}},
	{"network: a version starts without the remote ledger nodes", engine + "/twins.go",
		`< version && t.seats.isRelay()`, `< version && false`, []string{engine}},
	{"network: a node takes another chain's data", "internal/node/genesiscache/genesiscache.go",
		`before.ChainID() != history.First().ID`, `false`, []string{"internal/node/genesiscache"}},
	{"network: a few members fill a relay's memory", mempool + "/submissions.go",
		`max(free, assuredMemory)`, `free`, []string{mempool}},
	{"network: a standby that hangs takes over", engine + "/takeover.go",
		`case l.standbyOwes:`, `case !l.standby.isOpen():`, []string{engine}},
	{"network: a change starts though its relays have no links", consensus + "/change.go",
		`p.lacksLinks || `, ``, []string{sim}},
	{"network: a jump is ratified before it has been counted", consensus + "/dating.go",
		`block.Time > d.nextOnGrid() || `, ``, []string{consensus}},
}
