package state

// An Interval sums up what instructions have changed between the clock's time and the present.
type Interval struct {
	// ended has how far the debts of each position have fallen, and the counts of room. changed has the settings of accounts and members that were set.
	ended   map[Figure]uint64
	changed map[Figure]bool
	// taken has each position's debits, once someone has asked.
	taken  map[Figure]uint64
	events []Event
}

// Interval goes through the whole agenda.
func (u *Update) Interval() *Interval {
	v := &Interval{ended: map[Figure]uint64{}, changed: map[Figure]bool{}, events: u.Agenda.Events}
	for _, e := range u.Agenda.Events {
		if e.Kind != Changed {
			continue
		}
		switch f := Figure(e.Subject); f &^ (unsolicitedFigure - 1) {
		case OwedFigure, ShareFigure, UnagreedFigure:
			if e.Value < 0 {
				v.ended[f] = min(v.ended[f]+uint64(-e.Value), MaxPosition)
			}
		case unsolicitedFigure, cashFigure, suspendedFigure, frozenAccountFigure:
			v.changed[f] = true
		case frozenBondFigure: // It counts for every account.
			v.changed[frozenBondFigure] = true
		}
	}
	return v
}

// Ended returns the most that a position may have owed at any point, beyond what it owes now.
func (v *Interval) Ended(at Place) uint64 { return v.ended[OwedFigure|at.Figure()] }

// Fallen is Ended for a count of room.
func (v *Interval) Fallen(f Figure) int { return int(v.ended[f]) }

// Taken returns the most that a position may have held at any point, beyond what it holds now.
func (v *Interval) Taken(at Place) uint64 {
	if v.taken == nil {
		v.taken = map[Figure]uint64{}
		for _, e := range v.events {
			if f := Figure(e.Subject); e.Kind == Changed && e.Value < 0 && f < unsolicitedFigure {
				v.taken[f] = min(v.taken[f]+uint64(-e.Value), MaxPosition)
			}
		}
	}
	return v.taken[at.Figure()]
}

// HasChanged reports whether an account or its member may have had other settings at some point.
func (v *Interval) HasChanged(p Party) bool {
	return v.changed[unsolicitedFigure|Figure(p.Word())] || v.changed[cashFigure|Figure(p.Word())] || v.changed[suspendedFigure|Figure(p.Member)] ||
		v.changed[frozenAccountFigure|Figure(p.Word())] || v.changed[frozenBondFigure]
}

// Least returns the least that a position has held at any point from the clock's time to the present.
func (u *Update) Least(at Place) uint64 {
	return u.Read(&at) - u.leads.byFigure.Get(uint64(at.Figure())).unspent
}
