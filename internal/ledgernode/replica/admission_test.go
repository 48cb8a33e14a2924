package replica

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
)

func TestATradeWhoseBlockIsPrunedConfirmsNoGuessToAReplacedKey(t *testing.T) {
	v := newWorld(t).validatorWith(pruningOptions)
	trade := func(ref string, quantity uint64) []byte {
		in := transfer(ref)
		in.Kind, in.Currency, in.Amount, in.Quantity, in.Schedule.Hold = instruction.DVP, "USD", 1, quantity, ref == "open"
		in.Sign(v.world.ID, ledgertest.Signer(in.From.Member, 0))
		in.Sign(v.world.ID, ledgertest.Signer(in.To.Member, 0))
		return in.Encode()
	}
	replaceKey := func(member uint64) {
		in := instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "key", Expiry: 1 << 50, By: member, Key: ledgertest.Key(member, 1)}
		in.Sign(v.world.ID, ledgertest.Signer(member, 0))
		v.settle(in.Encode())
	}
	v.settle(trade("ended", 1), trade("open", 1))
	replaceKey(transfer("").To.Member)
	v.pruneFirstBlock()
	// The ledger holds an open trade's body, so that one is recognised without its block.
	expect := func(when string, other error) {
		got := v.checkAll([][]byte{trade("open", 1), trade("open", 2), trade("ended", 1), trade("ended", 2)})
		if got[0] != nil || !errors.Is(got[1], other) || !errors.Is(got[2], other) || !errors.Is(got[3], other) {
			t.Errorf("%s: %v", when, got)
		}
	}
	expect("once the counterparty has a new key", ledger.ErrUsed)
	replaceKey(transfer("").From.Member)
	expect("once both have new keys", ledger.ErrKeyReplaced)
	if err := v.checkAll([][]byte{trade("new", 1)})[0]; !errors.As(err, new(*instruction.FieldError)) {
		t.Errorf("a new trade under the old keys: %v", err)
	}
}

// pruneFirstBlock settles another member's transfers until the first block is gone.
func (v *validator) pruneFirstBlock() {
	for round := 0; ; round++ {
		if _, err := v.Block(1); errors.Is(err, store.ErrPruned) {
			return
		} else if round == 500 {
			v.world.Fatal("it never prunes")
		}
		var block [][]byte
		for i := range 50 {
			in := transfer(fmt.Sprint(round, "-", i))
			in.From.Member = 3
			block = append(block, ledgertest.Body(in, nil))
		}
		v.settle(block...)
		v.saveCheckpoints()
	}
}
