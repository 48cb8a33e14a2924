package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// An open trade takes spare room, or some of its sender's share. A backlog changes neither which, nor whether it finds any:
//
//   - The backlog only frees room, but for the instructions that await their turn. So a trade that gets the room that it
//     would try first, even if all those stay open, gets it however the backlog ends. Any other awaits its turn.
//   - At that turn the counts are as they were, since what later instructions have done to them is on the agenda.

// findRoom reports whether a trade's sender has room for it, if it matches nothing and stays open. The trade takes spare
// room if it may, so that a member's night leaves it its whole share for the day.
func (x *Run) findRoom(t *trade) bool {
	if !x.mayBearClaims(t) {
		return false
	}
	limits, sender, own := x.Limits, state.Figure(t.sides[0].Sender), x.register.shareOf(t.sides[0].Sender)
	earlier, allEarlier := 0, 0
	if x.Overtaking && x.hasRoomAside(t) {
		earlier, allEarlier = own.aside, x.register.aside
	}
	isWelcome := func(most int) bool {
		return !t.isUnagreed() || x.AsOfNow(state.UnagreedFigure|state.Figure(t.pair()), x.queues.unagreed.Get(t.pair()))+earlier < most
	}
	if x.Protocol >= 3 { // It never asked for those, and can't cancel them alone.
		own.open -= own.claims
	}
	lent := x.mayBorrow(t)
	t.borrowed = true // So isWelcome counts the trades in spare room.
	t.borrowed = x.AsOfNow(state.BorrowedFigure|sender, own.borrowed)+earlier < lent &&
		x.AsOfNow(state.SpareFigure, x.register.borrowed)+allEarlier < limits.SpareOpen && isWelcome(lent/state.UnagreedParts)
	return t.borrowed || x.AsOfNow(state.ShareFigure|sender, own.open)+earlier < limits.Open && isWelcome(limits.Unagreed)
}

// mayBorrow returns how many instructions a trade's sender may have in spare room, with that trade.
func (x *Run) mayBorrow(t *trade) int {
	switch {
	case t.due > x.Now && x.Calendar.IsEndOfDay(t.due), t.isRepo() && !t.wait && x.Calendar.IsEndOfDay(t.extras.repo.Due) && (t.due <= x.Now || x.Protocol < 3):
		return x.Limits.Borrowed
	case t.isImmediateSide() && !t.hasLinks() && !t.awaitsTurn():
		return x.Limits.Borrowed / state.ImmediateParts
	}
	return 0
}

func (t *trade) isImmediateSide() bool { return t.immediate && t.kind.OneSided() && !t.isRepo() }

// contestsShare reports whether the backlog may decide the room of a trade that matches nothing, and it can wait for that.
// An immediate side makes do with its share, or none could match during a night that has filled the spare room.
func (x *Run) contestsShare(p *state.Prepared, t trade) bool {
	mayStayOpen := !t.immediate || t.kind.OneSided() || t.kind == instruction.Sweep || t.isRepo() || p.Schedule.Hold || x.SessionOf(0, t.cash != 0).Due != 0
	return mayStayOpen && x.hasRoomAside(&t) && (!x.findRoom(&t) || !t.borrowed && x.mayBorrow(&t) > 0 && !t.isImmediateSide())
}

// takesSameRoom takes two versions of a trade. Either may be nil.
func takesSameRoom(old, next *trade) bool {
	return old != nil && next != nil && old.matched == next.matched
}

// noteRoom puts on the agenda the room that a trade has taken or left, if an earlier instruction may yet ask.
func (x *Run) noteRoom(t *trade, change int64) {
	if t == nil || t.isAside() || t.kind == instruction.Claim && !t.borrowed {
		return
	}
	note := func(f state.Figure) { x.Note(state.Event{Kind: state.Changed, Subject: uint64(f), Value: change}) }
	room := state.ShareFigure
	if t.borrowed {
		room = state.BorrowedFigure
		note(state.SpareFigure)
	}
	for _, side := range t.instructions() {
		if x.register.shareOf(side.Sender).aside == 0 {
			continue
		}
		if note(room | state.Figure(side.Sender)); t.isUnagreed() {
			note(state.UnagreedFigure | state.Figure(t.pair()))
		}
	}
}
