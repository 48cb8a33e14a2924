package ledger

import (
	"time"

	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/ledger/users"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// Succession is the epoch in force, and the change to it that is proposed or running.
type Succession = amendments.Succession

// Governance is who governs as of a final block, and what is under way. Nothing in it may be changed.
type Governance struct {
	Height uint64
	*Succession
	// Waiting are the amendments that have been accepted and have not started, in the order in which they wait.
	Waiting []*epoch.Amendment
	Last    epoch.Serials
	Roles   genesis.Roles
	Notices []Notice
	// Supervisors has those whose notice is running too.
	Supervisors []Supervisor
}

// Succession returns the epoch, and the change to it that is proposed or running.
func (m *Membership) Succession() *Succession { return m.amendments.Succession }

// Governance returns who governs.
func (m *Membership) Governance() Governance {
	return Governance{m.height, m.amendments.Succession, m.amendments.Waiting(), m.amendments.Serials(), m.members.Roles.Listed(), m.members.Notices(), m.Supervisors()}
}

// presentMembers shows package amendments the members. It follows a pointer to them, since a block that changes them
// replaces them with a copy.
type presentMembers struct {
	at    **state.Members
	users *users.Register
}

func (x *execution) present() presentMembers  { return presentMembers{&x.Members, x.users} }
func (m *Membership) present() presentMembers { return presentMembers{&m.members, m.users} }

func (p presentMembers) IsOperator(id uint64) bool {
	return slices.Contains((*p.at).Roles.Operators, id)
}
func (p presentMembers) IsSuspended(id uint64) bool { return (*p.at).Find(id).Suspended }

func (p presentMembers) IsNamedSupervisor(id uint64) bool { return (*p.at).IsNamedSupervisor(id) }

func (p presentMembers) IsPresentKey(id uint64, key genesis.Key) bool {
	return (*p.at).IsPresentKey(id, key) && p.users.RevokedAt(id, uint64(len((*p.at).Find(id).Keys)-1)) == 0
}

func (p presentMembers) DueKey(id uint64, now int64) (genesis.Key, bool) {
	if member := (*p.at).Find(id); member != nil && member.Notice != nil && now > member.Notice.Until {
		return genesis.Key(member.Notice.Key), true
	}
	return genesis.Key{}, false
}

// authorise checks that an instruction's signers may speak for it. For a validator's petition, that
// means that it is signed with the validator's network key.
func (r *registry) authorise(in *instruction.Instruction) error {
	if in.Kind == instruction.Petition {
		return r.amendments.Authorise(in)
	}
	if err := r.Members.Authorise(in); err != nil {
		return err
	}
	return r.users.Authorise(in, r.Time)
}

// followHeader starts the proposed change, or retires the old table and its operators, if the block's header says so.
func (x *execution) followHeader() {
	x.amending = amendments.Block{Pending: x.amendments, Members: x.present(), Scheme: x.ledger.Scheme, Height: x.Height, Time: x.block.Time,
		PossibleLossAt: x.block.PossibleLossAt}
	if x.block.Restart != nil {
		x.amending.FollowRestart(x.block.Restart, x.block.RestartTerms)
	}
	retired := x.amending.FollowHeader(x.block.Starts, x.block.Retires) || x.block.Restart != nil
	x.amendments = x.amending.Pending
	if retired {
		roles := &x.OwnMembers().Roles
		roles.Operators, roles.OperatorThreshold = x.amendments.Epoch.OperatorMembers(), x.amendments.Epoch.Threshold
		x.paying.EndOutOfOffice()
	}
}

// ClockTolerance returns the one that is in force after the last block that was applied.
func (l *Ledger) ClockTolerance() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tip().amendments.Epoch.Parameters.ClockTolerance.Duration()
}

func (x *execution) proposeChange() {
	x.amending.ProposeChange()
	x.amendments = x.amending.Pending
}

// checkAmendment is the admission check of an instruction that carries one.
func (m *Membership) checkAmendment(in *instruction.Instruction) error {
	return m.admission.Check(amendments.Block{Pending: m.amendments, Members: m.present(), Scheme: *m.scheme, Time: m.time}, in)
}

func decodeAmendments(d *codec.Decoder) *amendments.Pending {
	pending, err := amendments.Decode(d.Sized())
	if err != nil {
		d.Fail("the amendments: %v", err)
	}
	return pending
}

// Barred returns the operators, of the epoch in force or of the next, whose approvals the ledger refuses.
func (m *Membership) Barred() (barred epoch.BarredOperators) {
	members := m.present()
	for _, operator := range slices.Concat(m.amendments.Epoch.Operators, m.amendments.Base().Operators) {
		member := m.members.Find(operator.Member)
		if _, isListed := barred.Find(operator); isListed || amendments.CheckStanding(members, operator) == nil {
			continue
		}
		entry := epoch.BarredOperator{Member: operator.Member, Listed: operator.Key, AsOf: m.amendments.Serials().Table}
		if member != nil {
			entry.IsSuspended = member.Suspended
			if key := genesis.Key(member.Keys[len(member.Keys)-1].Key); members.IsPresentKey(operator.Member, key) {
				entry.Present = key
			}
		}
		barred = append(barred, entry)
	}
	return barred
}

// CheckAdmitted is amendments.Pending.CheckAdmitted, as of this block.
func (m *Membership) CheckAdmitted(signers *epoch.Epoch, amendment *epoch.Amendment) (isAccepted bool, fault error) {
	return m.amendments.CheckAdmitted(m.present(), signers, amendment, m.time)
}
