package replica

import (
	"fmt"
	"math"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A desk that is told so sends the list, which takes the operator's seat.
func TestARestorationWhoseRefMayBeUsedIsNotToldToAwaitTheTable(t *testing.T) {
	v := foundWorld(t, nil, func(file *genesis.File) {
		ledgertest.Found(file)
		file.Roles.RecoveryDelay, file.Parameters.RefsKept = 1, 64
	}).validator()
	in := instruction.Instruction{Kind: instruction.AnnounceKey, Ref: "K", Expiry: math.MaxInt64, Subject: 3, Key: ledgertest.Key(3, 1), Governance: instruction.Governance{Version: 1}}
	v.settle(ledgertest.Body(in, nil, 1))
	restoration := func(ref string, checked uint64) *instruction.Instruction {
		in.Kind, in.Ref, in.Checked = instruction.RestoreKey, ref, checked
		return new(must.Get(instruction.DecodeBody(ledgertest.Body(in, nil, 1))))
	}
	for i := range 200 {
		v.settle(ledgertest.Body(instruction.Instruction{Kind: instruction.Object, Ref: fmt.Sprint("other-", i), Expiry: math.MaxInt64, Checked: v.Final().Height}, nil))
	}
	if err := v.CheckParties(restoration("new", v.Final().Height)); err != instruction.ErrAwaitsTable {
		t.Fatalf("under a new ref, got %v", err)
	}
	if err := v.CheckRef(restoration("J", 0)).Rejection; err == nil || err == ledger.ErrUsed {
		t.Fatalf("the node can tell whether the ref is used: %v", err)
	}
	if v.CheckParties(restoration("J", 0)) == instruction.ErrAwaitsTable {
		t.Error("it is told to await the table")
	}
}
