package naive

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// This file, stakes.go and waiting.go are docs/specification/users.md.

type staff struct {
	users map[keyName]user
	// revoked has users, and versions of members' own keys.
	revoked  map[keyName]bool
	policies map[uint64]instruction.Policy
	given    map[total]uint64
	// Waiting is oldest first.
	Waiting []Waiter
}

// A keyName is a user, or a version of a member's own key.
type keyName struct{ member, version uint64 }

type user struct {
	key instruction.Key
	instruction.Rights
}

func (s staff) clone() staff {
	return staff{copyOf(s.users), copyOf(s.revoked), copyOf(s.policies), copyOf(s.given), slices.Clone(s.Waiting)}
}

// copyOf never returns nil.
func copyOf[K comparable, V any](m map[K]V) map[K]V { return maps.Collect(maps.All(m)) }

func (k keyName) isUser() bool { return k.version >= 1024 }

func (k keyName) hasSigned(in instruction.Instruction) bool { return slices.Contains(signersOf(in), k) }

func signersOf(in instruction.Instruction) (signers []keyName) {
	for _, signature := range in.Signatures {
		signers = append(signers, keyName{signature.Member, signature.KeyVersion})
	}
	return signers
}

func asUser(member uint64, key instruction.Key) keyName {
	return keyName{member, 1024 + uint64(key[0])<<12 + uint64(key[1])<<4 + uint64(key[2])>>4}
}

func (n *Ledger) ownKey(member uint64) keyName { return keyName{member, n.Members[member].KeyVersion} }

// usersOf returns all that a member has had, by number.
func (n *Ledger) usersOf(member uint64) []keyName {
	all := slices.SortedFunc(maps.Keys(n.users), func(a, b keyName) int { return int(a.version) - int(b.version) })
	return slices.DeleteFunc(all, func(k keyName) bool { return k.member != member })
}

// UsersKeys returns those of a member's users that are not revoked.
func (n *Ledger) UsersKeys(member uint64) (keys []instruction.Key) {
	for _, k := range n.usersOf(member) {
		if !n.revoked[k] {
			keys = append(keys, n.users[k].key)
		}
	}
	return keys
}

// roleOf returns 0 for a key that is unknown, replaced, revoked or expired.
func (n *Ledger) roleOf(k keyName) instruction.UserRole {
	switch u := n.users[k]; {
	case n.revoked[k] || u.Until != 0 && n.now > u.Until:
		return 0
	case k == n.ownKey(k.member):
		return instruction.Root
	default:
		return u.Role
	}
}

func (n *Ledger) rootsNeeded(member uint64) int { return max(int(n.policies[member].Roots), 1) }

func (n *Ledger) rootsOf(member uint64) []keyName {
	return slices.DeleteFunc(append(n.usersOf(member), n.ownKey(member)), func(k keyName) bool { return n.roleOf(k) != instruction.Root })
}

// maySign reports whether each signer has the role for an instruction, and its sender the right to its ref.
func (n *Ledger) maySign(in instruction.Instruction) bool {
	sender := signersOf(in)[0]
	if slices.ContainsFunc(signersOf(in), func(k keyName) bool { return !n.hasRoleFor(k, in) }) {
		return false
	}
	for i, k := range signersOf(in) {
		if own := in.Signatures[i].Ref; own != "" && !strings.HasPrefix(own, n.users[k].Prefix) && !k.hasMadeUp(own) {
			return false
		}
	}
	if in.Kind == instruction.Approve {
		return strings.HasSuffix(in.Ref, approvalHash(in))
	}
	for _, link := range []string{in.Schedule.With, in.Schedule.After} {
		isOwn := strings.HasPrefix(link, n.users[sender].Prefix) || sender.hasMadeUp(link)
		if in.Schedule.ToColleague && len(n.users[sender].Accounts) > 0 || !in.Schedule.ToColleague && link != "" && !isOwn {
			return false
		}
	}
	return strings.HasPrefix(in.Ref, n.users[sender].Prefix) || sender.hasMadeUp(in.Ref)
}

func (k keyName) hasMadeUp(ref string) bool {
	return strings.HasPrefix(ref, "~") && strings.HasSuffix(ref, fmt.Sprintf("%06x", k.version))
}

func (n *Ledger) hasRoleFor(k keyName, in instruction.Instruction) bool {
	role := n.roleOf(k)
	if role == 0 || !k.isUser() {
		return role != 0
	}
	switch in.Kind {
	case instruction.Hold, instruction.Release, instruction.Modify, instruction.Cancel, instruction.Void, instruction.Reserve, instruction.Open,
		instruction.Issue, instruction.Redeem, instruction.Fund, instruction.Withdraw, instruction.Register, instruction.Coupon,
		instruction.ShareCash, instruction.AskWithdrawal, instruction.Sweep, instruction.Total, instruction.StartPayment, instruction.Unlock, instruction.TakeOver:
		return role >= instruction.Instructor
	case instruction.Repay:
		return role >= instruction.Instructor && k.member == in.Sender()
	case instruction.Approve:
		return role >= instruction.Approver
	case instruction.RevokeUser:
		return role == instruction.Root || in.Version == k.version && k.hasMadeUp(in.Ref)
	case instruction.AddUser, instruction.SetPolicy, instruction.Object, instruction.Amend:
		return role == instruction.Root
	case instruction.Claim, instruction.AddHoliday, instruction.SetCutOffs, instruction.Freeze, instruction.Thaw, instruction.FreezeBond,
		instruction.ThawBond, instruction.CloseOut, instruction.MoveAccounts, instruction.Petition, instruction.Retract, instruction.Appoint,
		instruction.Dismiss, instruction.Assign, instruction.AnnounceKey, instruction.RestoreKey, instruction.RevokeKey, instruction.FOP,
		instruction.DVP, instruction.Deliver, instruction.Receive, instruction.Admit, instruction.Suspend, instruction.Reinstate,
		instruction.ReplaceKey, instruction.DeliverFree, instruction.ReceiveFree, instruction.Pay, instruction.Interest, instruction.Principal,
		instruction.Pledge, instruction.EndPledge:
	}
	return role >= instruction.Instructor && in.Kind.IsTrade()
}

func (n *Ledger) addUser(in instruction.Instruction) instruction.Outcome {
	k := asUser(in.By, in.Key)
	old, known := n.users[k]
	isNamesake := func(other keyName) bool {
		return other != k && !n.revoked[other] && n.users[other].Name == in.Rights.Name
	}
	switch {
	case slices.ContainsFunc(n.usersOf(in.By), isNamesake), known && old.key != in.Key, n.revoked[k],
		n.Members[in.By].Key == in.Key, slices.Contains(n.pastKeys[in.By], in.Key):
		return instruction.UserTaken
	case !known && len(n.usersOf(in.By)) == 4096:
		return instruction.LimitReached
	case known && (old.Name != in.Rights.Name || (old.Role == instruction.Root) != (in.Rights.Role == instruction.Root)):
		return instruction.NotPermitted
	}
	n.users[k] = user{in.Key, *in.Rights}
	maps.DeleteFunc(n.given, func(t total, _ uint64) bool { return t.user == k && n.users[k].limitNamed(t.asset) == nil })
	return instruction.Settled
}

func (n *Ledger) setPolicy(in instruction.Instruction) instruction.Outcome {
	if len(n.rootsOf(in.By)) < int(in.Policy.Roots) {
		return instruction.TooFewRoots
	}
	n.policies[in.By] = in.Policy
	return instruction.Settled
}

func (n *Ledger) revokeUser(k keyName) instruction.Outcome {
	switch _, known := n.users[k]; {
	case !known && k != n.ownKey(k.member) || n.revoked[k]:
		return instruction.NoSuchUser
	case !k.isUser() && n.isNeededOperator(k.member):
		return instruction.NotPermitted
	case n.roleOf(k) == instruction.Root && len(n.rootsOf(k.member))-1 < n.rootsNeeded(k.member):
		return instruction.TooFewRoots
	}
	n.revoke(k)
	return instruction.Settled
}

func (n *Ledger) revoke(k keyName) {
	n.revoked[k] = true
	n.cancelWaiters(k.hasSigned)
	n.cancelWaiters(func(in instruction.Instruction) bool {
		return in.Kind == instruction.Release && in.By == k.member && rule.NoReleaseLiftsALaterHold.HoldsIn(n.protocol)
	})
	n.disown(k.member, k.hasSigned)
	if !k.isUser() {
		n.retractReplacedKeys()
		n.Amendments.disown(k.member)
		n.retractListsThatNeed(k.member)
	}
}

// disownUsers is what a REVOKE_KEY does first.
func (n *Ledger) disownUsers(member uint64) {
	var keys []keyName
	for version := range n.Members[member].KeyVersion {
		keys = append(keys, keyName{member, version})
	}
	for _, k := range append(keys, n.usersOf(member)...) {
		n.cancelWaiters(k.hasSigned)
	}
	for _, k := range n.usersOf(member) {
		if n.rootsNeeded(member) == 1 && !n.revoked[k] {
			n.revoke(k)
		}
	}
}

// dropRoots follows a RESTORE_KEY.
func (n *Ledger) dropRoots(member uint64) {
	n.policies[member] = instruction.Policy{Roots: 1, ApproveFreeDeliveries: n.policies[member].ApproveFreeDeliveries}
	for _, k := range n.rootsOf(member) {
		if k.isUser() {
			n.revoke(k)
		}
	}
}
