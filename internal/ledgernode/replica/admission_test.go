package replica

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestATradeWhoseBlockIsPrunedIsNotRejectedWhoeverHasReplacedAKey(t *testing.T) {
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
	for _, ref := range []string{"ended", "open"} {
		retry := must.Get(instruction.Decode(trade(ref, 1)))
		place, found := v.Recall(&retry)
		if err := v.Check([][]byte{retry.Encode()})[0]; err != nil || !found || place.Open != (ref == "open") {
			t.Errorf("%s, once the counterparty has a new key: %v, at %+v", ref, err, place)
		}
	}
	replaceKey(transfer("").From.Member)
	for _, ref := range []string{"ended", "open"} {
		for guess, err := range v.Check([][]byte{trade(ref, 1), trade(ref, 2)}) {
			if used, pruned := errors.AsType[*PrunedUseError](err); !pruned || used.Open != (ref == "open") {
				t.Errorf("%s, guess %d, once both have new keys: %v", ref, guess, err)
			}
		}
	}
	if err := v.Check([][]byte{trade("new", 1)})[0]; !errors.As(err, new(*instruction.FieldError)) {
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
