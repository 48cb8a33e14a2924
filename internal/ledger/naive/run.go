package naive

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// This file is a cycle's run. It shares package netting with the real ledger, and takes nothing on trust but the choice of trades.

// A unit is a trade, or a linked group by number.
type unit []*trade

// A share is a trade, and what settles of it.
type share struct {
	*trade
	moved instruction.Movement
}

func wholly(trades []*trade) (shares []share) {
	for _, t := range trades {
		shares = append(shares, share{t, instruction.Movement{Quantity: t.legs()[0].quantity, Amount: t.legs()[1].quantity}})
	}
	return shares
}

func (s share) legs() [2]leg {
	legs := s.trade.legs()
	legs[0].quantity, legs[1].quantity = s.moved.Quantity, s.moved.Amount
	return legs
}

// A rank is a priority, and the day first due.
type rank struct {
	priority instruction.Priority
	day      instruction.Date
}

func byRank(a, b rank) int {
	return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.day, b.day))
}

func (u unit) rank() rank {
	best := rank{u[0].ownPriority(), u[0].day}
	for _, t := range u {
		best = slices.MinFunc([]rank{best, {t.ownPriority(), t.day}}, byRank)
	}
	return best
}

func byUnitsPrecedence(a, b unit) int { return cmp.Or(byRank(a.rank(), b.rank()), bySize(a[0], b[0])) }

func (n *Ledger) run(isRegular bool) {
	trades, isPartial := n.tradesOfRun(isRegular)
	var listed []unit
	for _, t := range trades {
		if u := n.unitOf(t); u != nil && !isListed(u, listed) {
			listed = append(listed, u)
		}
	}
	set, drained, worst := n.decideOn(listed, isRegular)
	for looks := 0; isPartial && looks < 2 && len(set) > 0 && n.fetchSeniors(&listed, append(slices.Concat(set...), drained...), worst); looks++ {
		set, drained, worst = n.decideOn(listed, isRegular)
	}
	for _, slice := range set {
		n.settleTogether(slice, true)
	}
}

func (n *Ledger) tradesOfRun(isRegular bool) (trades []*trade, isPartial bool) {
	queued, fresh, due := n.sorted(n.byQueue, (*trade).isQueued), n.sorted(byBond, (*trade).isFresh), n.sorted(byDue, n.hasFallenDue)
	news, older, size := len(fresh)+len(due), len(queued)-len(fresh), n.limits.Window
	room, sweeps := news, isRegular && n.now >= n.nextSweep
	if isRegular {
		room += size / 8
	}
	parked := n.where(func(t *trade) bool {
		return t.step == instruction.AwaitingLink && len(t.with) > 0 && !t.isQueued() && rule.SweepsCountLinkedTrades.HoldsIn(n.protocol)
	})
	withGroups := func(count int) int { return count + min(len(parked), 7*count) }
	if news > 4*size || withGroups(older) <= room {
		return slices.Concat(queued, due), false
	}
	if sweeps && withGroups(len(queued)) <= size {
		n.nextSweep = n.now + int64(withGroups(older)/5)
		return slices.Concat(queued, due), false
	}
	w := window{Ledger: n, isRegular: isRegular, size: max(size, news*4/3)}
	if w.offer(slices.Concat(fresh, due)...); sweeps {
		w.sweep(queued)
		n.nextSweep = n.now + int64(withGroups(len(w.candidates)-news))/5
	} else {
		w.search(queued)
	}
	return w.candidates, true
}

// unitOf returns nil for a group that is not ready.
func (n *Ledger) unitOf(t *trade) unit {
	if !t.hasLinks() {
		return unit{t}
	}
	if group := n.groupOf(t); !slices.ContainsFunc(group, func(t *trade) bool { return !n.isReady(t) }) {
		return group
	}
	return nil
}

func (n *Ledger) awaitsOnlyLeaders(u unit) bool {
	return !slices.ContainsFunc(u, func(t *trade) bool {
		return !n.isReadyButForLeaders(t) || slices.ContainsFunc(t.after, func(ref name) bool { return n.tradeNamed(ref) == nil })
	})
}

// leadersOf returns the numbers of the first trades of the units that a unit comes after.
func (n *Ledger) leadersOf(u unit) (numbers []uint64) {
	for _, t := range u {
		for _, ref := range t.after {
			numbers = append(numbers, uint64(n.groupOf(n.tradeNamed(ref))[0].number))
		}
	}
	return numbers
}

func isListed(u unit, listed []unit) bool {
	return slices.ContainsFunc(listed, func(other unit) bool { return other[0] == u[0] })
}

// fetchSeniors lists the queued trades that a set might cover, and that outrank its worst. It reports whether there were any.
func (n *Ledger) fetchSeniors(listed *[]unit, set []share, worst rank) (found bool) {
	available := maps.Clone(n.positions)
	for _, s := range set {
		for _, leg := range s.legs() {
			available[leg.to] = min(available[leg.to]+leg.quantity, math.MaxInt64)
		}
	}
	for _, t := range n.sorted(n.byQueue, (*trade).isQueued) {
		if u := n.unitOf(t); t.need <= available[t.lacks()] && byRank(rank{t.priority(), t.day}, worst) < 0 && u != nil && !isListed(u, *listed) {
			if n.miss(t); t.wakes == 0 {
				*listed, found = append(*listed, u), true
			}
		}
	}
	return found
}

// decideOn returns the slices that settle, what the drain is expected to, and the worst rank that was decided on. Unlike the real
// ledger, it lists every follower there is.
func (n *Ledger) decideOn(listed []unit, isRegular bool) (set [][]share, drained []share, worst rank) {
	slices.SortFunc(listed, byUnitsPrecedence)
	p := problem{Ledger: n, Problem: netting.Problem{Thorough: isRegular, Slice: min(n.limits.Window, 8192)}}
	for _, u := range listed {
		if n.isReadyForRun(u) && n.mayEnterRun(u, &p.started) {
			p.add(u)
		}
	}
	plan, last := netting.DecideAll(p.Problem), int32(-1)
	for _, booking := range slices.Concat(plan.Slices...) {
		if booking.Unit > last {
			last, worst = booking.Unit, p.units[booking.Unit].rank()
		}
	}
	for _, t := range n.where(func(t *trade) bool { return len(t.after) > 0 }) {
		if u := unit(n.groupOf(t)); n.awaitsOnlyLeaders(u) && !isListed(u, p.units) && n.mayEnterRun(u, &p.started) {
			p.add(u)
			p.Decided = plan.Slices
		}
	}
	if p.Decided != nil {
		plan = netting.DecideAll(p.Problem)
	}
	for _, bookings := range plan.Slices {
		set = append(set, p.sharesOf(bookings))
	}
	return set, p.sharesOf(plan.Drained), worst
}

func (p *problem) sharesOf(bookings []netting.Booking) (shares []share) {
	for _, booking := range bookings {
		u := p.units[booking.Unit]
		if part := uint64(booking.Size.Securities); part < uint64(p.Units[booking.Unit].Securities.Quantity) {
			shares = append(shares, share{u[0], instruction.Movement{Quantity: part, Amount: u[0].price(part)}})
		} else {
			shares = append(shares, wholly(u)...)
		}
	}
	return shares
}

func (n *Ledger) isReadyForRun(u unit) bool {
	t := u[0]
	if t.hasLinks() {
		return n.awaitsOnlyLeaders(u)
	}
	if !n.hasFallenDue(t) {
		n.reprice(t)
	}
	return t.wakes == 0 && !n.overdue(t) && t.revoked == 0 && (t.step != instruction.AwaitingDate || n.isReady(t))
}

// reprice has a trade that waits for the price of a part wait for less, if a try would now cost less. If the seller
// has too little for any part, it waits for securities.
func (n *Ledger) reprice(t *trade) {
	switch {
	case t.lacking != instruction.AwaitingCash || !t.allowsParts():
	case n.positions[t.legs()[0].from] < t.least(true):
		t.lacking, t.need = instruction.AwaitingSecurities, t.least(true)
		n.tellWhatItLacks(t)
	default:
		t.need = min(t.need, max(n.nextPart(t, true).Amount, 1))
	}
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

// mayEnterRun reports whether only a shortage could keep a unit from settling. If so, it adds the positions that it may start.
func (n *Ledger) mayEnterRun(u unit, started *[]position) bool {
	leaveOut := func(met ...obstacle) bool {
		if !u[0].hasLinks() {
			n.noteLeftOut(u[0], met...)
		}
		return false
	}
	for _, t := range u {
		switch {
		case slices.ContainsFunc(t.debits(), func(at position) bool { _, exists := n.owners[at.asset]; return !exists }):
			return false
		case n.suspended(t), n.freezeOn(t.transfer(), t.cashOfLeg()) == instruction.AccountFrozen:
			return leaveOut(n.obstaclesOf(t, instruction.MemberSuspended)...)
		case n.isFrozen(t.transfer().ISIN), n.freezeOn(t.transfer(), t.cashOfLeg()) != 0:
			return leaveOut(n.obstaclesOf(t, instruction.BeingRepaid)...)
		}
	}
	reserved := slices.Clone(*started)
	for _, t := range u {
		for _, leg := range t.legs() {
			switch {
			case leg.quantity == 0:
			case n.refuseDust(*t.terms()) == instruction.NotAccepted, isUnsolicited(*t.terms()) && n.frozen[position{account: t.terms().To}]:
				return false
			case n.positions[leg.to] == 0 && leg.from != leg.to && !n.reserve(&reserved, leg.to, isUnsolicited(*t.terms())):
				return leaveOut(obstacle{refusal: instruction.LimitReached, member: leg.to.account.Member})
			}
		}
	}
	if n.leadersOf(u) == nil {
		*started = reserved
	}
	return true
}

// A problem is one for package netting, with the names of its units and positions.
type problem struct {
	*Ledger
	netting.Problem
	units   []unit
	places  []place
	assets  []string
	started []position
}

// A place is a position, or its shadow. That gets what a leg within the position needs it to keep.
type place struct {
	position
	isShadow bool
}

func (p *problem) add(u unit) {
	first, added := u[0], netting.Unit{After: p.leadersOf(u), IsFollowed: true}
	added.Rank = uint32(instruction.Top-u.rank().priority)<<24 + uint32(u.rank().day)
	payer := first.terms().Sender()
	switch {
	case len(first.with) > 0:
		legOf := p.leg
		if rule.LinksCoverInnerLegs.HoldsIn(p.protocol) {
			legOf = p.loneLeg
		}
		for _, t := range u {
			added.Group = append(added.Group, netting.Trade{Securities: legOf(t.legs()[0]), Cash: legOf(t.legs()[1])})
		}
	case first.hasLinks():
		added.Trade = netting.Trade{Securities: p.loneLeg(first.legs()[0]), Cash: p.loneLeg(first.legs()[1])}
	default:
		queued := *first
		if p.hasFallenDue(first) {
			queued.joinQueue()
		}
		added.Trade, payer = netting.Trade{Securities: p.loneLeg(first.legs()[0]), Cash: p.loneLeg(first.legs()[1])}, queued.lacks().account.Member
	}
	if done := first.progress.Total; len(first.with) == 0 && first.allowsParts() && first.legs()[0].quantity > 0 {
		added.Parts = &netting.Parts{Least: int64(first.least(true)), Minimum: int64(first.unit.Minimum), Multiple: int64(first.unit.Multiple),
			Done: netting.Size{Securities: int64(done.Quantity), Cash: int64(done.Amount) * min(added.Cash.Quantity, 1)}}
	}
	added.Member = uint32(slices.Index(p.admitted, payer))
	p.units, p.Units, p.Names = append(p.units, u), append(p.Units, added), append(p.Names, uint64(first.number))
}

func (p *problem) loneLeg(l leg) netting.Leg {
	switch {
	case l.from != l.to:
		return p.leg(l)
	case p.positions[l.from] >= l.quantity:
		return netting.Leg{}
	}
	return netting.Leg{From: p.number(place{l.from, false}), To: p.number(place{l.from, true}), Quantity: int64(l.quantity)}
}

func (p *problem) leg(l leg) netting.Leg {
	if l.quantity == 0 {
		return netting.Leg{}
	}
	return netting.Leg{From: p.number(place{l.from, false}), To: p.number(place{l.to, false}), Quantity: int64(l.quantity)}
}

func (p *problem) number(at place) int32 {
	number := numberIn(&p.places, at)
	if int(number) == len(p.Positions) {
		added := netting.Position{Most: math.MaxInt64, Asset: uint32(numberIn(&p.assets, at.asset))}
		if !at.isShadow {
			added.Held = int64(p.positions[at.position])
		}
		p.Positions = append(p.Positions, added)
	}
	return number
}

func numberIn[T comparable](list *[]T, item T) int32 {
	if !slices.Contains(*list, item) {
		*list = append(*list, item)
	}
	return int32(slices.Index(*list, item))
}

// settleTogether books a slice, or a group. Before version 5, only in a slice must a leg within one position be covered.
func (n *Ledger) settleTogether(shares []share, isSlice bool) {
	isNetted, after := false, map[position]*big.Int{}
	move := func(at position, change *big.Int) {
		after[at] = change.Add(change, cmp.Or(after[at], new(big.Int).SetUint64(n.positions[at])))
	}
	for _, s := range shares {
		for _, leg := range s.legs() {
			move(leg.from, big.NewInt(-int64(leg.quantity)))
			isNetted = isNetted || after[leg.from].Sign() < 0 && (leg.from != leg.to || isSlice || rule.LinksCoverInnerLegs.HoldsIn(n.protocol))
			move(leg.to, big.NewInt(int64(leg.quantity)))
		}
	}
	for at, quantity := range after {
		if quantity.Sign() < 0 || !quantity.IsInt64() {
			panic("naive: netting leaves a position negative, or too large")
		}
		n.setPosition(at, quantity.Uint64())
	}
	var whole []*trade
	for _, s := range shares {
		total := &s.progress.Total
		total.Quantity, total.Amount = total.Quantity+s.moved.Quantity, total.Amount+s.moved.Amount
		if total.Quantity == s.transfer().Quantity {
			whole = append(whole, s.trade)
			n.addLeavesOf(s.trade, instruction.Settled, s.moved, isNetted)
			continue
		}
		s.fresh = s.fresh || n.hasFallenDue(s.trade)
		s.step, s.failing, s.lacking, s.need, s.queued = instruction.AwaitingSecurities, 0, instruction.AwaitingSecurities, s.least(true), true
		n.addLeavesOf(s.trade, instruction.PartlySettled, s.moved, isNetted)
	}
	for _, t := range whole {
		n.answerRequest(t, instruction.Settled)
	}
}
