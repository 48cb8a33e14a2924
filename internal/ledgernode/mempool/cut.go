package mempool

import (
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A cut is the moment at which a relay packs its queued envelopes into batches and sends them. A transfer's wait
// depends on which block it gets into, not on when its batch was cut. So a relay aims one cut to reach the next
// proposer just in time. The other cuts come before the aimed one, ever closer together, so that the last batches are
// small and quickly checked, and little is lost if a batch is late. With six cuts in 2 s, they precede the aimed one
// by 136, 385, 707, 1,089 and 1,521 ms.
//
// Each cut costs every relay a packet, and each batch takes a place in the block's list. So the more relays are
// making batches, the fewer cuts each relay makes.
const (
	// maxCutRate is how many cuts a second all relays together aim to stay within.
	maxCutRate = 64
	// minCuts is the fewest cuts in a block interval, if the block's list has room for that many batches. A desk that
	// hears nothing for long tries another relay.
	minCuts = 3
	// announcements is how many announcements a batcher that has forwarders makes in a block interval. Each costs as
	// many packets as a cut, so the batcher makes that many fewer cuts.
	announcements = 2
)

// cutter is a relay's plan for its own batches.
type cutter struct {
	// opening is when proposer will choose the next block's batches.
	opening  time.Time
	proposer stake.Index
	// closingTook is how long the last closing block took, or at first a guess. After a full block, earliest is when
	// the next will open if its closing block takes as long.
	closingTook time.Duration
	earliest    time.Time
	// cutAt is the time of the next cut, or zero while no instruction is queued. queuedAt is when the oldest queued
	// instruction came.
	cutAt, queuedAt time.Time
	serial          uint64
	// nextNumber is where the search for a free number for a claim begins.
	nextNumber uint8
	// lapsed has, for each number, the envelopes of a batch that expired with it.
	lapsed [MaxClaims][]key
}

// NextOpening says when the next block of transfers will be proposed, and by whom.
func (p *Pool) NextOpening(now, at time.Time, proposer stake.Index) {
	p.now = now
	p.cutter.opening, p.cutter.proposer = at, proposer
	if p.cutter.cutAt.After(now) {
		p.planCut()
	}
}

// expectAfter takes each newly ratified block, and after a full block estimates when the next block of transfers will
// open. That block doesn't wait for the block interval, so consensus can't say when it opens. Without an estimate no
// cut would be aimed at it, and an instruction that missed a backlog's last block by a few hundred milliseconds would
// wait a whole interval more.
func (p *Pool) expectAfter(block *chain.Block) {
	switch {
	case chain.IsClosing(block.Height):
		p.cutter.closingTook, p.cutter.earliest = p.now.Sub(p.chain.tipAt), time.Time{}
	case p.Full(block):
		p.cutter.earliest = p.now.Add(p.cutter.closingTook)
		if p.cutter.cutAt.After(p.now) {
			p.planCut()
		}
	}
}

func (p *Pool) blockInterval() time.Duration {
	return p.config.Network.Parameters.BlockInterval.Duration()
}

// planCut sets cutAt to the first planned cut after now. If the expected opening has passed, the same pattern of cuts
// repeats every block interval.
func (p *Pool) planCut() {
	interval, cuts := p.blockInterval(), p.cutsPerInterval()
	lead := func(cut int) time.Duration {
		part := float64(cut) / float64(cuts)
		return time.Duration(float64(interval) * part * math.Sqrt(part))
	}
	opening := p.cutter.opening
	if p.cutter.earliest.After(opening) {
		opening = p.cutter.earliest
	}
	// A larger last batch takes longer to check.
	aim := opening.Add(-p.timeToProposer() - aimMargin - lead(1)/16)
	left := aim.Sub(p.now) % interval
	if left <= 0 {
		left += interval
	}
	next := cuts - 1
	for lead(next) >= left {
		next--
	}
	p.cutter.cutAt = p.now.Add(left - lead(next))
}

// busyBatchers counts the relays that have more than minCuts batches here. A relay that gets an instruction only now
// and then is not counted, since it skips most of its cuts.
func (p *Pool) busyBatchers() (busy int) {
	for _, batches := range p.held.owned {
		if batches > minCuts {
			busy++
		}
	}
	return busy
}

func (p *Pool) cutsPerInterval() int {
	interval := p.blockInterval()
	wanted := min(int(interval*maxCutRate/time.Second)/max(p.busyBatchers(), 1), int(interval/cutSpacing))
	if len(p.regions) > 0 {
		wanted -= announcements
	}
	if p.pace.isSlowed(p.now) {
		wanted = minCuts // Small batches waste the links.
	}
	// All relays together fill at most two-thirds of the block's list, to leave room for batches that missed the last
	// block.
	return max(1, min(max(wanted, minCuts), p.limits.blockBatches*2/3/max(len(p.held.owned), 1)))
}

func (p *Pool) timeToProposer() time.Duration {
	proposer := p.cutter.proposer
	if !p.isUsable(proposer) || p.cutter.opening.Before(p.now) {
		proposer = nobody // The next one may be anywhere.
	}
	if proposer == p.config.Self {
		return 0
	}
	roundTrip, _ := p.config.Health.RoundTrip(proposer)
	return roundTrip / 2
}

// cut batches what is queued. A batch gets a claim if a number is free for its class.
func (p *Pool) cut() {
	p.cutter.cutAt = time.Time{}
	var batches []*Batch
	free := p.freeNumbers()
	classes, queued := p.takeQueue(p.roomToCut())
	for _, each := range classes {
		for alike := queued[each]; len(alike) > 0; {
			var number *uint8
			if len(free) > each.numbersKept() {
				number, p.cutter.nextNumber, free = &free[0], free[0]+1, free[1:]
			}
			count := Fitting(alike)
			batches, alike = append(batches, p.makeBatch(p.config.Self, alike[:count], number)), alike[count:]
		}
	}
	load := 0
	for _, h := range p.publish(batches, p.cutter.queuedAt) {
		load += h.Load
	}
	p.pace.note(load)
	if p.pace.isSlowed(p.now) {
		p.planCutIfQueued()
	}
}

// publish holds this relay's new batches, whose instructions have waited since queuedAt, and sends them to the other
// relays. The relays that get the next inventory are sent the batches directly, so that the inventory can't arrive
// before the batches that it lists.
func (p *Pool) publish(batches []*Batch, queuedAt time.Time) (held []*heldBatch) {
	if len(batches) == 0 {
		return nil
	}
	listeners := p.drawListeners()
	forwarded := p.broadcast(batches, listeners)
	for _, batch := range batches {
		h := p.track(batch, p.config.Self)
		h.isClaimTrue, h.askedAt = new(true), p.chain.final
		h.replicated = len(p.others) == 0 || h.owner == nobody
		if forwarded {
			h.announceBy = timer.Later(queuedAt.Add(p.announceTime()), p.now.Add(forwardTime))
		} else {
			h.toldAt = p.now
		}
		p.hold(h)
		p.save(h)
		p.lane(h.quota()).use(h.Load)
		held = append(held, h)
	}
	p.planAnnouncement()
	p.advertise(listeners...)
	return held
}

// makeBatch gives the batch a claim unless number is nil.
func (p *Pool) makeBatch(batcher stake.Index, envelopes []instruction.Sealed, number *uint8) *Batch {
	c := &p.cutter
	c.serial = max(c.serial+1, uint64(p.now.UnixNano()))
	data := EncodeSealed(batcher, c.serial, envelopes)
	if number != nil {
		data = WithClaim(data, *number, p.config.Network.ID, p.config.Roster.Sign)
	}
	batch, _ := Decode(data) // Can't fail: Submit took only envelopes of a possible size.
	return batch
}
