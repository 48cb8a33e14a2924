package statement

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// AsLeg returns a receipt as if its leg were the whole trade. Only that of a repo's closing leg differs.
func AsLeg(r *receipt.Receipt) *receipt.Receipt {
	if !r.Progress.Closing {
		return r
	}
	leg := *r
	in, progress, matching := &leg.Instruction, &leg.Progress, &leg.Instruction.Schedule.Matching
	if other, oneSided := in.Kind.OtherSide(); oneSided {
		in.Kind = other
	}
	in.From, in.To, matching.FromClient, matching.ToClient = in.To, in.From, matching.ToClient, matching.FromClient
	in.Amount, in.Schedule.Due, in.Schedule.GiveUp, in.Schedule.Repo = in.Schedule.Repo.Amount, in.Schedule.Repo.Due, 0, instruction.Repo{}
	*progress = WithSidesSwapped(*progress)
	return &leg
}

// WithSidesSwapped returns a progress as it reads once From and To have changed places.
func WithSidesSwapped(p instruction.Progress) instruction.Progress {
	swap := func(s instruction.Sides) instruction.Sides { return s>>1 | s&instruction.FromSide<<1 }
	p.Held, p.Cancelling = swap(p.Held), swap(p.Cancelling)
	return p
}
