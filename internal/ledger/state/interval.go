package state

// An Interval tells what instructions have changed between the clock's time and the moment at which it was made. The clock
// must not go on while it is in use.
type Interval struct {
	u *Update
	// later has the decreases since that moment, up to the event whose number is next.
	later map[Figure]Supply
	next  int
}

func (u *Update) Interval() *Interval {
	return &Interval{u: u, later: map[Figure]Supply{}, next: u.Agenda.events.end}
}

// fallen returns the sum of a figure's decreases, or MaxPosition if that is less.
func (v *Interval) fallen(f Figure) uint64 {
	for events := &v.u.Agenda.events; v.next < events.end; v.next++ {
		if e := events.at(v.next); e.kind == Changed && e.value < 0 {
			v.later[Figure(e.subject)] = v.later[Figure(e.subject)].Plus(uint64(-e.value))
		}
	}
	sum := v.u.summedLeads().wideFallen(f).Following(v.later[f], Supply{})
	if sum.Exceeds(MaxPosition) {
		return MaxPosition
	}
	return sum.Low
}

// Ended returns the most that a position may have owed at any point, beyond what it owes now.
func (v *Interval) Ended(at Place) uint64 { return v.fallen(OwedFigure | at.Figure()) }

// Fallen is Ended for a count of room.
func (v *Interval) Fallen(f Figure) int { return int(v.fallen(f)) }

// Taken returns the most that a position may have held at any point, beyond what it holds now.
func (v *Interval) Taken(at Place) uint64 { return v.fallen(at.Figure()) }

// HasChanged reports whether an account or its member may have had other settings at some point. A bond's freeze counts for every account.
func (v *Interval) HasChanged(p Party) bool {
	account := Figure(p.Word())
	for _, f := range [...]Figure{unsolicitedFigure | account, cashFigure | account, suspendedFigure | Figure(p.Member), frozenAccountFigure | account} {
		if v.u.lead(f) != (lead{}) {
			return true
		}
	}
	return v.u.Agenda.mayChange(frozenBondFigure)
}

// Least returns the least that a position has held at any point from the clock's time to the present.
func (u *Update) Least(at Place) uint64 { return u.Read(&at) - u.lead(at.Figure()).unspent }
