package sim

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	never = time.Duration(math.MaxInt64)
	// deskTrip is the time from a desk to its node, and again from there to a batcher.
	deskTrip = 60 * time.Millisecond
	// checkTime is what a relay takes to check a batch, and leafTrip to pass it on.
	checkTime = 20 * time.Millisecond
	leafTrip  = 80 * time.Millisecond
	// failover is how long a dead batcher is waited for, until everyone avoids it.
	failover = 500 * time.Millisecond
	// sparesPerBatcher is the pool's: how many relays it probes when a batcher fails.
	sparesPerBatcher = 4
	// resubmitAfter is when desks submit again, so that any relay can serve a batch.
	resubmitAfter = 2 * time.Second
)

// A batch is the transfers that desks submit in one stretch of time.
type batch struct {
	id int
	// submittedAt is when its first transfer was, and confirmedAt when the desk had its receipt.
	submittedAt, confirmedAt time.Duration
	// planted says that it is the attackers', and invalid that it holds a wrong signature.
	planted, invalid bool
	// arrivals has the step at which each machine gets it, or zero.
	arrivals []int32
	// height is that of the first final block that names it.
	height uint64
	mark   int
}

func (b *batch) digest() (digest chain.Hash) {
	binary.BigEndian.PutUint64(digest[:], uint64(b.id)+1)
	return digest
}

func (b *batch) finalBy(height uint64) bool { return b.height != 0 && b.height <= height }

func (b *batch) arrival(m *machine) time.Duration {
	if b.arrivals[m.id] == 0 {
		return never
	}
	return time.Duration(b.arrivals[m.id]) * step
}

func (b *batch) arrives(m *machine, at time.Duration) { b.arrivals[m.id] = int32(at/step) + 1 }

func (b *batch) servedBy(m *machine, now time.Duration) bool {
	return b.arrival(m) <= now || b.finalBy(m.disk.final.Height) || !b.planted && b.submittedAt+resubmitAfter < now
}

// desks is a steady load of transfers, and a model of how batches spread.
type desks struct {
	batches []*batch
	// filling is the batch that takes what is submitted now.
	filling *batch
	// avoided lists the batchers that have been found dead.
	avoided stake.Set
	// finalAt counts the honest processes that have made each height final.
	finalAt   []int
	confirmed uint64
	marks     int
}

func (d *desks) find(digest chain.Hash) *batch {
	if id := binary.BigEndian.Uint64(digest[:]) - 1; id < uint64(len(d.batches)) {
		return d.batches[id]
	}
	return nil
}

// mark makes marked true of these blocks' batches, and of no others.
func (d *desks) mark(blocks []*chain.Block) {
	d.marks++
	for _, block := range blocks {
		for _, digest := range block.Batches {
			if b := d.find(digest); b != nil {
				b.mark = d.marks
			}
		}
	}
}

func (d *desks) marked(b *batch) bool { return b.mark == d.marks }

// lose takes from a machine that has crashed the batches that it hadn't synced.
func (d *desks) lose(m *machine) {
	var saved []*chain.Block
	for _, record := range m.disk.records {
		if record.Block != nil {
			saved = append(saved, record.Block)
		}
	}
	d.mark(saved)
	for _, b := range d.batches {
		if !d.marked(b) {
			b.arrivals[m.id] = 0
		}
	}
}

func (w *world) newBatch() *batch {
	b := &batch{id: len(w.desks.batches), submittedAt: w.now, confirmedAt: never, arrivals: make([]int32, len(w.machines))}
	w.desks.batches = append(w.desks.batches, b)
	return b
}

// submit fills one batch after another, for ever.
func (w *world) submit() {
	b := w.newBatch()
	w.desks.filling = b
	w.after(w.batchEvery, w.submit)
	w.after(w.batchEvery+2*deskTrip, func() { w.spread(b) })
}

// spread has one of the batchers send a batch to everyone.
func (w *world) spread(b *batch) {
	batcher := w.chooseBatcher()
	if batcher.process == nil || batcher.process.paused {
		w.after(failover, func() {
			w.probeRelays()
			w.spread(b)
		})
		return
	}
	for _, m := range w.machines {
		if m.process == nil || !w.reaches(batcher, m) || w.chance(w.weather.loss) || b.arrival(m) != never {
			continue
		}
		at := w.now + w.trip(batcher, m) + checkTime
		if !m.process.relay {
			at += leafTrip
		}
		b.arrives(m, at)
		if m.process.fetching[b] != 0 {
			m.process.wake(b.arrival(m))
		}
	}
}

// probeRelays finds out who else is dead, as the pool does when a batcher fails:
// among those that it avoids already, and a few spares. Any further down the
// order cost another failover.
func (w *world) probeRelays() {
	known, spares := w.desks.avoided, sparesPerBatcher*int(w.parameters.Batchers)
	w.desks.avoided = nil
	for _, relay := range w.network.Relays() {
		if !known.Has(relay) {
			if spares--; spares < 0 {
				continue
			}
		}
		if p := w.machines[relay].process; p == nil || p.paused {
			w.desks.avoided.Add(relay)
		}
	}
}

// chooseBatcher draws one of the first relays that aren't known to be dead.
func (w *world) chooseBatcher() *machine {
	var batchers []*machine
	for _, relay := range w.network.Relays() {
		if !w.desks.avoided.Has(relay) && len(batchers) < int(w.parameters.Batchers) {
			batchers = append(batchers, w.machines[relay])
		}
	}
	if len(batchers) == 0 {
		return w.anyRelay()
	}
	return pick(w.random, batchers...)
}

// confirm notes that a process has gone from one final height to another. A desk
// has its receipt one trip after half of the running honest validators have.
func (w *world) confirm(from, to uint64) {
	d := &w.desks
	for uint64(len(d.finalAt)) <= to {
		d.finalAt = append(d.finalAt, 0)
	}
	for height := from + 1; height <= to; height++ {
		d.finalAt[height]++
	}
	for ; d.confirmed < to && 2*d.finalAt[d.confirmed+1] >= w.running; d.confirmed++ {
		for _, digest := range w.judge.final[d.confirmed+1].Batches {
			b := d.find(digest)
			b.confirmedAt = min(b.confirmedAt, w.now+deskTrip)
		}
	}
}

// submittedBetween returns the desks' batches of a stretch of time.
func (d *desks) submittedBetween(from, to time.Duration) []*batch {
	return slices.DeleteFunc(slices.Clone(d.batches), func(b *batch) bool {
		return b.planted || b.submittedAt < from || b.submittedAt >= to
	})
}
