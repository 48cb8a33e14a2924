package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
)

// ErrKeyReplaced means that a signature was made with a key that its member has
// since replaced.
var ErrKeyReplaced = instruction.KeyReplaced.At("signatures", "the key has been replaced")

// Member is a member's current key, and whether it is suspended.
type Member struct {
	ID         uint64
	Key        instruction.Key
	KeyVersion uint64
	Suspended  bool
	BIC        string
}

// Members numbers the members in the order of their admission.
type Members struct {
	List    []MemberRecord
	indexes hashtable.Index
	// byBIC has the indexes of those that have one, by keyOfName.
	byBIC btree.Tree[[3]uint64, uint32]
	Roles Roles
	Oversight
}

// NewMembers returns the roles of a genesis file, with no member added yet. Its supervisors need no notice.
func NewMembers(roles genesis.Roles) *Members {
	m := &Members{Roles: rolesOf(roles)}
	for _, supervisor := range roles.Supervisors {
		m.NameSupervisor(Supervisor{Member: supervisor})
	}
	return m
}

type MemberRecord struct {
	ID        uint64
	BIC, Name string
	Keys      []MemberKey // by version; the last is current
	Suspended bool
	// SuspendedAt is the height at which its present or last suspension began.
	SuspendedAt uint64
	Notice      *Notice
	// AssetsMade counts the assets that it was the first to issue or fund, whoever has them now.
	AssetsMade int
	// ExtraRoom is how far payouts have raised its quota of positions: see payFromReserve.
	ExtraRoom int
}

// A MemberKey is one version of a member's key.
type MemberKey struct {
	Key instruction.Key
	// Origin is the ref key of the Admit or the replacement that brought this key in. It is zero for a key from the
	// genesis file.
	Origin instruction.RefKey
	// Height is where that instruction settled.
	Height uint64
}

func (m *Members) Index(id uint64) (uint32, bool) {
	index := m.indexes.Get(id)
	return index, index != hashtable.None
}

// Find returns nil for an unknown member.
func (m *Members) Find(id uint64) *MemberRecord {
	if index := m.indexes.Get(id); index != hashtable.None {
		return &m.List[index]
	}
	return nil
}

func (m *Members) IsPresentKey(id uint64, key genesis.Key) bool {
	holder := m.Find(id)
	return holder != nil && holder.Keys[len(holder.Keys)-1].Key == instruction.Key(key)
}

// WithBIC returns the member that has a BIC, or nil.
func (m *Members) WithBIC(bic string) *MemberRecord {
	if index, found := m.byBIC.Find(keyOfName(0, bic)); found {
		return &m.List[index]
	}
	return nil
}

func (m *Members) Add(newcomer MemberRecord) {
	if newcomer.BIC != "" {
		m.byBIC.Put(keyOfName(0, newcomer.BIC), uint32(len(m.List)))
	}
	m.List = append(m.List, newcomer)
	m.indexes.Set(newcomer.ID, uint32(len(m.List)-1))
}

func (m *Members) clone() *Members {
	return &Members{slices.Clone(m.List), m.indexes.Clone(), m.byBIC.Fork(), m.Roles.fork(), m.Oversight.fork()}
}

// Authorise decides whether an instruction's signers may speak for it. An instruction that fails gets no outcome, and
// leaves its ref unused. Otherwise the holder of a replaced key, or anyone who stripped an operator's signature in
// transit, could use up the sender's ref.
func (m *Members) Authorise(in *instruction.Instruction) error {
	if len(in.Signatures) == 0 {
		return instruction.SignersMissing.At("signatures", "there are none")
	}
	for i := range in.Signatures {
		if err := m.CheckKey(in.Signatures[i].Member, in.Signatures[i].KeyVersion); err != nil {
			return err
		}
	}
	switch {
	case in.Kind.IsBySupervisor() && !m.IsNamedSupervisor(in.By):
		return instruction.SignerNotPermitted.At("by", "member %d is not a supervisor", in.By)
	case in.Kind.IsBySupervisor() && len(in.Signatures) <= max(int(m.Roles.OperatorThreshold), 1):
		return instruction.SignersMissing.At("signatures", "%d operators must sign beside the supervisor", max(m.Roles.OperatorThreshold, 1))
	case in.Kind.IsBySupervisor():
		return m.CheckOperators(in.Signatures[1:])
	case in.Kind.ByOperators():
		return cmp.Or(m.CheckOperators(in.Signatures), checkThreshold(in, int(m.Roles.OperatorThreshold)))
	case in.Kind == instruction.Repay:
		return cmp.Or(m.CheckOperators(in.Signatures[1:]), m.checkApprovers(in))
	}
	return nil
}

// CheckKey fails unless a version is that of a member's current key, or is a number that package users must judge.
func (m *Members) CheckKey(member, version uint64) error {
	switch signer := m.Find(member); {
	case signer != nil && version >= instruction.FirstUser:
	case signer == nil || version >= uint64(len(signer.Keys)):
		return fmt.Errorf("%w: member %d, version %d", instruction.ErrUnknownKey, member, version)
	case version != uint64(len(signer.Keys)-1):
		return fmt.Errorf("%w: member %d now signs with version %d", ErrKeyReplaced, signer.ID, len(signer.Keys)-1)
	}
	return nil
}

// CheckOperators checks that some members who have signed are operators, and are not suspended.
func (m *Members) CheckOperators(signatures []instruction.Signature) error {
	for _, signature := range signatures {
		if id := signature.Member; !slices.Contains(m.Roles.Operators, id) || m.Find(id).Suspended {
			return instruction.SignerNotPermitted.At("signatures", "member %d is not an operator in good standing", id)
		}
	}
	return nil
}

func (m *Members) checkApprovers(repayment *instruction.Instruction) error {
	if lacking := repayment.ApproversLacking(m.Roles.Operators, m.Roles.OperatorThreshold); lacking > 0 {
		return instruction.SignersMissing.At("signatures", "%d more of the operators must be named, and sign", lacking)
	}
	return nil
}

// checkThreshold checks that enough operators have signed. It doesn't count an operator's signature towards its own
// suspension. So after any suspension there are still enough operators, who have just shown that they hold their keys,
// to undo it.
func checkThreshold(in *instruction.Instruction, threshold int) error {
	isSubject := func(signature instruction.Signature) bool { return signature.Member == in.Subject }
	switch {
	case len(in.Signatures) < threshold:
		return instruction.SignersMissing.At("signatures", "%d operators must sign", threshold)
	case len(in.Signatures) == threshold && in.Kind == instruction.Suspend && slices.ContainsFunc(in.Signatures, isSubject):
		return instruction.SignersMissing.At("signatures", "%d operators besides the one to be suspended must sign", threshold)
	}
	return nil
}

func (m *MemberRecord) Describe() (Member, bool) {
	if m == nil {
		return Member{}, false
	}
	version := len(m.Keys) - 1
	return Member{m.ID, m.Keys[version].Key, uint64(version), m.Suspended, m.BIC}, true
}

// A Notice says that the operators mean to give a member a new key.
type Notice struct {
	Member  uint64
	Key     instruction.Key
	Version uint64
	// Until is the last block time, in Unix milliseconds, at which the key can't yet be restored.
	Until int64
}

func (m *Members) Notices() (notices []Notice) {
	for _, each := range m.List {
		if each.Notice != nil {
			notices = append(notices, *each.Notice)
		}
	}
	return notices
}

// ProlongNotices has every notice that is still running after one time run until another, at least.
func (m *Members) ProlongNotices(after, until int64) {
	prolonged := func(end int64) int64 {
		if end < after || end == 0 {
			return end
		}
		return max(end, until)
	}
	for _, notice := range m.Notices() {
		notice.Until = prolonged(notice.Until)
		m.Find(notice.Member).Notice = &notice
	}
	for _, supervisor := range m.Supervisors() {
		m.NameSupervisor(Supervisor{supervisor.Member, prolonged(supervisor.NoticeUntil)})
	}
	for _, handover := range slices.Collect(m.handovers.inOrder()) {
		m.putHandover(Handover{handover.Bond, prolonged(handover.NoticeUntil)})
	}
}

// OwnMembers returns this block's own copy of the members, to be changed.
func (u *Update) OwnMembers() *Members {
	if u.Members == u.parent.Members {
		u.Members = u.Members.clone()
	}
	return u.Members
}

// IsApproved reports whether a repayment's approvers are all operators, and are enough.
func (m *Members) IsApproved(repayment *instruction.Instruction) bool {
	isStranger := func(approver uint64) bool { return !slices.Contains(m.Roles.Operators, approver) }
	return !slices.ContainsFunc(repayment.Cosigners(), isStranger) && repayment.ApproversLacking(m.Roles.Operators, m.Roles.OperatorThreshold) == 0
}
