package genesis

// largeNetwork is the number of validators from which a network is founded with a reserve of relays.
const largeNetwork = 1000

// ParametersFor returns the defaults for a network of so many validators.
//
// A large one gets a reserve of relays, so that beside an outage of 30% ledger nodes with 7% of stake may fail, and not
// only 3.3%. That takes about a quarter more ledger nodes. A small network often shares a few machines, where those would
// cost it more time than they save: see journal/slack.md.
func ParametersFor(validators int) Parameters {
	p := DefaultParameters()
	if validators >= largeNetwork {
		p.RelayStakePercent, p.PreferredRelays = 79, 250
	}
	return p
}
