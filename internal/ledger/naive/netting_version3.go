package naive

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
)

// net nets one window, and reports whether it put a trade off. It shares package netting with the real ledger, and takes
// nothing on trust but the choice of trades.
func (n *Ledger) net(candidates []*trade, thorough bool) (putOff bool) {
	slices.SortFunc(candidates, byPrecedence)
	for _, t := range candidates {
		n.reprice(t)
	}
	window := candidates
	candidates, trades, positions := n.nettingProblem(window)
	seniors := n.seniors(window, candidates, thorough)
	hasSeniors := len(seniors) > 0
	var offered []netting.Candidate
	var about []*trade // A claim is about no one trade.
	for _, priority := range []instruction.Priority{instruction.Top, instruction.High, instruction.Normal} {
		for i, t := range candidates {
			if t.priority() != priority {
				continue
			}
			for ; len(seniors) > 0 && byUrgency(seniors[0], t) < 0; seniors = seniors[1:] {
				for _, claim := range n.claimsFor(seniors[0], &positions) {
					claim.PartOf = int32(slices.Index(about, seniors[0]) + 1)
					offered, about = append(offered, claim), append(about, nil)
				}
			}
			offered, about = append(offered, n.asCandidate(t, trades[i])), append(about, t)
		}
		if !slices.ContainsFunc(candidates, func(t *trade) bool { return t.priority() < priority }) {
			break
		}
		for _, claim := range append(n.claimsForParts(candidates, trades, priority), n.claims(candidates, positions, priority)...) {
			offered, about = append(offered, claim), append(about, nil)
		}
	}
	var balances []int64
	for _, at := range positions {
		balances = append(balances, int64(n.positions[at]))
	}
	choice := netting.Choose(offered, balances, netting.EffortFor(len(trades), thorough))
	var taken []*trade
	for i, t := range about {
		if choice.Taken[i] {
			taken = append(taken, t)
		}
	}
	n.settleTogether(wholly(taken), false)
	putOff = slices.Contains(choice.PutOff, true)
	n.keptForSeniors = n.keptForSeniors || putOff && hasSeniors
	return putOff
}

func (n *Ledger) asCandidate(t *trade, legs netting.Trade) netting.Candidate {
	offered := netting.Candidate{Trade: legs, Member: uint32(slices.Index(n.admitted, t.lacks().account.Member))}
	if t.priority() != instruction.Normal {
		offered.Standing = netting.Urgent
	} else if t.day < n.file.Calendar().DateAt(n.now) && n.protocol >= 3 {
		offered.Standing = netting.Older
	}
	return offered
}

// claimsForParts returns the claims of one priority that are on two positions at once.
func (n *Ledger) claimsForParts(candidates []*trade, trades []netting.Trade, priority instruction.Priority) (claims []netting.Candidate) {
	for i, t := range candidates {
		if t.priority() == priority && t.allowsParts() && len(t.debits()) == 2 {
			claims = append(claims, n.claimForPart(t, trades[i]))
		}
	}
	return claims
}

func (n *Ledger) claimForPart(t *trade, legs netting.Trade) netting.Candidate {
	claim := n.asCandidate(t, legs)
	claim.Whole = netting.Size{Securities: int64(t.legs()[0].quantity), Cash: int64(t.legs()[1].quantity)}
	claim.Standing, claim.Securities.Quantity = netting.Claim, int64(t.least(true))
	if t.lacking == instruction.AwaitingCash {
		claim.Cash.Quantity = int64(t.need)
	} else if claim.Whole.Cash > 0 {
		claim.Cash.Quantity = int64(max(t.price(t.least(true)), 1))
	}
	return claim
}

// claims returns the claims of one priority on the positions that the candidates debit.
func (n *Ledger) claims(candidates []*trade, positions []position, priority instruction.Priority) (claims []netting.Candidate) {
	var debited []position
	for _, t := range candidates {
		debited = append(debited, t.debits()...)
	}
	for i, at := range debited {
		claimants := n.where(func(t *trade) bool {
			return t.queued && t.priority() == priority && t.lacks() == at && (t.allowsParts() || !slices.Contains(candidates, t))
		})
		if len(claimants) == 0 || slices.Index(debited, at) < i {
			continue
		}
		least := slices.MinFunc(claimants, func(a, b *trade) int { return cmp.Compare(a.need, b.need) })
		debit := netting.Leg{From: int32(slices.Index(positions, at)), Quantity: int64(least.need)}
		claims = append(claims, netting.Candidate{Trade: netting.Trade{Cash: debit}, Standing: netting.Claim, Member: uint32(slices.Index(n.admitted, at.account.Member))})
	}
	return claims
}

func (n *Ledger) nettingProblem(candidates []*trade) (admitted []*trade, trades []netting.Trade, positions []position) {
	var started []position
	for _, t := range candidates {
		var legs [2]netting.Leg
		fits := n.mayNet(t)
		if fits && (n.suspended(t) || n.isFrozen(t.transfer().ISIN)) {
			n.noteLeftOut(t, n.obstaclesOf(t, map[bool]instruction.Outcome{true: instruction.MemberSuspended, false: instruction.BeingRepaid}[n.suspended(t)])...)
			continue
		}
		for i, leg := range t.legs() {
			if fits && leg.quantity > 0 {
				legs[i] = netting.Leg{From: numberIn(&positions, leg.from), To: numberIn(&positions, leg.to), Quantity: int64(leg.quantity)}
				fits = n.refuseDust(*t.terms()) == 0 && (n.positions[leg.to] > 0 || n.reserve(&started, leg.to, isUnsolicited(*t.terms())))
				if !fits && n.refuseDust(*t.terms()) != instruction.NotAccepted {
					n.noteLeftOut(t, obstacle{refusal: instruction.LimitReached, member: leg.to.account.Member})
				}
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
	return t.terms().From != t.terms().To && (t.transfer().Amount == 0 || t.cash[0] != t.cash[1]) && !t.hasLinks() && !n.overdue(t) && t.revoked == 0
}
