package sim

import (
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// This file has what a run with Rivals adds. It leaves the chain on a tip that many validators may not attest, which
// random faults do in about one run of 6,000.

// forEver is a delay that outlasts any run.
const forEver = time.Hour

// A race holds up votes so that a height's proposed block and its emergency block are both ratified, and both closed.
// The emergency block's closing block is ratified first, so validators build on it. The better closing block comes last.
type race struct {
	height uint64
	// These are when Ratify gets through: for the proposed block, and for each closing block. For their children it doesn't.
	proposed, worse, better time.Duration
	// uninformed doesn't hear of the worse closing block.
	uninformed *machine
}

func (r *race) against(to *machine, payload []byte) (until time.Duration) {
	message, _ := overlay.Decode(payload) // Its receiver will object if need be.
	about, found := adversary.Subject(message)
	emergency := to.world.network.IsEmergency(about.Iteration)
	switch {
	case about.Height == r.height && about.Iteration == 0: // Nobody waits for the seal of iteration 0.
		return to.world.now + forEver
	case about.Height > r.height+1 && to == r.uninformed: // A candidate brings its parent's certificate.
		return to.world.now + forEver
	case !found || !about.Kind.ShowsRatified() || about.Height < r.height:
		return 0
	case about.Height == r.height && emergency:
		return 0
	case about.Height == r.height:
		return r.proposed
	case about.Height == r.height+1 && !emergency:
		return r.better
	case about.Height == r.height+1 && about.Kind == chain.Ratify && to != r.uninformed:
		return r.worse
	}
	return to.world.now + forEver
}

// raceIntoAnOutage runs a race on a healed network. At its end, up to 30% of stake goes away, though not the
// uninformed machine. Desks must then have their answers without that stake.
func (w *world) raceIntoAnOutage() {
	w.run(settleTime)
	w.desks.open()
	p := w.history.Latest().Parameters
	wave := (p.EmergencyWait + genesis.Milliseconds(p.SequentialIterations+3)*p.IterationTimeout).Duration()
	r := &race{height: w.judge.nextHeight() + 2, proposed: w.now + 2*p.BlockInterval.Duration() + wave, uninformed: w.anyMachine()}
	r.worse = r.proposed + wave/2
	r.better = r.worse + w.upTo(wave)
	w.note("FAULT a race at height %d, of which %v hears only half", r.height, r.uninformed)
	w.delays.race = r
	w.run(r.better + wave/2 - w.now)
	w.delays.race = nil
	bringBack := w.takeAway(r.uninformed)
	w.desks.close()
	w.awaitAnswers(resumeWithin)
	bringBack()
}

// loseValidatorDirectory empties a validator's directory, with its signing record, and leaves its ledger node's alone.
func loseValidatorDirectory(w *world) func() {
	m := w.exposedMachine(losesRecord)
	if m == nil {
		return nothing
	}
	w.note("FAULT %v loses its directory, and its ledger node does not", m)
	release := m.holdDown()
	ledger := m.disk.Backup()
	m.loseDisk(w.newDrive().Memory, false)
	m.restoreLedger(ledger)
	return release
}
