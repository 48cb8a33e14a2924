package naive

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// This file and requests.go are docs/specification/lifecycle.md.

// reported is the outcome of an instruction whose leaf has been written already.
const reported instruction.Outcome = 0

type lifecycle struct {
	file *genesis.File
	// now is the block's time, or that of a last call.
	now int64
	// trades are in the order of their numbers. entered is the last number.
	trades  []*trade
	entered int
	// admitted and opened give the order of members and of accounts.
	admitted []uint64
	opened   []instruction.Account
	revokers map[uint64]bool
	// revokedAt is when each member last revoked a key.
	revokedAt map[uint64]int64
	holidays  []instruction.Date
	// cutOffs has those that the operators have set, by their first date. inForce is the latest that has come, if any.
	cutOffs map[instruction.Date]genesis.CutOffChange
	inForce genesis.CutOffChange
	tidings []tiding
	// lifted has the obstacles whose trades are to be woken, from some number on.
	lifted map[obstacle]int
	// claimedOn has, by bond, the last day on which a trade owed a coupon without a record time.
	claimedOn map[string]instruction.Date
	// settled has the time at which each trade that has settled had entered, or was matched or opened.
	settled map[sending]int64
	cycles
}

func newLifecycle(file *genesis.File, accounts []instruction.Account) lifecycle {
	l := lifecycle{file: file, opened: accounts, cycles: newCycles()}
	for _, m := range file.Members {
		l.admitted = append(l.admitted, m.ID)
	}
	slices.SortFunc(l.opened, func(a, b instruction.Account) int { return instruction.CompareAccountIDs(a.ID, b.ID) })
	return l
}

func (l lifecycle) clone(now int64) lifecycle {
	l.now, l.trades, l.admitted, l.opened = now, slices.Clone(l.trades), slices.Clip(l.admitted), slices.Clip(l.opened)
	l.revokedAt = copyOf(l.revokedAt)
	l.cycles, l.revokers, l.settled = l.cycles.clone(), map[uint64]bool{}, copyOf(l.settled)
	l.lifted, l.claimedOn = map[obstacle]int{}, copyOf(l.claimedOn)
	maps.DeleteFunc(l.settled, func(_ sending, since int64) bool { return l.lastRegular-since > 10_000 })
	for i, t := range l.trades {
		l.trades[i] = new(*t)
	}
	return l
}

// carryOut gives an instruction its first leaf.
func (n *Ledger) carryOut(in instruction.Instruction, wasApproved bool) {
	outcome := n.refuseForLinks(in, wasApproved)
	if outcome == 0 {
		outcome = n.decide(in, n.now)
	}
	if outcome != reported {
		n.addLeaf(in, outcome)
		n.giveNotice(in, false)
	}
	if outcome == instruction.Settled && in.Kind == instruction.Admit {
		n.admitted = append(n.admitted, in.Subject)
	}
	if outcome == instruction.Settled && in.Kind == instruction.Open && !slices.Contains(n.opened, in.To) {
		n.opened = append(n.opened, in.To)
	}
}

func (n *Ledger) where(is func(*trade) bool) []*trade {
	return slices.DeleteFunc(slices.Clone(n.trades), func(t *trade) bool { return !is(t) })
}

// sorted returns some of the trades in an order.
func (n *Ledger) sorted(order func(a, b *trade) int, is func(*trade) bool) []*trade {
	return slices.SortedFunc(slices.Values(n.where(is)), order)
}

func (n *Ledger) onBusinessDay(due int64) int64 {
	calendar := n.file.Calendar()
	for due != 0 && !calendar.IsBusinessDay(calendar.DateAt(due)) {
		due = calendar.Start(calendar.DateAt(due) + 1)
	}
	return due
}

func (n *Ledger) lapse(t *trade) int64 {
	days := 60
	if t.step == instruction.Unmatched {
		days = 20
	}
	lapse := n.file.Calendar().Start(n.file.Calendar().AddBusinessDays(t.day, days+t.spared)+1) - 1
	if t.isSweep() || t.isClaim() || t.progress.Closing || t.isLocked() {
		return instruction.MaxTime
	}
	for _, in := range t.sides {
		if !in.Scheduled() {
			lapse = min(lapse, in.Expiry)
		}
		lapse = min(lapse, giveUpOf(in))
	}
	return lapse
}

func (n *Ledger) overdue(t *trade) bool {
	copied := *t
	n.countHolidays(&copied)
	return n.now > n.lapse(&copied)
}

func giveUpOf(in instruction.Instruction) int64 {
	return min(cmp.Or(in.Schedule.GiveUp, math.MaxInt64), cmp.Or(in.Schedule.Repo.Due, math.MaxInt64)-1)
}

func (n *Ledger) enter(in instruction.Instruction) instruction.Outcome {
	if max(n.now, n.onBusinessDay(in.Schedule.Due)) > giveUpOf(in) {
		return instruction.Lapsed
	}
	n.matchFor(in) // That ends the sides in its way which are overdue or revoked.
	own, refusal := n.linksOf(in)
	if refusal != 0 {
		return refusal
	}
	if n.takesAnothersRef(in) {
		return instruction.NotPermitted
	}
	t, other := n.tradeOf(in, own)
	if n.linksContradict(t) || in.Lock != nil && len(t.with) > 0 {
		return instruction.LinksContradict
	}
	hasRoom := true
	if other != nil {
		n.remove(other)
	} else {
		t.inSpareRoom = n.fitsSpareRoom(t)
		hasRoom = n.mayBearClaims(t) && (t.inSpareRoom || n.fits(t, false, n.limits.Open, n.limits.Unagreed))
	}
	if !hasRoom && (t.hasLinks() || t.isOpening()) {
		return instruction.TooManyOpen
	}
	outcome, moved := n.advance(t, hasRoom)
	if other != nil && !outcome.Ended() && t.due > n.lapse(t) && rule.ALossHoldsBackDueTimes.HoldsIn(n.protocol) {
		outcome = instruction.Lapsed
	}
	if !hasRoom && !outcome.Ended() {
		return instruction.TooManyOpen
	}
	n.trades = append(n.trades, t)
	if n.report(t, outcome, moved); !outcome.Ended() {
		n.linkBack(t, in)
	}
	return reported
}

// tradeOf returns an instruction's trade, and the unmatched side that this takes in, if any.
func (n *Ledger) tradeOf(in instruction.Instruction, own links) (t, other *trade) {
	n.entered++
	asked := setting{in.Schedule.Priority, in.Schedule.Partial}
	t, other = &trade{number: n.entered, since: n.now, sides: []instruction.Instruction{in}, links: own, settings: [2]setting{asked, asked}}, n.matchFor(in)
	t.due, t.unit, t.cash = n.onBusinessDay(in.Schedule.Due), n.bonds[in.ISIN].BondTerms, n.cashAccountsOf(in)
	if in.Schedule.Hold {
		t.progress.Held = t.sidesOf(in.Sender())
	}
	switch {
	case other != nil && in.Kind.Receives():
		t.sides, t.settings[0] = append(slices.Clone(other.sides), in), other.settings[0]
	case other != nil:
		t.sides, t.settings[1] = append(t.sides, other.sides...), other.settings[1]
	case in.Kind.OneSided():
		t.step = instruction.Unmatched
	}
	t.day = n.file.Calendar().DateAt(max(t.due, n.now))
	if other != nil && rule.ALossHoldsBackDueTimes.HoldsIn(n.protocol) {
		t.due = max(t.due, other.due)
	}
	if other != nil {
		t.progress.Held, t.inSpareRoom, t.marks = t.progress.Held|other.progress.Held, other.inSpareRoom, other.marks
		t.releasedWithinLimits, t.heldAt, t.heldIn = other.releasedWithinLimits, other.heldAt, other.heldIn
		t.with, t.after = slices.Concat(t.with, other.with), slices.Concat(t.after, other.after)
	}
	return t, other
}

func (n *Ledger) fitsSpareRoom(t *trade) bool {
	there := n.where(func(other *trade) bool { return other.inSpareRoom })
	s, calendar := t.terms().Schedule, n.file.Calendar()
	if t.step == instruction.Unmatched && s.Due == 0 && s.GiveUp == 0 && !s.Wait && !t.hasLinks() && !t.isOpening() {
		return len(there) < n.limits.SpareOpen && n.fits(t, true, n.limits.Borrowed/32, n.limits.Borrowed/32/8)
	}
	isForANight := t.due > n.now && calendar.IsEndOfDay(t.due) || t.isOpening() && !s.Wait && calendar.IsEndOfDay(s.Repo.Due) && (t.due <= n.now || n.protocol < 3)
	return isForANight && len(there) < n.limits.SpareOpen && n.fits(t, true, n.limits.Borrowed, n.limits.Borrowed/8)
}

// fits reports whether a new trade's sender is within its limits for one room.
func (n *Ledger) fits(fresh *trade, spare bool, mostOpen, mostUnagreed int) bool {
	sender, open, unagreed := fresh.terms().Sender(), 0, 0
	for _, t := range n.where(func(t *trade) bool { return t.inSpareRoom == spare }) {
		for _, in := range t.sides {
			if in.Sender() == sender && (spare || !t.isClaim()) {
				open++
			}
		}
		if t.terms().Sender() == sender && slices.Equal(t.unasked(), fresh.unasked()) {
			unagreed++
		}
	}
	return open < mostOpen && (len(fresh.unasked()) == 0 || unagreed < mostUnagreed)
}

// unasked returns the member that a trade names and that has not signed for it, if any.
func (t *trade) unasked() []uint64 {
	from, to := partiesOf(t.terms())
	return slices.DeleteFunc([]uint64{from, to}, func(member uint64) bool { return t.sidesOf(member) != 0 })
}

func (n *Ledger) openInstructions() (open []instruction.Instruction) {
	for _, t := range n.trades {
		open = append(open, t.sides...)
		if t.request != nil {
			open = append(open, *t.request)
		}
	}
	for _, p := range n.payouts {
		open = append(open, p.Instruction)
	}
	return open
}

func (n *Ledger) matchFor(in instruction.Instruction) (best *trade) {
	distance := func(t *trade) uint64 {
		return max(t.transfer().Amount, in.Amount) - min(t.transfer().Amount, in.Amount)
	}
	for _, t := range n.trades {
		w, tolerance := t.terms(), n.file.Settlement.Tolerance(in.Currency)
		side, _ := w.Kind.OtherSide()
		allowed := tolerance.Small
		if in.Kind.Receives() && w.Amount > tolerance.Threshold || !in.Kind.Receives() && in.Amount > tolerance.Threshold {
			allowed = tolerance.Large
		}
		if t.step == instruction.Unmatched && side == in.Kind && (n.protocol >= 3 || !n.overdue(t) && t.revoked == 0) &&
			w.From == in.From && w.To == in.To && w.ISIN == in.ISIN && w.Quantity == in.Quantity && w.Currency == in.Currency &&
			w.Schedule.Traded == in.Schedule.Traded && w.Schedule.Due == in.Schedule.Due && w.Schedule.Repo == in.Schedule.Repo && haveSameLock(w, &in) && compatible(w.Schedule.Matching, in.Schedule.Matching) &&
			(distance(t) == 0 || in.Schedule.Dated() && distance(t) <= allowed) && (best == nil || distance(t) < distance(best)) {
			best = t
		}
	}
	if best != nil && n.catchUp(best) {
		return n.matchFor(in)
	}
	return best
}

func compatible(a, b instruction.Matching) bool {
	agree := func(a, b string) bool { return a == "" || b == "" || a == b }
	return agree(a.CommonRef, b.CommonRef) && agree(a.FromClient, b.FromClient) && agree(a.ToClient, b.ToClient)
}

// advance is what an instruction does to a trade that it has entered, matched, held or released.
func (n *Ledger) advance(t *trade, mayPart bool) (instruction.Outcome, instruction.Movement) {
	if t.failing, t.obstacles, t.groupsPriority = 0, nil, 0; t.step == instruction.Unmatched {
		return t.step, instruction.Movement{}
	}
	if t.isSweep() {
		t.step = map[bool]instruction.Outcome{false: instruction.Standing, true: instruction.OnHold}[t.progress.Held != 0]
		return t.step, instruction.Movement{}
	}
	switch ending := n.roll(t); {
	case ending != 0:
		return ending, instruction.Movement{}
	case t.progress.Held != 0:
		t.hold()
	case t.due > n.now:
		t.step, t.queued, t.fresh, t.wakes = instruction.AwaitingDate, false, false, 0
	case t.hasLinks():
		t.park()
		t.wakes = n.now
	default:
		outcome, moved := n.try(t, mayPart && t.allowsParts())
		t.queued, t.fresh, t.wakes = true, true, 0
		return n.answer(t, outcome), moved
	}
	return t.step, instruction.Movement{}
}

func isShortage(outcome instruction.Outcome) bool {
	return outcome == instruction.ShortOfSecurities || outcome == instruction.ShortOfCash
}

// answer turns a try's shortage into a step, if the trade waits, and likewise any refusal of a debt.
func (n *Ledger) answer(t *trade, tried instruction.Outcome) instruction.Outcome {
	if n.waitsForObstacles(t) && tried.Refused() && !isShortage(tried) {
		n.obstruct(t, tried, instruction.Failing)
		return t.step
	}
	if isShortage(tried) && t.waits() {
		t.step = t.lacking
		return t.step
	}
	return tried
}

// nextPart returns the transfer that a try attempts.
func (n *Ledger) nextPart(t *trade, partial bool) instruction.Instruction {
	whole, total := t.transfer(), t.progress.Total
	part := whole
	part.Quantity, part.Amount = whole.Quantity-total.Quantity, whole.Amount-total.Amount
	if held := n.positions[position{whole.From, whole.ISIN}]; held >= t.least(partial) && held < part.Quantity {
		most := min(held, part.Quantity-t.unit.Minimum)
		part.Quantity = most - most%max(t.unit.Multiple, 1)
		part.Amount = t.price(part.Quantity)
	}
	return part
}

// try moves what it can, and notes what the trade then lacks.
func (n *Ledger) try(t *trade, partial bool) (outcome instruction.Outcome, moved instruction.Movement) {
	if t.failing = 0; n.suspended(t) {
		return instruction.MemberSuspended, moved
	}
	total, part := &t.progress.Total, n.nextPart(t, partial)
	// Any other refusal is passed on.
	//exhaustive:ignore
	switch outcome = n.settle(part, t.cashOfLeg()); outcome {
	case instruction.Settled:
		moved = instruction.Movement{Quantity: part.Quantity, Amount: part.Amount}
		total.Quantity, total.Amount = total.Quantity+part.Quantity, total.Amount+part.Amount
		if total.Quantity < t.transfer().Quantity {
			outcome, t.step = instruction.PartlySettled, instruction.AwaitingSecurities
			t.lacking, t.need = t.step, t.least(partial)
		}
	case instruction.ShortOfSecurities:
		t.lacking, t.need = instruction.AwaitingSecurities, t.least(partial)
	case instruction.ShortOfCash:
		t.lacking, t.need = instruction.AwaitingCash, part.Amount
	}
	return outcome, moved
}

func (n *Ledger) suspended(t *trade) bool {
	from, to := partiesOf(t.terms())
	return n.Members[from].Suspended || n.Members[to].Suspended && t.terms().Kind != instruction.EndPledge
}

func (n *Ledger) remove(t *trade) {
	t.queued, t.fresh = false, false
	n.trades = slices.DeleteFunc(n.trades, func(other *trade) bool { return other == t })
}

// addLeavesOf also removes a trade that has ended, and has the closing leg take the place of a repo's opening leg.
func (n *Ledger) addLeavesOf(t *trade, outcome instruction.Outcome, moved instruction.Movement, netted bool) {
	if outcome == instruction.Settled && t.isLocking() {
		n.beginLock(t, netted)
		return
	}
	progress, opens := t.progress, outcome == instruction.Settled && t.isOpening()
	progress.Moved, progress.Netted = moved, netted
	t.cash.nameIn(&progress, t.terms())
	for _, in := range t.sides {
		n.Leaves = append(n.Leaves, Leaf{string(in.AppendBody(nil)), map[bool]instruction.Outcome{false: outcome, true: instruction.RepoOpened}[opens], progress})
		if outcome == instruction.Settled && !opens {
			n.settled[sending{nameOf(in), userOf(in)}] = map[bool]int64{false: n.now, true: t.since}[n.protocol < 3]
		}
		if outcome.Ended() {
			n.giveNotice(in, outcome == instruction.Settled)
		}
	}
	if opens {
		n.beginClosing(t)
	} else if outcome.Ended() {
		n.remove(t)
	}
}

func (n *Ledger) report(t *trade, outcome instruction.Outcome, moved instruction.Movement) {
	if n.addLeavesOf(t, outcome, moved, false); outcome.Ended() {
		n.answerRequest(t, outcome)
	}
}

func (n *Ledger) step(t *trade, outcome instruction.Outcome) {
	n.report(t, outcome, instruction.Movement{})
}

// An OpenTrade is an open instruction as the real ledger lists it.
type OpenTrade struct {
	Body        []byte
	Step        instruction.Outcome
	Progress    instruction.Progress
	Lapse       int64
	SellersBody []byte
}

// OpenTrades returns those that concern a member, oldest first.
func (n *Ledger) OpenTrades(member uint64) (listed []OpenTrade) {
	for _, t := range n.trades {
		for _, in := range t.sides {
			if in.Sender() == member || len(t.sides) == 1 && t.names(member) {
				var seller []byte
				if in.Kind == instruction.Receive && !t.progress.Closing && t.sides[0].Amount != in.Amount {
					seller = t.sides[0].AppendBody(nil)
				}
				listed = append(listed, OpenTrade{in.AppendBody(nil), cmp.Or(t.failing, t.step), t.progress, n.lapse(t), seller})
			}
		}
	}
	for _, p := range n.payouts {
		if p.Sender() == member {
			listed = append(listed, OpenTrade{Body: p.AppendBody(nil), Step: p.step, Lapse: p.lapse})
		}
	}
	for _, w := range n.Waiting {
		if w.Sender() == member || w.IsSignedBy(member) && !w.Kind.IsPayout() {
			listed = append(listed, OpenTrade{Body: w.AppendBody(nil), Step: instruction.AwaitingApproval, Lapse: w.Expiry})
		}
	}
	return listed
}
