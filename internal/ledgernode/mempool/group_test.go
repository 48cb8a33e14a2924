package mempool

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// signedInGroups returns so many instructions of member 1, in groups of a size.
func signedInGroups(count, size int) (encoded [][]byte) {
	all := make([]*instruction.Instruction, count)
	for i := range all {
		all[i] = &instruction.Instruction{Kind: instruction.Pay, Ref: fmt.Sprint(i), Expiry: 1, Currency: "USD", Amount: 1,
			From: instruction.Account{Member: 1, ID: "a"}, To: instruction.Account{Member: 2, ID: "b"}}
	}
	for group := range slices.Chunk(all, size) {
		instruction.SignTogether(chain.Hash{}, instruction.Signer{Member: 1, Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, group...)
	}
	for _, in := range all {
		encoded = append(encoded, in.Encode())
	}
	return encoded
}

func TestGroupsMakeABatchSmallerButLetABlockHoldNoMore(t *testing.T) {
	alone, grouped := must.Get(Decode(Encode(0, 0, signedInGroups(500, 1)))), must.Get(Decode(Encode(0, 0, signedInGroups(500, 100))))
	if grouped.Signatures() != 5 || grouped.Size > alone.Size*6/10 || grouped.Load < alone.Load-500*3 || grouped.Load > alone.Load {
		t.Errorf("%d signatures, %d bytes and a load of %d, against %d bytes alone", grouped.Signatures(), grouped.Size, grouped.Load, alone.Size)
	}
}

func TestARelayThatSplitsAGroupChargesItsMemberNoMore(t *testing.T) {
	all, held := signedInGroups(64, 64), newHeldBatches()
	chargeFor := func(encoded [][]byte) int32 {
		h := &heldBatch{Batch: must.Get(Decode(Encode(0, 0, encoded)))}
		held.itemize(h)
		return h.items[0].bytes
	}
	if whole, split, alone := chargeFor(all), chargeFor(all[:1]), chargeFor(signedInGroups(1, 1)); split != whole || alone != whole {
		t.Errorf("it is charged %d with its group, %d without, and %d if signed alone", whole, split, alone)
	}
}

func TestWhatFitsMakesABatchHoweverItWasSigned(t *testing.T) {
	all := signedInGroups(16*1024, 1024)
	var scattered [][]byte // They need a hash for half of their paths' steps.
	for i := 0; i < len(all); i += 16 {
		scattered = append(scattered, all[i])
	}
	for name, encoded := range map[string][][]byte{"alone": signedInGroups(2000, 1), "together": all, "scattered": scattered} {
		count := Fitting(encoded)
		if b, err := Decode(Encode(0, 0, encoded[:count])); err != nil || count == len(encoded) || b.Load < MaxSize/2 {
			t.Errorf("%s: %d of %d fit, and give %v", name, count, len(encoded), err)
		}
	}
}
