package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// The timers.
const (
	// maxTrouble is the longest that faults go on for, and so the longest that one lasts.
	maxTrouble = 60 * time.Second
	// recoverWithin is generous, because after long trouble every timeout has been stretched to its limit.
	recoverWithin = 90 * time.Second
	// amendedWithin is long enough for each of the three tracks of amendments to have a turn that comes to nothing,
	// and then a turn that succeeds.
	amendedWithin = 3 * time.Minute
	// settleTime lets stretched timeouts shrink again before an outage is measured.
	settleTime = 12 * time.Second
	// outageTime is how long desks go on sending once the stake has dropped out.
	outageTime = 8 * time.Second
	// promisedWait is the longest that a desk may wait with 70% of stake connected.
	promisedWait = 10 * time.Second
)

// outageChance is the share of runs that end by measuring an outage.
const outageChance = 0.2

// Options say what kind of run it is, and how much it tells.
type Options struct {
	// Stakes, if not nil, is the stake table, of any size. The network then has the default parameters. Otherwise
	// each seed draws four to seven validators, and limits so small that a short run reaches them.
	Stakes []uint64
	// Parameters, if not nil, take the place of the default ones for those stakes.
	Parameters *genesis.Parameters
	// Version is the protocol version in which the chain starts. It is part of the chain's id, and so of every draw.
	Version genesis.Version
	// Liars has up to a third of stake lie, in networks of up to 40 validators, whose parameters may be strange.
	Liars bool
	// Without is a signing rule to leave out, to show that a run can fail.
	Without chain.Rule
	// Changes has operators change the table, the parameters and the version during the faults.
	// It found bug 1, with seed 6204075. Like Forgetful and Rivals it is off by default, since it sends every seed
	// another way, and plain runs are wanted too. Turn it on for a share of any sweep, and after work on governance.
	// See journal/one-simulator.md.
	Changes bool
	// Schedules has desks send payouts, and trades that have dates or wait, on a calendar whose days are a second long.
	Schedules bool
	// Collateral adds links, repos and pledges to Schedules.
	Collateral bool
	// Forgetful makes the ledger remember few refs, and has desks send refs in no order, voids and reservations. It is
	// off by default, as Changes is. Turn it on after work on refs. See journal/refs-once.md.
	Forgetful bool
	// CosignerRefs adds to Forgetful that cosigners sign under refs of their own, which collide with their voids. It needs
	// protocol version 4, and is off by default, as Changes is. Turn it on with Forgetful. See journal/cosigners-refs.md.
	CosignerRefs bool
	// Grey adds validators that are slow or freeze for moments, lose packets, or lose one link. It is off by default, so
	// that the seeds which tests name keep their meaning. Turn it on after work on routing. See journal/work-budget.md.
	Grey bool
	// Rivals adds the loss of a validator's directory alone, and ends with delays that get rival blocks ratified.
	// Without bug 2's fix, 4 of its first 30 seeds stop for good. It is off by default, as Changes is. Turn it on after
	// work on the waits of consensus. See journal/bugs/bug-2-closing-block-never-attested.md.
	Rivals bool
	// Short gives every network short blocks with deputies, which about one seed in ten of Liars draws by itself. It is off
	// by default, as Changes is. Turn it on after work on early closing. See journal/review-of-early-closing.md.
	Short bool
	// Trace, if not nil, is told what happens, and with Messages every message.
	Trace    io.Writer
	Messages bool
}

// A Result is what a run measured.
type Result struct {
	// Recovery is the time from the end of the last fault until every validator voted and had caught up.
	Recovery time.Duration
	// Resumption is the same for the honest validators, while liars are still at work or the spare stake (see
	// isSpare) is away. It is 0 without Liars.
	Resumption time.Duration
	// Tricks counts what liars did, by name. Twins counts the liars that had a second machine.
	Tricks map[string]int
	Twins  int
	// PartedTables counts the partitions between two tables, and RivalTransitions the heights with ratified rivals that name different electorates.
	PartedTables, RivalTransitions int
	// OutageWait is the longest that a desk waited with up to 30% of stake away, or 0 if the run had no such outage.
	OutageWait time.Duration
	// Heights counts the final heights, and Receipts the receipts that were verified. Unsealed is the most heights in
	// a row that went without a seal.
	Heights, Receipts, Unsealed int
	// Handovers counts the changes of the table, and RoleChanges the moves between leaf and relay. SleptThrough is
	// how many changes one validator slept through.
	Handovers, RoleChanges, SleptThrough int
	// SignedAgain counts the instructions that needed a higher Checked, and Reused those whose refs other terms had used.
	// Withdrawn counts those of which a cosigner had voided or used its ref.
	SignedAgain, Reused, Withdrawn int
	// Version is the protocol version at the end.
	Version uint32
}

// Run plays one seed, and returns an error if a promise is broken.
func (o Options) Run(seed uint64) (result Result, err error) {
	defer func() {
		if panicked := recover(); panicked != nil {
			err = fmt.Errorf("panic: %v\n%s", panicked, debug.Stack())
		}
		if err != nil {
			err = fmt.Errorf("seed %d: %w", seed, err)
		}
	}()
	w, err := newWorld(o, seed)
	if err != nil {
		return result, err
	}
	w.begin()
	w.trouble()
	if w.Liars {
		result.Twins, result.Tricks = len(w.liars.twins), w.liars.tricks
		result.Resumption = w.resumeWithAQuorum()
	}
	result.Recovery = w.recover()
	if !w.Liars && w.chance(outageChance) {
		result.OutageWait = w.outage()
		w.recover()
	}
	if w.Rivals {
		w.raceIntoAnOutage()
		w.recover()
	}
	w.audit()
	result.Heights, result.Receipts, result.Unsealed = len(w.judge.leaves)-1, w.desks.receipts, w.judge.longestUnsealed
	result.SignedAgain, result.Reused, result.Withdrawn = w.desks.signedAgain, w.desks.reused, w.desks.withdrawn
	result.Handovers, result.RoleChanges, result.SleptThrough = w.judge.handovers, w.judge.roleChanges, w.judge.longestSleep
	result.PartedTables, result.RivalTransitions = w.judge.partedTables, w.judge.rivalTransitions
	result.Version = w.history.Latest().Version
	return result, w.failure
}

func (w *world) begin() {
	if w.Liars {
		w.expectLiars()
		w.castLiars()
	}
	w.startAll()
	w.desks.open()
	if w.Changes {
		w.operators.begin()
	}
}

func (w *world) startAll() {
	w.note("%+v", w.network.Parameters)
	for _, m := range w.machines {
		w.note("%v: stake %d, relay %t, exposure %d, keeps %d heights, slowness %v",
			m, w.network.Table.Of(m.index), m.relay, m.exposure, m.storeOptions.KeepHeights, m.slowness)
		must.Do(engine.Found(m.disk, dataDirectory))
		w.after(w.upTo(time.Second), m.startUnlessHeld)
	}
}

// trouble strikes with a few kinds of fault, and then ends them all. With every kind
// in every run, the chain would seldom get far enough for the rarer ones to matter.
func (w *world) trouble() {
	var kinds []fault
	for range 2 + w.random.IntN(5) {
		kinds = append(kinds, pick(w.random, faults...))
	}
	if w.Grey {
		kinds = append(kinds, greyFaults...)
	}
	for len(kinds) < 10 && w.Liars {
		kinds = append(kinds, pick(w.random, stormFaults...))
	}
	if w.Rivals {
		kinds = append(kinds, loseValidatorDirectory)
	}
	var ends []func()
	if w.Changes {
		wake := w.sleep()
		w.after(w.upTo(maxTrouble/4), wake)
		kinds, ends = append(kinds, strikeAtTheBoundary), append(ends, wake)
		if w.Liars {
			kinds = append(kinds, strikeAtTheBoundary, partTables, partTables)
		}
	}
	w.run(w.upTo(15 * time.Second))
	meanGap := pick(w.random, 2*time.Second, 5*time.Second, 10*time.Second)
	if w.Liars {
		meanGap /= 2
	}
	for end := w.now + maxTrouble/4 + w.upTo(maxTrouble*3/4); w.now < end && w.failure == nil; {
		if m := w.anyMachine(); m.exposure > losesPower {
			m.backup = m.disk.Backup()
		}
		undo := sync.OnceFunc(pick(w.random, kinds...)(w))
		ends = append(ends, undo)
		w.after(w.upTo(pick(w.random, time.Second, 4*time.Second, 15*time.Second, maxTrouble)), undo)
		w.run(w.upTo(2 * meanGap))
	}
	w.operators.open = false
	for _, undo := range ends {
		undo()
	}
}

// recover waits until every validator is back, and every instruction has its answer.
func (w *world) recover() time.Duration {
	w.note("HEALED")
	w.desks.close()
	healedAt, reached := w.now, w.judge.highest
	isAway := func(m *machine) bool { return m.isAway(reached) }
	w.operators.settle()
	if !w.runUntil(recoverWithin, func() bool { return !slices.ContainsFunc(w.machines, isAway) }) && w.failure == nil {
		w.failToRecover(w.machines[max(0, slices.IndexFunc(w.machines, isAway))], recoverWithin)
	}
	took := w.now - healedAt
	w.awaitAnswers(recoverWithin - took)
	if w.Changes {
		w.finishChanges(isAway)
	}
	return took
}

// finishChanges waits for the pending amendments, and then again for every validator.
func (w *world) finishChanges(isAway func(*machine) bool) {
	if !w.runUntil(amendedWithin, w.operators.settle) {
		w.fail("%d amendments are still waiting %v after everyone was back", len(w.judge.ledger.Amendments.Waiting), amendedWithin)
	}
	if !w.runUntil(recoverWithin, func() bool { return !slices.ContainsFunc(w.machines, isAway) }) && w.failure == nil {
		w.failToRecover(w.machines[slices.IndexFunc(w.machines, isAway)], recoverWithin)
	}
}

func (w *world) awaitAnswers(limit time.Duration) {
	if !w.runUntil(limit, w.desks.allAnswered) && !w.desks.allAnswered() {
		w.fail("%v has no answer %v after the last fault", w.desks.pending[0], limit)
	}
}

func (w *world) failToRecover(away *machine, limit time.Duration) {
	for _, m := range w.machines {
		if m.process != nil {
			status := m.process.engine.Status()
			w.note("%v is at height %d of %d: %s", m, status.Final, status.Target, m.reason())
		}
	}
	if away.process == nil {
		w.fail("%v does not run %v after the last fault", away, limit)
	} else {
		w.fail("%v is not back %v after the last fault: %s", away, limit, away.reason())
	}
}

// reason is what a running machine's processes say of themselves.
func (m *machine) reason() string {
	if p := m.desksNode(); p != nil {
		return fmt.Sprintf("its ledger node is at height %d: %s", p.ledger.Status().Final.Height, p.ledger.Status().Reason())
	}
	return m.process.engine.Status().Reason()
}

// outage takes away as much of 30% of stake as it can, and returns the longest wait meanwhile.
func (w *world) outage() time.Duration {
	w.run(settleTime)
	w.desks.longestWait = 0
	w.desks.open()
	w.run(w.upTo(4 * time.Second))
	bringBack := w.takeAway(nil)
	w.run(outageTime)
	w.desks.close()
	w.awaitAnswers(recoverWithin)
	if w.desks.longestWait >= promisedWait {
		w.fail("with 70%% of stake connected, %v waited %v", w.desks.slowest, w.desks.longestWait)
	}
	bringBack()
	return w.desks.longestWait
}

// takeAway stops as much of 30% of stake as it can, but not the machine that is spared, if any.
func (w *world) takeAway(spared *machine) (bringBack func()) {
	var away uint64
	var releases []func()
	for _, index := range w.random.Perm(len(w.machines)) {
		m := w.machines[index]
		if weight := w.weightOf(m); m != spared && 10*(away+weight) <= 3*w.history.Current().Table.Total() {
			w.note("OUTAGE of %v", m)
			away += weight
			releases = append(releases, pick(w.random, m.holdDown, m.holdWithoutPower)())
		}
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}
