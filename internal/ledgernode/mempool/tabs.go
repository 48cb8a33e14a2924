package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// An honest relay can't tell whether a batch will be of any use to the relay that it sends it to. A liar can see to it
// that none is: it hands a forwarder bundles, and gets copies to the group first. So bytes that are read in vain prove
// nothing against their sender, unless there is a limit that an honest one keeps to.
//
// That limit is the link's tab. The receiver counts the bytes that it has read in vain, and forgives them slowly. The
// sender asks for that count now and then, through the same link, adds all that it has sent since it asked, and sends
// no batch while the sum is too high. So whatever liars do, whatever is lost, and however late either end reads, an
// honest relay's count stays within the tab. A relay whose count doesn't is left unread, whatever names its batches bear.
//
// Only what a block or a canvass has asked for goes on no tab, since liars can fill tabs. See isAnswer for that.
const (
	// tabBase is how much of a block a relay may pass on at once. It is the most that a proposer repacks.
	tabBase = 1.0 / 2
	// tabStep, a fraction of a block, is the step between the limits for different errands. The sender also asks for
	// the count whenever it has sent that much.
	tabStep = 1.0 / 24
)

// An errand is why a batch is sent. Its value is how many steps above the base it may fill a tab. So a liar that has
// filled a tab with bundles can't keep batches from being listed and asked for. It can't use up the room for a relay's
// own batches by overtaking them, since the first copy from the batcher is never vain. And if it has got that relay's
// large batches dropped as beyond its lane, the small ones still have room, as they do in the lane.
type errand int

const (
	passingOn    errand = 0 // it is another's, and was not asked for
	answering    errand = 1 // it is another's, which was listed and then asked for
	sendingOwn   errand = 3
	sendingSmall errand = 4 // it is this relay's own, and no larger than smallBatch
)

// A tab is what this relay keeps of both directions of one link. Its amounts are sums of laneCost.
type tab struct {
	// vain is what this relay has read in vain, and stated is what the other last said that it had. Both drain.
	vain, stated float64
	drainedAt    time.Time
	// sent is all that this relay has put on the tab. It was queried at the last query, and covered at the last query
	// that has been answered.
	sent, queried, covered uint64
	queriedAt              time.Time
	// waiting has the answers that found no room, oldest first.
	waiting []waitingAnswer
}

// A waitingAnswer has only a digest, or a relay that never answers a query could keep old batches in memory.
type waitingAnswer struct {
	digest chain.Hash
	since  time.Time
}

// used is the most that the other end can have read in vain, once it has read all that was sent.
func (t *tab) used() float64 { return t.stated + float64(t.sent-t.covered) }

// tab returns a link's tab as it is now.
func (p *Pool) tab(relay stake.Index) *tab {
	t := p.tabs[relay]
	if t == nil {
		t = &tab{drainedAt: p.now}
		p.tabs[relay] = t
	}
	drained := p.tabRate() * max(p.now.Sub(t.drainedAt).Seconds(), 0)
	t.vain, t.stated, t.drainedAt = max(t.vain-drained, 0), max(t.stated-drained, 0), p.now
	return t
}

// tabRate is how many bytes are forgiven in a second.
func (p *Pool) tabRate() float64 { return leastExcessRate * p.blockRate() }

func (p *Pool) tabLimit(e errand) float64 {
	block := float64(p.limits.block)
	return tabBase*block + float64(e)*max(tabStep*block, maxBundleSize)
}

// errandOf returns the errand for some batches, given what it is if any of them is another's.
func (p *Pool) errandOf(ifAnothers errand, batches ...*Batch) errand {
	switch {
	case slices.ContainsFunc(batches, func(b *Batch) bool { return b.Batcher != p.config.Self }):
		return ifAnothers
	case slices.ContainsFunc(batches, func(b *Batch) bool { return b.Load > smallBatch }):
		return sendingOwn
	}
	return sendingSmall
}

// sendOnTab sends a message that holds these batches. It reports false instead, if the tab has no room for that errand.
func (p *Pool) sendOnTab(to stake.Index, payload []byte, e errand, batches ...*Batch) bool {
	t := p.tab(to)
	if t.used() >= p.tabLimit(e) {
		if t.sent > t.queried || p.now.Sub(t.queriedAt) >= queryInterval {
			p.query(to)
		}
		return false
	}
	p.config.Peers.Send(to, payload)
	for _, batch := range batches {
		t.sent += uint64(laneCost(batch.Load))
	}
	if float64(t.sent-t.queried) >= tabStep*float64(p.limits.block) {
		p.query(to)
	}
	return true
}

func (p *Pool) query(relay stake.Index) {
	t := p.tab(relay)
	t.queried, t.queriedAt = t.sent, p.now
	p.config.Peers.Send(relay, message{kind: kindQuery, stamp: t.sent}.encode())
}

// state answers a query, which said that so much had been sent.
func (p *Pool) state(to stake.Index, sent uint64) {
	p.config.Peers.Send(to, message{kind: kindStatement, stamp: sent, vain: uint64(p.tab(to).vain)}.encode())
}

// receiveStatement believes its sender, since a lie changes only what the liar is sent.
func (p *Pool) receiveStatement(from stake.Index, m message) {
	t := p.tab(from)
	if m.stamp < t.covered || m.stamp > t.sent {
		return
	}
	t.covered, t.stated = m.stamp, float64(m.vain)
	for _, batch := range p.takeWaiting(t) {
		p.sendFor(p.requester(from), parcel{to: from, kind: kindAnswer, batches: []*Batch{batch}, size: 1 + batch.Size})
	}
	if len(t.waiting) > 0 && t.sent > t.queried {
		p.query(from)
	}
}

// takeWaiting removes and returns the waiting answers for which a tab has room, and forgets those that are too old.
func (p *Pool) takeWaiting(t *tab) (batches []*Batch) {
	used := t.used()
	t.waiting = slices.DeleteFunc(t.waiting, func(w waitingAnswer) bool {
		batch := p.Get(w.digest)
		if batch == nil || p.now.Sub(w.since) >= requestLifetime {
			return true
		}
		if used >= p.tabLimit(p.errandOf(answering, batch)) {
			return false
		}
		batches, used = append(batches, batch), used+laneCost(batch.Load)
		return true
	})
	return batches
}

// reopenTab is for a link that has just come up. Batches may have been lost, and the other end may have restarted.
func (p *Pool) reopenTab(relay stake.Index) {
	t := p.tab(relay)
	if t.vain > 0 {
		p.state(relay, 0)
	}
	if t.sent > t.covered || t.stated > 0 {
		p.query(relay)
	}
}

// noteVain counts load that was read in vain. An honest sender can be over its limit by its last message.
func (p *Pool) noteVain(from stake.Index, load int) {
	p.countDropped(from, load, &p.tab(from).vain, p.tabRate(), p.tabLimit(sendingSmall)+2*MaxSize)
}
