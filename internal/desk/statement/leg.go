package statement

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// AsLeg returns a receipt as if its leg were the whole trade. Only that of a repo's closing leg differs.
// A DVP's sender goes by its accounts, which change places, so ask the receipt itself for that.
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

// AsItSettles returns an open instruction as its present leg, and with the amount that settles.
func AsItSettles(open receipt.OpenInstruction) receipt.OpenInstruction {
	open.Instruction.Amount = cmp.Or(open.SellersAmount, open.Instruction.Amount)
	leg := AsLeg(&receipt.Receipt{Instruction: open.Instruction, Progress: open.Progress})
	return receipt.OpenInstruction{Instruction: leg.Instruction, Step: open.Step, Progress: leg.Progress}
}

// Awaited returns the members that lack something, hold a trade, or have yet to send their side. It takes what
// AsItSettles gives.
func Awaited(open receipt.OpenInstruction) []uint64 {
	sides, areHolders := awaitedSides(open)
	if areHolders {
		return Acting(&open.Instruction, sides)
	}
	return pick(sides, open.Instruction.From.Member, open.Instruction.To.Member)
}

// Acting returns the members that a Progress means by some sides. Those of a pledge go by its sender, and not its accounts.
func Acting(in *instruction.Instruction, sides instruction.Sides) []uint64 {
	if in.Kind == instruction.Pledge || in.Kind.IsSentByTaker() {
		return pick(sides, in.Sender(), otherInPledge(in, in.Sender()))
	}
	return pick(sides, in.From.Member, in.To.Member)
}

func pick(sides instruction.Sides, from, to uint64) (members []uint64) {
	if sides&instruction.FromSide != 0 {
		members = append(members, from)
	}
	if sides&instruction.ToSide != 0 {
		members = append(members, to)
	}
	return slices.Compact(members)
}

func awaitedSides(open receipt.OpenInstruction) (_ instruction.Sides, areHolders bool) {
	switch in := &open.Instruction; open.Step {
	case instruction.Unmatched:
		return instruction.BothSides ^ sideOf(in, in.Sender()), false
	case instruction.OnHold, instruction.Failing:
		return open.Progress.Held, true
	case instruction.AwaitingSecurities, instruction.ShortOfSecurities, instruction.FailingForSecurities:
		return instruction.FromSide, false
	case instruction.AwaitingCash, instruction.ShortOfCash, instruction.FailingForCash:
		if movesOnlyCash(in) {
			return instruction.FromSide, false
		}
		return instruction.ToSide, false
	case instruction.Standing, instruction.Swept, instruction.MissedCutOff, instruction.DayHasBegun, instruction.AccountFrozen,
		instruction.BondFrozen, instruction.ClosedOut, instruction.NotSuspended, instruction.AmendmentRefused, instruction.TooManyChanges,
		instruction.NothingToRetract, instruction.NotAnnounced, instruction.TooSoon, instruction.LinkNotOpen, instruction.LinkFailed,
		instruction.LinksContradict, instruction.AwaitingLink, instruction.RepoOpened, instruction.AwaitingTurn, instruction.Returned,
		instruction.WrongSecret, instruction.IsLocked, instruction.Locked, instruction.BeingPaid, instruction.Settled, instruction.Expired,
		instruction.RefUsed, instruction.Overflow, instruction.UnknownMember, instruction.MemberSuspended, instruction.NotPermitted,
		instruction.Cancelled, instruction.TooManyOpen, instruction.NothingToCancel, instruction.AlreadyMember, instruction.LimitReached,
		instruction.Lapsed, instruction.NotOpen, instruction.AlreadyRequested, instruction.Repeated, instruction.AwaitingDate,
		instruction.PartlySettled, instruction.CancellationRequested, instruction.UnknownAccount, instruction.NotAccepted, instruction.RecordPassed,
		instruction.BeingRepaid, instruction.RecordWithinDay, instruction.Paying, instruction.UnknownBond, instruction.UnknownCurrency,
		instruction.Repaid, instruction.BelowMinimum, instruction.NotAMultiple, instruction.AlreadyRegistered, instruction.TermsDiffer,
		instruction.UserTaken, instruction.NoSuchUser, instruction.TooFewRoots, instruction.AwaitingApproval:
	}
	return 0, false
}
