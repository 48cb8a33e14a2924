package audit

import (
	"math/big"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/workload"
)

// world goes through the faults in order, and writes the timeline.
type world struct {
	timeline
	validators []validator
	// tables is the one in force, and during a change the new one too.
	tables [][]uint64
	// partitions are those that may be in force: the last one played, and any
	// being played. A whole network is a partition with no sides.
	partitions []*partition
	// scheduled are all that have fallen due, in order.
	scheduled []*partition
	// lastNewBlock is when a final block was last heard of for the first time.
	lastNewBlock millis
	// stalledSince is never while those with signing records are a quorum.
	stalledSince millis
}

type validator struct {
	down, paused, attacker bool
	// flawed is set while its build computes wrong results. Unlike an attack, that outlasts a restart.
	flawed bool
	// returning is from a restart until it votes. If its disk was lost, that
	// stays so through further restarts.
	returning, lostDisk bool
	// catchingUp is from a restart until it says that it votes and has caught up. Unlike returning, that can end in a stall.
	catchingUp bool
	// changing counts the faults that are being played on it.
	changing int
	life     *life
	comeback
}

type partition struct {
	// sideOf leaves out those who reach everyone.
	sideOf map[int]int
	// ended is when the next was due.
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
		// Nothing is signed without a round trip, so one way is as bad as both.
		// But it cuts only the first two sides apart.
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
			v.returning, v.lostDisk, v.life.voted = false, false, at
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
		if v.returning && v.sound() && couldReturn && w.hasStake(number) {
			v.life.waited += s.until - s.from
		}
	}
	w.periods = append(w.periods, p)
}

func (v *validator) awake() bool { return !v.down && !v.paused }

// sound means surely awake, and honest.
func (v *validator) sound() bool { return v.awake() && v.changing == 0 && !v.attacker && !v.flawed }

// clique is the most counted stake of which all reach each other directly.
func (w *world) clique(p *partition, counted func(*validator) bool) share {
	return w.undivided(w.those(counted), []*partition{p})
}

// reach is the most counted stake that may be in touch, even through others.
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
