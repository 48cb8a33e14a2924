package ledger

import (
	"math"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
)

// Bug 1428. From version 5 the ledger itself refuses it: see the script of locks.
func TestInVersion4ARelayKeepsAUserWithSomeAccountsFromItsFirmsOutsideCash(t *testing.T) {
	c := newCouncilIn(t, 1, genesis.Version4)
	for _, rights := range []instruction.Rights{{Name: "some", Prefix: "S", Accounts: []string{"A"}}, {Name: "all"}} {
		rights.Role = instruction.Instructor
		add := instruction.Instruction{Kind: instruction.AddUser, Ref: rights.Name, Expiry: math.MaxInt64, By: 1, Key: keyOfUser(rights.Name), Rights: &rights}
		c.run(Block{Bodies: [][]byte{ledgertest.Body(add, nil)}})
		for kind, isBuyer := range map[instruction.Kind]bool{instruction.ReceiveFree: true, instruction.DeliverFree: false} {
			side := instruction.Instruction{Kind: kind, Ref: "S", From: instruction.Account{Member: 1, ID: "A"}, To: instruction.Account{Member: 2, ID: "A"}, Lock: &instruction.Lock{Agent: 3},
				Signatures: []instruction.Signature{{Member: 1, KeyVersion: add.Key.UserNumber()}}}
			if isBuyer {
				side.From, side.To = side.To, side.From
			}
			if err := c.Membership().CheckParties(&side); (err != nil) != (isBuyer && rights.Accounts != nil) {
				t.Errorf("a %v of the user with %s accounts: %v", kind, rights.Name, err)
			}
		}
	}
}
