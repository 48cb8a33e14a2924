package report

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
)

// Who is connected goes by the schedule and the clock, never by what a validator
// says of itself. Otherwise, the slower a network came back, the less it would owe.
const (
	// returnTime is how long after a start, a resume or a heal a validator counts.
	returnTime workload.Millis = 10_000
	// rebuildTime takes its place if the disk was lost or rolled back.
	rebuildTime workload.Millis = 30_000
	// timeInFlight is how long votes that were already cast may go on finishing heights.
	timeInFlight workload.Millis = 2_000
)

// played is a fault as it happened.
type played struct {
	workload.Fault
	// done is when the last machine had played it.
	done workload.Millis
}

// presence is what the faults have left of the network, from a time on.
type presence struct {
	from workload.Millis
	// connected is the most honest stake that counts, and can all talk.
	connected share
	// hopeless means that no quorum can possibly form.
	hopeless bool
}

// member is one validator's part in presence.
type member struct {
	down, paused, byzantine bool
	// countsFrom ends its time to come back.
	countsFrom workload.Millis
	// recordless lasts from the loss of its disk until the chain has given it a new signing
	// record, which it does by recordBy unless it stalls. Then the validator is stranded.
	recordless, stranded bool
	recordBy             workload.Millis
}

func (m member) running() bool { return !m.down && !m.paused }

// cut is a partition, which goes on counting for a while after its end.
type cut struct {
	sides [][]int
	until workload.Millis
}

// network follows the effect of faults.
type network struct {
	*workload.Workload
	now workload.Millis
	term
	members   []member
	partition workload.Fault
	cuts      []cut
	// stalled means that, since stalledAt, those with signing records have had no quorum.
	stalled   bool
	stalledAt workload.Millis
}

// followFaults works out who was present when. A crash that no fault asked for
// changes nothing here: it is no excuse for a late answer.
func (r *Report) followFaults() {
	r.gatherPlayed()
	faults, finals, moments := map[workload.Millis][]played{}, map[workload.Millis]bool{}, []workload.Millis{0}
	for _, fault := range r.played {
		faults[fault.At], moments = append(faults[fault.At], fault), append(moments, fault.At, fault.At+returnTime, fault.At+rebuildTime)
	}
	for _, final := range r.finals {
		finals[final.At], moments = true, append(moments, final.At)
	}
	for _, term := range r.terms {
		moments = append(moments, term.from)
	}
	slices.Sort(moments)
	state := network{Workload: r.workload, members: make([]member, len(r.workload.Validators))}
	for _, state.now = range slices.Compact(moments) {
		state.term = r.termAt(state.now)
		for _, fault := range faults[state.now] {
			state.apply(fault.Fault)
		}
		state.followRecords(finals[state.now])
		r.presence = append(r.presence, presence{from: state.now, connected: state.connected(), hopeless: !state.mayHaveQuorum(member.running)})
	}
}

func (r *Report) gatherPlayed() {
	for index, fault := range r.workload.Faults {
		happened := played{Fault: fault, done: -1}
		if fault.RolesFirst {
			happened.Validators = nil
		}
		for _, event := range r.record.Events {
			if event.Kind == record.Played && event.Fault == index {
				happened.done = event.At
				if fault.RolesFirst {
					happened.Validators = slices.Compact(slices.Sorted(slices.Values(slices.Concat(happened.Validators, event.Validators))))
				}
			}
		}
		if happened.done >= 0 {
			r.played, r.end = append(r.played, happened), max(r.end, happened.done)
		}
	}
}

func (n *network) apply(fault workload.Fault) {
	if fault.Action == workload.Partition || fault.Action == workload.Heal {
		n.repartition(fault)
		return
	}
	for _, validator := range fault.Validators {
		switch m := &n.members[validator]; {
		case fault.Action == workload.Kill:
			m.down, m.paused, m.byzantine = true, false, false
		case fault.Action == workload.Pause:
			m.paused = !m.down
		case fault.Action == workload.Byzantine:
			m.byzantine = true
		case fault.Action == workload.Resume && m.paused:
			m.comeBack(n.now)
		case fault.Action.Restarts():
			if fault.Action.LosesDisk() {
				m.countsFrom, m.recordless = n.now+rebuildTime, true
			}
			m.byzantine = false
			m.comeBack(n.now)
		}
	}
}

// comeBack neither cuts short nor renews the time that a lost disk is given.
func (m *member) comeBack(now workload.Millis) {
	m.down, m.paused, m.countsFrom, m.recordBy = false, false, max(m.countsFrom, now+returnTime), now+returnTime
}

func (n *network) repartition(fault workload.Fault) {
	n.partition = workload.Fault{}
	for index := range n.cuts {
		n.cuts[index].until = min(n.cuts[index].until, n.now+returnTime)
	}
	if fault.Action == workload.Partition {
		if fault.OneWay {
			fault.Sides = fault.Sides[:2]
		}
		n.partition, n.cuts = fault, append(n.cuts, cut{fault.Sides, workload.Millis(Forever)})
	}
}

// followRecords makes the one allowance for validators: without a signing record,
// none can vote until the chain moves. Only the faults can stall it, and it is taken
// to move once a quorum is connected, if no new block has shown that sooner.
func (n *network) followRecords(newBlock bool) {
	n.cuts = slices.DeleteFunc(n.cuts, func(c cut) bool { return c.until <= n.now })
	stalled := !n.mayHaveQuorum(func(m member) bool { return m.running() && !m.recordless })
	if stalled && !n.stalled {
		n.stalledAt = n.now
	}
	n.stalled = stalled
	// A block that was on its way when the stall began shows nothing.
	newBlock = newBlock && n.now > n.stalledAt+timeInFlight && n.mayHaveQuorum(member.running)
	moves := newBlock || !stalled && n.connected().isQuorum()
	for index := range n.members {
		m := &n.members[index]
		if !m.running() {
			continue
		}
		m.stranded = m.recordless && (stalled || m.stranded) && !moves
		m.recordless = m.recordless && (m.stranded || n.now < m.recordBy)
	}
}

// mayHaveQuorum is hopeful: a validator that hears two sides can carry votes between them.
func (n *network) mayHaveQuorum(counts func(member) bool) bool {
	counted, sides := n.those(counts), n.partition.Sides
	bridged := len(workload.Without(counted, slices.Concat(sides...))) > 0
	if bridged || n.partition.OneWay {
		return n.shareOf(counted).isQuorum()
	}
	return n.largestGroup(counted, []cut{{sides: sides}}).isQuorum()
}

func (n *network) connected() share {
	return n.largestGroup(n.those(func(m member) bool {
		return m.running() && !m.byzantine && !m.stranded && m.countsFrom <= n.now
	}), n.cuts)
}

func (n *network) those(counts func(member) bool) []int {
	return slices.DeleteFunc(n.Everyone(), func(validator int) bool { return !counts(n.members[validator]) })
}

// largestGroup returns the most stake of the validators that none of the cuts divides.
func (n *network) largestGroup(validators []int, cuts []cut) share {
	if len(cuts) == 0 || len(validators) == 0 {
		return n.shareOf(validators)
	}
	sides, largest := cuts[0].sides, nothing
	for side := range sides {
		group := workload.Without(validators, workload.Without(slices.Concat(sides...), sides[side]))
		if n.shareOf(group).compare(largest) > 0 {
			largest = slices.MaxFunc([]share{largest, n.largestGroup(group, cuts[1:])}, share.compare)
		}
	}
	return largest
}

// span is a stretch of time. Until is Forever if it never ended.
type span struct{ from, until workload.Millis }

// spans returns the stretches of time in which the condition held.
func (r *Report) spans(holds func(presence) bool) (spans []span) {
	open := false
	for _, presence := range r.presence {
		switch {
		case holds(presence) && !open:
			spans = append(spans, span{presence.from, workload.Millis(Forever)})
		case !holds(presence) && open:
			spans[len(spans)-1].until = presence.from
		}
		open = holds(presence)
	}
	return spans
}
