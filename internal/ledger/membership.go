package ledger

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/ledger/users"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A Membership is the members, their keys and who governs, as of one committed block. Its answers never change. So a
// reader that keeps it together with other state of the same block never sees a key that a later block brought in. It
// is safe for concurrent use.
type Membership struct {
	members    *state.Members
	assets     *state.Assets
	terms      state.TermsTable
	holidays   []instruction.Date
	addedAt    map[instruction.Date]uint64
	cutOffs    []genesis.CutOffChange
	users      *users.Register
	openTerms  func(RefKey) []byte
	amendments *amendments.Pending
	clock      Clock
	backlog    Backlog
	height     uint64
	time       int64
	scheme     *chain.Scheme
	admission  amendments.Admission
}

// Membership returns the membership as of the last committed block.
func (l *Ledger) Membership() *Membership { return l.membership.Load() }

func (l *Ledger) publishMembership(final *layer) {
	var before Backlog
	if last := l.membership.Load(); last != nil {
		before = last.backlog
	}
	l.membership.Store(&Membership{
		members: final.Members, assets: final.Assets, terms: final.Terms, holidays: final.Holidays, addedAt: final.HolidayHeights, cutOffs: final.CutOffs, users: final.users, openTerms: new(final.registry).OpenTerms,
		amendments: final.amendments, clock: final.describeClock(), backlog: l.describeBacklog(final, before), height: final.Height, time: final.Time, scheme: &l.Scheme,
	})
}

// Authorise returns why a block would now ignore an instruction for who has signed it, or nil.
func (m *Membership) Authorise(in *instruction.Instruction) error {
	if in.Kind == instruction.Petition {
		return nil // Anyone may sign one.
	}
	return cmp.Or(m.members.Authorise(in), m.users.Authorise(in, m.time))
}

// CheckParties tells the admission check whether a valid instruction names only
// members, and is signed by those who may. It does not check the signatures themselves.
func (m *Membership) CheckParties(in *instruction.Instruction) error {
	if in.Kind == instruction.Petition {
		return m.checkAmendment(in)
	}
	if err := m.CheckNames(in); err != nil {
		return err
	}
	if field, version := in.NewestField(); version > m.amendments.Epoch.Version {
		return instruction.Malformed.At(field, "needs protocol version %d. Until the network is upgraded, leave it out", version)
	}
	switch err := m.Authorise(in); {
	case err != nil:
		return err
	case in.Kind == instruction.Amend:
		return m.checkAmendment(in)
	case m.present().awaitsTable(in, m.amendments, &state.StandardLimits, m.time): // Only tests have other limits.
		return instruction.ErrAwaitsTable
	case !rule.LocksTakeAllAccounts.HoldsIn(m.amendments.Epoch.Version):
		return m.users.CheckOutsideCash(in, m.time)
	}
	return nil
}

// CheckNames is the part of CheckParties that anyone may be told: whether an instruction names only members.
func (m *Membership) CheckNames(in *instruction.Instruction) error {
	for _, party := range [...]struct {
		field  string
		named  bool
		member uint64
	}{
		{"from_member", in.Kind.HasFrom(), in.From.Member},
		{"to_member", in.Kind.HasTo(), in.To.Member},
		{"by", in.Kind != instruction.Petition, in.Sender()},
	} {
		if party.named && m.members.Find(party.member) == nil {
			return instruction.UnknownKey.At(party.field, "%d is not a member", party.member)
		}
	}
	return nil
}

// Key returns a version of a member's key, current or not.
func (m *Membership) Key(member, version uint64) (instruction.Key, bool) {
	found, known := m.key(member, version)
	return found.Key, known
}

// KeyOrigin names the leaf that brought in a version of a member's key. There is none for a key of the genesis file.
func (m *Membership) KeyOrigin(member, version uint64) (origin RefKey, height uint64, brought bool) {
	found, _ := m.key(member, version)
	return found.Origin, found.Height, found.Origin != RefKey{}
}

// StandingEnded returns the height at which a version of a member's key was replaced or revoked, or the member's present
// suspension began, whichever came first. ended is false if the key is current and the member is not suspended.
func (m *Membership) StandingEnded(member, version uint64) (height uint64, ended bool) {
	if user := m.users.Find(member, version); user != nil && (!user.HasAllAccounts() || user.Until != 0 && user.Until < m.time) {
		return 0, true // It had none to lose, whatever came later.
	}
	next, replaced := m.key(member, version+1)
	if revokedAt := m.users.RevokedAt(member, version); revokedAt != 0 || version+1 >= instruction.FirstUser {
		next.Height, replaced = revokedAt, revokedAt != 0
	}
	if holder := m.members.Find(member); holder != nil && holder.Suspended && (!replaced || holder.SuspendedAt < next.Height) {
		return holder.SuspendedAt, true
	}
	return next.Height, replaced
}

func (m *Membership) key(member, version uint64) (state.MemberKey, bool) {
	if holder := m.members.Find(member); holder != nil && version < uint64(len(holder.Keys)) {
		return holder.Keys[version], true
	}
	if user := m.users.Find(member, version); user != nil {
		return user.MemberKey, true
	}
	return state.MemberKey{}, false
}

// Member returns the member with an id.
func (m *Membership) Member(id uint64) (Member, bool) { return m.members.Find(id).Describe() }

// MemberWithBIC returns the member that has a BIC.
func (m *Membership) MemberWithBIC(bic string) (Member, bool) {
	return m.members.WithBIC(bic).Describe()
}
