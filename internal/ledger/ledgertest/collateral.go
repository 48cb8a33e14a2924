package ledgertest

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// collateral makes some trades repos or pledges, links some to the instructions around them, and has some holds modify.
// It also shares cash, asks for withdrawals, and asks for totals.
func (s *Source) collateral(in instruction.Instruction, now int64) instruction.Instruction {
	schedule := &in.Schedule
	switch choice := s.IntN(8); {
	case in.Kind == instruction.Hold && choice < 4:
		in.Kind, in.Change = instruction.Modify, instruction.Change{Priority: new(instruction.Priority(s.IntN(3))), Partial: new(choice < 2)}
	case in.Kind == instruction.Pay && choice < 2 && !in.Scheduled():
		in.Kind, in.To = instruction.AskWithdrawal, instruction.Account{Member: in.To.Member, ID: instruction.Withdrawals}
	case in.Kind == instruction.Open && choice < 4:
		in.Kind, in.Unsolicited, in.From = instruction.ShareCash, false, instruction.Account{Member: in.To.Member, ID: pick(s, Accounts)}
	case in.Kind == instruction.Withdraw && choice < 2:
		in = instruction.Instruction{Kind: instruction.Total, Ref: in.Ref, Expiry: in.Expiry, By: in.By, Governance: instruction.Governance{Asset: in.Currency}}
	case !in.Kind.IsTrade() || in.Target != "":
	case in.Kind == instruction.Pledge && choice < 6:
		in.Kind, in.By, in.Subject, in.From, in.To = instruction.EndPledge, in.Subject, 0, in.To, pick(s, []instruction.Account{in.From, {Member: in.Subject, ID: Accounts[0]}})
	case in.Kind == instruction.FOP && choice < 3 && in.From.Member != in.To.Member && len(in.From.ID) < 20:
		in.Kind, in.Subject, in.To = instruction.Pledge, in.To.Member, in.From.PledgedTo(in.To.Member)
	case choice == 3 && in.Quantity > 0 && in.Amount > 0:
		schedule.Partial, schedule.Repo = false, instruction.Repo{Due: max(now, schedule.Due) + 1000*(1+s.Int64N(8)), Amount: in.Amount + 1}
	case choice == 4:
		schedule.Links = instruction.Links{After: s.neighbourOf(in), ToColleague: len(s.earlier)%3 == 0}
	case choice == 5:
		schedule.Partial, schedule.Links = false, instruction.Links{With: s.neighbourOf(in), ToColleague: len(s.earlier)%3 == 0}
	}
	return in
}

// neighbourOf returns the ref of the sender's last trade, or one that is about to be drawn.
func (s *Source) neighbourOf(in instruction.Instruction) string {
	for i := len(s.earlier) - 1; i >= max(len(s.earlier)-20, 0) && len(s.earlier)%4 > 0; i-- {
		if earlier := &s.earlier[i]; earlier.Sender() == in.Sender() && earlier.Scheduled() && earlier.Ref != in.Ref {
			return earlier.Ref
		}
	}
	return fmt.Sprint("ref-", len(s.earlier)+1+s.IntN(2))
}
