package api_test

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// No block comes, and the desk signs its instruction anew for each try.
func TestARelayStoresFewCopiesOfAnInstructionInAStall(t *testing.T) {
	if openbug.Fails(t, 1524, "its pool has been given 10 copies") {
		return
	}
	d := newDesk(t)
	in := d.Transfer("repeated", 1)
	for range 10 {
		in.Expiry++
		d.submit(0, d.signedWith(0, in))
	}
	if copies := d.Nodes[0].Submitted.Load(); copies > 2 {
		t.Errorf("its pool has been given %d copies", copies)
	}
}
