// Package users is the part of the ledger that knows who may act for a member: its users and their rights, its policy,
// and the instructions that await a second person's approval. docs/specification/users.md has the rules.
//
// It stands in front of the other parts. An instruction reaches them only once it has all the consent that it needs,
// and is then carried out as if it had just arrived. So matching, netting and the settlement clock know nothing of limits.
package users

import (
	"fmt"
	"iter"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A Register is the users of all members after one block. The zero value has none. It never changes once its block has
// been executed, and later blocks' registers share its memory.
type Register struct {
	// firms has, by their ids, only the members that have set a policy or revoked their own key. So the others
	// cost next to nothing.
	firms      btree.Tree[[1]uint64, firm]
	headcounts btree.Tree[[1]uint64, headcount]
	// users is by member and number.
	users btree.Tree[[2]uint64, *User]
	// names has the numbers of the users that are not revoked, by nameKey.
	names btree.Tree[[2]uint64, uint64]
	queue
}

// A firm is what the register knows of one member.
type firm struct {
	policy instruction.Policy
	// revokedVersion is the last version of the member's own key that a RevokeUser has named, and revokedAt the height
	// at which it did, or 0.
	revokedVersion, revokedAt uint64
}

// A headcount is how many users a member has ever added, and how many are roots and not revoked.
type headcount struct{ added, roots int }

// A User is a key that a member has added. It is kept when it is revoked, since old signatures must still be checked.
type User struct {
	state.MemberKey
	*instruction.Rights
	// RevokedAt is the height at which it was revoked, or 0.
	RevokedAt uint64
	// HasApproved says that it has ever given an approval.
	HasApproved bool
	totals      totals
	// copiedAt is the height of the block that may still change this copy.
	copiedAt uint64
}

// Find returns a member's user with a number, or nil.
func (r *Register) Find(member, number uint64) *User { return r.users.Get([2]uint64{member, number}) }

// Of yields all the users that a member has ever had, by number.
func (r *Register) Of(member uint64) iter.Seq[*User] {
	return func(yield func(*User) bool) {
		for key, user := range r.users.From([2]uint64{member}) {
			if key[0] != member || !yield(user) {
				return
			}
		}
	}
}

func (r *Register) firm(member uint64) firm {
	f := r.firms.Get([1]uint64{member})
	f.policy.Roots = max(f.policy.Roots, 1)
	return f
}

// Policy returns a member's policy.
func (r *Register) Policy(member uint64) instruction.Policy { return r.firm(member).policy }

// RevokedAt returns the height at which a RevokeUser ended a key, or 0.
func (r *Register) RevokedAt(member, version uint64) uint64 {
	if user := r.Find(member, version); user != nil {
		return user.RevokedAt
	}
	if f := r.firm(member); f.revokedVersion == version {
		return f.revokedAt
	}
	return 0
}

var ownKeysRights = &instruction.Rights{Role: instruction.Root}

// Rights returns what a key may do at a time, or why it may do nothing. The caller must see to it that a version of
// the member's own key is the current one.
func (r *Register) Rights(member, version uint64, now int64) (*instruction.Rights, error) {
	if version < instruction.FirstUser {
		if f := r.firm(member); f.revokedAt != 0 && f.revokedVersion == version {
			return nil, fault(instruction.KeyReplaced, member, version, "has been revoked")
		}
		return ownKeysRights, nil
	}
	switch user := r.Find(member, version); {
	case user == nil:
		return nil, fmt.Errorf("%w: there is no %s", instruction.ErrUnknownKey, instruction.DescribeKey(member, version))
	case user.RevokedAt != 0:
		return nil, fault(instruction.KeyReplaced, member, version, "has been revoked")
	case user.Until != 0 && now > user.Until:
		return nil, fault(instruction.KeyReplaced, member, version, "has expired")
	default:
		return user.Rights, nil
	}
}

func fault(reason instruction.Reason, member, version uint64, problem string) error {
	return reason.At("signatures", "%s %s", instruction.DescribeKey(member, version), problem)
}

// Authorise decides whether each signer's key may sign such an instruction at all. If not, the instruction gets no
// outcome and leaves its ref unused.
func (r *Register) Authorise(in *instruction.Instruction, now int64) error {
	for i := range in.Signatures {
		s := &in.Signatures[i]
		rights, err := r.Rights(s.Member, s.KeyVersion, now)
		switch {
		case err != nil:
			return err
		case in.Kind == instruction.Approve && !in.HasOwnApprovalRef(): // Or a stolen root could use up the others' approvals.
			return instruction.SignerNotPermitted.At("ref", "is not the one for this key's approval of these terms")
		case rights == ownKeysRights:
		case rights.Role < leastRole(in, i):
			return fault(instruction.SignerNotPermitted, s.Member, s.KeyVersion, fmt.Sprintf("has the role %v, which may not sign this %v", rights.Role, in.Kind))
		case i == 0 && in.Kind != instruction.Approve && !mayUse(in, in.Ref, rights):
			return instruction.SignerNotPermitted.At("ref", "this user's refs must begin with %q", rights.Prefix)
		case s.Ref != "" && !strings.HasPrefix(s.Ref, rights.Prefix) && !isMadeUpBy(s, s.Ref):
			return instruction.SignerNotPermitted.At("cosigner_ref", "this user's refs must begin with %q", rights.Prefix)
		case i == 0 && !mayLink(in, rights):
			return instruction.SignerNotPermitted.At("schedule", "this user may link only to its own refs, which begin with %q, and link_colleague takes all accounts", rights.Prefix)
		}
	}
	return nil
}

// mayLink keeps a user to its own refs, since a link claims a ref that is unused, and can keep a trade from settling.
func mayLink(in *instruction.Instruction, rights *instruction.Rights) bool {
	if in.Schedule.ToColleague {
		return rights.HasAllAccounts()
	}
	for ref := range in.Schedule.Named {
		if !mayUse(in, ref, rights) {
			return false
		}
	}
	return true
}

// MayUse reports whether the key that has sent an instruction could have sent it under a ref.
func (r *Register) MayUse(in *instruction.Instruction, ref string, now int64) bool {
	rights, err := r.Rights(in.Sender(), in.Signatures[0].KeyVersion, now)
	return err == nil && mayUse(in, ref, rights)
}

// IsApprover reports whether the key that has sent an instruction has the role to approve others'.
func (r *Register) IsApprover(in *instruction.Instruction, now int64) bool {
	rights, err := r.Rights(in.Sender(), in.Signatures[0].KeyVersion, now)
	return err == nil && rights.Role >= instruction.Approver
}

func mayUse(in *instruction.Instruction, ref string, rights *instruction.Rights) bool {
	return strings.HasPrefix(ref, rights.Prefix) || isMadeUpBy(&in.Signatures[0], ref)
}

func isMadeUpBy(signer *instruction.Signature, ref string) bool {
	return strings.HasPrefix(ref, "~") && ref == instruction.Signer{KeyVersion: signer.KeyVersion}.OwnRef(ref)
}

// leastRole returns the role that it takes to be one of an instruction's signers. A kind that is not named here takes the
// member's own key, as the operators' kinds do.
func leastRole(in *instruction.Instruction, signer int) instruction.UserRole {
	const ownKeyOnly = instruction.Root + 1
	switch in.Kind {
	case instruction.FOP, instruction.DVP, instruction.Pay, instruction.Deliver, instruction.Receive, instruction.DeliverFree, instruction.ReceiveFree,
		instruction.Hold, instruction.Release, instruction.Cancel, instruction.Void, instruction.Reserve, instruction.Open,
		instruction.Issue, instruction.Redeem, instruction.Fund, instruction.Withdraw, instruction.Coupon, instruction.Register,
		instruction.Modify, instruction.Pledge, instruction.EndPledge, instruction.ShareCash, instruction.AskWithdrawal, instruction.Sweep, instruction.Total,
		instruction.StartPayment, instruction.Unlock, instruction.TakeOver:
		return instruction.Instructor
	case instruction.Repay:
		if signer == 0 {
			return instruction.Instructor
		}
	case instruction.Approve:
		return instruction.Approver
	case instruction.RevokeUser:
		if in.Version == in.Signatures[0].KeyVersion && isMadeUpBy(&in.Signatures[0], in.Ref) {
			return instruction.Reader
		}
		return instruction.Root
	case instruction.AddUser, instruction.SetPolicy, instruction.Object, instruction.Amend:
		return instruction.Root
	case instruction.Claim, instruction.AddHoliday, instruction.SetCutOffs, instruction.Freeze, instruction.Thaw, instruction.FreezeBond,
		instruction.ThawBond, instruction.CloseOut, instruction.MoveAccounts, instruction.Petition, instruction.Retract, instruction.Appoint,
		instruction.Dismiss, instruction.Assign, instruction.AnnounceKey, instruction.RestoreKey, instruction.RevokeKey, instruction.Admit,
		instruction.Suspend, instruction.Reinstate, instruction.ReplaceKey, instruction.Interest, instruction.Principal:
	}
	return ownKeyOnly
}

// HasLimits reports whether a key is that of a user who may give only so much without approval.
func (r *Register) HasLimits(member, version uint64) bool {
	if version < instruction.FirstUser {
		return false
	}
	user := r.Find(member, version)
	return user != nil && user.Role != instruction.Root && !user.Unlimited
}
