package costs

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAnEnvelopesSignatureIsChargedOnceForEachVerifier(t *testing.T) {
	signer := instruction.Signer{Member: 1, Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	var drafts []instruction.Draft
	for index := range 4 {
		drafts = append(drafts, instruction.Draft{Signers: []instruction.Signer{signer}, Instruction: &instruction.Instruction{
			Kind: instruction.Pay, Ref: fmt.Sprint(index), Expiry: 1, Currency: "EUR", Amount: 1,
			From: instruction.Account{Member: 1, ID: "a"}, To: instruction.Account{Member: 2, ID: "b"},
		}})
	}
	envelope := must.Get(must.Get(instruction.Seal([32]byte{}, rand.Reader, drafts...)).Open(nil))
	meter := &Meter{Table: Table{Signature: time.Millisecond, Unpacking: time.Microsecond}}
	for range 2 {
		verifier := meter.Verifier(instruction.NewVerifier([32]byte{}, func(uint64, uint64) (instruction.Key, bool) {
			return instruction.Key(signer.Secret.Public().(ed25519.PublicKey)), true
		}))
		for range 2 {
			must.Succeed(t, verifier.VerifyEnvelopes(envelope))
		}
	}
	if want := 2*time.Millisecond + 16*time.Microsecond; meter.Spent.Total() != want || meter.Spent.Count[DeskChecks] != 2 {
		t.Errorf("it was charged %+v, and not %v for two checks", meter.Spent, want)
	}
}

func TestOnlyATimeInTheTableCanBeSet(t *testing.T) {
	var table Table
	if err := table.Set("Pairing=2ms"); err != nil || table.Pairing != 2*time.Millisecond {
		t.Errorf("Pairing is %v (%v)", table.Pairing, err)
	}
	for _, wrong := range []string{"Pairing", "Pairing=-1s", "Jobs=1s", "Nothing=1s"} {
		if table.Set(wrong) == nil {
			t.Errorf("%s was taken", wrong)
		}
	}
}
