package instruction

// A Way says what a moved unit does to an instruction's two accounts: each gains it (1), loses it (-1), or is left alone.
type Way struct{ From, To int64 }

// Moves reports whether either account is touched.
func (w Way) Moves() bool { return w != Way{} }

// Figures says how to read a kind's Quantity and Amount.
type Figures uint8

const (
	// AsMoved figures are what the instruction moves if it settles in full. An Interest's or a Claim's Quantity is only
	// what the cash is paid for, and so has no Way.
	AsMoved Figures = iota
	// AsRate figures are so much cash for every so many bonds that are held.
	AsRate
	// AsKept is a Sweep's Amount, which stays behind.
	AsKept
)

// An Effect is what a kind does to positions, and what a person is told of it. Receipts, statements, totals and approvals
// all go by it, so that a new kind is described once. docs/specification/statements.md has the same table.
type Effect struct {
	// Bonds and Cash are turned round in a repo's closing leg. Each side of a matched trade has its own outcomes, and
	// those stand only for its sender's account.
	Bonds, Cash Way
	Figures     Figures
	// Does and Done are for a request about the open trade Target, as in "it holds T-1" and "T-1 has been put on hold".
	Does, Done string
}

var (
	forward, back      = Way{From: -1, To: 1}, Way{From: 1, To: -1}
	intoTo, outOfTo    = Way{To: 1}, Way{To: -1}
	outOfFrom, nothing = Way{From: -1}, &Effect{}
)

var effects = [len(kinds)]*Effect{
	FOP:         {Bonds: forward},
	DeliverFree: {Bonds: forward},
	ReceiveFree: {Bonds: forward},
	DVP:         {Bonds: forward, Cash: back},
	Deliver:     {Bonds: forward, Cash: back},
	Receive:     {Bonds: forward, Cash: back},

	Pay:           {Cash: forward},
	AskWithdrawal: {Cash: forward},
	Claim:         {Cash: forward},
	Sweep:         {Cash: forward, Figures: AsKept},

	Pledge:    {Bonds: forward},
	EndPledge: {Bonds: forward, Cash: forward},
	TakeOver:  {Bonds: forward, Cash: forward},

	Issue:    {Bonds: intoTo},
	Fund:     {Cash: intoTo},
	Redeem:   {Bonds: outOfFrom},
	Withdraw: {Cash: outOfFrom},

	// A payout's ending turns its cash round: it gives back what rounding has left over.
	Coupon:    {Cash: outOfFrom, Figures: AsRate},
	Repay:     {Cash: outOfFrom, Figures: AsRate},
	Interest:  {Cash: intoTo},
	Principal: {Bonds: outOfTo, Cash: intoTo},

	// What a request brings about is in its target's outcomes.
	Cancel:       {Does: "cancels", Done: "is cancelled"},
	Hold:         {Does: "holds", Done: "has been put on hold"},
	Release:      {Does: "releases", Done: "has been released"},
	Modify:       {Does: "changes", Done: "has been changed"},
	StartPayment: {Does: "starts the payment for", Done: "is being paid"},
	Unlock:       {Does: "unlocks", Done: "has been unlocked"},

	Open: nothing, ShareCash: nothing, Void: nothing, Reserve: nothing, Register: nothing, Total: nothing,
	Approve: nothing, AddUser: nothing, RevokeUser: nothing, SetPolicy: nothing,
	ReplaceKey: nothing, AnnounceKey: nothing, Object: nothing, RestoreKey: nothing, RevokeKey: nothing,
	Admit: nothing, Suspend: nothing, Reinstate: nothing, Appoint: nothing, Dismiss: nothing, Assign: nothing,
	Amend: nothing, Petition: nothing, Retract: nothing, AddHoliday: nothing, SetCutOffs: nothing,
	Freeze: nothing, Thaw: nothing, FreezeBond: nothing, ThawBond: nothing, CloseOut: nothing, MoveAccounts: nothing,
}

// Effect returns the kind's row of the table. A byte that is no kind moves nothing.
func (k Kind) Effect() Effect {
	if k.fields() == 0 {
		return Effect{}
	}
	return *effects[k]
}

// Kinds returns all the kinds, in the order of their bytes.
func Kinds() (all []Kind) {
	for k := range Kind(len(kinds)) {
		if k.fields() != 0 {
			all = append(all, k)
		}
	}
	return all
}

// Moved returns what a leaf of this instruction moved. Each side of a matched trade has its own leaf, and both report
// the same movement, so don't add them up.
func (in *Instruction) Moved(outcome Outcome, progress Progress) Movement {
	effect, moved := in.Kind.Effect(), progress.Moved
	if outcome == Settled && !progress.SaysMoreThanClock() && effect.Figures == AsMoved {
		moved = Movement{in.Quantity, in.Amount}
	}
	if !effect.Bonds.Moves() {
		moved.Quantity = 0
	}
	return moved
}

// MayHaveSwept reports whether an ending is one that a Sweep can have after it has moved cash, which the ending doesn't
// show. Only the refusals that it gets as it enters prove that it has moved none.
func (in *Instruction) MayHaveSwept(outcome Outcome) bool {
	// Any other ending is taken to be the worse one.
	//exhaustive:ignore
	switch outcome {
	case Expired, RefUsed, UnknownMember, MemberSuspended, UnknownAccount, UnknownCurrency, LimitReached, LinksContradict, TooManyOpen:
		return false
	default:
		return in.Kind == Sweep && outcome.Refused()
	}
}
