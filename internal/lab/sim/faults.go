package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// A fault strikes a world, and returns what ends it. Faults overlap freely.
type fault func(w *world) (end func())

var faults = []fault{
	killOne, cutPowerToOne, cutPowerInAJob, cutPowerToAll, killAll, pauseOne,
	partition, spoilWeather, withholdSeals, slowOne, slowAll, slowDisk, setClockWrong,
	fillDisk, damageChain, damageChainWhileDown, damageRecord, loseDisk, burst,
	killLedgerNode, pauseLedgerNode, deadlockLedgerNode, loseLedgerDisk, miscompute,
}

func nothing() {}

func (w *world) anyMachine() *machine { return pick(w.random, w.machines...) }

// exposedMachine draws a machine whose exposure is at least the one given, or returns nil if there is none.
func (w *world) exposedMachine(least exposure) *machine {
	exposed := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.exposure < least })
	if len(exposed) == 0 {
		return nil
	}
	return pick(w.random, exposed...)
}

// holdDown kills a machine's process, and returns what lets it start again.
func (m *machine) holdDown() (release func()) {
	if m.process != nil {
		m.process.end(false)
	}
	m.held++
	return func() {
		m.held--
		m.world.after(m.world.upTo(time.Second), m.startUnlessHeld)
	}
}

func (m *machine) startUnlessHeld() {
	if m.held == 0 {
		m.start()
	}
}

// onAll strikes every machine.
func (w *world) onAll(strike func(*machine) (end func())) (end func()) {
	var ends []func()
	for _, m := range w.machines {
		ends = append(ends, strike(m))
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func killOne(w *world) func() {
	m := w.anyMachine()
	w.note("FAULT %v is killed", m)
	return m.holdDown()
}

func killAll(w *world) func() {
	w.note("FAULT everyone is killed")
	return w.onAll((*machine).holdDown)
}

func (m *machine) holdWithoutPower() func() {
	m.cutPower()
	return m.holdDown()
}

func cutPowerToOne(w *world) func() {
	m := w.anyMachine()
	w.note("FAULT %v loses power", m)
	return m.holdWithoutPower()
}

func cutPowerToAll(w *world) func() {
	w.note("FAULT everyone loses power")
	return w.onAll((*machine).holdWithoutPower)
}

// cutPowerInAJob cuts a machine's power after a few more writes, in the middle of a job. No other fault can do that,
// since a simulated job's work is otherwise all done or not begun.
func cutPowerInAJob(w *world) func() {
	m, changes := w.anyMachine(), w.random.IntN(60)
	w.note("FAULT %v will lose power after %d more changes to its disk", m, changes)
	m.disk.doomed = true
	m.disk.FailAfter(changes, errPowerCut)
	return func() {
		if m.disk.doomed {
			m.holdWithoutPower()()
		}
	}
}

func pauseOne(w *world) func() {
	m := w.anyMachine()
	w.note("FAULT %v is paused", m)
	return m.pause()
}

func (m *machine) pause() (resume func()) {
	if m.process == nil {
		return nothing
	}
	return m.process.pause()
}

// pause stops a process, and its ledger node if it has one.
func (p *process) pause() (resume func()) {
	p.paused = true
	if p.child != nil {
		p.child.pause()
	}
	return p.resume
}

// anyLedgerNode draws a relay and returns its ledger node, or nil if none is running there.
func (w *world) anyLedgerNode() *process { return pick(w.random, w.relays...).ledgerNode }

func killLedgerNode(w *world) func() {
	if p := w.anyLedgerNode(); p != nil {
		w.note("FAULT %v is killed", p)
		p.end(false)
	}
	return nothing
}

func pauseLedgerNode(w *world) func() {
	p := w.anyLedgerNode()
	if p == nil {
		return nothing
	}
	w.note("FAULT %v is paused", p)
	return p.pause()
}

// deadlockLedgerNode stops one of a ledger node's lanes from starting jobs. The fault's end frees the lane only if no
// job is waiting in it. Otherwise the ledger node has to be killed and started again.
func deadlockLedgerNode(w *world) func() {
	p := w.anyLedgerNode()
	if p == nil {
		return nothing
	}
	which := pick(w.random, job.Contents, job.Ledger, job.Check, job.Upkeep)
	w.note("FAULT %v deadlocks in lane %d", p, which)
	p.lanes[which].stuck = true
	return func() { p.lanes[which].stuck = len(p.lanes[which].queue) > 0 }
}

// loseLedgerDisk empties a ledger node's directory, or takes it back to an older copy. Its validator is none the wiser.
func loseLedgerDisk(w *world) func() {
	m := w.exposedMachine(losesChain)
	if m == nil || m.ledgerNode == nil || m.disk.doomed {
		return nothing
	}
	backup := w.newDrive().Memory
	if m.backup != nil && w.chance(0.5) {
		backup = m.backup
	}
	w.note("FAULT %v loses its directory; restored from a backup: %t", m.ledgerNode, backup == m.backup)
	m.ledgerNode.end(false)
	m.restoreLedger(backup)
	m.reports.byLedgerNode = 0
	return nothing
}

func partition(w *world) func() {
	w.weather.oneWay = w.chance(0.3)
	var sides []int
	for _, m := range w.machines {
		m.side = pick(w.random, 0, 1, 1, 1, 1, 2, 2)
		sides = append(sides, m.side)
	}
	w.note("FAULT a partition into sides %v; one way: %t", sides, w.weather.oneWay)
	return func() {
		for _, m := range w.machines {
			m.side = 0
		}
	}
}

func spoilWeather(w *world) func() {
	w.weather.jitter, w.weather.loss = pick(w.random, 0, 200*time.Millisecond, time.Second), pick(w.random, 0, 0.02, 0.2)
	w.note("FAULT jitter of %v, and %v of messages lost", w.weather.jitter, w.weather.loss)
	return func() { w.weather.jitter, w.weather.loss = 0, 0 }
}

func (m *machine) slowDown(factor float64) func() {
	m.slowness = m.usualSlowness * factor
	return func() { m.slowness = m.usualSlowness }
}

func slowOne(w *world) func() {
	m, factor := w.anyMachine(), pick(w.random, 10.0, 100, 300)
	w.note("FAULT %v is %v times slower", m, factor)
	return m.slowDown(factor)
}

func slowAll(w *world) func() {
	factor := pick(w.random, 10.0, 100, 300)
	w.note("FAULT everyone is %v times slower", factor)
	return w.onAll(func(m *machine) func() { return m.slowDown(factor) })
}

func slowDisk(w *world) func() {
	m := w.anyMachine()
	m.disk.latency = pick(w.random, 50*time.Millisecond, 500*time.Millisecond)
	w.note("FAULT %v takes up to %v to sync", m, m.disk.latency)
	return func() { m.disk.latency = usualLatency }
}

func setClockWrong(w *world) func() { return w.anyMachine().setClockWrong() }

// setClockWrong sets a machine's clock off by up to a minute. Setting it and putting it right both restart the
// process, so that no running process sees its clock jump.
func (m *machine) setClockWrong() (end func()) {
	skew := m.world.upTo(2*time.Minute) - time.Minute
	m.world.note("FAULT %v restarts with a clock that is off by %v", m, skew)
	m.setClock(skew)
	return func() { m.setClock(0) }
}

func (m *machine) setClock(skew time.Duration) {
	m.holdDown()()
	m.skew, m.world.judge.worstSkew = skew, max(m.world.judge.worstSkew, m.skew.Abs(), skew.Abs())
}

func fillDisk(w *world) func() {
	m := w.anyMachine()
	m.disk.filling, m.disk.room = true, w.random.IntN(16<<10)
	w.note("FAULT %v has room for %d more bytes", m, m.disk.room)
	return func() { m.disk.filling = false }
}

func damageChain(w *world) func() {
	if m := w.exposedMachine(losesChain); m != nil {
		m.harmed = true
		m.damage(m.disk.dataPaths(false))
	}
	return nothing
}

func damageChainWhileDown(w *world) func() {
	m := w.exposedMachine(losesChain)
	if m == nil {
		return nothing
	}
	release := m.holdDown()
	m.harmed = true
	m.damage(m.disk.dataPaths(false))
	return release
}

func damageRecord(w *world) func() {
	m := w.exposedMachine(losesRecord)
	if m == nil {
		return nothing
	}
	release := m.holdDown()
	m.damage(m.disk.dataPaths(true))
	w.judge.forgive(m)
	return release
}

// loseDisk empties a disk, or takes it back to an older copy.
func loseDisk(w *world) func() {
	m := w.exposedMachine(losesChain)
	if m == nil {
		return nothing
	}
	release := m.holdDown()
	backup, keepRecord := w.newDrive().Memory, m.exposure < losesRecord || w.chance(0.2)
	if m.backup != nil && w.chance(0.5) {
		backup = m.backup
	}
	w.note("FAULT %v loses its disk; restored from a backup: %t; signing record kept: %t", m, backup == m.backup, keepRecord)
	m.loseDisk(backup, keepRecord)
	return release
}

func (m *machine) loseDisk(backup *disk.Memory, keepRecord bool) {
	j := &m.world.judge
	switch {
	case keepRecord:
	case backup == m.backup:
		m.rolledBack = true
		j.excuse(m.index)
	default:
		m.forgotThrough = m.signedThrough
	}
	m.restore(backup, keepRecord)
	j.forgive(m)
}

func burst(w *world) func() {
	w.note("FAULT a burst of instructions")
	for range 10 {
		w.after(w.upTo(time.Second), func() { w.desks.issue(20) })
	}
	return nothing
}

// withheld is the Seal votes that the network is keeping back. The chain then grows
// by heights that are ratified and not final, and they are all sealed at once in the end.
type withheld struct {
	active int
	// marks are the first bytes of the latest Seal votes' signatures. packets are the latest messages that were kept
	// back for holding such bytes.
	marks   [][]byte
	packets []withheldPacket
}

type withheldPacket struct {
	from, to stake.Index
	message
}

// maxWithheld covers the votes of several heights.
const maxWithheld = 64

func (h *withheld) learn(statement chain.Statement, mark []byte) {
	if statement.Kind == chain.Seal {
		h.marks = append(h.marks[max(0, len(h.marks)-maxWithheld):], mark)
	}
}

func (h *withheld) takes(from *process, to stake.Index, sent message) bool {
	if h.active == 0 || sent.channel != peer.Consensus ||
		!slices.ContainsFunc(h.marks, func(mark []byte) bool { return bytes.Contains(sent.payload, mark) }) {
		return false
	}
	h.packets = append(h.packets[max(0, len(h.packets)-maxWithheld):], withheldPacket{from.directory.Self, to, sent})
	return true
}

// withholdSeals keeps back every message with a Seal vote. When the fault ends, it delivers the latest of those
// messages to whichever processes run by then.
func withholdSeals(w *world) func() {
	w.note("FAULT seals are withheld")
	w.withheld.active++
	return func() {
		w.withheld.active--
		for _, late := range w.withheld.packets {
			if m := w.machineOf(late.to); m != nil && m.process != nil {
				m.process.receive(late.from, late.message)
			}
		}
		w.withheld.packets = nil
	}
}
