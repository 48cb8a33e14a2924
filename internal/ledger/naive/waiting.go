package naive

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
)

func (t *trade) isShort() bool {
	return t.step == instruction.AwaitingSecurities || t.step == instruction.AwaitingCash
}

type leg struct {
	from, to position
	quantity uint64
}

// legs returns what is left of the securities and of the cash.
func (t *trade) legs() [2]leg {
	in := t.terms()
	payer, payee := in.To, in.From
	if in.ISIN == "" {
		payer, payee = payee, payer
	}
	return [2]leg{
		{position{in.From, in.ISIN}, position{in.To, in.ISIN}, in.Quantity - t.progress.Total.Quantity},
		{position{payer, in.Currency}, position{payee, in.Currency}, in.Amount - t.progress.Total.Amount},
	}
}

func (t *trade) lacks() position {
	if t.step == instruction.AwaitingCash {
		return t.legs()[1].from
	}
	return t.legs()[0].from
}

func (n *Ledger) where(is func(*trade) bool) []*trade {
	return slices.DeleteFunc(slices.Clone(n.trades), func(t *trade) bool { return !is(t) })
}

// noting notes whether a change moves any position, and which it credits of those that trades lacked before it.
func (n *Ledger) noting(change func()) {
	var lacked []position
	for _, t := range n.where((*trade).isShort) {
		lacked = append(lacked, t.lacks())
	}
	if len(lacked) == 0 {
		change()
		return
	}
	before := maps.Clone(n.positions)
	change()
	for at, quantity := range n.positions {
		n.changedSinceSweep = n.changedSinceSweep || quantity != before[at]
		if quantity > before[at] && slices.Contains(lacked, at) {
			n.credited[at] = true
		}
	}
}

// inTurn merges the members' queues: the first of each, then the second of each, and so on.
func (n *Ledger) inTurn(queueOf func(member uint64) []*trade) (merged []*trade) {
	var queues [][]*trade
	for _, member := range n.admitted {
		queues = append(queues, queueOf(member))
	}
	for round := range n.trades {
		for _, queue := range queues {
			if round < len(queue) {
				merged = append(merged, queue[round])
			}
		}
	}
	return merged
}

func (n *Ledger) attendToTrades(emptyBlock bool) {
	n.passOnRevocations()
	if emptyBlock && len(n.trades) > 0 && n.now-n.lastCycle >= 1000 {
		n.lastCycle = n.now
		n.cycle()
	}
	n.retry()
}

// passOnRevocations has each revoking member go through its trades, of which the others may end some.
func (n *Ledger) passOnRevocations() {
	queues := map[uint64][]*trade{}
	for member := range n.revokers {
		queues[member] = n.where(func(t *trade) bool { return t.sides[0].Concerns(member) })
	}
	for range len(n.trades) {
		for _, member := range n.admitted {
			queue := slices.DeleteFunc(queues[member], func(t *trade) bool { return !slices.Contains(n.trades, t) })
			if len(queue) > 0 {
				n.catchUp(queue[0])
				queue = queue[1:]
			}
			queues[member] = queue
		}
	}
}

func (n *Ledger) timetableTime(t *trade) int64 {
	if t.step == instruction.AwaitingDate {
		return n.due(t)
	}
	return n.lapse(t) + 1
}

// priorityAsDue puts a trade that is about to lapse with the rest, whatever its priority.
func (t *trade) priorityAsDue() instruction.Priority {
	if t.step == instruction.AwaitingDate {
		return t.priority()
	}
	return instruction.Normal
}

func (n *Ledger) byPrecedence(a, b *trade) int {
	return cmp.Or(cmp.Compare(b.priority(), a.priority()), cmp.Compare(a.day, b.day), cmp.Compare(b.terms().Amount, a.terms().Amount),
		cmp.Compare(b.terms().Quantity, a.terms().Quantity), slices.Index(n.trades, a)-slices.Index(n.trades, b))
}

func (n *Ledger) cycle() {
	due := slices.DeleteFunc(n.inTurn(func(member uint64) []*trade {
		timetable := n.where(func(t *trade) bool { return t.sides[0].Sender() == member && n.timetableTime(t) <= n.now })
		slices.SortStableFunc(timetable, func(a, b *trade) int {
			return cmp.Or(cmp.Compare(b.priorityAsDue(), a.priorityAsDue()), cmp.Compare(n.timetableTime(a), n.timetableTime(b)))
		})
		return timetable
	}), n.catchUp)
	slices.SortFunc(due, n.byPrecedence)
	for ; len(due) > 0 && due[0].priority() != instruction.Normal; due = due[1:] {
		n.tryDue(due[0])
	}
	n.retry()
	var taken, putOff []*trade
	if len(due) > 0 || n.changedSinceSweep {
		for _, t := range slices.SortedFunc(slices.Values(n.trades), n.byPrecedence) {
			n.reprice(t)
		}
		taken, putOff = n.pick(append(n.where((*trade).isShort), due...))
		n.net(taken)
	}
	for _, t := range due {
		switch legs := t.legs(); {
		case !slices.Contains(n.trades, t):
		case t.waits() || !slices.Contains(putOff, t) || n.now > n.lapse(t):
			n.tryDue(t)
		default:
			t.wasPutOff = true
			t.wasCovered = t.wasCovered || legs[0].quantity <= n.positions[legs[0].from] && legs[1].quantity <= n.positions[legs[1].from]
		}
	}
}

// reprice has a trade that waits for the price of a part wait for less, if a try would now cost less. If the seller
// has too little for any part, it waits for securities.
func (n *Ledger) reprice(t *trade) {
	if t.step != instruction.AwaitingCash || !t.allowsParts() {
		return
	}
	if n.positions[t.legs()[0].from] < t.least(true) {
		t.step, t.need = instruction.AwaitingSecurities, t.least(true)
		n.report(t, t.step, instruction.Movement{}, false)
	} else if part := n.nextPart(t, true); part.Amount < t.need {
		t.need, n.credited[t.lacks()] = max(part.Amount, 1), true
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

// firstCovered returns the first short trade for which a position holds enough, or nil.
func (n *Ledger) firstCovered(at position) *trade {
	covered := n.where(func(t *trade) bool { return n.isCovered(t) && t.lacks() == at })
	if len(covered) == 0 {
		return nil
	}
	return slices.MinFunc(covered, func(a, b *trade) int {
		return cmp.Or(cmp.Compare(b.priority(), a.priority()), cmp.Compare(a.day, b.day), cmp.Compare(b.need, a.need))
	})
}

// givesWayTo returns the trade that is tried instead of this one, or nil.
func (n *Ledger) givesWayTo(t *trade) *trade {
	for _, at := range t.debits() {
		if first := n.firstCovered(at); first != nil && first.priority() > t.priority() {
			return first
		}
	}
	return nil
}

func (n *Ledger) tryShort(t *trade) {
	if other := n.givesWayTo(t); other != nil {
		n.tryShort(other)
	} else if !n.catchUp(t) {
		n.proceed(t)
	}
}

func (n *Ledger) tryDue(t *trade) {
	n.tryOutOfTurn(t.priority())
	for n.givesWayTo(t) != nil {
		n.tryShort(n.givesWayTo(t))
		n.tryOutOfTurn(t.priority())
	}
	n.proceed(t)
}

// tryOutOfTurn tries the covered trades above a priority, until there are none.
func (n *Ledger) tryOutOfTurn(above instruction.Priority) {
	admission := func(t *trade) int { return slices.Index(n.admitted, t.lacks().account.Member) }
	for {
		covered := n.where(func(t *trade) bool { return n.isCovered(t) && t.priority() > above })
		if len(covered) == 0 {
			return
		}
		first := slices.MinFunc(covered, func(a, b *trade) int {
			return cmp.Or(cmp.Compare(b.priority(), a.priority()), admission(a)-admission(b), n.byPosition(a.lacks(), b.lacks()))
		})
		n.tryShort(n.firstCovered(first.lacks()))
	}
}

func (n *Ledger) proceed(t *trade) {
	before := t.step
	if outcome, moved := n.advance(t, true); outcome != before {
		n.report(t, outcome, moved, false)
	}
}

func (n *Ledger) byPosition(a, b position) int {
	return cmp.Or(slices.Index(n.opened, a.account)-slices.Index(n.opened, b.account), len(a.asset)-len(b.asset), cmp.Compare(a.asset, b.asset))
}

func (n *Ledger) isCovered(t *trade) bool { return t.isShort() && t.need <= n.positions[t.lacks()] }

func (n *Ledger) retry() {
	for turn := 0; len(n.credited) > 0; turn++ {
		n.tryOutOfTurn(instruction.Normal)
		own := slices.DeleteFunc(slices.Collect(maps.Keys(n.credited)), func(at position) bool { return at.account.Member != n.admitted[turn%len(n.admitted)] })
		if len(own) == 0 {
			continue
		}
		at := slices.MinFunc(own, n.byPosition)
		if first := n.firstCovered(at); first != nil {
			n.tryShort(first)
		} else {
			delete(n.credited, at)
		}
	}
	if slices.ContainsFunc(n.trades, n.isCovered) {
		panic("naive: a trade waits for a position that covers it")
	}
}

// pick shares package netting with the real ledger. We take nothing on trust but the choice of trades.
func (n *Ledger) pick(candidates []*trade) (taken, putOff []*trade) {
	slices.SortFunc(candidates, n.byPrecedence)
	considered := len(candidates)
	candidates, trades, positions := n.nettingProblem(candidates)
	var offered []netting.Candidate
	var about []*trade // A claim is about no one trade.
	for _, priority := range []instruction.Priority{instruction.Top, instruction.High, instruction.Normal} {
		for i, t := range candidates {
			if t.priority() == priority {
				offered, about = append(offered, n.offer(t, trades[i])), append(about, t)
			}
		}
		for _, claim := range append(n.claimsForParts(candidates, trades, priority), n.claims(candidates, positions, priority)...) {
			offered, about = append(offered, claim), append(about, nil)
		}
	}
	var balances []int64
	for _, at := range positions {
		balances = append(balances, int64(n.positions[at]))
	}
	choice := netting.Choose(offered, balances, netting.EffortFor(len(trades), true))
	takes, putsOff := choice.Taken, choice.PutOff
	for i, t := range about {
		if takes[i] {
			taken = append(taken, t)
		} else if putsOff[i] {
			putOff = append(putOff, t)
		}
	}
	n.changedSinceSweep = len(putOff) > 0 || len(candidates) < considered
	return taken, putOff
}

func (n *Ledger) offer(t *trade, legs netting.Trade) netting.Candidate {
	offered, payer := netting.Candidate{Trade: legs}, t.sides[0].Sender()
	if t.isShort() {
		payer = t.lacks().account.Member
	}
	if t.priority() != instruction.Normal {
		offered.Standing = netting.Urgent
	}
	offered.Member = uint32(slices.Index(n.admitted, payer))
	return offered
}

// claimsForParts returns the claims of one priority that are on two positions at once.
func (n *Ledger) claimsForParts(candidates []*trade, trades []netting.Trade, priority instruction.Priority) (claims []netting.Candidate) {
	for i, t := range candidates {
		if priority == instruction.Normal || t.priority() != priority || !t.isShort() || !t.allowsParts() || len(t.debits()) < 2 {
			continue
		}
		claim := n.offer(t, trades[i])
		claim.Whole = netting.Size{Securities: int64(t.legs()[0].quantity), Cash: int64(t.legs()[1].quantity)}
		claim.Standing, claim.Securities.Quantity, claim.Cash.Quantity = netting.Claim, int64(t.least(true)), int64(t.need)
		if t.step == instruction.AwaitingSecurities {
			claim.Cash.Quantity = int64(max(t.price(t.least(true)), 1))
		}
		claims = append(claims, claim)
	}
	return claims
}

// claims returns the claims of one priority on the positions that the candidates debit.
func (n *Ledger) claims(candidates []*trade, positions []position, priority instruction.Priority) (claims []netting.Candidate) {
	var debited []position
	for _, t := range candidates {
		debited = append(debited, t.debits()...)
	}
	for i, at := range debited {
		claimants := n.where(func(t *trade) bool {
			return t.isShort() && t.priority() == priority && t.lacks() == at && (t.allowsParts() || !slices.Contains(candidates, t))
		})
		if priority == instruction.Normal || len(claimants) == 0 || slices.Index(debited, at) < i {
			continue
		}
		least := slices.MinFunc(claimants, func(a, b *trade) int { return cmp.Compare(a.need, b.need) })
		debit := netting.Leg{From: int32(slices.Index(positions, at)), Quantity: int64(least.need)}
		claims = append(claims, netting.Candidate{Trade: netting.Trade{Cash: debit}, Standing: netting.Claim, Member: uint32(slices.Index(n.admitted, at.account.Member))})
	}
	return claims
}

func (n *Ledger) net(taken []*trade) {
	var overdrawn bool
	n.noting(func() {
		for _, t := range taken {
			for _, leg := range t.legs() {
				n.positions[leg.from] -= leg.quantity
				n.positions[leg.to] += leg.quantity
				overdrawn = overdrawn || int64(n.positions[leg.from]) < 0
			}
		}
	})
	if slices.ContainsFunc(slices.Collect(maps.Values(n.positions)), func(quantity uint64) bool { return int64(quantity) < 0 }) {
		panic("naive: netting leaves a position negative")
	}
	for _, t := range taken {
		moved := instruction.Movement{Quantity: t.legs()[0].quantity, Amount: t.legs()[1].quantity}
		t.progress.Total = instruction.Movement{Quantity: t.terms().Quantity, Amount: t.terms().Amount}
		request := t.request
		t.request = nil
		n.report(t, instruction.Settled, moved, overdrawn)
		t.request = request
	}
	for _, t := range taken {
		n.answerRequest(t, instruction.Settled)
	}
}

func (n *Ledger) nettingProblem(candidates []*trade) (admitted []*trade, trades []netting.Trade, positions []position) {
	var started []position
	number := func(at position) int32 {
		if !slices.Contains(positions, at) {
			positions = append(positions, at)
		}
		return int32(slices.Index(positions, at))
	}
	for _, t := range candidates {
		var legs [2]netting.Leg
		fits := n.mayNet(t)
		for i, leg := range t.legs() {
			if fits && leg.quantity > 0 {
				legs[i] = netting.Leg{From: number(leg.from), To: number(leg.to), Quantity: int64(leg.quantity)}
				fits = n.refuseDust(t.terms()) == 0 && (n.positions[leg.to] > 0 || n.reserve(&started, leg.to, isUnsolicited(t.terms())))
			}
		}
		if fits {
			admitted, trades = append(admitted, t), append(trades, netting.Trade{Securities: legs[0], Cash: legs[1]})
		}
	}
	return admitted, trades, positions
}

func (n *Ledger) mayNet(t *trade) bool {
	for _, leg := range t.legs() {
		if _, exists := n.owners[leg.from.asset]; leg.quantity > 1<<47 || leg.quantity > 0 && !exists {
			return false
		}
	}
	return t.terms().From != t.terms().To && !n.suspended(t) && !n.overdue(t) && t.revoked == 0 && !n.isFrozen(t.terms().ISIN)
}

// reserve keeps room for a position that netting may start.
func (n *Ledger) reserve(started *[]position, at position, unsolicited bool) bool {
	member := at.account.Member
	others := slices.DeleteFunc(slices.Clone(*started), func(other position) bool { return other.account.Member != member || other == at })
	count := len(n.Holdings(member)) + len(others)
	switch {
	case unsolicited && count >= n.limits.Unsolicited:
		return false
	case slices.Contains(*started, at):
		return true
	case count >= n.quotaOf(member):
		return false
	}
	*started = append(*started, at)
	return true
}
