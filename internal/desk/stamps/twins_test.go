package stamps

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/client"
)

func TestATwinIsSoughtAfterARejectionWhoseGroundsMayBeNew(t *testing.T) {
	for rejection, want := range map[client.RejectedError]bool{
		{Nodes: 2, Field: "signatures", Problem: "member 3 is not an operator in good standing"}:                             true,
		{Nodes: 2, Field: "signatures", Problem: "3 operators must sign"}:                                                    true,
		{Nodes: 2, Field: "stamp", Problem: "is ahead of the chain, like too many others of this sender's: check the clock"}: true,
		{Nodes: 2, Field: "to_member", Problem: "9 is not a member"}:                                                         false,
	} {
		if sought := MayHaveTwin(nil, &rejection); sought != want {
			t.Errorf("%v: sought is %t", &rejection, sought)
		}
	}
}
