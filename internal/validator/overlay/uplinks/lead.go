package uplinks

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Four uplinks carry the same news down and the same votes up, which is of use only when a round is slow. So a leaf
// uses one, its lead, and tells the others to rest. A leaf can't tell a dead lead from a slow round, but needn't: any
// uplink that finds a round slow wakes it, and is then sent its votes too, until the next seal.
//
// At that seal the leaf looks back. It keeps a lead that brought it news and has spoken since the trouble began, and
// otherwise takes an uplink that has. So a lead that dies costs one slow round, and one that drops votes costs one in
// each pair of heights.

// leading is a leaf's choice of its lead.
type leading struct {
	hasLead bool
	lead    stake.Index
	// told has what each uplink was last told. One that is not here sends everything, and is sent everything.
	told map[stake.Index]choice
	// woken are the uplinks that have woken the leaf since the last seal. doubtedAt is when the first did, or when the
	// leaf found its height overdue, and is otherwise zero.
	woken     []stake.Index
	doubtedAt time.Time
	// broughtNews is set if the lead has since the last seal. idle are the former leads that didn't, earliest first.
	broughtNews bool
	idle        []stake.Index
}

type choice struct {
	leads, answered bool
	at              time.Time
}

// sameDistance is the difference in round trips that is not worth a change of lead.
const sameDistance = 30 * time.Millisecond

// HasLead reports whether the leaf's other uplinks rest.
func (s *Set) HasLead() bool { return s.hasLead }

// Rests reports whether an uplink has been told to, and has not woken the leaf.
func (s *Set) Rests(uplink stake.Index) bool {
	told, was := s.told[uplink]
	return was && !told.leads && !slices.Contains(s.woken, uplink)
}

// Woken takes an uplink's word that a round is slow, and reports whether that uplink has been resting.
func (s *Set) Woken(by stake.Index) (rested bool) {
	if rested = s.Rests(by); s.hasLead && !slices.Contains(s.woken, by) {
		s.woken = append(s.woken, by)
		s.doubt()
	}
	return rested
}

func (s *Set) doubt() {
	if s.hasLead && s.doubtedAt.IsZero() {
		s.doubtedAt = s.Clock.Now
	}
}

// NoteNews says that a peer has brought a block or a certificate that the leaf lacked.
func (s *Set) NoteNews(from stake.Index) { s.broughtNews = s.broughtNews || from == s.lead }

// Overtaken takes for the lead a resting uplink that has been the first to show the leaf a candidate. Such an uplink waits
// before it does that, so the lead has probably gone, and the next round needn't wait to find out.
func (s *Set) Overtaken(by stake.Index) {
	if s.Rests(by) {
		s.doubt()
		s.takeLead(by)
	}
}

// NoteAnswer measures the round trip to an uplink, which counts where no regions are published.
func (s *Set) NoteAnswer(from stake.Index) {
	if told, was := s.told[from]; was && !told.answered {
		told.answered = true
		s.told[from] = told
		s.Health.Measured(from, s.Clock.Now.Sub(told.at))
	}
}

// Rouse says that some uplinks have forgotten what they were told, as a Sync or a broken link makes them.
func (s *Set) Rouse(uplinks ...stake.Index) {
	for _, uplink := range uplinks {
		delete(s.told, uplink)
	}
}

func (s *Set) tendLead(mayRest, isSealed bool) {
	maps.DeleteFunc(s.told, func(uplink stake.Index, _ choice) bool { return !s.Has(uplink) })
	switch {
	case !mayRest || len(s.list) == 0:
		s.dropLead()
	case isSealed:
		s.lookBack()
	case s.hasLead && (!s.Has(s.lead) || s.isLost(s.lead)):
		s.chooseLead()
	}
	for _, uplink := range s.list {
		told, was := s.told[uplink]
		isNew := !was && s.hasLead && s.doubtedAt.IsZero() && s.state(uplink) == health.Responsive
		if isNew || was && !told.leads && s.Clock.Now.Sub(told.at) >= s.Waits.Resting() {
			s.tell(uplink)
		}
	}
}

func (s *Set) dropLead() {
	for _, uplink := range s.list {
		if _, was := s.told[uplink]; was {
			s.greet(uplink, false)
		}
	}
	s.leading = leading{}
}

// lookBack chooses the lead for the next pair of heights. After trouble it asks the uplinks that kept quiet for a sign of life.
func (s *Set) lookBack() {
	if s.hasLead && !s.broughtNews {
		s.idle = append(without(s.idle, func(idle stake.Index) bool { return idle == s.lead || !s.Has(idle) }), s.lead)
	}
	s.chooseLead()
	for _, uplink := range s.list {
		if s.Rests(uplink) && s.keptQuiet(uplink) && s.told[uplink].at.Before(s.Clock.Now) {
			s.tell(uplink)
		}
	}
	s.woken, s.doubtedAt, s.broughtNews = nil, time.Time{}, false
}

func (s *Set) keptQuiet(uplink stake.Index) bool {
	return !s.doubtedAt.IsZero() && !slices.Contains(s.woken, uplink) && s.Health.HeardAt(uplink).Before(s.doubtedAt)
}

// chooseLead prefers an uplink that is alive, then one that has done its work, and then a near one. Of equals it keeps the
// lead, or takes the newest, since the oldest is given up next.
func (s *Set) chooseLead() {
	rank := func(uplink stake.Index) []int {
		distance := count(!s.Near.Has(uplink))
		if roundTrip, _ := s.Health.RoundTrip(uplink); len(s.Near) == 0 {
			distance = int(roundTrip / sameDistance)
		}
		return []int{
			int(s.state(uplink)), count(s.keptQuiet(uplink)), count(slices.Contains(s.retiring, uplink)), slices.Index(s.idle, uplink),
			distance, count(!s.hasLead || uplink != s.lead), -slices.Index(s.list, uplink),
		}
	}
	best := slices.MinFunc(s.list, func(a, b stake.Index) int { return slices.Compare(rank(a), rank(b)) })
	if !(s.hasLead && best == s.lead) && s.state(best) == health.Responsive {
		s.takeLead(best)
	}
}

func (s *Set) takeLead(best stake.Index) {
	former, hadLead := s.lead, s.hasLead
	s.hasLead, s.lead, s.broughtNews = true, best, true
	s.tell(best)
	if _, was := s.told[former]; hadLead && was {
		s.tell(former)
	}
}

func (s *Set) tell(uplink stake.Index) {
	if s.told == nil {
		s.told = map[stake.Index]choice{}
	}
	leads := uplink == s.lead
	s.told[uplink] = choice{leads: leads, at: s.Clock.Now}
	s.Tell(uplink, leads)
	s.Expect(s.Waits.FirstAnswer(), uplink)
}

func count(holds bool) int {
	if holds {
		return 1
	}
	return 0
}
