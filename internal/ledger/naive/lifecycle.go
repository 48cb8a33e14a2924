package naive

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file and the next are docs/lifecycle.md, for ledgers so small that no block runs out of its allowances.

// reported is the outcome of an instruction whose leaf has been written already.
const reported instruction.Outcome = 0

type lifecycle struct {
	file *genesis.File
	now  int64
	// trades are oldest first.
	trades []*trade
	// Members take turns in the order of their admission, and accounts in that of their opening.
	admitted          []uint64
	opened            []instruction.Account
	credited          map[position]bool
	revokers          map[uint64]bool
	changedSinceSweep bool
	lastCycle         int64
}

type trade struct {
	// sides has the deliverer's first.
	sides    []instruction.Instruction
	request  *instruction.Instruction
	step     instruction.Outcome
	progress instruction.Progress
	day      instruction.Date
	need     uint64
	revoked  instruction.Sides
	// wasPutOff and wasCovered say whether a cycle has left it due, and whether it could have settled alone at any such time.
	wasPutOff, wasCovered bool
}

func newLifecycle(file *genesis.File, accounts []instruction.Account) lifecycle {
	l := lifecycle{file: file, opened: accounts, credited: map[position]bool{}}
	for _, m := range file.Members {
		l.admitted = append(l.admitted, m.ID)
	}
	slices.SortFunc(l.opened, func(a, b instruction.Account) int { return instruction.CompareAccountIDs(a.ID, b.ID) })
	return l
}

func (l lifecycle) clone(now int64) lifecycle {
	l.now, l.trades, l.admitted, l.opened = now, slices.Clone(l.trades), slices.Clip(l.admitted), slices.Clip(l.opened)
	l.credited, l.revokers = maps.Clone(l.credited), map[uint64]bool{}
	for i, t := range l.trades {
		l.trades[i] = new(*t)
	}
	return l
}

// carryOut gives an instruction its first leaf.
func (n *Ledger) carryOut(in instruction.Instruction, now int64) {
	var outcome instruction.Outcome
	n.noting(func() { outcome = n.decide(in, now) })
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

func (t *trade) terms() instruction.Instruction { return t.sides[0] }

func (t *trade) all(is func(instruction.Schedule) bool) bool {
	return is(t.sides[0].Schedule) && is(t.sides[len(t.sides)-1].Schedule)
}

func (t *trade) waits() bool { return t.all(func(s instruction.Schedule) bool { return s.Wait }) }

func (t *trade) priority() instruction.Priority {
	return max(t.sides[0].Schedule.Priority, t.sides[len(t.sides)-1].Schedule.Priority)
}

// agreed returns the sides that have signed.
func (t *trade) agreed() instruction.Sides {
	switch {
	case len(t.sides) == 2 || t.terms().Kind == instruction.DVP:
		return instruction.BothSides
	case t.terms().Kind.Receives():
		return instruction.ToSide
	}
	return instruction.FromSide
}

func (t *trade) sidesOf(member uint64) (sides instruction.Sides) {
	if t.terms().From.Member == member {
		sides |= instruction.FromSide
	}
	if t.terms().To.Member == member {
		sides |= instruction.ToSide
	}
	return sides & t.agreed()
}

// isOneMembers reports whether only one member has signed for a trade.
func (t *trade) isOneMembers() bool { return t.sidesOf(t.sides[0].Sender()) == t.agreed() }

func (n *Ledger) due(t *trade) int64 { return n.onBusinessDay(t.terms().Schedule.Due) }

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

func (n *Ledger) overdue(t *trade) bool {
	return n.now > n.lapse(t) && (t.step != instruction.AwaitingDate || t.wasPutOff && !t.wasCovered)
}

func (n *Ledger) enter(in instruction.Instruction) instruction.Outcome {
	if in.Schedule.GiveUp != 0 && n.onBusinessDay(in.Schedule.Due) > in.Schedule.GiveUp {
		return instruction.Lapsed
	}
	t, other := &trade{sides: []instruction.Instruction{in}}, n.matchFor(in)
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
	if other != nil {
		t.progress.Held |= other.progress.Held
		n.remove(other)
	}
	t.day = n.file.Calendar().DateAt(max(n.due(t), n.now))
	quota := n.limits.Open
	if len(n.trades) < n.limits.SpareOpen {
		quota = max(quota, 131_072)
	}
	full := other == nil && (n.openOf(in.Sender()) >= quota || n.buries(t))
	outcome, moved := n.advance(t, !full)
	if full && !outcome.Ended() {
		return instruction.TooManyOpen
	}
	n.trades = append(n.trades, t)
	n.report(t, outcome, moved, false)
	return reported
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

// buries reports whether a new trade names a member that has not signed for it, and its sender has all such trades that it
// may have with that member.
func (n *Ledger) buries(fresh *trade) bool {
	unasked := func(t *trade) (sender uint64, others []uint64) {
		in := t.terms()
		return in.Sender(), slices.DeleteFunc([]uint64{in.From.Member, in.To.Member}, func(member uint64) bool { return t.sidesOf(member) != 0 })
	}
	sender, others := unasked(fresh)
	return len(others) > 0 && n.limits.Unagreed <= len(n.where(func(t *trade) bool {
		by, of := unasked(t)
		return by == sender && slices.Equal(of, others)
	}))
}

func (n *Ledger) openOf(member uint64) (count int) {
	for _, t := range n.trades {
		for _, in := range t.sides {
			if in.Sender() == member {
				count++
			}
		}
	}
	return count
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

func (n *Ledger) advance(t *trade, mayPart bool) (instruction.Outcome, instruction.Movement) {
	switch {
	case t.step == instruction.Unmatched:
	case t.progress.Held != 0:
		t.step = instruction.OnHold
	case n.due(t) > n.now:
		t.step = instruction.AwaitingDate
	default:
		return n.try(t, mayPart && t.allowsParts())
	}
	return t.step, instruction.Movement{}
}

func (t *trade) allowsParts() bool {
	return t.terms().From != t.terms().To && t.all(func(s instruction.Schedule) bool { return s.Partial })
}

// least returns the fewest securities with which a trade can go on.
func (t *trade) least(partial bool) uint64 {
	whole := t.terms().Quantity
	if partial {
		return min(whole-t.progress.Total.Quantity, (whole+99)/100)
	}
	return whole
}

// price returns what the next part costs, if it has this quantity.
func (t *trade) price(quantity uint64) uint64 {
	whole, total := t.terms(), t.progress.Total
	paid := new(big.Int).Mul(big.NewInt(int64(whole.Amount)), big.NewInt(int64(total.Quantity+quantity)))
	return paid.Div(paid, big.NewInt(int64(whole.Quantity))).Uint64() - total.Amount
}

// nextPart returns the transfer that a try attempts.
func (n *Ledger) nextPart(t *trade, partial bool) instruction.Instruction {
	whole, total := t.terms(), t.progress.Total
	part := whole
	part.Quantity, part.Amount = whole.Quantity-total.Quantity, whole.Amount-total.Amount
	if held := n.positions[position{whole.From, whole.ISIN}]; held >= t.least(partial) && held < part.Quantity {
		part.Quantity, part.Amount = held, t.price(held)
	}
	return part
}

func (n *Ledger) try(t *trade, partial bool) (instruction.Outcome, instruction.Movement) {
	whole, total, part := t.terms(), &t.progress.Total, n.nextPart(t, partial)
	outcome := instruction.MemberSuspended
	if !n.suspended(t) {
		n.noting(func() { outcome = n.settle(part) })
	}
	var moved instruction.Movement
	switch waits := t.waits(); {
	case outcome == instruction.Settled:
		moved = instruction.Movement{Quantity: part.Quantity, Amount: part.Amount}
		total.Quantity, total.Amount = total.Quantity+part.Quantity, total.Amount+part.Amount
		if total.Quantity < whole.Quantity {
			outcome, t.step, t.need = instruction.PartlySettled, instruction.AwaitingSecurities, t.least(partial)
		}
	case outcome == instruction.ShortOfSecurities && waits:
		outcome, t.step, t.need = instruction.AwaitingSecurities, instruction.AwaitingSecurities, t.least(partial)
	case outcome == instruction.ShortOfCash && waits:
		outcome, t.step, t.need = instruction.AwaitingCash, instruction.AwaitingCash, part.Amount
	}
	return outcome, moved
}

func (n *Ledger) suspended(t *trade) bool {
	return n.Members[t.terms().From.Member].Suspended || n.Members[t.terms().To.Member].Suspended
}

func (n *Ledger) remove(t *trade) {
	n.trades = slices.DeleteFunc(n.trades, func(other *trade) bool { return other == t })
}

func (n *Ledger) report(t *trade, outcome instruction.Outcome, moved instruction.Movement, netted bool) {
	progress := t.progress
	progress.Moved, progress.Netted = moved, netted
	for _, in := range t.sides {
		n.Leaves = append(n.Leaves, Leaf{string(in.AppendBody(nil)), outcome, progress})
	}
	if !outcome.Ended() {
		n.changedSinceSweep = n.changedSinceSweep || t.isShort()
		return
	}
	n.remove(t)
	if !netted {
		n.answerRequest(t, outcome)
	}
}

func (n *Ledger) answerRequest(t *trade, ending instruction.Outcome) {
	answer := instruction.NothingToCancel
	if ending == instruction.Cancelled {
		answer = instruction.Settled
	}
	if t.request != nil {
		n.addLeaf(*t.request, answer)
	}
}

func (n *Ledger) step(t *trade, outcome instruction.Outcome) {
	n.report(t, outcome, instruction.Movement{}, false)
}

// request is CANCEL, HOLD and RELEASE.
func (n *Ledger) request(in instruction.Instruction) instruction.Outcome {
	sender, ref := in.TargetName()
	isTarget := func(side instruction.Instruction) bool { return side.Sender() == sender && side.Ref == ref }
	i := slices.IndexFunc(n.trades, func(t *trade) bool { return slices.ContainsFunc(t.sides, isTarget) && t.sidesOf(in.By) != 0 })
	switch {
	case in.Kind == instruction.Cancel && sender == in.By && n.endPayouts(instruction.Cancelled, func(p *payout) bool { return isTarget(p.Instruction) }):
		return instruction.Settled
	case i < 0 && in.Kind == instruction.Cancel:
		return instruction.NothingToCancel
	case i < 0:
		return instruction.NotOpen
	case n.catchUp(n.trades[i]):
		return n.request(in)
	case in.Kind == instruction.Cancel:
		return n.cancel(n.trades[i], in)
	}
	t := n.trades[i]
	sides := t.sidesOf(in.By)
	if len(t.sides) == 2 && sides == instruction.BothSides {
		sides = []instruction.Sides{instruction.FromSide, instruction.ToSide}[slices.IndexFunc(t.sides, isTarget)]
	}
	held := t.progress.Held &^ sides
	if in.Kind == instruction.Hold {
		held |= sides
	}
	if held != t.progress.Held {
		t.progress.Held = held
		outcome, moved := n.advance(t, true)
		n.report(t, outcome, moved, false)
	}
	return instruction.Settled
}

func (n *Ledger) cancel(t *trade, in instruction.Instruction) instruction.Outcome {
	switch {
	case t.progress.Cancelling|t.sidesOf(in.By) == t.agreed():
		n.step(t, instruction.Cancelled)
		return instruction.Settled
	case t.request != nil:
		return instruction.AlreadyRequested
	}
	t.request, t.progress.Cancelling = &in, t.sidesOf(in.By)
	n.addLeaf(in, instruction.CancellationRequested)
	n.step(t, instruction.CancellationRequested)
	return reported
}

func (n *Ledger) disownAllOf(member uint64) {
	n.endPayouts(instruction.Cancelled, func(p *payout) bool { return p.IsSignedBy(member) })
	n.revokers[member] = true
	for _, t := range n.trades {
		t.revoked |= t.sidesOf(member)
	}
}

func (n *Ledger) catchUp(t *trade) bool {
	switch {
	case n.overdue(t):
		n.step(t, instruction.Lapsed)
	case t.revoked != 0 && t.isOneMembers():
		n.step(t, instruction.Cancelled)
	case t.revoked != 0:
		if t.revoked&t.progress.Cancelling != 0 {
			n.addLeaf(*t.request, instruction.Cancelled)
			t.request, t.progress.Cancelling = nil, 0
		}
		t.progress.Held, t.revoked, t.step = t.progress.Held|t.revoked, 0, instruction.OnHold
		n.step(t, instruction.OnHold)
	default:
		return false
	}
	return true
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
				listed = append(listed, OpenTrade{in.AppendBody(nil), t.step, t.progress, n.lapse(t)})
			}
		}
	}
	for _, p := range n.payouts {
		if p.Sender() == member {
			listed = append(listed, OpenTrade{Body: p.AppendBody(nil), Step: p.step, Lapse: p.lapse})
		}
	}
	return listed
}
