package devnet

import (
	"io"
	"testing"
)

// It reserves no real ports, since a large network on the same machine may hold all the low ones.
func TestLocalPortsLieBelowThoseThatSystemsHandOut(t *testing.T) {
	const lowestHandedOut = 16384
	sites, err := new(Cluster).placeHere(300, func(int) (io.Closer, bool) { return nil, true })
	if err != nil {
		t.Fatal(err)
	}
	if last := sites[len(sites)-1].firstLedgerPort + ledgerPortsEach; last > lowestHandedOut {
		t.Fatalf("300 validators reach port %d", last)
	}
}

func TestOnManyMachinesNoTwoProcessesShareAPort(t *testing.T) {
	for validators, limit := range map[int]int{2000: 16384, 2500: lastPort} {
		taken := map[int]bool{}
		for validator := range validators {
			own, ledger := firstSharedPort+validator*portsEach, sharedLedgerPort(validator, validators)
			for _, port := range []int{own, own + 1, own + 2, ledger, ledger + 1} {
				if taken[port] || port >= limit {
					t.Fatalf("validator %d of %d has port %d", validator, validators, port)
				}
				taken[port] = true
			}
		}
	}
}
