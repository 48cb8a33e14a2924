package ledger

import (
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// ErrKeyReplaced means that a signature was made with a key that its member has
// since replaced.
var ErrKeyReplaced error = &instruction.FieldError{Field: "signatures", Problem: "the key has been replaced"}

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
	notice    *Notice
	// assetsMade counts the assets that it was the first to issue or fund, whoever has them now.
	assetsMade int
}

// A memberKey is one version of a member's key.
type memberKey struct {
	key instruction.Key
	// origin names the leaf of the admission or replacement that brought it in. It is zero for a founder's first.
	origin RefKey
	// height is that leaf's, since its ref may be used again once it is forgotten.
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

// withBIC returns nil if no member has the BIC. Only an admission or a question asks, so there is no index.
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

// authorise decides whether an instruction's signers may speak for it. One that
// fails leaves no trace: otherwise the holder of a replaced key, or anyone who
// stripped an operator's signature in transit, could use up the sender's ref.
func (m *members) authorise(in *instruction.Instruction) error {
	if len(in.Signatures) == 0 {
		return &instruction.FieldError{Field: "signatures", Problem: "there are none"}
	}
	for i := range in.Signatures {
		signature := &in.Signatures[i]
		signer := m.find(signature.Member)
		switch {
		case signer == nil || signature.KeyVersion >= uint64(len(signer.keys)):
			return fmt.Errorf("%w: member %d, version %d", instruction.ErrUnknownKey, signature.Member, signature.KeyVersion)
		case signature.KeyVersion != uint64(len(signer.keys)-1):
			return fmt.Errorf("%w: member %d now signs with version %d", ErrKeyReplaced, signer.id, len(signer.keys)-1)
		case in.Kind.ByOperators() && (signer.suspended || !slices.Contains(m.roles.Operators, signer.id)):
			return &instruction.FieldError{Field: "signatures", Problem: fmt.Sprintf("member %d is not an operator in good standing", signer.id)}
		}
	}
	if in.Kind.ByOperators() {
		return checkThreshold(in, int(m.roles.OperatorThreshold))
	}
	return nil
}

// checkThreshold doesn't count an operator's signature towards its own
// suspension. So every suspension leaves a threshold of operators who have just
// shown that they hold their keys, and who can undo it.
func checkThreshold(in *instruction.Instruction, threshold int) error {
	isSubject := func(signature instruction.Signature) bool { return signature.Member == in.Subject }
	switch {
	case len(in.Signatures) < threshold:
		return &instruction.FieldError{Field: "signatures", Problem: fmt.Sprintf("%d operators must sign", threshold)}
	case len(in.Signatures) == threshold && in.Kind == instruction.Suspend && slices.ContainsFunc(in.Signatures, isSubject):
		return &instruction.FieldError{Field: "signatures", Problem: fmt.Sprintf("%d operators besides the one to be suspended must sign", threshold)}
	}
	return nil
}

// CheckParties tells the admission check whether a valid instruction names only
// members, and is signed by those who may, as of the last committed block. It
// does not check the signatures themselves.
func (l *Ledger) CheckParties(in *instruction.Instruction) error {
	if in.Kind == instruction.Petition {
		return l.checkAmendment(in)
	}
	known := l.finalMembers.Load()
	for _, party := range [...]struct {
		field  string
		named  bool
		member uint64
	}{
		{"from_member", in.Kind.HasFrom(), in.From.Member},
		{"to_member", in.Kind.HasTo(), in.To.Member},
		{"by", true, in.Sender()},
	} {
		if party.named && known.find(party.member) == nil {
			return &instruction.FieldError{Field: party.field, Problem: fmt.Sprintf("%d is not a member", party.member)}
		}
	}
	if err := known.authorise(in); err != nil || in.Kind != instruction.Amend {
		return err
	}
	return l.checkAmendment(in)
}

// Key returns a version of a member's key, current or not, as of the last
// committed block.
func (l *Ledger) Key(member, version uint64) (instruction.Key, bool) {
	if m := l.finalMembers.Load().find(member); m != nil && version < uint64(len(m.keys)) {
		return m.keys[version].key, true
	}
	return instruction.Key{}, false
}

// KeyOrigin names the leaf that brought in a version of a member's key, as of the last
// committed block. There is none for a key of the genesis file.
func (l *Ledger) KeyOrigin(member, version uint64) (origin RefKey, height uint64, brought bool) {
	if m := l.finalMembers.Load().find(member); m != nil && version < uint64(len(m.keys)) {
		return m.keys[version].origin, m.keys[version].height, m.keys[version].origin != RefKey{}
	}
	return RefKey{}, 0, false
}

// Member returns a member as of the last committed block.
func (l *Ledger) Member(id uint64) (Member, bool) { return l.FinalMembers()(id) }

// FinalMembers returns a look-up that stays at the last committed block.
func (l *Ledger) FinalMembers() func(id uint64) (Member, bool) {
	members := l.finalMembers.Load()
	return func(id uint64) (Member, bool) { return describeMember(id, members.find(id)) }
}

func describeMember(id uint64, m *member) (Member, bool) {
	if m == nil {
		return Member{}, false
	}
	version := len(m.keys) - 1
	return Member{id, m.keys[version].key, uint64(version), m.suspended, m.bic}, true
}

// MemberWithBIC is Member for the one that has a BIC.
func (l *Ledger) MemberWithBIC(bic string) (Member, bool) {
	if m := l.finalMembers.Load().withBIC(bic); m != nil {
		return l.Member(m.id)
	}
	return Member{}, false
}
