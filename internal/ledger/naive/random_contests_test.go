package naive_test

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
)

// addTransfers adds some plain ones, also of a bond that is being repaid.
func (d *day) addTransfers() {
	for range 1 + d.IntN(4) {
		in := d.trade()
		in.Schedule, in.ISIN, in.Amount = instruction.Schedule{}, pick(d, ledgertest.Bonds...), pick(d, in.Amount, 1+in.Amount/10)
		d.add(pick(d, in, free(in), payment(in), payment(in)))
	}
}

func (d *day) addChangeOfSupply() {
	account, quantity := pick(d, d.accounts...), 1+d.Uint64N(60)
	d.add(pick(d,
		instruction.Instruction{Kind: instruction.Redeem, By: issuer, From: d.accounts[issuer], ISIN: pick(d, ledgertest.Bonds...), Quantity: quantity},
		instruction.Instruction{Kind: instruction.Redeem, By: issuer, From: account, ISIN: pick(d, ledgertest.Bonds...), Quantity: quantity},
		instruction.Instruction{Kind: instruction.Issue, By: issuer, To: account, ISIN: pick(d, ledgertest.Bonds...), Quantity: quantity},
		instruction.Instruction{Kind: instruction.Withdraw, By: agent, From: account, Currency: currency, Amount: quantity},
		instruction.Instruction{Kind: instruction.Withdraw, By: agent, From: instruction.Account{Member: agent, ID: instruction.Withdrawals}, Currency: currency, Amount: quantity},
		instruction.Instruction{Kind: instruction.Fund, By: agent, To: account, Currency: currency, Amount: quantity}))
}

func (d *day) addCancellationOfAPayout() {
	if d.payout.Ref != "" && d.IntN(2) == 0 {
		d.add(instruction.Instruction{Kind: instruction.Cancel, By: issuer, Target: d.payout.Ref})
	}
	if d.payout.Ref != "" && d.refs%5 == 0 && d.seed%2 == 1 { // It is announced again, perhaps more often than its bond allows.
		for range 1 + d.refs%2*3 {
			again := d.payout
			again.Ref, again.Signatures = "", nil
			if again.Schedule.GiveUp = d.midnight() + dayLength; again.Record != 0 {
				again.Record = d.midnight()
			}
			d.add(again)
		}
		d.payout, d.payouts = instruction.Instruction{}, 3
	}
}

func (d *day) addPassingSuspension() {
	for _, member := range []uint64{issuer, agent, 77} {
		d.add(instruction.Instruction{Kind: pick(d, instruction.Suspend, instruction.Reinstate, instruction.Reinstate, instruction.Reinstate), Subject: member}, 3)
	}
}
