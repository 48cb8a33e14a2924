package naive

import (
	"cmp"
	"math/big"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A trade is one open instruction, or two that have been matched.
type trade struct {
	number int
	// openedIn is the time of the block in which a repo opened.
	openedIn int64
	// unlinkedAt is when a failed link put it on hold, while that lasts.
	unlinkedAt int64
	unlinkedIn uint64
	// heldAt is the time of the last HOLD or revocation of each side, while that side is held.
	heldAt [2]int64
	heldIn [2]uint64
	// sides has the deliverer's first.
	sides []instruction.Instruction
	// request is a CANCEL that waits for the other side's.
	request  *instruction.Instruction
	step     instruction.Outcome
	progress instruction.Progress
	// failing is the step that its last cut-off gave it, for as long as it then awaits its date.
	failing instruction.Outcome
	// day is the one on which it was first due. due and rolledTo are its time and day, as it was last rolled.
	day, rolledTo instruction.Date
	// cutOff is that day's, as it was then, or 0.
	cutOff     int64
	due, since int64
	// spared counts the added holidays that have put off its last moment so far.
	spared      int
	revoked     instruction.Sides
	inSpareRoom bool
	marks       []mark
	cash        cashAccounts
	links
	// claimedAtPar is the sum of its claims so far, each in hundreds of minor units.
	claimedAtPar uint64
	// remembered are up to four of its claims, the oldest first.
	remembered []name
	// inherited are the sides on which a claim is held only because its trade was.
	inherited instruction.Sides
	// revokedAtUpgrade are the sides of a claim that have revoked any key in protocol version 2.
	revokedAtUpgrade instruction.Sides
	isClosedOut      bool
	// raisedBy are the sides of a claim's trade.
	raisedBy []instruction.Instruction
	// releasedWithinLimits are the sides whose last hold a user with limits has lifted.
	releasedWithinLimits instruction.Sides
	// proceeds is the claim that moves a lock's cash, once its bond has been repaid.
	proceeds *instruction.Instruction
	// settings are the From side's and the To side's.
	settings [2]setting
	// unit has its bond's minimum and multiple, as they were when it entered or was matched.
	unit instruction.BondTerms

	// lacking is AwaitingSecurities or AwaitingCash. Unless the trade is unanswered, that is its step too.
	lacking       instruction.Outcome
	need          uint64
	queued, fresh bool
	misses, rests int
	// wakes is the end of its rest, or 0.
	wakes int64
	// obstacles are those that it is filed under.
	obstacles []obstacle
	// groupsPriority is the highest in the group that it carries.
	groupsPriority instruction.Priority
}

// A setting is what a MODIFY can change.
type setting struct {
	priority instruction.Priority
	partial  bool
}

type leg struct {
	from, to position
	quantity uint64
}

func (t *trade) terms() *instruction.Instruction { return &t.sides[0] }

func (t *trade) all(is func(instruction.Schedule) bool) bool {
	return is(t.sides[0].Schedule) && is(t.sides[len(t.sides)-1].Schedule)
}

func (t *trade) waits() bool {
	return t.progress.Closing || t.isClaim() || t.all(func(s instruction.Schedule) bool { return s.Wait })
}

func (t *trade) priority() instruction.Priority {
	return max(t.ownPriority(), t.groupsPriority)
}

func (t *trade) ownPriority() instruction.Priority {
	return max(t.settings[0].priority, t.settings[1].priority)
}

// agreed returns the sides that have signed.
func (t *trade) agreed() instruction.Sides {
	switch {
	case len(t.sides) == 2 || t.terms().Kind == instruction.DVP || t.isClaim():
		return instruction.BothSides
	case t.terms().Kind.Receives():
		return instruction.ToSide
	}
	return instruction.FromSide
}

func (t *trade) sidesOf(member uint64) (sides instruction.Sides) {
	from, to := partiesOf(t.terms())
	if from == member {
		sides |= instruction.FromSide
	}
	if to == member {
		sides |= instruction.ToSide
	}
	return sides & t.agreed()
}

// names reports whether a member is on one of the trade's sides.
func (t *trade) names(member uint64) bool {
	return t.terms().Concerns(member) && (t.terms().Lock == nil || t.terms().Lock.Agent != member)
}

// isOneMembers reports whether only one member has signed for a trade.
func (t *trade) isOneMembers() bool { return t.sidesOf(t.sides[0].Sender()) == t.agreed() }

func (t *trade) allowsParts() bool {
	return t.terms().From != t.terms().To && t.settings[0].partial && t.settings[1].partial && len(t.with) == 0
}

// least returns the fewest securities with which a trade can go on.
func (t *trade) least(partial bool) uint64 {
	whole, multiple := t.transfer().Quantity, max(t.unit.Multiple, 1)
	left, least := whole-t.progress.Total.Quantity, max((whole+99)/100, t.unit.Minimum)
	if least = (least + multiple - 1) / multiple * multiple; partial && least+t.unit.Minimum <= left {
		return least
	}
	return left
}

// price returns what the next part costs, if it has this quantity.
func (t *trade) price(quantity uint64) uint64 {
	whole, total := t.transfer(), t.progress.Total
	paid := new(big.Int).Mul(big.NewInt(int64(whole.Amount)), big.NewInt(int64(total.Quantity+quantity)))
	return paid.Div(paid, big.NewInt(int64(whole.Quantity))).Uint64() - total.Amount
}

// legs returns what is left of the securities and of the cash.
func (t *trade) legs() [2]leg {
	in := t.transfer()
	payee, payer := t.cashOfLeg()[0], t.cashOfLeg()[1]
	if in.ISIN == "" {
		payer, payee = payee, payer
	}
	return [2]leg{
		{position{in.From, in.ISIN}, position{in.To, in.ISIN}, in.Quantity - t.progress.Total.Quantity},
		{position{payer, in.Currency}, position{payee, in.Currency}, in.Amount - t.progress.Total.Amount},
	}
}

// debits returns the positions that a trade would take from.
func (t *trade) debits() (debited []position) {
	for _, leg := range t.legs() {
		if leg.quantity > 0 {
			debited = append(debited, leg.from)
		}
	}
	return debited
}

func (t *trade) lacks() position {
	if t.lacking == instruction.AwaitingCash {
		return t.legs()[1].from
	}
	return t.legs()[0].from
}

func (t *trade) isQueued() bool { return t.queued }
func (t *trade) isFresh() bool  { return t.fresh }

// hold takes a trade out of the clock's hands.
func (t *trade) hold() {
	t.park()
	t.step = instruction.OnHold
}

// byAsset sorts as numbers in base 36 do.
func byAsset(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }

func byBond(a, b *trade) int {
	return cmp.Or(byAsset(a.transfer().ISIN, b.transfer().ISIN), a.claimsFirst()-b.claimsFirst(), a.number-b.number)
}

func (t *trade) claimsFirst() int {
	if t.isClaim() {
		return 0
	}
	return 1
}

func byUrgency(a, b *trade) int {
	return cmp.Or(cmp.Compare(b.priority(), a.priority()), cmp.Compare(a.day, b.day))
}

func byPlaceInQueue(a, b *trade) int {
	return cmp.Or(byUrgency(a, b), cmp.Compare(b.need, a.need), a.number-b.number)
}

func byPrecedence(a, b *trade) int {
	return cmp.Or(byUrgency(a, b), bySize(a, b))
}

func bySize(a, b *trade) int {
	return cmp.Or(cmp.Compare(b.transfer().Amount, a.transfer().Amount), cmp.Compare(b.transfer().Quantity, a.transfer().Quantity), a.number-b.number)
}
