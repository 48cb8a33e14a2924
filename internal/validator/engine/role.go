package engine

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// A leaf becomes a relay, and a relay a leaf, in the same two steps.
//
//	leaf  <->  a leaf with a ledger  <->  relay
//
// In the middle, the ledger is not linked to consensus, which goes on voting. The mempool takes batches and checks them as
// any relay's does, and catch-up has the ledger follow the blocks that consensus finds final. On the way
// up that lasts until the ledger is level, so the validator says that it is ready only once it is. On the
// way down it lasts until the new table has made a block final, so the desks' last batches still get out.
// An archive goes no further down than that, even if it retires. Its ledger stands still, and it gives the relays the history that they lack.

// dormantFile marks a ledger that was left when the validator became a leaf. Nothing of it is deleted: it may
// hold history that nobody else has, and it saves most of the fetching if the validator is ever a relay again.
const dormantFile = "dormant"

// openingCost is what opening a small ledger takes of a processor, for the simulator.
const openingCost = 20 * time.Millisecond

// followRole takes the next step towards the role that the roster gives this validator, if it can.
func (e *Engine) followRole(now time.Time) {
	r, listed := e.relay, e.roster.IsRelay(e.self)
	switch needed := listed && e.core.Relay; {
	case e.turning:
	case r == nil && needed:
		e.startOpeningLedger()
	case r == nil:
	case r.promoted && !needed:
		e.demote()
	case !listed && e.config.Store.Archive:
		r.serving = false
	case !listed:
		e.dropLedger(now)
	case !r.promoted && needed && r.canHost(max(e.core.Final, e.final.Height)):
		e.config.Log.Info("now a relay", "height", r.final.Height)
		r.link()
	}
}

// hadLedger reports whether the validator had a ledger open when it last stopped.
func (e *Engine) hadLedger() bool {
	names, _ := e.config.Files.List(e.config.Data) // If it can't be read, opening the rest says so.
	return store.Exists(e.config.Files, e.config.Data) && !slices.Contains(names, dormantFile)
}

// wakeLedger comes before the ledger is changed in any way.
func (e *Engine) wakeLedger() error {
	err := e.config.Files.Remove(filepath.Join(e.config.Data, dormantFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return e.config.Files.SyncDirectory(e.config.Data)
}

func (e *Engine) startOpeningLedger() {
	e.config.Log.Info("fetching the ledger, to become a relay")
	r := &relay{engine: e}
	e.turning, e.opened = true, r
	jobs{e}.Start(job.Job{Lane: job.Ledger, Cost: openingCost, Work: r.openLedger, Done: func(now time.Time) {
		e.turning, e.relay = false, r
		r.start(now)
	}})
}

// canHost reports whether the ledger has reached a height, by a way that consensus can verify.
func (r *relay) canHost(height uint64) bool {
	return r.final.Height >= height && !r.replica.IsBlank() && r.engine.canVerify(r.final)
}

// canVerify is false only if handovers have been lost from the disk, and have yet to be fetched again.
func (e *Engine) canVerify(final chain.FinalBlock) bool {
	if final.Finality == nil {
		return true
	}
	_, err := e.network.For(final.Finality.Latest().Electorate)
	return err == nil
}

func (e *Engine) demote() {
	r := e.relay
	e.config.Log.Info("no longer a relay", "height", r.final.Height)
	r.promoted, r.branch, r.ratified, r.checked = false, nil, 0, 0
	e.router.Unlink()
}

// dropLedger waits until the final height that the ledger has reported is in the signing record.
func (e *Engine) dropLedger(now time.Time) {
	r := e.relay
	e.relay, e.turning, e.gap = nil, true, store.Gap{}
	e.keepLinks()
	if final := e.final; final.Finality != nil {
		e.save(now, []consensus.Record{{Final: &final}})
	}
	e.afterSaves(now, func(time.Time) { r.release() })
}

// release ends one use of the ledger: a job's, the API's, or the engine's own. After the last it is closed.
func (r *relay) release() {
	r.uses--
	if r.uses > 0 {
		return
	}
	e := r.engine
	jobs{e}.Start(job.Job{Lane: job.Ledger, Cost: syncCost, Work: func() error {
		return errors.Join(r.close(), disk.Touch(e.config.Files, filepath.Join(e.config.Data, dormantFile)))
	}, Done: func(time.Time) {
		e.turning, e.opened = false, nil
		e.config.Log.Info("the ledger is closed, and its files are left as they are")
	}})
}

// Start implements job.Runner for the parts of a relay. Once the ledger is dropped they hear no more of their jobs.
func (r *relay) Start(slow job.Job) {
	var gap store.Gap
	r.uses++
	jobs{r.engine}.Start(job.Job{Lane: slow.Lane, Cost: slow.Cost, Work: func() error {
		err := slow.Work()
		if slow.Lane == job.Repair { // That lane looks for gaps every second, and repairs them.
			gap = r.firstGap()
		}
		return err
	}, Done: func(now time.Time) {
		defer r.release()
		if r.engine.relay != r {
			return
		}
		if slow.Done != nil {
			slow.Done(now)
		}
		if slow.Lane == job.Repair {
			r.engine.gap = gap
		}
	}})
}

// servesDesks keeps a newcomer from it until the handover. If its change is withdrawn nobody tells it so, and its ledger goes stale.
func (e *Engine) servesDesks() bool { return e.Replica() != nil && e.seated }

// Borrow returns the ledger that desks should be served from, or nil if there is none. It may be read concurrently
// until giveBack is called, as one of the engine's methods. Call that soon after Status.Serving has turned false.
func (e *Engine) Borrow() (ledger *replica.Replica, giveBack func()) {
	r := e.relay
	if !e.servesDesks() {
		return nil, func() {}
	}
	r.uses++
	return r.replica, r.release
}
