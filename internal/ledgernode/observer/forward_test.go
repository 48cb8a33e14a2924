package observer

import (
	"crypto/ed25519"
	"crypto/rand"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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

func TestAnEnvelopeGoesOnUntilEachOfItsInstructionsHasAnAnswerOrANewerCopy(t *testing.T) {
	f := &forwarder{outstanding: map[chain.Hash]bool{}}
	desk := instruction.Signer{Member: 1, Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	send := func(at int64, amount uint64, refs ...string) *passage {
		var drafts []instruction.Draft
		for _, ref := range refs {
			drafts = append(drafts, instruction.Draft{Signers: []instruction.Signer{desk.At(time.UnixMilli(at))}, Instruction: &instruction.Instruction{
				Kind: instruction.Pay, Ref: ref, Expiry: 1 << 40,
				From: instruction.Account{Member: 1, ID: "1"}, To: instruction.Account{Member: 2, ID: "1"}, Currency: "EUR", Amount: amount,
			}})
		}
		fresh, _ := f.enter([]*instruction.Envelope{{Sealed: must.Get(instruction.Seal(chain.Hash{}, rand.Reader, drafts...)), SignedAt: at}})
		return fresh[0]
	}
	first := send(2000, 1, "A", "B", "C")
	others := []*passage{send(3000, 1, "A"), send(1000, 1, "B"), send(3000, 2, "B")} // newer, older, and with other terms
	if f.leave(first, first.keys[2:]); first.ctx.Err() != nil {
		t.Fatal("nothing as new carries B")
	}
	if others = append(others, send(4000, 1, "B")); first.ctx.Err() == nil {
		t.Error("it goes on with nothing to wait for")
	}
	f.leave(first, first.keys)
	for _, p := range others {
		if p.ctx.Err() != nil {
			t.Errorf("the envelope of %d has ended without an answer", p.SignedAt)
		}
		f.leave(p, p.keys)
	}
	if f.count+len(f.outstanding)+len(f.newest) != 0 {
		t.Errorf("it still has %d instructions", f.count)
	}
}
