package naive_test

import "github.com/tidewater-clearing/tidewater/instruction"

// addTreasury does what a treasurer or an agent does. Most of that touches what a backlog may, and so needs a calm block.
func (d *day) addTreasury() {
	from := pick(d, d.accounts...)
	to := instruction.Account{Member: pick[uint64](d, agent, agent, agent, 0), ID: instruction.Withdrawals}
	switch choice := d.IntN(5); {
	case choice == 0 && (d.next.calm || !d.isContested):
		d.add(instruction.Instruction{Kind: instruction.Total, By: pick[uint64](d, agent, issuer), Governance: instruction.Governance{Asset: pick(d, currency, d.lastingBond())}})
	case !d.next.calm && !d.isContested:
		d.add(instruction.Instruction{Kind: instruction.AskWithdrawal, From: treasury, To: to, Currency: currency, Amount: 1 + d.Uint64N(9)})
	case choice < 3:
		for _, other := range d.accounts {
			if other.Member == from.Member && d.IntN(3) > 0 {
				d.add(instruction.Instruction{Kind: instruction.ShareCash, From: other, To: from})
			}
		}
	default:
		in := instruction.Instruction{Kind: pick(d, instruction.AskWithdrawal, instruction.Sweep, instruction.Sweep), From: from, To: to, Currency: currency, Amount: 1 + d.Uint64N(60)}
		d.add(in)
	}
}

// addRequestAboutAClaim holds, releases or cancels what the last coupon may have raised on a trade.
func (d *day) addRequestAboutAClaim() {
	for _, trade := range d.entered {
		if claim, _ := d.coupon.ClaimOn(&trade, 1, false); trade.ISIN == d.coupon.ISIN && (d.next.calm && d.IntN(3) == 0 || d.IntN(50) == 0) {
			d.addRequestsAbout(claim)
		}
	}
}
