package ledgertest

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// crowded draws from the few kinds by which trades compete for the same positions: waiting and dated trades of every
// priority, both sides of a trade from one member, their holds, coupons, and dust for empty positions.
func (s *Source) crowded(now int64) instruction.Instruction {
	account := func() instruction.Account {
		return instruction.Account{Member: pick(s, Members[:3]), ID: Accounts[s.IntN(9)/8]}
	}
	in := instruction.Instruction{Kind: pick(s, []instruction.Kind{instruction.Pay, instruction.Pay, instruction.DVP, instruction.FOP, instruction.Deliver}),
		Ref: fmt.Sprint("ref-", len(s.earlier)), Expiry: now, From: account(), To: account()}
	if len(s.earlier) > 0 && s.IntN(2) == 0 {
		if last := s.earlier[len(s.earlier)-1]; last.Kind.OneSided() || last.Target != "" {
			return s.followUp(last, in.Ref)
		}
	}
	switch s.IntN(16) {
	case 0:
		return s.payingOut(instruction.Instruction{Ref: in.Ref, Expiry: now}, now)
	case 1:
		in.Kind, in.To.ID = instruction.Pay, pick(s, Accounts)
	case 2, 3:
		in.Kind, in.To.Member = instruction.Deliver, in.From.Member
	}
	if in.Kind != instruction.Pay {
		in.ISIN, in.Quantity = Bonds[1], 1+s.Uint64N(4)
	}
	if in.Kind != instruction.FOP {
		in.Currency, in.Amount = Currencies[s.IntN(5)/4], 1+s.Uint64N(4)
	}
	in.Schedule.Due = pick(s, []int64{0, now + 2000, now + 4000})
	in = s.withOptions(in, now)
	in.Schedule.Priority = instruction.Priority(s.IntN(3))
	return in
}
