package sim

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/standin"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// This file has what a run with Liars adds to other runs: larger networks with stranger parameters, the faults that
// matter most to consensus, and a time when only just a quorum has been healed.

const (
	fewestValidators, mostValidators = 4, 40
	// mostChangingValidators bounds the network in runs that change the table or use real BLS signatures.
	mostChangingValidators = 10
	// resumeWithin is generous, since some runs have parameters that no one would
	// choose: a single proposer a wave, say, with a third of stake gone.
	resumeWithin = 5 * time.Minute
	// holdUp is the longest that a message is held up.
	holdUp = 6 * time.Second
)

// stormFaults reorder messages, or strike many validators at once.
var stormFaults = []fault{holdUpMessages, holdGrudge, holdGrudge, partition, killSome, pauseSome, setClocksWrong}

// drawStormStakes draws a stake table. Small networks are the more likely: they are cheap, and one fault weighs more.
func (w *world) drawStormStakes() []uint64 {
	most := mostValidators
	if w.Changes || w.realVotes {
		most = mostChangingValidators
	}
	count := fewestValidators + int(float64(1+most-fewestValidators)*w.random.Float64()*w.random.Float64()*w.random.Float64())
	stakes := must.Get(stake.Generate(pick(w.random, stake.Shapes...), count, w.random.Uint64()))
	if w.Changes || w.chance(0.33) {
		for i := range stakes {
			stakes[i] = 100 * (1 + w.random.Uint64N(5))
		}
	}
	return stakes
}

func (w *world) drawStormParameters(p *genesis.Parameters) {
	p.MinimumRelays = pick[uint32](w.random, 1, 3, 8, mostValidators)
	if w.chance(0.25) {
		return
	}
	p.BlockInterval = pick[genesis.Milliseconds](w.random, 500, 1000, 2000)
	p.IterationTimeout = pick[genesis.Milliseconds](w.random, 200, 600, 1000)
	p.EmergencyWait = pick[genesis.Milliseconds](w.random, 500, 1000, 2000)
	p.CommitteeSeats = pick[uint32](w.random, genesis.MinCommitteeSeats, 256, p.CommitteeSeats)
	if !w.Changes && w.chance(0.4) {
		p.CommitteeSeats = pick[uint32](w.random, 1, 1, 4, 16)
	}
	p.SequentialIterations, p.ParallelIterations = w.random.Uint32N(4), pick[uint32](w.random, 2, 4, 14, 32)
	p.Uplinks, p.Collectors = 1+w.random.Uint32N(4), 1+w.random.Uint32N(4)
	p.RelayStakePercent, p.RollCall = pick[uint32](w.random, 68, 75, 90), w.chance(0.75)
	p.CheckStakePercent = min(p.CheckStakePercent, p.RelayStakePercent-34)
}

// isSpare reports whether a machine is among those that together hold under a third of every table. Only spare
// machines lie, or lose their signing records. The documents count stake without its record as offline, and stake
// with an old record as faulty.
func (m *machine) isSpare() bool { return m.exposure == losesRecord }

// castLiars makes none, half or all of the spare validators liars. Each gets a twin, or else a random
// adversary.Conduct.
func (w *world) castLiars() {
	var plot adversary.Plot
	share := pick(w.random, 0, 0.5, 1, 1)
	for _, m := range w.machines {
		if m.isSpare() && w.chance(share) {
			plot.Accomplices.Add(m.index)
		}
	}
	for liar := range plot.Accomplices.All() {
		if w.chance(0.3) {
			w.liars.addTwin(w.machines[liar])
			continue
		}
		conduct := adversary.DrawConduct(w.random)
		w.note("v%d is faulty: %+v", liar, conduct)
		w.liars.launch(plot, stake.SetOf(liar), conduct.Install)
	}
}

// resumeWithAQuorum takes down all the spare validators, or all of them but the liars, or none. All the honest
// validators that are left must vote again, and answer new instructions. It returns how long that took.
func (w *world) resumeWithAQuorum() time.Duration {
	liarsStay := w.chance(0.6)
	everyoneStays := liarsStay && w.chance(0.5)
	w.note("HEALED in part: liars stay %t, everyone stays %t", liarsStay, everyoneStays)
	w.desks.close()
	w.operators.settle()
	if !liarsStay {
		w.liars.reform()
	}
	var needed []*machine
	for _, m := range w.machines {
		switch {
		case m.isSpare() && !everyoneStays && !(m.faulty && liarsStay):
			defer pick(w.random, m.holdDown, m.holdWithoutPower)()()
		case !m.faulty:
			needed = append(needed, m)
		}
	}
	healedAt, reached := w.now, w.judge.highest
	w.desks.issue(8)
	w.runUntil(resumeWithin, func() bool {
		if w.now-healedAt > newRelayPatience {
			w.operators.retractIfNewRelaysStayAway()
		}
		needed = slices.DeleteFunc(needed, func(m *machine) bool { return !m.isAway(reached) })
		return len(needed) == 0
	})
	if len(needed) > 0 && w.failure == nil {
		w.failToRecover(needed[0], resumeWithin)
	}
	w.awaitAnswers(resumeWithin)
	w.liars.reform()
	return w.now - healedAt
}

// delays reorder messages, which a healthy link never does.
type delays struct {
	// extra is added to every message's delay. lateness is the chance that a message is held up, and duplication that
	// it arrives twice.
	extra                 time.Duration
	lateness, duplication float64
	grudge                grudge
	race                  *race
}

// A grudge holds up every message about some statements, for some groups of machines. Random delays seldom do that,
// since each vote and certificate travels by many paths.
type grudge struct {
	salt, groups uint64
	share        float64
}

func (w *world) delayOf(to *machine, channel peer.Channel, payload []byte) time.Duration {
	delay := w.delays.extra
	if w.chance(w.delays.lateness) {
		delay += w.upTo(holdUp)
	}
	if channel == peer.CatchUp {
		delay = max(delay, to.withoutHistoryUntil-w.now)
	}
	if channel == peer.Consensus && w.delays.grudge.share > 0 {
		delay += w.delays.grudge.against(to, payload)
	}
	if channel == peer.Consensus && w.delays.race != nil {
		delay = max(delay, w.delays.race.against(to, payload)-w.now)
	}
	return delay
}

func (g grudge) against(to *machine, payload []byte) time.Duration {
	message, _ := overlay.Decode(payload) // Its receiver will object if need be.
	about, found := adversary.Subject(message)
	if !found || about.Kind == chain.Propose {
		return 0
	}
	draw := standin.Mix(standin.Mix(g.salt^standin.Digest(about.Append(nil))) + standin.Mix(g.salt+uint64(to.index))%g.groups)
	if float64(draw%1000) >= 1000*g.share {
		return 0
	}
	return time.Duration(standin.Mix(draw) % uint64(holdUp))
}

func holdUpMessages(w *world) func() {
	d := &w.delays
	d.extra, d.lateness, d.duplication = pick(w.random, 0, 0, 200*time.Millisecond, time.Second), pick(w.random, 0, 0.05, 0.5), pick(w.random, 0, 0.2)
	w.note("FAULT messages take %v longer, %v are held up and %v arrive twice", d.extra, d.lateness, d.duplication)
	return func() { d.extra, d.lateness, d.duplication = 0, 0, 0 }
}

func holdGrudge(w *world) func() {
	held := grudge{salt: w.random.Uint64(), groups: pick[uint64](w.random, 1, 2, 3), share: pick(w.random, 0.2, 0.5)}
	w.delays.grudge = held
	w.note("FAULT a grudge: %+v", held)
	return func() {
		if w.delays.grudge == held {
			w.delays.grudge = grudge{}
		}
	}
}

// onSome strikes a few machines, half of them or all.
func (w *world) onSome(what string, strike func(*machine) (end func())) (end func()) {
	share := pick(w.random, 0.2, 0.2, 0.5, 1)
	return w.onAll(func(m *machine) func() {
		if !w.chance(share) {
			return nothing
		}
		w.note("FAULT %v %s", m, what)
		return strike(m)
	})
}

func killSome(w *world) func() { return w.onSome("loses power", (*machine).holdWithoutPower) }

func pauseSome(w *world) func() { return w.onSome("is paused", (*machine).pause) }

func setClocksWrong(w *world) func() { return w.onSome("gets a wrong clock", (*machine).setClockWrong) }

// partTables partitions the validators that gain stake by the proposed change from those that don't, so that each
// side may have one table's quorum.
func partTables(w *world) func() {
	pending := &w.judge.ledger.Amendments
	if pending.Next == nil {
		return nothing
	}
	w.note("FAULT the two tables are parted")
	w.judge.partedTables++
	old, next := pending.Epoch.Table(), pending.Next.Table()
	return w.onAll(func(m *machine) func() {
		switch {
		case m.faulty:
			m.side = 0
		case m.index == roster.Nobody || float64(next.Of(m.index))/float64(next.Total()) > float64(old.Of(m.index))/float64(old.Total()):
			m.side = 1
		default:
			m.side = 2
		}
		return func() { m.side = 0 }
	})
}
