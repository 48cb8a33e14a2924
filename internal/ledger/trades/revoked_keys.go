package trades

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A member's revocations are numbered, and each trade notes the last that it has allowed for. While that is the member's
// latest, as nearly always, there is nothing to look up. Otherwise the register says which keys the later ones named.

// allKeys stands for a revocation that stops all of a member's trades, whichever key has signed them.
const allKeys = math.MaxUint64

// DisownAllOf is DisownSignedWith for all of a member's keys.
func (x *Run) DisownAllOf(id uint64) { x.DisownSignedWith(id, allKeys) }

// DisownSignedWith stops every trade that a key has signed so far, because it may have been stolen. Those trades can't
// settle from now on, and get their outcomes as blocks have time: see PassOnRevocations.
func (x *Run) DisownSignedWith(id, version uint64) {
	member, _ := x.Members.Index(id)
	share := x.register.ownShare(member)
	if share.revocations++; rule.NoReleaseLiftsALaterHold.HoldsIn(x.Protocol) {
		share.revokedAt = x.Now
	}
	if share.revoking > 1 && rule.RevocationsFinishTheirPass.HoldsIn(x.Protocol) {
		share.revokesAgain = true
	} else {
		share.revoking = 1
	}
	x.register.run.suspect(member)
	x.register.revokedKeys.Put([2]uint64{uint64(member), version}, share.revocations)
}

// isRevokedSince reports whether one of a member's revocations after the one that a trade has seen applies to that trade.
// A trade that was revoked before a migration has seen more than there are.
func (x *Run) isRevokedSince(t *trade, member, seen uint32) bool {
	r := x.register
	names := func(version uint64) bool { return r.revokedKeys.Get([2]uint64{uint64(member), version}) > seen }
	lacksSigners := t.kind == instruction.Claim && t.extra().signers == nil // Protocol version 2 has raised it.
	if seen > r.shareOf(member).revocations || names(allKeys) || names(closedOut) || lacksSigners && x.Protocol >= 3 {
		return true
	}
	for open := range t.withRequest {
		_ = x.signed.ParseBody(open.Body) // It has parsed before.
		for i := range x.signed.Signatures {
			if s := &x.signed.Signatures[i]; s.Member == x.Members.List[member].ID && names(s.KeyVersion) {
				return true
			}
		}
	}
	return slices.ContainsFunc(t.extra().signers, func(s signer) bool { return s.member == x.Members.List[member].ID && names(s.version) })
}

// A signer is one of a member's keys.
type signer struct{ member, version uint64 }

// signersOf returns the keys that have signed a trade's sides.
func (x *Run) signersOf(t *trade) (signers []signer) {
	for _, side := range t.instructions() {
		_ = x.signed.ParseBody(side.Body) // It has parsed before.
		for _, s := range x.signed.Signatures {
			signers = append(signers, signer{s.Member, s.KeyVersion})
		}
	}
	return signers
}
