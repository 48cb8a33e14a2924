package state

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
)

// Oversight is who supervises the network, and what has been done about defaults, from protocol version 4 on. Its lists are replaced, never changed.
type Oversight struct {
	Supervisors []Supervisor
	// Handovers are the bonds that the operators have assigned. The list has each bond once.
	Handovers []Handover
	// Frozen has the figures of the frozen accounts and bonds, in order. Until HasEverFrozen, no trade looks at it.
	Frozen        []Figure
	HasEverFrozen bool
	Mandates      []Mandate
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
	if at := slices.IndexFunc(o.Supervisors, func(s Supervisor) bool { return s.Member == member }); at >= 0 {
		return o.Supervisors[at], true
	}
	return Supervisor{}, false
}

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
	return !slices.ContainsFunc(o.Handovers, func(h Handover) bool { return h.Bond == bond && now <= h.NoticeUntil })
}

// HandOver starts the notice of a bond's assignment, and forgets those that have run.
func (o *Oversight) HandOver(next Handover, now int64) {
	isOver := func(h Handover) bool { return h.Bond == next.Bond || now > h.NoticeUntil }
	o.Handovers = append(slices.DeleteFunc(slices.Clone(o.Handovers), isOver), next)
}

func (o *Oversight) isEmpty() bool {
	return len(o.Supervisors)+len(o.Handovers)+len(o.Mandates) == 0 && !o.HasEverFrozen
}

func (o *Oversight) encode(e codec.Encoder) {
	e.Number(len(o.Supervisors))
	for _, s := range o.Supervisors {
		e.Numbers(s.Member, uint64(s.NoticeUntil))
	}
	e.Number(len(o.Handovers))
	for _, h := range o.Handovers {
		e.Numbers(h.Bond, uint64(h.NoticeUntil))
	}
	e.Numbers(codec.PackFlags(o.HasEverFrozen), uint64(len(o.Frozen)))
	for _, f := range o.Frozen {
		e.Numbers(uint64(f))
	}
	e.Number(len(o.Mandates))
	for _, m := range o.Mandates {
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
		m.Supervisors = append(m.Supervisors, next)
	}
	for count := d.Count(UnknownAsset); count > 0 && d.Err == nil; count-- {
		m.Handovers = append(m.Handovers, Handover{d.Number(), int64(d.Number())})
	}
	m.HasEverFrozen = d.Number() != 0
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		m.Frozen = append(m.Frozen, Figure(d.Number()))
	}
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		member, successor := d.Number(), d.Number()
		m.Mandates = append(m.Mandates, Mandate{instruction.Account{Member: member, ID: string(d.Take(d.Count(instruction.MaxSize)))}, successor})
	}
}
