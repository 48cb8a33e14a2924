package engine

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// What a sync takes of a processor, for the simulator.
const syncCost = 100 * time.Microsecond

// The outbox keeps a vote from leaving before it is on disk, and the loop from waiting for that.
//
// Consensus goes on while the disk works, so whatever it says after a vote may carry that
// vote: in a certificate, say, or in the proof that a block is final. So everything that it
// says waits, in order, for all that it asked to save before. Records that come up during
// one save go to disk together in the next.
type outbox struct {
	record *signingRecord
	// saving is on its way to the disk, and next waits for its turn. Either may be nil.
	saving, next *save
}

// A save is records that go to disk together, and what waits for them.
type save struct {
	records []consensus.Record
	waiting []func(now time.Time)
	since   time.Time
	// syncs counts its jobs that have yet to end.
	syncs int
}

// afterSaves does something once all the records so far are on disk.
func (e *Engine) afterSaves(now time.Time, do func(now time.Time)) {
	switch o := &e.outbox; {
	case o.next != nil:
		o.next.waiting = append(o.next.waiting, do)
	case o.saving != nil:
		o.saving.waiting = append(o.saving.waiting, do)
	default:
		do(now)
	}
}

func (e *Engine) save(now time.Time, records []consensus.Record) {
	o := &e.outbox
	if o.next == nil {
		o.next = &save{since: now}
	}
	o.next.records = append(o.next.records, records...)
	e.startNextSave()
}

// startNextSave syncs any new handovers and the signing record and, at the same time, the contents that a Ratify promises.
func (e *Engine) startNextSave() {
	o := &e.outbox
	if o.saving != nil || o.next == nil {
		return
	}
	o.saving, o.next = o.next, nil
	records, final := o.saving.records, e.final.Height
	saveRecords := func() {
		e.startSync(job.Record, func() error {
			if err := e.handovers.Save(); err != nil {
				return err
			}
			return o.record.save(records, final)
		}, e.synced)
	}
	r, promised := e.relay, e.promisedBatches(records)
	contentsFirst := len(promised) > 0 && certifiesOwnBlock(records)
	if !contentsFirst {
		saveRecords()
	}
	if len(promised) == 0 {
		return
	}
	r.uses++
	e.startSync(job.Contents, func() error { return secure(r.store, promised) }, func(now time.Time) {
		r.release()
		if contentsFirst {
			saveRecords()
		}
		e.synced(now)
	})
}

// certifiesOwnBlock reports whether the records have both a block and a certificate that may hold the Ratify for it. That
// happens when this relay's vote completes a quorum. After a crash it would show the certificate, with or without the contents.
func certifiesOwnBlock(records []consensus.Record) bool {
	first := slices.IndexFunc(records, func(record consensus.Record) bool { return record.Block != nil && len(record.Block.Batches) > 0 })
	return slices.ContainsFunc(records, func(record consensus.Record) bool {
		return record.Tip != nil && record.Tip.Height >= records[first].Block.Height
	})
}

// promisedBatches leaves out those that the mempool has let go of, which it does only once their height is final.
func (e *Engine) promisedBatches(records []consensus.Record) (promised []*mempool.Batch) {
	for _, record := range records {
		if record.Block == nil || e.relay == nil {
			continue
		}
		for _, digest := range record.Block.Batches {
			if batch := e.relay.pool.Get(digest); batch != nil {
				promised = append(promised, batch)
			}
		}
	}
	return promised
}

// secure makes batches durable. The store nearly always has them, and then writes nothing. But it
// and the mempool each forget batches by their own rules, and a vote must not depend on their agreeing.
func secure(into *store.Store, batches []*mempool.Batch) error {
	for _, batch := range batches {
		if err := into.PutBatch(batch.Digest, batch.Signed()); err != nil {
			return err
		}
	}
	return into.Sync()
}

func (e *Engine) startSync(lane job.Lane, sync func() error, done func(now time.Time)) {
	e.outbox.saving.syncs++
	jobs{e}.Start(job.Job{Lane: lane, Cost: syncCost, Work: sync, Done: done})
}

func (e *Engine) synced(now time.Time) {
	saved := e.outbox.saving
	saved.syncs--
	if saved.syncs > 0 {
		return
	}
	for _, do := range saved.waiting {
		do(now)
	}
	e.outbox.saving = nil
	e.startNextSave()
	e.config.Audience.Timed(Saving, now.Sub(saved.since))
	if slices.ContainsFunc(saved.records, func(record consensus.Record) bool { return record.Signed != nil }) {
		e.config.Audience.Voted()
	}
}
