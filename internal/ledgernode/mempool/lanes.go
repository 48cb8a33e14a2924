package mempool

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A replay costs its sender nothing, and costs every other relay a check. So each relay has a lane at every other: its
// share by stake of one block in each interval, or less if that other is slow: see lanesRate. Within its lane a relay
// may send what it likes.
//
// Desks use few relays, so an honest relay often sends far more than its lane. It may, for as long as its batches hold
// more fresh instructions than replays. Once its replays are ahead by the lane's depth it is wasteful, and what it sends
// beyond the lane is dropped unchecked, unless a sample finds it fresh: see trusts. It is then told to stop sending its
// batches unasked, and only announces them for a while. If it goes on, its link is left unread.
//
// So a third of stake can make the others check at most about a block of replays in each interval, however fast it sends.
// Others can make an honest relay look wasteful, by getting copies of its instructions in first. That relay keeps its lane,
// is warned, and then keeps within the lane: see isHeldToLane.
const (
	// lanesPart is the most of a relay's speed that all lanes together may carry.
	lanesPart = 0.5
	// leastLane is the smallest lane, as a fraction of the mean.
	leastLane = 0.25
	// leastDepth is the least that a lane takes at once. It is otherwise what the lane carries in two intervals.
	leastDepth = 2 * MaxSize
	// Batches above smallBatch may fill only largePart of a lane. The rest is for the members that send little.
	smallBatch, largePart = MaxSize / 8, 0.75
	// leastLaneCost is what a batch takes of a lane however small it is, since each costs a packet and a write.
	leastLaneCost = 2 << 10
	// wasteSample is how many of a batch's instructions are looked at, if it must wait for its check or is beyond the lane.
	wasteSample = 16
	// trustDepth is how much of a block may be taken on trust at once. What then proves to be waste is forgiven at trustRate,
	// a fraction of the lane.
	trustDepth, trustRate = 0.25, 0.25
	// excessRate is how much more than its lane a relay may have read and dropped, as a fraction of the lane. It may have
	// leastExcessRate blocks in each interval, if that is more, so that nobody is stopped for over two minutes or so.
	excessRate, leastExcessRate = 0.25, 1.0 / 64
)

// A lane is what one quota's batches have lately cost this relay. Its levels are in bytes, and drain at rate.
type lane struct {
	rate, depth float64
	// excessRate is how fast excess drains.
	excessRate float64
	// warnedAt is when its relay was last sent a warning.
	drainedAt, warnedAt time.Time
	// used counts all the batches that were taken. wasted counts their replays less their fresh instructions, and so is
	// usually negative.
	used, wasted float64
	// trusted counts the batches that were taken on trust, and that no check has borne out.
	trusted float64
	// excess counts what was dropped by its sender's fault.
	excess float64
	// toldAt is when excess last rose from zero. excused is the part of excess that may have been on its way by then.
	toldAt  time.Time
	excused float64
}

// lane returns a quota's lane as it is now.
func (p *Pool) lane(q quota) *lane {
	l := p.lanes[q]
	if l == nil {
		l = &lane{drainedAt: p.now}
		p.lanes[q] = l
	}
	l.rate = p.lanesRate() * p.laneShare(q.source)
	l.depth = max(2*l.rate*p.blockInterval().Seconds(), leastDepth)
	l.excessRate = max(excessRate*l.rate, leastExcessRate*p.blockRate())
	seconds := max(p.now.Sub(l.drainedAt).Seconds(), 0)
	drain := func(level, rate float64) float64 { return max(level-rate*seconds, min(level, 0)) }
	l.used, l.wasted, l.excess = drain(l.used, l.rate), drain(l.wasted, l.rate), drain(l.excess, l.excessRate)
	l.trusted, l.drainedAt = drain(l.trusted, trustRate*l.rate), p.now
	return l
}

// blockRate is a block in each interval, in bytes a second.
func (p *Pool) blockRate() float64 { return float64(p.limits.block) / p.blockInterval().Seconds() }

// lanesRate is what all lanes together carry, in bytes a second. A relay that is short of processor time narrows them, or
// replays from a third of stake could take all of that time.
func (p *Pool) lanesRate() float64 { return min(p.blockRate(), lanesPart*p.speed()) }

func (p *Pool) laneShare(relay stake.Index) float64 {
	least, table := leastLane/float64(len(p.others)+1), p.config.Network.Table
	if !table.Has(relay) {
		return least
	}
	return max(float64(table.Of(relay))/float64(p.limits.relaysStake), least)
}

func (l *lane) isWasteful() bool { return l.wasted > l.depth }

// takes reports whether there is room for a batch.
func (l *lane) takes(load int) bool {
	room := l.depth
	if load > smallBatch {
		room *= largePart
	}
	return !l.isWasteful() || l.used+laneCost(load) <= room
}

func (l *lane) use(load int) {
	if l.used += laneCost(load); !l.isWasteful() {
		l.used = min(l.used, largePart*l.depth)
	}
}

func laneCost(load int) float64 { return float64(max(load, leastLaneCost)) }

// waste counts some bytes of replays, or if they are negative, of fresh instructions. A relay can save up a quarter of a
// block, since after an outage desks send several relays the same instructions.
func (p *Pool) waste(q quota, bytes float64) {
	l := p.lane(q)
	l.wasted = min(max(l.wasted+bytes, -float64(p.limits.block)/4), l.depth+l.rate*maxWasteTime.Seconds())
}

// trusts reports whether a batch is beyond its lane, and is to be taken even so because a sample finds it mostly fresh.
//
// An honest relay is wasteful after a partition, if what it batched meanwhile has settled through others. Its fresh batches
// must get in, or they would add to the debt that they should pay off. A liar can fool a sample, so only so much is taken
// until checks have borne it out.
func (p *Pool) trusts(q quota, batch *Batch) bool {
	l := p.lane(q)
	return !l.takes(batch.Load) && l.trusted < max(l.depth, trustDepth*float64(p.limits.block)) && p.sampleWaste(batch) < 0
}

// refuses reports whether a batch is beyond its lane. That then counts as waste, or a relay that sends without pause
// would be out of its lane again whenever its batches had to wait for their checks.
func (p *Pool) refuses(q quota, load int) bool {
	if p.lane(q).takes(load) {
		return false
	}
	p.waste(q, laneCost(load))
	p.warn(q.source)
	return true
}

// presume returns the waste that a sample finds in a batch which must wait for its check, or zero if that is mostly fresh.
//
// Waste drains at the lane's rate. If only checks found it, a relay that checks more slowly than the liars' lanes carry would
// never find them wasteful, and would go on reading all that they send. So would one that is catching up, and checks nothing.
func (p *Pool) presume(batch *Batch) float64 {
	if p.intake.uncheckedBytes < maxVerifications*verificationSize {
		return 0
	}
	return max(p.sampleWaste(batch), 0)
}

// sampleWaste estimates wasteOf for a batch that has yet to be taken in.
func (p *Pool) sampleWaste(batch *Batch) float64 {
	count, replays := min(batch.Count, wasteSample), 0
	for drawn := range p.sample(batch, count) {
		if p.batchWith(p.held.key(batch.Envelopes[drawn.envelope].Contents)) != nil || areAnswered(drawn.bodies, p.config.Answered) {
			replays += drawn.hits
		}
	}
	return wasteOf(batch.Load, 1-float64(replays)/float64(count))
}

// wasteOf returns a batch's replays less its fresh instructions, given the part that is fresh.
func wasteOf(load int, part float64) float64 { return laneCost(load)*(1-part) - float64(load)*part }

// weigh counts what a batch that has just been held has brought, in place of what was presumed. One that a block has named
// is outside the lanes.
func (p *Pool) weigh(a *arrival) {
	waste := 0.0
	if a.stage == pending && a.namedAt <= p.chain.final {
		fresh, all := freshBytes(a.charges)
		waste = wasteOf(a.Load, float64(fresh)/float64(all))
		p.blame(a.heldBatch, waste-a.presumed)
	}
	if a.isOnTrust && waste <= 0 {
		l := p.lane(a.quota())
		l.trusted = max(l.trusted-laneCost(a.Load), 0)
	}
}

// blame counts some waste against a batch's sender. If that makes it wasteful, its large batches that wait for a check are
// dropped.
func (p *Pool) blame(h *heldBatch, bytes float64) {
	l := p.lane(h.quota())
	wasWasteful := l.isWasteful()
	p.waste(h.quota(), bytes)
	if bytes > 0 {
		p.warn(h.source)
	}
	if !wasWasteful && l.isWasteful() {
		p.dropWaiting(func(a *arrival) bool {
			doomed := a.quota() == h.quota() && a.Load > smallBatch && a.namedAt <= p.chain.final && !p.mayBeOwed(a.heldBatch)
			if doomed {
				p.waste(h.quota(), laneCost(a.Load)-a.presumed)
			}
			return doomed
		})
	}
}

// warn tells a relay, now and then, that it is wasteful or half way there. It is called only when waste is added, so a
// relay that sends no more replays is soon free to pay its debt off.
func (p *Pool) warn(relay stake.Index) {
	if l := p.lane(quota{source: relay}); l.wasted > l.depth/2 && p.now.Sub(l.warnedAt) >= warningInterval {
		l.warnedAt = p.now
		p.config.Peers.Send(relay, message{kind: kindWarning}.encode())
	}
}

// isHeldToLane reports whether this relay must take no more from members that are over their shares. That is so while
// over a third of stake is warning it, and so some honest relay, and it has used half of its lane.
func (p *Pool) isHeldToLane() bool {
	var warners stake.Set
	for relay, at := range p.warnings {
		if p.now.Sub(at) < 3*warningInterval {
			warners.Add(relay)
		}
	}
	l, table := p.lane(quota{source: p.config.Self}), p.config.Network.Table
	return table.Sum(warners) > table.Total()/3 && l.used+float64(p.submissions.queued.total) > l.depth/2
}

// exceed counts a message that was read in vain, and that an honest relay sends only until it is told to stop.
//
// Nothing in the batches shows whether their sender is at fault, since an attacker can have an honest relay batch copies.
// What shows it is that the sender goes on. So up to a block, which covers the largest cut, is excused for a moment,
// or while batches may be queued in the links. The sender is told to stop until its excess has drained, so that nothing
// adds up from one time to the next.
func (p *Pool) exceed(from stake.Index, size int) {
	l := p.lane(quota{source: from})
	if l.excess == 0 {
		l.toldAt = p.now
	}
	if p.now.Sub(l.toldAt) < stopGrace || p.isCongested() {
		l.excused = min(l.excess+laneCost(size), float64(p.limits.block))
	}
	p.countDropped(from, size, &l.excess, l.excessRate, l.excused+l.depth)
	length := time.Duration(l.excess / l.excessRate * float64(time.Second))
	p.config.Peers.Send(from, message{kind: kindStop, stamp: uint64(length.Microseconds())}.encode())
}

// isStoppedBy reports whether a relay must be sent none of this relay's batches unasked.
func (p *Pool) isStoppedBy(relay stake.Index) bool { return p.now.Before(p.stoppedUntil[relay]) }

// countDropped raises a level. If that passes its depth, the sender is left unread until it has drained.
func (p *Pool) countDropped(from stake.Index, size int, level *float64, rate, depth float64) {
	if *level += laneCost(size); *level > depth {
		*level = min(*level, depth+rate*maxUnread.Seconds())
		p.config.Peers.Pause(from, time.Duration((*level-depth)/rate*float64(time.Second)))
	}
}
