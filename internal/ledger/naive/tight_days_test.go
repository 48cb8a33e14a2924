package naive_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
)

// A tight day is a contested one on which members reach their quotas, positions are full, and a frozen bond is traded.

func TestTheSameHoldsOnATightDay(t *testing.T) {
	var seen sync.Map
	validators := chaintest.New(t, []uint64{1}).Genesis.Validators
	t.Run("day", func(t *testing.T) {
		for _, seed := range seeds() {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				newTightDay(seed, validators).playAtEveryBudget(t, &seen)
			})
		}
	})
	for _, expected := range []instruction.Outcome{instruction.TooManyOpen, instruction.LimitReached, instruction.Overflow, instruction.Failing} {
		if _, found := seen.Load(expected); !found && *days >= quickDays {
			t.Errorf("no day had %q", expected)
		}
	}
}

func newTightDay(seed uint64, validators []genesis.Validator) *day {
	d := drawDay(seed, validators, tight)
	d.file.Settlement.MaxPositions, d.file.Settlement.MaxOpen = pick[uint32](d, 0, 0, 8, 12, 16, 24, 40), pick[uint32](d, 0, 3, 12, 40)
	d.spareRoom = pick(d, 0, 0, 8, 24) // That lends nothing to immediate sides, whose room a backlog can change.
	hasFullPositions, coupons := d.IntN(3) == 0, 3*int(seed%2)
	for i := 0; i < len(d.blocks); i += 2 {
		d.next = d.blocks[i]
		for range d.IntN(4) {
			pick(d, d.addLoan, d.addSmallChange, d.addSmallChange)()
		}
		if d.IntN(6) == 0 && coupons < 4 { // More could find no room to wait.
			coupons++
			d.addCoupon()
		}
		if hasFullPositions && d.IntN(6) == 0 {
			d.fillPosition()
		}
		d.blocks[i] = d.next
	}
	return d
}

// addSmallChange moves single units, which often starts or empties a position.
func (d *day) addSmallChange() {
	in := d.trade()
	till := instruction.Account{Member: in.To.Member, ID: "till"}
	d.add(instruction.Instruction{Kind: instruction.Open, To: till, Unsolicited: true})
	*pick(d, &in.From, &in.To, &in.To), in.Quantity, in.Amount = till, 1, 1
	d.add(pick(d, in, free(in), payment(in)))
}

// fillPosition leaves room for little more in one position, or in a currency's supply.
func (d *day) fillPosition() {
	account, bond, isCash := pick(d, d.accounts...), d.lastingBond(), d.IntN(3) == 0
	for bit := 74; bit >= 6; bit-- {
		if isCash {
			d.add(instruction.Instruction{Kind: instruction.Fund, By: agent, To: account, Currency: currency, Amount: 1 << min(bit, 59)})
		} else {
			d.add(instruction.Instruction{Kind: instruction.Issue, By: issuer, To: account, ISIN: bond, Quantity: 1 << min(bit, 59)})
		}
	}
}
