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
	// deskTrip is the time from a desk to its relay, and again what that waits to cut a batch.
	deskTrip = 60 * time.Millisecond
	// checkTime is what a relay takes to check a batch.
	checkTime = 20 * time.Millisecond
	// failover is how long a desk waits for a relay that is gone, before it turns to another.
	failover = 700 * time.Millisecond
	// entryRelays is how many relays the desks use at a time.
	entryRelays = 8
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
	// petition is nil unless the batch is the operators'.
	petition *petition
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
	// entries are the relays that the desks submit to.
	entries   [entryRelays]*machine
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

// spread has one of the desks' relays send a batch to all the others.
func (w *world) spread(b *batch) {
	entry := &w.desks.entries[w.random.IntN(entryRelays)]
	if *entry == nil {
		*entry = w.anyRelay()
	}
	if !(*entry).servesDesks() {
		w.after(failover, func() {
			w.replaceEntries()
			w.spread(b)
		})
		return
	}
	for _, m := range w.machines {
		if m.process == nil || !m.process.relay || !w.reaches(*entry, m) || w.chance(w.weather.loss) || b.arrival(m) != never {
			continue
		}
		b.arrives(m, w.now+w.trip(*entry, m)+checkTime)
		if m.process.fetching[b] != 0 {
			m.process.wake(b.arrival(m))
		}
	}
}

func (m *machine) running() bool { return m.process != nil && !m.process.paused && !m.cutOff }

func (m *machine) servesDesks() bool { return m.running() && m.process.relay }

// replaceEntries has the desks leave the relays that are gone for others that answer.
func (w *world) replaceEntries() {
	answering := slices.DeleteFunc(slices.Clone(w.network.Relays()), func(relay stake.Index) bool { return !w.machines[relay].servesDesks() })
	for i, entry := range w.desks.entries {
		if len(answering) > 0 && (entry == nil || !entry.servesDesks()) {
			w.desks.entries[i] = w.machines[pick(w.random, answering...)]
		}
	}
}

// confirm gives desks their receipts, one trip after half of the running honest relays have them.
func (w *world) confirm() {
	d := &w.desks
	for ; w.isFinalOnHalf(d.confirmed + 1); d.confirmed++ {
		for _, digest := range w.judge.final[d.confirmed+1].Batches {
			b := d.find(digest)
			b.confirmedAt = min(b.confirmedAt, w.now+deskTrip)
		}
	}
}

func (w *world) isFinalOnHalf(height uint64) bool {
	running, final := 0, 0
	for _, relay := range w.network.Relays() {
		if p := w.machines[relay].process; p != nil && p.relay && p.honest() && !p.cutOff {
			running++
			if p.final.Height >= height {
				final++
			}
		}
	}
	return final > 0 && 2*final >= running
}

// submittedBetween returns the desks' batches of a stretch of time.
func (d *desks) submittedBetween(from, to time.Duration) []*batch {
	return slices.DeleteFunc(slices.Clone(d.batches), func(b *batch) bool {
		return b.planted || b.submittedAt < from || b.submittedAt >= to
	})
}
