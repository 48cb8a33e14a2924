package ledgertest

import (
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// Settlement has days so short, and tolerances so small, that random instructions reach their edges.
var Settlement = genesis.Settlement{
	DayLength: 1000, ClosedAtWeekends: true,
	Tolerances: []genesis.Tolerance{{Currency: "USD", Threshold: 2, Small: 0, Large: 1}},
}

// scheduled gives some trades a schedule. It crowds most of those into a few accounts and makes them
// larger than an opening position, so that they wait for each other.
func (s *Source) scheduled(in instruction.Instruction, now int64) instruction.Instruction {
	if !s.Schedules || !in.Kind.IsTrade() || s.IntN(2) == 0 {
		return in
	}
	if s.IntN(4) > 0 {
		in.From.ID, in.To.ID = Accounts[0], Accounts[0]
		in.Quantity, in.Amount = in.Quantity*(1+s.Uint64N(3)), in.Amount*(1+s.Uint64N(3))
	}
	if in.Kind == instruction.FOP && s.IntN(2) == 0 {
		in.Kind = pick(s, []instruction.Kind{instruction.DeliverFree, instruction.ReceiveFree})
	}
	in.Schedule.Due = pick(s, []int64{0, 0, now - 1000, now/4000*4000 + 4000, now + 5000})
	in.Schedule.Traded = instruction.Date(s.IntN(2))
	return s.withOptions(in, now)
}

// withOptions draws the parts of a schedule on which two sides may differ.
func (s *Source) withOptions(in instruction.Instruction, now int64) instruction.Instruction {
	schedule := &in.Schedule
	schedule.GiveUp = pick(s, []int64{0, max(now, schedule.Due) + 1000*s.Int64N(30), max(now, schedule.Due) + 1000*s.Int64N(10)})
	schedule.Wait, schedule.Hold = s.IntN(6) > 0, s.IntN(10) == 0
	schedule.Partial = schedule.Wait && in.Quantity > 0 && s.IntN(2) == 0
	schedule.Priority = pick(s, []instruction.Priority{instruction.Normal, instruction.Normal, instruction.Normal, instruction.High, instruction.Top})
	schedule.Matching = instruction.Matching{}
	if names := []string{"", "", "X", "Y"}; in.Kind.OneSided() && s.IntN(2) == 0 {
		schedule.Matching = instruction.Matching{CommonRef: pick(s, names), FromClient: pick(s, names), ToClient: pick(s, names)}
	}
	return in
}

// followUp draws what may follow an instruction that is perhaps still open: a request about it, its other side, or its reverse.
func (s *Source) followUp(earlier instruction.Instruction, ref string) instruction.Instruction {
	other, oneSided := earlier.Kind.OtherSide()
	switch {
	case earlier.Target != "" || s.IntN(3) == 0:
		return s.requestAbout(earlier, ref)
	case !oneSided:
		earlier.From, earlier.To = earlier.To, earlier.From
	case s.IntN(4) > 0:
		earlier.Kind = other
	}
	if earlier.Amount > 0 && s.IntN(3) == 0 {
		earlier.Amount = max(earlier.Amount+s.Uint64N(3)-1, 1)
	}
	earlier.Ref = ref
	if earlier.Scheduled() && s.IntN(2) == 0 {
		return s.withOptions(earlier, earlier.Expiry)
	}
	return earlier
}

func (s *Source) requestAbout(earlier instruction.Instruction, ref string) instruction.Instruction {
	sender, target := earlier.Sender(), earlier.Ref
	members := []uint64{sender, earlier.From.Member, earlier.To.Member}
	if earlier.Target != "" && s.IntN(8) > 0 {
		sender, target = earlier.TargetName()
		members = []uint64{sender, earlier.By, s.member()}
	}
	kinds := []instruction.Kind{instruction.Cancel, instruction.Cancel, instruction.Hold, instruction.Release}
	in := instruction.Instruction{Kind: pick(s, kinds), Ref: ref, Expiry: earlier.Expiry, By: pick(s, members), Target: target}
	if in.Kind != instruction.Cancel && len(target)%2 == 0 {
		in.Ref = instruction.MarkedRef(s.Height, in.Kind.String())
	}
	if in.By != sender {
		in.TargetSender = &sender
	}
	return in
}
