package mempool

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A closing block waits until ledger nodes have executed its parent, and they are then idle until the next proposal. Yet most
// of that block's batches have long been with them. All that they lack is the order and the block's time. So under load the next
// proposer forecasts those, and adds to its list as batches come. Ledger nodes execute the list at once, and the proposal leaves
// them only the last cuts.
//
// A forecast binds nobody. If the block turns out otherwise, the work is undone, like that for a candidate that has lost.
const (
	// forecasters is how many relays may forecast a block: the proposers of its first iterations, in that order of rank.
	forecasters = 4
	// forecastParts is the part of a block that must wait before a forecast is worth its packets.
	forecastParts = 24
	// forecastLooks is how often in an interval a forecaster looks for more batches. Its turn to begin lasts looksPerRank.
	forecastLooks, looksPerRank = 10, 2
	// mostForecastGap is how many intervals after its parent a block may be, and get a head start. This relay's clock may be wrong.
	mostForecastGap = 8
	// headStartStep is the load that is executed at a time. Receipts may have to wait for that.
	headStartStep = 2 * MaxSize
)

// A forecast says how the block that ends a round will begin.
type forecast struct {
	round, time uint64
	order       []Slot
}

func (f *forecast) append(out []byte) []byte {
	out = wire.AppendUvarints(out, f.round, f.time, uint64(len(f.order)))
	for _, slot := range f.order {
		out = binary.AppendUvarint(out, uint64(slot^NewSlot(f.round, 0, false, 0)))
	}
	return out
}

func readForecast(r *wire.Reader) forecast {
	f := forecast{round: r.Uvarint(), time: r.Uvarint()}
	f.order = make([]Slot, r.Count(genesis.MaxBlockBatchesLimit))
	for i := range f.order {
		f.order[i] = Slot(r.Uvarint()) ^ NewSlot(f.round, 0, false, 0)
	}
	return f
}

func (f *forecast) continues(earlier *forecast) bool {
	return f.time == earlier.time && len(f.order) > len(earlier.order) && slices.Equal(f.order[:len(earlier.order)], earlier.order)
}

// A heardForecast is the one of the lowest rank that has come for a round. Its time is zero if none has.
type heardForecast struct {
	forecast
	rank int
	// started are its batches that have been given to the ledger, and load is theirs.
	started []*Batch
	load    int
}

// forecasts keeps what has been heard, and this relay's own plan to forecast.
type forecasts struct {
	*surroundings
	lanes *lanes
	// heard is for this round and the next, by their parity.
	heard [2]heardForecast

	// closing is the parent of the next block. lookAt is zero unless this relay is to forecast that, which it may do until endsAt.
	closing        *chain.Block
	lookAt, endsAt time.Time
	// rank is this relay's for that block. busyLooks counts the looks at which enough was waiting.
	rank, busyLooks int
}

func (f *forecasts) of(round uint64) *heardForecast {
	h := &f.heard[round%2]
	if h.round != round || h.time == 0 {
		*h = heardForecast{forecast: forecast{round: round}, rank: forecasters}
	}
	return h
}

// rankOf returns forecasters for a relay that is not among them.
func (f *forecasts) rankOf(relay stake.Index, round uint64) (rank int) {
	for rank < forecasters && f.Network.Proposer(2*round+1, uint32(rank)) != relay {
		rank++
	}
	return rank
}

// hear lets a forecaster only add to its list. So each can make a ledger start afresh at most once for a block.
func (f *forecasts) hear(from stake.Index, next forecast) (isNews bool) {
	if !f.isTimely(next.time) || next.round != f.lanes.round && next.round != f.lanes.round+1 {
		return false
	}
	switch h, rank := f.of(next.round), f.rankOf(from, next.round); {
	case rank < h.rank:
		*h = heardForecast{forecast: next, rank: rank}
	case rank == h.rank && next.continues(&h.forecast):
		h.forecast = next
	default:
		return false
	}
	return true
}

// isTimely reports whether a time is near this relay's clock. No validator has judged it, and the ledger's work grows with
// the time that passes, without any limit.
func (f *forecasts) isTimely(time uint64) bool {
	now, leeway := f.TrueTime(f.now), f.limits.interval+f.limits.clockTolerance
	return int64(time) > max(now.Add(-leeway).UnixMilli(), 0) && int64(time) < now.Add(leeway).UnixMilli()
}

// receiveForecast has the forecast's batches checked first, since the ledger can't get past one that is not.
func (p *Pool) receiveForecast(from stake.Index, next forecast) {
	if p.forecasts.hear(from, next) {
		p.checker.hasten(next.places())
	}
}

func (f *forecasts) isBusy() bool { return f.lanes.load >= f.limits.block/forecastParts }

// inForce returns the forecast that a proposal of this relay's should keep to. It is empty if there is none.
func (f *forecasts) inForce() forecast {
	if !f.isBusy() {
		return forecast{}
	}
	return f.of(f.lanes.round).forecast
}

// awaitsChecks reports whether some of that forecast is here, and unchecked. A block without it would waste every head start.
func (f *forecasts) awaitsChecks() bool {
	return slices.ContainsFunc(f.inForce().order, func(slot Slot) bool { h := f.lanes.waiting[slot]; return h != nil && !h.isChecked() })
}

// Closing tells the pool of the closing block that the next block will probably follow.
func (p *Pool) Closing(now time.Time, block *chain.Block) {
	f := &p.forecasts
	if f.closing != nil && f.closing.Height >= block.Height {
		return
	}
	f.closing, f.lookAt, f.endsAt, f.busyLooks = block, time.Time{}, now.Add(p.limits.interval), 0
	if f.rank = f.rankOf(p.Self, RoundAfter(block.Height)); f.rank < forecasters {
		f.lookAt = now
	}
}

// isOwnTurn reports whether this relay should forecast. It leaves some looks to each earlier rank that may be there. Once it has
// missed its own, it doesn't replace a stand-in's forecast, on which ledgers have long started.
func (f *forecasts) isOwnTurn(heard *heardForecast) bool {
	looks := f.busyLooks
	for earlier := range f.rank {
		if f.isUsable(f.Network.Proposer(2*heard.round+1, uint32(earlier))) {
			looks -= looksPerRank
		}
	}
	return heard.rank == f.rank || heard.rank > f.rank && looks > 0 && (looks <= looksPerRank || heard.rank == forecasters)
}

// lookAhead sends this relay's forecast, if it is the one to do so and has enough to add.
func (p *Pool) lookAhead() {
	f, round := &p.forecasts, p.lanes.round
	// Another relay may propose, and must have heard all that the ledger nodes have.
	isOpening := p.chain.tip >= f.closing.Height && p.now.Add(longestRoundTrip).After(p.timetable.opening)
	if f.lookAt = p.now.Add(p.limits.interval / forecastLooks); isOpening || round != RoundAfter(f.closing.Height) || f.lookAt.After(f.endsAt) {
		f.lookAt = time.Time{}
		return
	}
	if f.isBusy() {
		f.busyLooks++
	}
	heard, rank := f.of(round), f.rank
	if !f.isOwnTurn(heard) || p.CatchingUp(p.now) {
		return
	}
	own := heard.forecast
	if heard.rank > rank {
		own = forecast{round: round, time: p.forecastTime()}
	}
	more, load := p.moreToForecast(own)
	if len(own.order) == 0 || load >= p.limits.block/forecastParts/2 {
		own.order = slices.Concat(own.order, more)
		f.hear(p.Self, own)
		p.tell(p.others, message{kind: kindForecast, forecast: own})
	}
}

// forecastTime keeps to the timetable, like a proposer. If the chain is late or has a backlog, it is a little before now: so the
// height after opens soon, and what is sent until the proposal is still within the clocks' tolerance.
func (p *Pool) forecastTime() uint64 {
	parent, interval, now := int64(p.forecasts.closing.Time), p.limits.interval.Milliseconds(), p.TrueTime(p.now).UnixMilli()
	switch slot, lately := parent+interval, max(parent+interval/4, now-interval/4); {
	case now > slot+interval/2, p.chain.wasFull && lately < slot:
		return uint64(lately)
	default:
		return uint64(slot)
	}
}

// forecastRoom is how much of the bulk lanes this relay may forecast. In a backlog the rest of the block is for those who come
// later. mostForecast is the same for any relay, whatever its window.
func (p *Pool) forecastRoom() int { return min(p.window()*3/8, p.mostForecast()) }
func (p *Pool) mostForecast() int { return p.limits.block * 5 / 8 }

// moreToForecast returns the slots to add to a forecast, as they came, and their load.
func (p *Pool) moreToForecast(own forecast) (more []Slot, load int) {
	waiting, places := p.waitingSince(p.now), own.places()
	chosen, bulk := map[*heldBatch]bool{}, 0
	ranked, _ := p.byPrecedence(waiting, p.limits, places)
	for _, h := range ranked {
		if h.slot.isBulk() {
			bulk += h.Load
		}
		chosen[h] = places[h.slot] == 0 && bulk <= p.forecastRoom()
	}
	for _, h := range waiting {
		if chosen[h] && len(own.order)+len(more) < p.limits.blockBatches {
			more, load = append(more, h.slot), load+h.Load
		}
	}
	return more, load
}

// places numbers the slots from below zero, so that any other slot sorts after them.
func (f forecast) places() map[Slot]int {
	places := make(map[Slot]int, len(f.order))
	for i, slot := range f.order {
		places[slot] = i - len(f.order)
	}
	return places
}

// forecastFirst puts a forecast's bulk batches before the other bulk ones. It returns their load too.
func (p *Pool) forecastFirst(inTurn []*heldBatch, places map[Slot]int) (_ []*heldBatch, forecast int) {
	var first, later []*heldBatch
	for _, h := range inTurn {
		switch {
		case !h.slot.isBulk():
			first = append(first, h)
		case places[h.slot] < 0 && forecast+h.Load <= p.mostForecast():
			first, forecast = append(first, h), forecast+h.Load
		default:
			later = append(later, h)
		}
	}
	return append(first, later...), forecast
}

// ForecastTime returns the time that has been forecast for the next block, or zero.
func (p *Pool) ForecastTime() uint64 { return p.forecasts.inForce().time }

// A HeadStart is how the next block is expected to begin.
type HeadStart struct {
	Time    uint64
	Batches []*Batch
}

// Begins reports whether a block with a time and some batches begins in this way.
func (s HeadStart) Begins(time uint64, batches []*Batch) bool {
	isSame := func(a, b *Batch) bool { return a.Digest == b.Digest }
	return s.Time == time && len(s.Batches) > 0 && len(s.Batches) <= len(batches) && slices.EqualFunc(s.Batches, batches[:len(s.Batches)], isSame)
}

// HeadStart returns the checked batches with which the child of a closing block should begin. Each call goes a step further,
// and says by how many batches, which is none until more have come.
func (p *Pool) HeadStart(closing *chain.Header) (_ HeadStart, added int) {
	if RoundAfter(closing.Height) != p.lanes.round || !p.forecasts.isBusy() {
		return HeadStart{}, 0
	}
	if p.forecasts.rank == 0 && p.checker.uncheckedLoad() > headStartStep { // What a proposer has yet to check misses the block.
		return HeadStart{}, 0
	}
	f := p.forecasts.of(p.lanes.round)
	if f.time < closing.Time || f.time-closing.Time > uint64((mostForecastGap*p.limits.interval).Milliseconds()) {
		return HeadStart{}, 0
	}
	for end := min(f.load+headStartStep, p.limits.block); len(f.started) < len(f.order) && f.load < end; added++ {
		h := p.lanes.waiting[f.order[len(f.started)]]
		if h == nil || !h.isChecked() {
			break
		}
		f.started, f.load = append(f.started, h.Batch), f.load+h.Load
	}
	return HeadStart{f.time, f.started}, added
}
