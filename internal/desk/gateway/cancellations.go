package gateway

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
)

// needsStandIn reports whether an entry is a cancellation that would end its trade if it were sent now. Nothing lifts the hold,
// and the trade's entry may be far behind the ledger. So the nodes are asked too.
func (g *Gateway) needsStandIn(e *entry) bool {
	in, trade := e.instruction(), g.entry(e.Target)
	if in.Kind != instruction.Cancel || e.HasStandIn || trade != nil && trade.answered() && !wouldEnd(in, trade.instruction(), trade.Standing, trade.Cancelling) {
		return false
	}
	r, err := g.newestReceipt(g.standings, in.Target)
	if r == nil {
		return unlessWaiting(err) != nil // A needless hold can be lifted, and a delivery can't be undone.
	}
	return wouldEnd(in, &r.Instruction, standingBy(r), r.Progress.Cancelling)
}

// wouldEnd is false if the other member has yet to agree. It is also false before approval, when a trade can't be held.
func wouldEnd(cancellation, terms *instruction.Instruction, standing iso20022.Standing, cancelling instruction.Sides) bool {
	step, theirs := standing.Outcome, instruction.FromSide
	if terms.From.Member == cancellation.By {
		theirs = instruction.ToSide
	}
	isAgreed := terms.Kind == instruction.DVP || terms.Kind == instruction.Claim || terms.Kind.OneSided() && isMatched(step)
	needsConsent := isAgreed && terms.From.Member != terms.To.Member && cancelling != theirs
	return cancellation.ClosingLeg == standing.Opened && !needsConsent && !step.Ended() && step != instruction.AwaitingApproval
}

// standIn enters a hold for a cancellation that waits for another trade. It takes its place in the order just after the
// cancellation, and has no message, so it gets no reply. If the trade is matched before the cancellation comes, the hold stays.
func (g *Gateway) standIn(cancellation *entry) *entry {
	in := *cancellation.instruction()
	cancellation.HasStandIn = true
	g.Entries.set(g.nameOf(in.Ref), cancellation)
	name := fmt.Sprint("hold for ", g.Progress.ID, " ", cancellation.Serial)
	in.Kind, in.ClosingLeg, in.Ref = instruction.Hold, false, g.Signer.OwnRef(instruction.MarkedRef(g.newestChecked(), name))
	hold := &entry{Serial: g.nextSerial(), Number: cancellation.Number, Request: cancellation.Request + 1, Unsent: true,
		Target: cancellation.Target, Body: in.AppendBody(nil)}
	g.setEntry(in.Ref, hold)
	return hold
}

var isFixed = faultOf("OTHR", "The instruction said that it may be neither modified nor cancelled (ModCxlAllwd).")

// A permission says whether an entry may be sent. A cancellation between own accounts ends both sides, so it is forbidden if
// the other side is fixed: its message said that it may not be cancelled.
type permission int

const (
	granted permission = iota
	// inDoubt means that an earlier message is about to give the trade such a side, or may just have.
	inDoubt
	forbidden
)

// A fixedSide is one between own accounts that is not known to be matched.
type fixedSide struct {
	terms  *instruction.Instruction
	number uint64
	step   instruction.Outcome
}

func (g *Gateway) permissionFor(e *entry, fixed func() map[side][]fixedSide) permission {
	trade := g.entry(e.Target)
	if trade == nil || e.instruction().Kind != instruction.Cancel || !e.Unsent || !isTwoSided(trade.instruction()) {
		return granted
	}
	if other := g.entry(g.nameOf(trade.MatchedWith)); other != nil && other.isFixed() {
		return forbidden
	}
	if isMatched(trade.Outcome) && e.Target != g.Progress.HalfMatched {
		return granted
	}
	if unread := fixed()[side{}]; unread != nil && unread[0].number < e.Number {
		return inDoubt
	}
	isAtRest := func(step instruction.Outcome) bool {
		return step == instruction.Unmatched || step == instruction.AwaitingApproval
	}
	for _, other := range fixed()[sideOf(trade.instruction()).other()] {
		if other.number < e.Number && !(isAtRest(trade.Outcome) && isAtRest(other.step)) && g.desk.Unmatched.Agree(trade.instruction(), other.terms) {
			return inDoubt
		}
	}
	return granted
}

// fixedSides has, under the zero side, the first message that may be one and has yet to be read.
func (g *Gateway) fixedSides() map[side][]fixedSide {
	all := map[side][]fixedSide{}
	add := func(fixed fixedSide) { all[sideOf(fixed.terms)] = append(all[sideOf(fixed.terms)], fixed) }
	for name, e := range g.Entries.rows {
		if (!isMatched(e.Outcome) || name == g.Progress.HalfMatched) && isTwoSided(e.instruction()) && e.isFixed() {
			add(fixedSide{e.instruction(), e.Number, e.Outcome})
		}
	}
	for _, q := range g.queue {
		if q.fixed != nil && g.entry(q.fixed.Ref) == nil {
			add(fixedSide{q.fixed, q.number, 0})
		} else if q.mayBeFixed && all[side{}] == nil {
			all[side{}] = []fixedSide{{number: q.number}}
		}
	}
	return all
}

func (e *entry) isFixed() bool {
	if e.fixed == nil {
		e.fixed = new(iso20022.MayForbidRequests(e.Message) && e.source().ForbidsRequests())
	}
	return *e.fixed
}
