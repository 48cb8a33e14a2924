package ledgertest

import "github.com/tidewater-clearing/tidewater/instruction"

// payingOut turns an instruction that has only a ref and its times into a payout of the first issuer's,
// or into cash for one. Few repay a bond that everybody holds, since that leaves nothing to trade.
func (s *Source) payingOut(in instruction.Instruction, now int64) instruction.Instruction {
	payer := instruction.Account{Member: 1, ID: Accounts[0]}
	if s.IntN(8) == 0 {
		payer = s.account()
	}
	in.Currency = Currencies[min(s.IntN(8), 1)]
	if s.IntN(3) == 0 {
		in.Kind, in.By, in.To, in.Amount = instruction.Fund, 2, payer, 1+s.Uint64N(60)
		return in
	}
	in.Kind, in.From, in.ISIN, in.Quantity, in.Amount = instruction.Coupon, payer, pick(s, Bonds), 1+s.Uint64N(8), 1+s.Uint64N(2)
	if s.IntN(4) == 0 && (in.ISIN == Bonds[2] || s.IntN(8) == 0) {
		in.Kind, in.Subject = instruction.Repay, s.member()
	}
	day := int64(Settlement.DayLength)
	tonight := now - now%day + day
	in.Record = pick(s, []int64{0, 0, 0, now, now + 1, tonight - day, tonight, tonight + 3*day})
	from := max(now, in.Record)
	in.Schedule = instruction.Schedule{Due: pick(s, []int64{0, from + 3000}), GiveUp: from + 3000 + 1000*s.Int64N(8), Wait: s.IntN(3) > 0}
	return in
}
