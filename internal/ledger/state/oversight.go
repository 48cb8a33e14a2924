package state

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
)

// Oversight is who supervises the network, and what has been done about defaults, from protocol version 4 on.
type Oversight struct {
	supervisors roll[[1]uint64, Supervisor]
	// handovers has the bonds that the operators have assigned, and notices has those by the end of their notice.
	handovers roll[[1]uint64, Handover]
	notices   btree.Set[[2]uint64]
	// Frozen has the figures of the frozen accounts and bonds. Until HasEverFrozen, no trade looks at it.
	Frozen        btree.Set[[1]uint64]
	HasEverFrozen bool
	mandates      mandates
}

func (o Oversight) fork() Oversight {
	o.supervisors, o.handovers, o.notices = o.supervisors.fork(), o.handovers.fork(), o.notices.Fork()
	o.Frozen, o.mandates.roll = o.Frozen.Fork(), o.mandates.fork()
	return o
}

// A Supervisor may read every member's books at any block time after NoticeUntil, in Unix milliseconds.
type Supervisor struct {
	Member      uint64
	NoticeUntil int64
}

// A Handover keeps a bond's holders from its new issuer up to a block time. Operators could otherwise read them by
// assigning each bond to one of themselves.
type Handover struct {
	Bond        uint64
	NoticeUntil int64
}

// Supervisor finds a member among the supervisors, whether or not its notice has run.
func (o *Oversight) Supervisor(member uint64) (_ Supervisor, named bool) {
	return o.supervisors.find([1]uint64{member})
}

// Supervisors returns them all, in the order of their appointment.
func (o *Oversight) Supervisors() []Supervisor { return slices.Collect(o.supervisors.inOrder()) }

// NameSupervisor adds one.
func (o *Oversight) NameSupervisor(next Supervisor) { o.supervisors.put([1]uint64{next.Member}, next) }

// DismissSupervisor removes one, if the member is.
func (o *Oversight) DismissSupervisor(member uint64) { o.supervisors.remove([1]uint64{member}) }

// IsNamedSupervisor reports whether a member is a supervisor, or will be one when its notice has run.
func (o *Oversight) IsNamedSupervisor(member uint64) bool {
	_, named := o.Supervisor(member)
	return named
}

// Supervises reports whether a member has a supervisor's powers at a block time.
func (m *Members) Supervises(member uint64, now int64) bool {
	supervisor, named := m.Supervisor(member)
	return named && now > supervisor.NoticeUntil && !m.Find(member).Suspended && !slices.Contains(m.Roles.Operators, member)
}

// IsHandedOver reports whether the notice of a bond's last assignment, if there was one, has run at a block time.
func (o *Oversight) IsHandedOver(bond uint64, now int64) bool {
	last, found := o.handovers.find([1]uint64{bond})
	return !found || now > last.NoticeUntil
}

// HandOver starts the notice of a bond's assignment, and forgets those that have run.
func (o *Oversight) HandOver(next Handover, now int64) {
	for first, _, found := o.notices.First(); found && now > int64(first[0]); first, _, found = o.notices.First() {
		o.notices.Remove(first)
		o.handovers.remove([1]uint64{first[1]})
	}
	o.putHandover(next)
}

func (o *Oversight) putHandover(next Handover) {
	if last, found := o.handovers.find([1]uint64{next.Bond}); found {
		o.notices.Remove([2]uint64{uint64(last.NoticeUntil), last.Bond})
	}
	o.notices.Add([2]uint64{uint64(next.NoticeUntil), next.Bond})
	o.handovers.put([1]uint64{next.Bond}, next)
}

func (o *Oversight) isEmpty() bool {
	return o.supervisors.size()+o.handovers.size()+o.mandates.size() == 0 && !o.HasEverFrozen
}

func (o *Oversight) encode(e codec.Encoder) {
	e.Number(o.supervisors.size())
	for s := range o.supervisors.inOrder() {
		e.Numbers(s.Member, uint64(s.NoticeUntil))
	}
	e.Number(o.handovers.size())
	for h := range o.handovers.inOrder() {
		e.Numbers(h.Bond, uint64(h.NoticeUntil))
	}
	e.Numbers(codec.PackFlags(o.HasEverFrozen), uint64(o.Frozen.Len()))
	for f := range o.Frozen.All() {
		e.Numbers(f[0])
	}
	e.Number(o.mandates.size())
	for m := range o.mandates.inOrder() {
		e.Numbers(m.Accounts.Member, m.Successor)
		e.Sized([]byte(m.Accounts.ID))
	}
}

func (m *Members) decodeOversight(d *codec.Decoder) {
	for count := d.Count(len(m.List)); count > 0 && d.Err == nil; count-- {
		next := Supervisor{d.Number(), int64(d.Number())}
		if m.Find(next.Member) == nil {
			d.Fail("supervisor %d is not a member", next.Member)
		}
		m.NameSupervisor(next)
	}
	for count := d.Count(UnknownAsset); count > 0 && d.Err == nil; count-- {
		m.putHandover(Handover{d.Number(), int64(d.Number())})
	}
	m.HasEverFrozen = d.Number() != 0
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		m.Frozen.Add([1]uint64{d.Number()})
	}
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		member, successor := d.Number(), d.Number()
		m.AddMandate(Mandate{instruction.Account{Member: member, ID: string(d.Take(d.Count(instruction.MaxSize)))}, successor})
	}
}
