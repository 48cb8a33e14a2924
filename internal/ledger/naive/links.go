package naive

import (
	"bytes"
	"cmp"
	"math"
	"math/big"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// This file is the links of docs/specification/collateral.md.

type links struct {
	with  []tie
	after []name
}

// A tie is a with link. A link back is for the sides of a member.
type tie struct {
	name
	isBack    bool
	forMember uint64
}

func (l links) tiedTo() (names []name) {
	for _, link := range l.with {
		names = append(names, link.name)
	}
	return names
}

// A tiding is a notice: an instruction that a link may name has ended, or has opened as a repo.
type tiding struct {
	time    int64
	about   name
	settled bool
}

func (l links) hasLinks() bool { return len(l.with)+len(l.after) > 0 }

func (t *trade) isAmong(names []name) bool {
	return slices.ContainsFunc(t.sides, func(side instruction.Instruction) bool { return slices.Contains(names, nameOf(side)) })
}

func (n *Ledger) tradeNamed(ref name) *trade {
	return cmp.Or(n.where(func(t *trade) bool { return t.isAmong([]name{ref}) })...)
}

func (n *Ledger) isNamedByALink(ref name) bool {
	return slices.ContainsFunc(n.trades, func(t *trade) bool { return slices.Contains(slices.Concat(t.tiedTo(), t.after), ref) })
}

// linksOf returns an entering instruction's own links, and those back to the trades that name it.
func (n *Ledger) linksOf(in instruction.Instruction) (l links, refusal instruction.Outcome) {
	with, after := name{in.Sender(), in.Schedule.With}, name{in.Sender(), in.Schedule.After}
	if since, hasSettled := n.settled[sending{after, userOf(in)}]; hasSettled && n.now-since <= 10_000 {
		after = name{}
	}
	for _, link := range []name{with, after} {
		t := n.tradeNamed(link)
		if link.ref != "" && n.isUsed(link) && n.waiterNamed(link) == nil && (t == nil || t.isSweep() || n.overdue(t) || t.revoked != 0) {
			return l, instruction.LinkNotOpen
		}
		if t != nil && slices.ContainsFunc(t.sides, func(side instruction.Instruction) bool { return nameOf(side) == link && !mayBind(in, side) }) {
			return l, instruction.NotPermitted
		}
		if t != nil && link == with && (len(t.with)+len(t.after) >= 16 && n.protocol >= 3 || t.terms().Lock != nil) {
			return l, instruction.LinksContradict
		}
	}
	if with.ref != "" {
		l.with = []tie{{name: with}}
	}
	if t := n.tradeNamed(after); after.ref != "" && (t == nil || !t.progress.Closing) {
		l.after = []name{after}
	}
	for _, t := range n.where(func(t *trade) bool { return slices.Contains(t.tiedTo(), nameOf(in)) && !t.isAmong([]name{with}) }) {
		l.with = append(l.with, tie{nameOf(*t.terms()), true, in.Sender()})
	}
	return l, 0
}

// A sending is a ref and the user that sent it, or 0 for the member's own key.
type sending struct {
	name
	user uint64
}

func userOf(in instruction.Instruction) uint64 {
	if signers := signersOf(in); len(signers) > 0 && signers[0].isUser() {
		return signers[0].version
	}
	return 0
}

func mayBind(linking, named instruction.Instruction) bool {
	return linking.Schedule.ToColleague || userOf(linking) == userOf(named)
}

func (n *Ledger) waiterNamed(ref name) *Waiter {
	if i := slices.IndexFunc(n.Waiting, func(w Waiter) bool { return nameOf(w.Instruction) == ref }); i >= 0 {
		return &n.Waiting[i]
	}
	return nil
}

// refuseForLinks comes before all other rules for an instruction that is carried out.
func (n *Ledger) refuseForLinks(in instruction.Instruction, wasApproved bool) instruction.Outcome {
	movesAssets := in.Kind.HasFrom() != in.Kind.HasTo() && in.Kind != instruction.Open && !in.Kind.IsBySupervisor() || in.Kind == instruction.AskWithdrawal || in.Kind == instruction.TakeOver
	if movesAssets && n.isNamedByALink(nameOf(in)) {
		return instruction.LinksContradict
	}
	partners := n.waiters(func(w instruction.Instruction) bool {
		return name{w.Sender(), w.Schedule.With} == nameOf(in) && userOf(w) == userOf(in)
	})
	if len(partners) > 0 && (movesAssets || in.Kind.IsTrade()) && in.Schedule.With == "" && !in.Schedule.Hold && n.protocol >= 3 {
		return instruction.LinkNotOpen
	}
	for _, link := range []name{{in.Sender(), in.Schedule.With}, {in.Sender(), in.Schedule.After}} {
		switch w := n.waiterNamed(link); {
		case link.ref == "":
		case !n.isUsed(link) && (wasApproved || in.Schedule.ToColleague), w != nil && !w.Kind.IsTrade():
			return instruction.LinkNotOpen
		case w != nil && !mayBind(in, w.Instruction):
			return instruction.NotPermitted
		}
	}
	return 0
}

func (n *Ledger) takesAnothersRef(in instruction.Instruction) bool {
	return slices.ContainsFunc(n.trades, func(t *trade) bool {
		return slices.Contains(slices.Concat(t.tiedTo(), t.after), nameOf(in)) && slices.ContainsFunc(t.sides, func(side instruction.Instruction) bool {
			return side.Sender() == in.Sender() && (side.Schedule.With == in.Ref || side.Schedule.After == in.Ref) && !mayBind(side, in)
		})
	})
}

// groupOf returns a trade's group by number. A trade that is being matched stands for the side that it has found.
func (n *Ledger) groupOf(t *trade) []*trade {
	group := []*trade{t}
	for i := 0; i < len(group); i++ {
		for _, link := range group[i].tiedTo() {
			if other := n.tradeNamed(link); other != nil && !t.isAmong([]name{link}) && !slices.Contains(group, other) {
				group = append(group, other)
			}
		}
	}
	return slices.SortedFunc(slices.Values(group), func(a, b *trade) int { return a.number - b.number })
}

func (n *Ledger) linksContradict(t *trade) bool {
	group := n.groupOf(t)
	waitsForOwn := func(one *trade) bool {
		return slices.ContainsFunc(group, func(other *trade) bool { return other.isAmong(one.after) })
	}
	reached := slices.Clone(group)
	for i := 0; i < len(reached); i++ {
		for _, link := range slices.Concat(reached[i].tiedTo(), reached[i].after) {
			if other := n.tradeNamed(link); other != nil && !t.isAmong([]name{link}) && !slices.Contains(reached, other) {
				reached = append(reached, other)
			}
		}
	}
	if len(reached) > len(group)+64 {
		reached = group
	}
	return len(group) > 8 || slices.ContainsFunc(reached, waitsForOwn)
}

// linkBack follows the outcome of an instruction that stays open.
func (n *Ledger) linkBack(newcomer *trade, in instruction.Instruction) {
	t := n.tradeNamed(name{in.Sender(), in.Schedule.With})
	if t == nil || newcomer.isAmong(t.tiedTo()) {
		return
	}
	wasAlone, before := len(t.with) == 0, t.step
	t.with = append(slices.Clip(t.with), tie{nameOf(*newcomer.terms()), true, in.Sender()})
	if wasAlone && t.step != instruction.Unmatched && t.due <= n.now && t.progress.Held == 0 {
		if outcome, _ := n.advance(t, false); outcome != before {
			n.step(t, outcome)
		}
	}
}

func (t *trade) park() {
	t.step, t.failing, t.queued, t.fresh, t.wakes, t.obstacles, t.groupsPriority = instruction.AwaitingLink, 0, false, false, 0, nil, 0
}

func (n *Ledger) isReady(t *trade) bool { return len(t.after) == 0 && n.isReadyButForLeaders(t) }

func (n *Ledger) isReadyButForLeaders(t *trade) bool {
	return !slices.ContainsFunc(t.tiedTo(), func(link name) bool { return n.tradeNamed(link) == nil }) &&
		t.step != instruction.Unmatched && t.progress.Held == 0 && !n.overdue(t) && t.revoked == 0 &&
		t.due <= n.now && !(t.due != 0 && n.isOnHoliday(t.due)) && n.now < n.cutOffOf(t) && t.wakes <= n.now
}

func (n *Ledger) consider(t *trade, isRetry bool) {
	if rolled := *t; !t.hasLinks() && n.protocol >= 3 && n.roll(&rolled) == 0 && rolled.due <= n.now {
		*t = rolled
		t.park()
		t.joinQueue()
		return
	}
	if !t.hasLinks() {
		before := t.step
		t.wakes = 0
		if outcome, moved := n.advance(t, true); outcome != before {
			n.report(t, outcome, moved)
		}
		return
	}
	group := n.groupOf(t)
	if slices.ContainsFunc(group, func(t *trade) bool { return !n.isReady(t) }) {
		n.parkAllBut(nil, []*trade{t})
		return
	}
	carrier := n.carrierOf(group, func(at position, debit *big.Int) bool { return debit.Cmp(new(big.Int).SetUint64(n.positions[at])) > 0 })
	if carrier == nil && !isRetry {
		if carrier = n.carrierOf(group, func(_ position, debit *big.Int) bool { return debit.Sign() > 0 }); carrier != nil {
			carrier.step = instruction.AwaitingLink
		}
	}
	if carrier == nil {
		n.settleGroup(group)
		return
	}
	if n.parkAllBut(carrier, group); isRetry {
		n.miss(carrier.trade)
	}
}

// A carrier waits in a queue for its whole group.
type carrier struct {
	*trade
	step, lacking instruction.Outcome
	need          uint64
}

func netDebit(group []*trade, at position) *big.Int {
	debit := new(big.Int)
	for _, t := range group {
		for _, leg := range t.legs() {
			if leg.from == at {
				debit.Add(debit, new(big.Int).SetUint64(leg.quantity))
			}
			if leg.to == at {
				debit.Sub(debit, new(big.Int).SetUint64(leg.quantity))
			}
		}
	}
	return debit
}

// coverFor returns what a position must hold: its net debit, and the largest leg that stays within it and is not covered as it is.
func (n *Ledger) coverFor(group []*trade, at position) *big.Int {
	var inner uint64
	for _, t := range group {
		for _, leg := range t.legs() {
			if leg.from == at && leg.to == at && n.positions[at] < leg.quantity && rule.LinksCoverInnerLegs.HoldsIn(n.protocol) {
				inner = max(inner, leg.quantity)
			}
		}
	}
	return new(big.Int).Add(netDebit(group, at), new(big.Int).SetUint64(inner))
}

func (n *Ledger) carrierOf(group []*trade, isWanted func(at position, debit *big.Int) bool) *carrier {
	for _, t := range group {
		for i, leg := range t.legs() {
			if debit := n.coverFor(group, leg.from); leg.quantity > 0 && isWanted(leg.from, debit) {
				lacking := []instruction.Outcome{instruction.AwaitingSecurities, instruction.AwaitingCash}[i]
				return &carrier{t, lacking, lacking, debit.Uint64()}
			}
		}
	}
	return nil
}

func (n *Ledger) parkAllBut(c *carrier, trades []*trade) {
	for _, t := range trades {
		before := t.step
		if t.park(); c != nil && t == c.trade {
			t.step, t.lacking, t.need, t.queued = c.step, c.lacking, c.need, true
			n.giveHighestPriority(t, trades)
		}
		if t.step != before {
			n.step(t, t.step)
		}
	}
}

func (n *Ledger) giveHighestPriority(t *trade, group []*trade) {
	for _, other := range group {
		if n.Amendments.Epoch.Version != genesis.OldestVersion {
			t.groupsPriority = max(t.groupsPriority, other.ownPriority())
		}
	}
}

// raiseCarriers changes something only in the block that ends protocol version 2.
func (n *Ledger) raiseCarriers() {
	for _, t := range n.where(func(t *trade) bool { return n.protocol < 3 && t.queued && t.hasLinks() }) {
		n.giveHighestPriority(t, n.groupOf(t))
	}
}

func (n *Ledger) settleGroup(group []*trade) {
	var started []position
	for _, t := range group {
		if refusal := n.refuseInGroup(t, group, &started); refusal != 0 && n.waitsForObstacles(t) {
			n.parkAllBut(nil, group)
			n.obstruct(t, refusal, instruction.AwaitingLink)
			return
		} else if refusal != 0 {
			n.step(t, refusal)
			return
		}
	}
	n.settleTogether(wholly(group), false)
}

func (n *Ledger) refuseInGroup(t *trade, group []*trade, started *[]position) (refusal instruction.Outcome) {
	if n.suspended(t) {
		return instruction.MemberSuspended
	}
	if refusal := n.freezeOn(t.transfer(), t.cashOfLeg()); refusal != 0 {
		return refusal
	}
	if n.isFrozen(t.transfer().ISIN) {
		return instruction.BeingRepaid
	}
	for _, leg := range t.legs() {
		held := new(big.Int).SetUint64(n.positions[leg.to])
		switch after := new(big.Int).Sub(held, netDebit(group, leg.to)); {
		case leg.quantity == 0:
		case after.Cmp(big.NewInt(math.MaxInt64)) > 0:
			return instruction.Overflow
		case n.refuseDust(t.transfer()) != 0:
			return n.refuseDust(t.transfer())
		case held.Sign() == 0 && after.Sign() > 0 && !n.reserve(started, leg.to, false):
			return instruction.LimitReached
		}
	}
	return 0
}

func (n *Ledger) giveNotice(in instruction.Instruction, settled bool) {
	if n.isNamedByALink(nameOf(in)) {
		n.tidings = append(slices.Clip(n.tidings), tiding{n.now, nameOf(in), settled})
	}
}

func byTurn(a, b tiding) int {
	keyA, keyB := instruction.KeyOfRef(a.about.member, a.about.ref), instruction.KeyOfRef(b.about.member, b.about.ref)
	rank := map[bool]int{true: 0, false: 1}
	return cmp.Or(cmp.Compare(a.time, b.time), bytes.Compare(keyA[:], keyB[:]), rank[a.settled]-rank[b.settled])
}

// tellLinkedTrades comes before each piece of the clock's work.
func (n *Ledger) tellLinkedTrades() {
	for n.wakeTrades(); len(n.tidings) > 0; n.wakeTrades() {
		n.tidings = slices.SortedFunc(slices.Values(n.tidings), byTurn)
		news := n.tidings[0]
		with := n.where(func(t *trade) bool { return !news.settled && slices.Contains(t.tiedTo(), news.about) })
		after := n.where(func(t *trade) bool { return slices.Contains(t.after, news.about) })
		switch t := cmp.Or(append(with, after...)...); {
		case t == nil:
			n.tidings = n.tidings[1:]
		case len(with) > 0 && n.isDebt(t),
			len(with) > 0 && t.agreed() == instruction.BothSides && t.step != instruction.Unmatched && !t.isOneMembers() && !slices.Contains(t.with, tie{name: news.about}):
			if t.loseLinksBack(news.about); rule.NoReleaseLiftsALaterHold.HoldsIn(n.protocol) {
				t.unlinkedAt, t.unlinkedIn = n.now, n.refs.height
			}
			n.step(t, instruction.OnHold)
		case !news.settled:
			n.step(t, instruction.LinkFailed)
		default:
			t.after = slices.DeleteFunc(slices.Clone(t.after), func(link name) bool { return link == news.about })
			if t.step == instruction.AwaitingLink && !t.queued && t.wakes == 0 && !n.catchUp(t) {
				n.consider(t, false)
			}
		}
	}
}

func (t *trade) loseLinksBack(failed name) {
	for _, link := range t.with {
		if link.name == failed && link.isBack {
			t.progress.Held |= t.sidesOf(link.forMember)
			t.inherited &^= t.sidesOf(link.forMember)
		} else if link.name == failed {
			t.progress.Held = instruction.BothSides
		}
	}
	t.with = slices.DeleteFunc(slices.Clone(t.with), func(link tie) bool { return link.name == failed })
	t.hold()
}
