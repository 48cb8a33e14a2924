package api_test

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAnOpenStreamEndsWithItsPermit(t *testing.T) {
	c := apitest.Start(t, 1)
	permit := permitOf(c.ID, 2, 0, time.Second)
	stream, _ := follow(t.Context(), c, permit.Credential(observerKey, 0)) // On busy cores it may have expired already.
	time.Sleep(time.Until(permit.Expiry) + time.Millisecond)
	for range 3 {
		c.Step()
	}
	for stream.Receive() {
		if stream.Msg().Block != nil {
			t.Fatal("a block was sent after the permit's expiry")
		}
	}
	if connect.CodeOf(stream.Err()) != connect.CodeUnauthenticated {
		t.Error(stream.Err())
	}
}

func TestFalseSignaturesLearnNothingOfAUsersRights(t *testing.T) {
	c := apitest.Start(t, 1)
	expiry, user := time.Now().Add(time.Hour).UnixMilli(), ledgertest.Key(77, 0)
	add := instruction.Instruction{Kind: instruction.AddUser, By: 1, Ref: "add", Expiry: expiry, Key: user, Rights: &instruction.Rights{Name: "anna", Role: instruction.Instructor, Prefix: "SECRET-"}}
	add.Sign(c.ID, ledgertest.Signer(1, 0))
	c.Offer(add.Encode())
	for range 4 {
		c.Step()
	}
	sale := instruction.Instruction{Kind: instruction.DVP, Ref: "r", Expiry: expiry, From: instruction.Account{Member: 1, ID: "a"}, To: instruction.Account{Member: 2, ID: "a"},
		ISIN: "XS0000000017", Quantity: 1, Currency: "USD", Amount: 1}
	impostor := ledgertest.Signer(666, 0)
	impostor.Member, impostor.KeyVersion = 1, user.UserNumber()
	nobody := impostor
	nobody.Member = 2
	sealed := must.Get(instruction.Seal(c.ID, rand.Reader, instruction.Draft{Instruction: &sale, Signers: []instruction.Signer{impostor, nobody}}))
	if err := c.Nodes[0].Ledger().Check(must.Get(sealed.Open(nil))); !errors.Is(err, instruction.ErrUnknownKey) {
		t.Errorf("the stranger is told: %v", err)
	}
}
