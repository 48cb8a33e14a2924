package naive

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file and requests.go are docs/lifecycle.md.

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
	holidays []instruction.Date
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
	l.cycles, l.revokers = l.cycles.clone(), map[uint64]bool{}
	for i, t := range l.trades {
		l.trades[i] = new(*t)
	}
	return l
}

// carryOut gives an instruction its first leaf.
func (n *Ledger) carryOut(in instruction.Instruction, now int64) {
	outcome := n.decide(in, now)
	if outcome != reported {
		n.addLeaf(in, outcome)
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
	lapse := n.file.Calendar().Start(n.file.Calendar().AddBusinessDays(t.day, days)+1) - 1
	for _, in := range t.sides {
		if !in.Scheduled() {
			lapse = min(lapse, in.Expiry)
		}
		lapse = min(lapse, cmp.Or(in.Schedule.GiveUp, math.MaxInt64))
	}
	return lapse
}

func (n *Ledger) overdue(t *trade) bool { return n.now > n.lapse(t) }

func (n *Ledger) enter(in instruction.Instruction) instruction.Outcome {
	if in.Schedule.GiveUp != 0 && max(n.now, n.onBusinessDay(in.Schedule.Due)) > in.Schedule.GiveUp {
		return instruction.Lapsed
	}
	n.entered++
	t, other := &trade{number: n.entered, sides: []instruction.Instruction{in}, due: n.onBusinessDay(in.Schedule.Due), unit: n.bonds[in.ISIN].BondTerms}, n.matchFor(in)
	if in.Schedule.Hold {
		t.progress.Held = t.sidesOf(in.Sender())
	}
	switch {
	case other != nil && in.Kind.Receives():
		t.sides = append(slices.Clone(other.sides), in)
	case other != nil:
		t.sides = append(t.sides, other.sides...)
	case in.Kind.OneSided():
		t.step = instruction.Unmatched
	}
	t.day = n.file.Calendar().DateAt(max(t.due, n.now))
	hasRoom := true
	if other != nil {
		t.progress.Held, t.inSpareRoom, t.marks = t.progress.Held|other.progress.Held, other.inSpareRoom, other.marks
		n.remove(other)
	} else {
		t.inSpareRoom = n.fitsSpareRoom(t)
		hasRoom = t.inSpareRoom || n.fits(t, false, n.limits.Open, n.limits.Unagreed)
	}
	outcome, moved := n.advance(t, hasRoom)
	if !hasRoom && !outcome.Ended() {
		return instruction.TooManyOpen
	}
	n.trades = append(n.trades, t)
	n.report(t, outcome, moved)
	return reported
}

func (n *Ledger) fitsSpareRoom(t *trade) bool {
	there := n.where(func(other *trade) bool { return other.inSpareRoom })
	if s := t.terms().Schedule; t.step == instruction.Unmatched && s.Due == 0 && s.GiveUp == 0 && !s.Wait {
		return len(there) < n.limits.SpareOpen && n.fits(t, true, n.limits.Borrowed/32, n.limits.Borrowed/32/8)
	}
	return t.due > n.now && n.file.Calendar().IsEndOfDay(t.due) && len(there) < n.limits.SpareOpen && n.fits(t, true, n.limits.Borrowed, 1<<17)
}

// fits reports whether a new trade's sender is within its limits for one room.
func (n *Ledger) fits(fresh *trade, spare bool, mostOpen, mostUnagreed int) bool {
	sender, open, unagreed := fresh.terms().Sender(), 0, 0
	for _, t := range n.where(func(t *trade) bool { return t.inSpareRoom == spare }) {
		for _, in := range t.sides {
			if in.Sender() == sender {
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
	return slices.DeleteFunc([]uint64{t.terms().From.Member, t.terms().To.Member}, func(member uint64) bool { return t.sidesOf(member) != 0 })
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
	distance := func(t *trade) uint64 { return max(t.terms().Amount, in.Amount) - min(t.terms().Amount, in.Amount) }
	for _, t := range n.trades {
		w, tolerance := t.terms(), n.file.Settlement.Tolerance(in.Currency)
		side, _ := w.Kind.OtherSide()
		allowed := tolerance.Small
		if in.Kind.Receives() && w.Amount > tolerance.Threshold || !in.Kind.Receives() && in.Amount > tolerance.Threshold {
			allowed = tolerance.Large
		}
		if t.step == instruction.Unmatched && side == in.Kind && !n.overdue(t) && t.revoked == 0 &&
			w.From == in.From && w.To == in.To && w.ISIN == in.ISIN && w.Quantity == in.Quantity && w.Currency == in.Currency &&
			w.Schedule.Traded == in.Schedule.Traded && w.Schedule.Due == in.Schedule.Due && compatible(w.Schedule.Matching, in.Schedule.Matching) &&
			(distance(t) == 0 || in.Schedule.Dated() && distance(t) <= allowed) && (best == nil || distance(t) < distance(best)) {
			best = t
		}
	}
	return best
}

func compatible(a, b instruction.Matching) bool {
	agree := func(a, b string) bool { return a == "" || b == "" || a == b }
	return agree(a.CommonRef, b.CommonRef) && agree(a.FromClient, b.FromClient) && agree(a.ToClient, b.ToClient)
}

// advance is what an instruction does to a trade that it has entered, matched, held or released.
func (n *Ledger) advance(t *trade, mayPart bool) (instruction.Outcome, instruction.Movement) {
	if t.failing = 0; t.step == instruction.Unmatched {
		return t.step, instruction.Movement{}
	}
	switch ending := n.roll(t); {
	case ending != 0:
		return ending, instruction.Movement{}
	case t.progress.Held != 0:
		t.hold()
	case t.due > n.now:
		t.step = instruction.AwaitingDate
	default:
		outcome, moved := n.try(t, mayPart && t.allowsParts())
		t.queued, t.fresh = true, true
		return t.answer(outcome), moved
	}
	return t.step, instruction.Movement{}
}

func isShortage(outcome instruction.Outcome) bool {
	return outcome == instruction.ShortOfSecurities || outcome == instruction.ShortOfCash
}

// answer turns a try's shortage into a step, if the trade waits.
func (t *trade) answer(tried instruction.Outcome) instruction.Outcome {
	if isShortage(tried) && t.waits() {
		t.step = t.lacking
		return t.step
	}
	return tried
}

// nextPart returns the transfer that a try attempts.
func (n *Ledger) nextPart(t *trade, partial bool) instruction.Instruction {
	whole, total := t.terms(), t.progress.Total
	part := *whole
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
	switch outcome = n.settle(part); outcome {
	case instruction.Settled:
		moved = instruction.Movement{Quantity: part.Quantity, Amount: part.Amount}
		total.Quantity, total.Amount = total.Quantity+part.Quantity, total.Amount+part.Amount
		if total.Quantity < t.terms().Quantity {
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
	return n.Members[t.terms().From.Member].Suspended || n.Members[t.terms().To.Member].Suspended
}

func (n *Ledger) remove(t *trade) {
	t.queued, t.fresh = false, false
	n.trades = slices.DeleteFunc(n.trades, func(other *trade) bool { return other == t })
}

func (n *Ledger) addLeavesOf(t *trade, outcome instruction.Outcome, moved instruction.Movement, netted bool) {
	progress := t.progress
	progress.Moved, progress.Netted = moved, netted
	for _, in := range t.sides {
		n.Leaves = append(n.Leaves, Leaf{string(in.AppendBody(nil)), outcome, progress})
	}
}

func (n *Ledger) report(t *trade, outcome instruction.Outcome, moved instruction.Movement) {
	n.addLeavesOf(t, outcome, moved, false)
	if outcome.Ended() {
		n.remove(t)
		n.answerRequest(t, outcome)
	}
}

func (n *Ledger) step(t *trade, outcome instruction.Outcome) {
	n.report(t, outcome, instruction.Movement{})
}

// An OpenTrade is an open instruction as the real ledger lists it.
type OpenTrade struct {
	Body     []byte
	Step     instruction.Outcome
	Progress instruction.Progress
	Lapse    int64
}

// OpenTrades returns those that concern a member, oldest first.
func (n *Ledger) OpenTrades(member uint64) (listed []OpenTrade) {
	for _, t := range n.trades {
		for _, in := range t.sides {
			if in.Sender() == member || len(t.sides) == 1 && in.Concerns(member) {
				listed = append(listed, OpenTrade{in.AppendBody(nil), cmp.Or(t.failing, t.step), t.progress, n.lapse(t)})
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
