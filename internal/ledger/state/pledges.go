package state

import "github.com/tidewater-clearing/tidewater/instruction"

// PledgeKey is a pledge account's key in Version.Pledges. Only listings read that: an account's identifier says whether
// it is pledged, and package instruction lets no other kind name one.
func PledgeKey(taker uint32, account Party) uint64 { return uint64(taker)<<partyBits | account.Word() }

// PledgeOf is the inverse of PledgeKey.
func PledgeOf(key uint64) (taker uint32, account Party) {
	return uint32(key >> partyBits), PartyOf(key % (1 << partyBits))
}

const partyBits = 16 + AccountBits

// locatePledge is LocateBoth for the two kinds that may name a pledge account. A Pledge opens it.
func (u *Update) locatePledge(p *Prepared) (from, to Place, refusal instruction.Outcome) {
	if p.Kind == instruction.EndPledge {
		return u.locateEndPledge(p)
	}
	owner, taker, refusal := u.parties(p.From.Member, p.Subject)
	if refusal == Unrefused {
		from, refusal = u.find(owner, p.From.ID, &guess{})
	}
	if refusal != Unrefused {
		return from, to, refusal
	}
	pledged, refusal := u.EnsureOpen(owner, p.To.ID)
	if refusal == Unrefused {
		u.Pledges.Put([1]uint64{PledgeKey(taker, pledged)}, 1)
	}
	return from, pledged.Place(), refusal
}

// locateEndPledge lets a pledge be enforced against a suspended owner, which is when it matters most.
func (u *Update) locateEndPledge(p *Prepared) (from, to Place, refusal instruction.Outcome) {
	owner, known := u.Members.Index(p.From.Member)
	if !known {
		return from, to, instruction.UnknownMember
	}
	if _, _, refusal = u.parties(p.By, p.By); refusal == Unrefused {
		from, refusal = u.find(owner, p.From.ID, &guess{})
	}
	if receiver, _ := u.Members.Index(p.To.Member); refusal == Unrefused { // It is the owner or the taker.
		to, refusal = u.find(receiver, p.To.ID, &guess{})
	}
	return from, to, refusal
}
