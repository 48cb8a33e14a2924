package audit

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// patience is how long after the last row the bench still listens.
const patience millis = 30_000

// timeline says how much stake was connected at each moment. It works that out from the faults, and not from what nodes
// say of the network.
//
// A fault takes effect some time between when it is due and when the last machine has played it. Meanwhile its
// validators count as present when the promise to stall is checked. connected.go says who counts for the promises of
// progress.
type timeline struct {
	periods []period
	// lives holds a life for every restart of every validator.
	lives []*life
	// misbehaved holds the validators that were ever told to sign what they should not.
	misbehaved map[int]bool
}

type span struct{ from, until millis }

// period is a span in which nothing changes.
type period struct {
	span
	// connected is the honest stake that counts toward the 70%.
	connected share
	// counted are the validators that count as connected, on whichever side of a partition they are.
	counted []int
	// voting is the share that is connected, or a larger share if validators say, before they count as connected, that
	// they vote and have caught up.
	voting share
	// able is like voting, but takes no validator's word. It counts all that have restarted on their own disks, since
	// they need nobody's help to vote again.
	able share
	// possible is the most stake that could sign one certificate.
	possible share

	attacked, partitioned bool
	// stalled says that the faults leave no quorum. It goes by the times in the schedule alone, and not by how long the
	// faults took to play.
	stalled bool
}

// A life is one run of a validator, from a restart until it is next killed.
type life struct {
	validator int
	span
	lostDisk bool
	// voted is when the validator first voted, or said that it does.
	voted millis
	// waited is for how long the validator did not vote, although it could reach a quorum.
	waited millis
	// isBack is set once it has said that it votes, which a relay does only when its ledger node has caught up too.
	isBack bool
	// lagged is for how long it was not back, although it could reach a quorum.
	lagged millis
}

// change is one entry of the timeline.
type change struct {
	at    millis
	apply func(*world)
}

func newTimeline(played *workload.Workload, faults []workload.Fault, events []record.Event, finals map[uint64]*record.Observation, handovers []handover) *timeline {
	w := newWorld(played.Stakes())
	end, now := played.LastEnding()+patience, millis(0)
	for _, change := range changesOf(faults, events, finals, handovers) {
		if until := min(change.at, end); until > now {
			w.pass(span{now, until})
			now = until
		}
		change.apply(w)
	}
	if end > now {
		w.pass(span{now, end})
	}
	return &w.timeline
}

func changesOf(faults []workload.Fault, events []record.Event, finals map[uint64]*record.Observation, handovers []handover) (changes []change) {
	for _, h := range handovers {
		changes = append(changes, change{h.at, func(w *world) { w.handOver(h.Table) }})
	}
	for _, final := range finals {
		changes = append(changes, change{final.At, func(w *world) { w.lastNewBlock = final.At }})
	}
	done, chosen := map[int]millis{}, map[int][]int{}
	for _, event := range events {
		switch event.Kind {
		case record.Played:
			done[event.Fault] = max(done[event.Fault], event.At)
			chosen[event.Fault] = append(chosen[event.Fault], event.Validators...)
		case record.CaughtUp:
			changes = append(changes, change{event.At, func(w *world) { w.catchUp(event.Validators) }})
		case record.Voting:
			changes = append(changes, change{event.At, func(w *world) { w.vote(event.Validators, event.At) }})
		case record.Voted:
			changes = append(changes, change{event.At, func(w *world) { w.noteFirstVote(event) }})
		}
	}
	for index, fault := range faults {
		if fault.RolesFirst && len(chosen[index]) > 0 {
			fault.Validators = slices.Compact(slices.Sorted(slices.Values(chosen[index])))
		}
		var finish func()
		changes = append(changes,
			change{fault.At, func(w *world) { finish = w.begin(fault) }},
			change{max(fault.At, done[index]), func(*world) { finish() }},
			change{fault.At + comebackTime, func(*world) {}},
			change{fault.At + lostDiskTime, func(*world) {}})
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	return changes
}

// spans returns the longest spans during which something holds.
func (t *timeline) spans(holds func(period) bool) (spans []span) {
	for _, p := range t.periods {
		if !holds(p) {
			continue
		}
		if last := len(spans) - 1; last >= 0 && spans[last].until == p.from {
			spans[last].until = p.until
		} else {
			spans = append(spans, p.span)
		}
	}
	return spans
}

func (t *timeline) presence() (changes []Presence) {
	for _, p := range t.periods {
		connected, _ := p.connected.Float64()
		if last := len(changes) - 1; last < 0 || changes[last].Percent != 100*connected || changes[last].Stalled != p.stalled {
			changes = append(changes, Presence{p.from, 100 * connected, p.stalled})
		}
	}
	return changes
}

// firstRoom returns the start of the first stretch of this length that lies
// within one of the spans and not before a time, or never.
func firstRoom(spans []span, notBefore, length millis) millis {
	for _, s := range spans {
		if from := max(s.from, notBefore); from+length <= s.until {
			return from
		}
	}
	return never
}

func (s span) holds(at millis) bool     { return s.from <= at && at < s.until }
func (s span) overlaps(other span) bool { return s.from < other.until && other.from < s.until }
