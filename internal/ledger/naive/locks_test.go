package naive_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
)

func TestTheSameHoldsOfTradesThatArePaidOutside(t *testing.T) {
	var seen sync.Map
	validators := chaintest.New(t, []uint64{1}).Genesis.Validators
	t.Run("day", func(t *testing.T) {
		for day := range *days / 2 {
			t.Run(fmt.Sprint(*firstDay+day), func(t *testing.T) {
				t.Parallel()
				drawDay(*firstDay+day, validators, locking).playAtEveryBudget(t, &seen)
			})
		}
	})
	for _, expected := range []any{instruction.Locked, instruction.BeingPaid, instruction.Returned, instruction.WrongSecret, instruction.IsLocked,
		instruction.StartPayment, instruction.Unlock} { // These two have awaited their turn.
		if _, found := seen.Load(expected); !found && *days >= quickDays {
			t.Errorf("no day had %q", expected)
		}
	}
}

// addLocks adds some trades that are paid outside, and requests about earlier ones.
func (d *day) addLocks() {
	for range d.IntN(4) {
		in := free(d.trade())
		in.Kind, in.Ref, in.Quantity = instruction.DeliverFree, fmt.Sprint("lock-", d.refs), pick(d, 1, 8, in.Quantity)
		if agent := pick(d, ledgertest.Members[:ledgertest.Founders]...); agent != in.From.Member && agent != in.To.Member && in.From != in.To {
			d.locks = append(d.locks, ledgertest.Locked(in, agent))
			d.addWithOtherSide(d.locks[len(d.locks)-1])
		}
	}
	for range min(d.IntN(8), len(d.locks)) {
		side := pick(d, d.locks[max(len(d.locks)-pick(d, 6, 40), 0):]...)
		if d.add(ledgertest.RequestOfLock(side, d.IntN(16))); d.IntN(4) == 0 { // It spends what the request may bring.
			spending := instruction.Instruction{From: pick(d, side.From, side.To), To: treasury, ISIN: side.ISIN, Quantity: side.Quantity, Currency: currency, Amount: 1}
			d.add(pick(d, free(spending), payment(spending)))
		}
	}
}
