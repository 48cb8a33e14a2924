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
// count in their order. A release that gives no time counts as of its arrival, but it lifts a failed link's hold
// only if its Checked shows that its signer had seen the failure.
func (x *Run) isHeldSince(t *trade, release *state.Prepared, sides instruction.Sides) bool {
	signedAt, own := release.SignedAt(), t.extra()
	for i, side := range eachSide {
		if sides&side != 0 && instruction.SentLater < signedAt && signedAt < own.heldAt[i] {
			return true
		}
	}
	if signedAt == instruction.SentLater {
		return x.rest.Believed(release.Checked) < own.unlinkedIn
	}
	return own.unlinkedAt != 0 && signedAt <= own.unlinkedAt
}

// noteHeld notes the time of a hold, on a copy of a trade.
func (x *Run) noteHeld(t *trade, sides instruction.Sides, at int64) {
	for i, side := range eachSide {
		if sides&side != 0 && at > t.extra().heldAt[i] && rule.NoReleaseLiftsALaterHold.HoldsIn(x.Protocol) {
			t.ownExtras().heldAt[i] = at
		}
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
			t.ownExtras().heldAt[i] = 0
		}
	}
	if t.held == 0 && t.extra().unlinkedAt != 0 {
		own := t.ownExtras()
		own.unlinkedAt, own.unlinkedIn = 0, 0
	}
}
