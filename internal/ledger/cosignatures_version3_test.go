package ledger

import (
	"bytes"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A day after the upgrade, the command void succeeds.
func TestNothingThatWasCosignedInVersion3SettlesADayAfterTheUpgrade(t *testing.T) {
	const upgradedAt, day = 5000, 24 * 60 * 60 * 1000
	const now = upgradedAt + day + 1
	file, _, opening := world()
	file.Version = genesis.Version3
	l := must.Get(Open(file, bytes.NewReader(opening), int64(len(opening))))
	for _, block := range []Block{{Time: upgradedAt, Bodies: [][]byte{ledgertest.Upgrade(file, upgradedAt)}}, {Time: upgradedAt, Starts: 1}, {Time: upgradedAt, Retires: true}, {Time: now}} {
		l.Apply(block)
		l.Commit()
	}
	for _, test := range []struct {
		ref, cosignersRef string
		signedAt          int64
		counts            bool
	}{{"dated", "", upgradedAt, false}, {"undated", "", 0, false}, {"new", "", now, true}, {"own", "B-1", 0, true}} {
		in := must.Get(instruction.DecodeBody(ledgertest.Body(instruction.Instruction{Kind: instruction.DVP, Ref: test.ref, Expiry: 30 * day,
			From: instruction.Account{Member: ledgertest.Members[0], ID: ledgertest.Accounts[0]}, To: instruction.Account{Member: ledgertest.Members[1], ID: ledgertest.Accounts[0]},
			ISIN: ledgertest.Bonds[0], Quantity: 1, Currency: "USD", Amount: 1}, nil)))
		in.Signatures[0].SignedAt, in.Signatures[1].SignedAt, in.Signatures[1].Ref = test.signedAt, test.signedAt, test.cosignersRef
		rejection := l.FinalRefs().CheckCosigners(&in)
		if outcomes := len(l.Apply(Block{Time: now, Bodies: [][]byte{in.AppendBody(nil)}}).Leaves); (outcomes == 1) != test.counts || (rejection == nil) != test.counts {
			t.Errorf("%s: %d outcomes, and a relay says %v", test.ref, outcomes, rejection)
		}
		l.Commit()
	}
}
