package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A release can be on its way for long: in a gateway's inbox, in a backlog or in a draft. Its signer has not heard of a hold
// that came meanwhile, so a trade notes when it was held, and a release that was signed before that is cancelled.

var eachSide = [2]instruction.Sides{instruction.FromSide, instruction.ToSide}

// isHeldSince reports whether a release was signed before what holds its sides. A hold and a release that were signed together
// count in their order. A signature to be sent later has no time, but its Checked is a height that its signer had seen. Any
// other that gives no time counts as of its arrival, but lifts no failed link's hold.
func (x *Run) isHeldSince(t *trade, release *state.Prepared, sides instruction.Sides) bool {
	own := t.extra()
	at, in := int64(0), own.unlinkedIn
	for i, side := range eachSide {
		if sides&side != 0 {
			at, in = max(at, own.heldAt[i]), max(in, own.heldIn[i])
		}
	}
	signedAt := release.SignedAt()
	if signedAt == instruction.SentLater {
		return x.rest.Believed(release.Checked) < in
	}
	return 0 < signedAt && signedAt < at || own.unlinkedAt != 0 && signedAt <= own.unlinkedAt
}

// noteHeld notes the time of a hold, on a copy of a trade.
func (x *Run) noteHeld(t *trade, sides instruction.Sides, at int64) {
	for i, side := range eachSide {
		if sides&side != 0 && at > 0 && rule.NoReleaseLiftsALaterHold.HoldsIn(x.Protocol) {
			own := t.ownExtras()
			own.heldAt[i], own.heldIn[i] = max(own.heldAt[i], at), x.Height
		}
	}
}

// noteRevoked is noteHeld for the sides that revocations hold.
func (x *Run) noteRevoked(t *trade, revoked instruction.Sides) {
	for _, member := range t.members {
		x.noteHeld(t, revoked&t.sidesOf(member), x.register.shareOf(member).revokedAt)
	}
}

// noteRequest keeps a copy's times of holds true to a Hold or a Release that has acted on it.
func (x *Run) noteRequest(t *trade, request *state.Prepared, sides instruction.Sides) {
	switch signedAt := request.SignedAt(); {
	case request.Kind != instruction.Hold:
	case signedAt > instruction.SentLater:
		x.noteHeld(t, sides, signedAt)
	default:
		x.noteHeld(t, sides, x.Now)
	}
	for i, side := range eachSide {
		if t.held&side == 0 && t.extra().heldAt[i] != 0 {
			own := t.ownExtras()
			own.heldAt[i], own.heldIn[i] = 0, 0
		}
	}
	if t.held == 0 && t.extra().unlinkedAt != 0 {
		own := t.ownExtras()
		own.unlinkedAt, own.unlinkedIn = 0, 0
	}
}
