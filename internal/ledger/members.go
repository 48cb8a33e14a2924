package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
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

// members numbers the members in the order of their admission.
type members struct {
	list    []member
	indexes table // id to index + 1
	roles   genesis.Roles
}

type member struct {
	id        uint64
	bic       string
	keys      []memberKey // by version; the last is current
	suspended bool
	// suspendedAt is the height at which its present or last suspension began.
	suspendedAt uint64
	notice      *Notice
	// assetsMade counts the assets that it was the first to issue or fund, whoever has them now.
	assetsMade int
	// extraRoom is how far payouts have raised its quota of positions: see payFromReserve.
	extraRoom int
}

// A memberKey is one version of a member's key.
type memberKey struct {
	key instruction.Key
	// origin is the ref key of the Admit or the replacement that brought this key in. It is zero for a key from the
	// genesis file.
	origin RefKey
	// height is where that instruction settled.
	height uint64
}

func (m *members) index(id uint64) (uint32, bool) {
	found := m.indexes.get(id)
	return uint32(found - 1), found != 0
}

// find returns nil for an unknown member.
func (m *members) find(id uint64) *member {
	if index, known := m.index(id); known {
		return &m.list[index]
	}
	return nil
}

func (m *members) isPresentKey(id uint64, key genesis.Key) bool {
	holder := m.find(id)
	return holder != nil && holder.keys[len(holder.keys)-1].key == instruction.Key(key)
}

// withBIC returns the member that has a BIC, or nil. Only an Admit or a desk's query asks this, so it scans the list
// and keeps no index.
func (m *members) withBIC(bic string) *member {
	index := slices.IndexFunc(m.list, func(listed member) bool { return listed.bic == bic })
	if bic == "" || index < 0 {
		return nil
	}
	return &m.list[index]
}

func (m *members) add(newcomer member) {
	m.list = append(m.list, newcomer)
	m.indexes.set(newcomer.id, uint64(len(m.list)))
}

func (m *members) clone() *members { return &members{slices.Clone(m.list), m.indexes.clone(), m.roles} }

// authorise decides whether an instruction's signers may speak for it. An instruction that fails gets no outcome, and
// leaves its ref unused. Otherwise the holder of a replaced key, or anyone who stripped an operator's signature in
// transit, could use up the sender's ref.
func (m *members) authorise(in *instruction.Instruction) error {
	if len(in.Signatures) == 0 {
		return instruction.SignersMissing.At("signatures", "there are none")
	}
	for i := range in.Signatures {
		signature := &in.Signatures[i]
		signer := m.find(signature.Member)
		switch {
		case signer == nil || signature.KeyVersion >= uint64(len(signer.keys)):
			return fmt.Errorf("%w: member %d, version %d", instruction.ErrUnknownKey, signature.Member, signature.KeyVersion)
		case signature.KeyVersion != uint64(len(signer.keys)-1):
			return fmt.Errorf("%w: member %d now signs with version %d", ErrKeyReplaced, signer.id, len(signer.keys)-1)
		}
	}
	switch {
	case in.Kind.ByOperators():
		return cmp.Or(m.checkOperators(in.Signatures), checkThreshold(in, int(m.roles.OperatorThreshold)))
	case in.Kind == instruction.Repay:
		return cmp.Or(m.checkOperators(in.Signatures[1:]), m.checkApprovers(in))
	}
	return nil
}

// checkOperators checks that some members who have signed are operators, and are not suspended.
func (m *members) checkOperators(signatures []instruction.Signature) error {
	for _, signature := range signatures {
		if id := signature.Member; !slices.Contains(m.roles.Operators, id) || m.find(id).suspended {
			return instruction.SignerNotPermitted.At("signatures", "member %d is not an operator in good standing", id)
		}
	}
	return nil
}

func (m *members) checkApprovers(repayment *instruction.Instruction) error {
	if lacking := repayment.ApproversLacking(m.roles.Operators, m.roles.OperatorThreshold); lacking > 0 {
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

// A Membership is the members, their keys and who governs, as of one committed block. Its answers never change. So a
// reader that keeps it together with other state of the same block never sees a key that a later block brought in. It
// is safe for concurrent use.
type Membership struct {
	members    *members
	amendments *amendments.Pending
	clock      Clock
	height     uint64
	time       int64
	scheme     *chain.Scheme
	admission  amendments.Admission
}

// Membership returns the membership as of the last committed block.
func (l *Ledger) Membership() *Membership { return l.membership.Load() }

func (l *Ledger) publishMembership(final *layer) {
	l.membership.Store(&Membership{
		members: final.members, amendments: final.amendments, clock: final.describeClock(), height: final.height, time: final.time, scheme: &l.Scheme,
	})
}

// Authorise returns why a block would now ignore an instruction for who has signed it, or nil.
func (m *Membership) Authorise(in *instruction.Instruction) error {
	if in.Kind == instruction.Petition {
		return nil // Anyone may sign one.
	}
	return m.members.authorise(in)
}

// CheckParties tells the admission check whether a valid instruction names only
// members, and is signed by those who may. It does not check the signatures themselves.
func (m *Membership) CheckParties(in *instruction.Instruction) error {
	if in.Kind == instruction.Petition {
		return m.checkAmendment(in)
	}
	for _, party := range [...]struct {
		field  string
		named  bool
		member uint64
	}{
		{"from_member", in.Kind.HasFrom(), in.From.Member},
		{"to_member", in.Kind.HasTo(), in.To.Member},
		{"by", true, in.Sender()},
	} {
		if party.named && m.members.find(party.member) == nil {
			return instruction.UnknownKey.At(party.field, "%d is not a member", party.member)
		}
	}
	if err := m.members.authorise(in); err != nil || in.Kind != instruction.Amend {
		return err
	}
	return m.checkAmendment(in)
}

// Key returns a version of a member's key, current or not.
func (m *Membership) Key(member, version uint64) (instruction.Key, bool) {
	found, known := m.key(member, version)
	return found.key, known
}

// KeyOrigin names the leaf that brought in a version of a member's key. There is none for a key of the genesis file.
func (m *Membership) KeyOrigin(member, version uint64) (origin RefKey, height uint64, brought bool) {
	found, _ := m.key(member, version)
	return found.origin, found.height, found.origin != RefKey{}
}

// StandingEnded returns the height at which a version of a member's key was replaced or the member's present suspension
// began, whichever came first. ended is false if the key is current and the member is not suspended.
func (m *Membership) StandingEnded(member, version uint64) (height uint64, ended bool) {
	next, replaced := m.key(member, version+1)
	if holder := m.members.find(member); holder != nil && holder.suspended && (!replaced || holder.suspendedAt < next.height) {
		return holder.suspendedAt, true
	}
	return next.height, replaced
}

func (m *Membership) key(member, version uint64) (memberKey, bool) {
	if holder := m.members.find(member); holder != nil && version < uint64(len(holder.keys)) {
		return holder.keys[version], true
	}
	return memberKey{}, false
}

// Member returns the member with an id.
func (m *Membership) Member(id uint64) (Member, bool) { return m.members.find(id).describe() }

// MemberWithBIC returns the member that has a BIC.
func (m *Membership) MemberWithBIC(bic string) (Member, bool) {
	return m.members.withBIC(bic).describe()
}

func (m *member) describe() (Member, bool) {
	if m == nil {
		return Member{}, false
	}
	version := len(m.keys) - 1
	return Member{m.id, m.keys[version].key, uint64(version), m.suspended, m.bic}, true
}
