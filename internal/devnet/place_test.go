package devnet

import "testing"

func TestLocalPortsLieBelowThoseThatSystemsHandOut(t *testing.T) {
	const lowestHandedOut = 16384
	cluster := new(Cluster)
	sites, err := cluster.placeHere(300)
	for _, claim := range cluster.held {
		defer claim.Close()
	}
	if err != nil {
		t.Fatal(err)
	}
	if last := sites[len(sites)-1].firstPort + portsEach; last > lowestHandedOut {
		t.Fatalf("300 validators reach port %d", last)
	}
}
