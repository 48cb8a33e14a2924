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
	if last := sites[len(sites)-1].firstPort + portsEach; last > lowestHandedOut {
		t.Fatalf("300 validators reach port %d", last)
	}
}
