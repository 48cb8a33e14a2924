package audit

import (
	"math/big"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// world goes through the faults in order, and writes the timeline.
type world struct {
	timeline
	validators []validator
	// tables holds the stakes of the table in force, and during a change those of the new table too.
	tables [][]uint64
	// partitions are the partitions that may be in force: the last one played, and any being played. An undivided
	// network is a partition with no sides.
	partitions []*partition
	// scheduled are all the partitions whose time in the schedule has come, in order.
	scheduled []*partition
	// lastNewBlock is the time of the latest report of a final block that no node had reported before.
	lastNewBlock millis
	// stalledSince is when the validators that are awake and have their signing records stopped being a quorum. It is
	// never while they are one.
	stalledSince millis
}

type validator struct {
	down, paused, attacker bool
	// flawed is set while its build computes wrong results. Unlike an attack, that outlasts a restart.
	flawed bool
	// returning is set from a restart until the validator votes. lostDisk is set from a restart with a lost disk until
	// it votes, even through further restarts.
	returning, lostDisk bool
	// catchingUp is set from a restart until the validator says that it votes and has caught up. Unlike returning, it
	// can be cleared during a stall, since it needs no new final block.
	catchingUp bool
	// changing counts the faults that are in the middle of stopping or starting the validator.
	changing int
	life     *life
	comeback
}

type partition struct {
	// sideOf gives each validator's side. A validator that is not in it reaches everyone.
	sideOf map[int]int
	// ended is when the next partition or heal was due.
	ended millis
}

func newWorld(stakes []uint64) *world {
	w := &world{partitions: []*partition{{}}, scheduled: []*partition{{ended: never}}, stalledSince: never}
	w.misbehaved, w.tables = map[int]bool{}, [][]uint64{stakes}
	for range stakes {
		w.validators = append(w.validators, validator{comeback: comeback{since: -comebackTime}})
	}
	return w
}

// begin starts to play a fault, and returns what finishes it.
func (w *world) begin(fault workload.Fault) (finish func()) {
	if fault.Action == workload.Partition || fault.Action == workload.Heal {
		return w.beginPartition(fault)
	}
	var changing []*validator
	for _, number := range fault.Validators {
		v := &w.validators[number]
		wasAwake := v.awake()
		w.suffer(number, fault)
		if wasAwake != v.awake() {
			v.changing++
			changing = append(changing, v)
		}
	}
	return func() {
		for _, v := range changing {
			v.changing--
		}
	}
}

func (w *world) suffer(number int, fault workload.Fault) {
	v, restarts := &w.validators[number], fault.Action.Restarts()
	if restarts || fault.Action == workload.Resume && v.paused && !v.down {
		v.begin(fault)
	}
	switch {
	case fault.Action == workload.Kill || restarts:
		if v.life != nil {
			v.life.until, v.life = fault.At, nil
		}
		v.down, v.paused, v.attacker, v.flawed = !restarts, false, false, v.flawed && !fault.Action.Installs()
	case fault.Action == workload.Miscompute:
		v.flawed = true
	case fault.Action == workload.Pause || fault.Action == workload.Resume:
		v.paused = fault.Action == workload.Pause
	case fault.Action == workload.Byzantine:
		v.attacker = true
		if fault.Behaviour == workload.Equivocate || fault.Behaviour == workload.LieAndFlood {
			w.misbehaved[number] = true
		}
	}
	if restarts {
		v.life = &life{validator: number, span: span{fault.At, never}, lostDisk: fault.Action.LosesDisk(), voted: never}
		v.returning, v.catchingUp, v.lostDisk = true, true, v.lostDisk || v.life.lostDisk
		w.lives = append(w.lives, v.life)
	}
}

func (w *world) beginPartition(fault workload.Fault) (finish func()) {
	next := &partition{sideOf: map[int]int{}, ended: never}
	for side, members := range fault.Sides {
		// Nothing is signed without a round trip, so a one-way partition is as bad as a two-way one. But it cuts only
		// the first two sides apart.
		if fault.OneWay && side >= 2 {
			break
		}
		for _, number := range members {
			next.sideOf[number] = side
		}
	}
	w.scheduled[len(w.scheduled)-1].ended = fault.At
	w.partitions, w.scheduled = append(w.partitions, next), append(w.scheduled, next)
	return func() { w.partitions = w.partitions[max(0, slices.Index(w.partitions, next)):] }
}

func (w *world) catchUp(numbers []int) {
	for _, number := range numbers {
		w.validators[number].catchingUp = false
	}
}

func (w *world) vote(numbers []int, at millis) {
	w.catchUp(numbers)
	for _, number := range numbers {
		if v := &w.validators[number]; v.life != nil && v.returning {
			v.returning, v.lostDisk, v.life.voted = false, false, min(v.life.voted, at)
			v.life.isBack = true
		}
	}
}

// noteFirstVote ends a life's wait for its vote, and changes nobody's share of the stake: a relay votes long before its ledger node
// is back. The vote of a process that began before the restart was due is of an earlier life.
func (w *world) noteFirstVote(voted record.Event) {
	for _, number := range voted.Validators {
		if life := w.validators[number].life; life != nil && voted.Started >= life.from {
			life.voted = min(life.voted, voted.At)
		}
	}
}

// pass adds a period in which the world stays as it is.
func (w *world) pass(s span) {
	p := period{span: s, connected: w.connectedAt(s.from), voting: big.NewRat(1, 1), able: big.NewRat(1, 1), possible: new(big.Rat)}
	p.counted, p.stalled = w.thoseCounted(s.from), !isQuorum(w.reach(w.scheduled[len(w.scheduled)-1], (*validator).awake))
	for _, partition := range w.partitions {
		p.voting = smaller(p.voting, w.clique(partition, func(v *validator) bool { return v.sound() && !v.catchingUp }))
		p.able = smaller(p.able, w.clique(partition, func(v *validator) bool { return v.sound() && !v.lostDisk }))
		p.possible = larger(p.possible, w.reach(partition, func(v *validator) bool { return v.awake() || v.changing > 0 }))
		p.partitioned = p.partitioned || len(partition.sideOf) > 0
	}
	p.voting, p.able = larger(p.voting, p.connected), larger(p.able, p.connected)
	couldReturn := isQuorum(p.able) && !p.partitioned
	for number, v := range w.validators {
		p.attacked = p.attacked || v.attacker
		if v.returning && v.life != nil && v.sound() && couldReturn && w.hasStake(number) {
			v.life.lagged += s.until - s.from
			if v.life.voted == never {
				v.life.waited += s.until - s.from
			}
		}
	}
	w.periods = append(w.periods, p)
}

func (v *validator) awake() bool { return !v.down && !v.paused }

// sound reports whether the validator is certainly awake, and is neither an attacker nor flawed.
func (v *validator) sound() bool { return v.awake() && v.changing == 0 && !v.attacker && !v.flawed }

// clique returns the largest share of stake, among the counted validators, that can all reach each other directly.
func (w *world) clique(p *partition, counted func(*validator) bool) share {
	return w.undivided(w.those(counted), []*partition{p})
}

// reach returns the largest share of stake, among the counted validators, that may be in touch, even through others.
// One validator that is on no side of the partition links all the sides.
func (w *world) reach(p *partition, counted func(*validator) bool) share {
	numbers := w.those(counted)
	for _, number := range numbers {
		if _, placed := p.sideOf[number]; !placed {
			return w.shareOf(numbers)
		}
	}
	return w.undivided(numbers, []*partition{p})
}

func (w *world) those(counted func(*validator) bool) (numbers []int) {
	for number := range w.validators {
		if counted(&w.validators[number]) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
