package observer

import (
	"crypto/ed25519"
	"crypto/rand"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestAnObserverForwardsNoMoreThanItsMemoryHolds(t *testing.T) {
	for spare, wanted := range map[int]int{-1: 100, 1050 * outstandingMemory: 1100} {
		f := &forwarder{outstanding: map[chain.Hash]bool{}, spareMemory: func() int { return spare }}
		for i := range byte(50) {
			f.enter([]*instruction.Envelope{{Sealed: instruction.Sealed{Contents: []byte{i}, Bodies: make([][]byte, 100)}}})
		}
		if f.count != wanted {
			t.Errorf("with %d bytes to spare it has taken %d", spare, f.count)
		}
	}
}

// In a stall nothing is answered, and a desk signs its request anew each minute.
func TestAnObserverKeepsOneCopyOfAnInstructionHoweverOftenItIsSigned(t *testing.T) {
	if openbug.Fails(t, 1524, "it keeps 10 copies") {
		return
	}
	f, began := &forwarder{outstanding: map[chain.Hash]bool{}}, time.UnixMilli(1_800_000_000_000)
	desk := instruction.Signer{Member: 1, Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	payment := &instruction.Instruction{
		Kind: instruction.Pay, Ref: "P-1", Expiry: began.Add(time.Hour).UnixMilli(),
		From: instruction.Account{Member: 1, ID: "1"}, To: instruction.Account{Member: 2, ID: "1"}, Currency: "EUR", Amount: 1,
	}
	for minute := range time.Duration(10) {
		draft := instruction.Draft{Instruction: payment, Signers: []instruction.Signer{desk.At(began.Add(minute * time.Minute))}}
		f.enter([]*instruction.Envelope{{Sealed: must.Get(instruction.Seal(chain.Hash{}, rand.Reader, draft))}})
	}
	if f.count != 1 {
		t.Errorf("it keeps %d copies", f.count)
	}
}
