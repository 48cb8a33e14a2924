package users

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// MaxUsers is how many users a member can ever have had.
const MaxUsers = 4096

// Add is AddUser.
func (x *Run) Add(p *state.Prepared) instruction.Outcome {
	r, number := x.register, p.Key.UserNumber()
	user := r.Find(p.By, number)
	isSame := func(own state.MemberKey) bool { return own.Key == p.Key }
	switch namesake := r.names.Get(nameKey(p.By, p.Rights.Name)); {
	case namesake != 0 && namesake != number, user != nil && (user.Key != p.Key || user.RevokedAt != 0), slices.ContainsFunc(x.Members.Find(p.By).Keys, isSame):
		return instruction.UserTaken
	case user == nil && r.heads(p.By).added >= MaxUsers:
		return instruction.LimitReached
	case user == nil:
		user = &User{MemberKey: state.MemberKey{Key: p.Key, Origin: p.OwnKey, Height: x.Height}, Rights: p.Rights}
		r.insert(p.By, user)
	// An authorisation names a user by the receipt that first added it.
	case user.Name != p.Rights.Name || (user.Role == instruction.Root) != (p.Rights.Role == instruction.Root):
		return instruction.NotPermitted
	}
	user = x.own(p.By, user)
	user.Rights = p.Rights
	user.totals.keepOnly(user.Rights)
	return instruction.Settled
}

// insert adds a user, and all that follows from it.
func (r *Register) insert(member uint64, user *User) {
	r.users.Put([2]uint64{member, user.Key.UserNumber()}, user)
	r.countHeads(member, headcount{added: 1})
	if user.RevokedAt == 0 {
		r.names.Put(nameKey(member, user.Name), user.Key.UserNumber())
		if user.Role == instruction.Root {
			r.countHeads(member, headcount{roots: 1})
		}
	}
}

func (r *Register) heads(member uint64) headcount { return r.headcounts.Get([1]uint64{member}) }

func (r *Register) countHeads(member uint64, change headcount) {
	old := r.heads(member)
	r.headcounts.Put([1]uint64{member}, headcount{old.added + change.added, old.roots + change.roots})
}

func nameKey(member uint64, name string) [2]uint64 {
	return wordsOf(instruction.KeyOfRef(member, name))
}

// HasKey reports whether a key is or was that of one of a member's users.
func (r *Register) HasKey(member uint64, key instruction.Key) bool {
	user := r.Find(member, key.UserNumber())
	return user != nil && user.Key == key
}

// roots counts a member's root keys.
func (x *Run) roots(member uint64) int {
	count := x.register.heads(member).roots
	if x.isRoot(member, x.ownVersion(member)) {
		count++
	}
	return count
}

// SetPolicy is SetPolicy.
func (x *Run) SetPolicy(member uint64, policy instruction.Policy) instruction.Outcome {
	if int(policy.Roots) > x.roots(member) {
		return instruction.TooFewRoots
	}
	f := x.register.firm(member)
	f.policy = policy
	x.register.firms.Put([1]uint64{member}, f)
	return instruction.Settled
}

// Revoke is RevokeUser.
func (x *Run) Revoke(member, version uint64) instruction.Outcome {
	switch r := x.register; {
	case r.Find(member, version) == nil && version != x.ownVersion(member), r.RevokedAt(member, version) != 0:
		return instruction.NoSuchUser
	case x.isRoot(member, version) && x.roots(member) <= int(r.Policy(member).Roots):
		return instruction.TooFewRoots
	}
	x.revoke(member, version)
	return instruction.Settled
}

func (x *Run) revoke(member, version uint64) {
	r := x.register
	if user := r.Find(member, version); user == nil {
		f := r.firm(member)
		f.revokedVersion, f.revokedAt = version, x.Height
		r.firms.Put([1]uint64{member}, f)
	} else {
		x.own(member, user).RevokedAt = x.Height
		r.names.Remove(nameKey(member, user.Name))
		if user.Role == instruction.Root {
			r.countHeads(member, headcount{roots: -1})
		}
	}
	x.cancelSigned(member, version, version)
	if rule.NoReleaseLiftsALaterHold.HoldsIn(x.Protocol) {
		x.cancelInOrder(x.releasesUnder(member)) // To pick out those of this key's trades would take a look at them all, for each revocation.
	}
	x.rest.StopSignedWith(member, version)
}

func (x *Run) revokeFrom(member uint64, least instruction.UserRole) {
	for _, user := range slices.Collect(x.register.Of(member)) {
		if user.RevokedAt == 0 && user.Role >= least {
			x.revoke(member, user.Key.UserNumber())
		}
	}
}

// OwnKeyStolen follows a RevokeKey. If that key could act alone, any user may be the thief's, or have the rights that the
// thief gave it.
func (x *Run) OwnKeyStolen(member uint64) {
	x.cancelSigned(member, 0, math.MaxUint64)
	if x.register.Policy(member).Roots == 1 {
		x.revokeFrom(member, instruction.Reader)
	}
}

// OwnKeyRestored follows a RestoreKey. The member has lost its roots, so the new key must be enough, and the lost ones
// must not be.
func (x *Run) OwnKeyRestored(member uint64) {
	if policy := x.register.Policy(member); policy.Roots > 1 {
		policy.Roots = 1
		x.SetPolicy(member, policy)
	}
	x.revokeFrom(member, instruction.Root)
}
