package mempool

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Each relay may ask this one for a block's worth of batches at once, and to forward much more than that. If 150
// faulty relays did so together, a gigabyte would wait in memory, and on the network link that the validator's votes
// leave by. So answers go at no more than answeringRate, and bundles at servingRate. When more is asked for, each rate is
// shared out by the askers' stake. Bundles have their own queue, since each that is late makes a whole group ask.
const (
	// outflowBurst may leave at once. It takes a line of 1 Gbit/s 67 ms.
	outflowBurst = 8 << 20
	// answeringRate is about what a small machine can send and still keep up with the chain. An answer that no block
	// waits for counts listedWeight times, since every relay that is announced a late batch asks its one batcher.
	answeringRate, listedWeight = 16 << 20, 4
	// outflowTick is how soon to go on when the rate has been reached.
	outflowTick = 5 * time.Millisecond
	// maxParcels bounds the parcels that wait to be sent for one requester.
	maxParcels = 2 * maxEarlyRequests
)

// outflow is a weighted fair queue. Each requester has a virtual time, which advances by the bytes sent for it
// divided by its stake. The requester with the lowest virtual time goes next. A requester that was idle starts from
// clock, the virtual time of the last that was served.
type outflow struct {
	limiter *rate.Limiter
	waiting []*backlog
	clock   float64
	// resumeAt is zero while nothing waits.
	resumeAt time.Time
}

// A backlog is the parcels that wait in one outflow for one requester.
type backlog struct {
	asker       *requester
	parcels     []parcel
	virtualTime float64
}

// A parcel is a message that waits in the outflow. A bundle has its payload. A single batch is copied into one only as it
// leaves.
type parcel struct {
	to       stake.Index
	kind     kind
	batches  []*Batch
	payload  []byte
	size     int
	queuedAt time.Time
}

// sendFor queues a parcel that r asked for, and sends it now or when r's turn comes.
func (p *Pool) sendFor(r *requester, added parcel) {
	o, b := &p.outflow, &r.answers
	switch added.kind {
	case kindBundle:
		o, b = &p.forwarding, &r.bundles
	case kindAnswer:
		added.size *= listedWeight
	}
	if len(b.parcels) >= maxParcels {
		return
	}
	if len(b.parcels) == 0 {
		b.asker, b.virtualTime, o.waiting = r, max(b.virtualTime, o.clock), append(o.waiting, b)
	}
	added.queuedAt = p.now
	if b.parcels = append(b.parcels, added); o.resumeAt.IsZero() {
		p.sendParcels(o)
	}
}

// sendParcels sends waiting parcels in turn, until the rate is reached. It drops any that has waited so long that its
// requester has asked elsewhere.
func (p *Pool) sendParcels(o *outflow) {
	for o.resumeAt = (time.Time{}); len(o.waiting) > 0; {
		b := slices.MinFunc(o.waiting, func(a, b *backlog) int { return cmp.Compare(a.virtualTime, b.virtualTime) })
		next := b.parcels[0]
		if p.now.Sub(next.queuedAt) < requestLifetime {
			if !o.limiter.AllowN(p.now, next.size) {
				o.resumeAt = p.now.Add(outflowTick)
				return
			}
			p.dispatch(b.asker, next)
			o.clock = b.virtualTime
			b.virtualTime += float64(next.size) / p.stakeShare(b.asker.relay)
		}
		if b.parcels = b.parcels[1:]; len(b.parcels) == 0 {
			b.parcels, o.waiting = nil, slices.DeleteFunc(o.waiting, func(other *backlog) bool { return other == b })
		}
	}
}

// dispatch sends a parcel whose turn has come. If the tab has no room, an answer waits for the next statement. A bundle's
// batches are only listed, and are asked for if they are missing.
func (p *Pool) dispatch(r *requester, next parcel) {
	switch batch := next.batches[0]; next.kind {
	case kindFetched:
		p.config.Peers.Send(next.to, next.kind.payload(batch.Signed()))
	case kindAnswer:
		sent := p.sendOnTab(next.to, next.kind.payload(batch.Signed()), p.errandOf(answering, batch), batch)
		if t := p.tab(next.to); !sent {
			t.waiting = append(t.waiting[max(len(t.waiting)-maxRequests+1, 0):], waitingAnswer{batch.Digest, p.now})
		}
	default:
		if !p.sendOnTab(next.to, next.payload, passingOn, next.batches...) && !p.lane(quota{source: r.relay}).isWasteful() {
			p.sendInventory(digestsOf(next.batches), next.to)
		}
	}
}

// stakeShare is a relay's part of all stake, and a little more, since one that is about to join has none yet.
func (p *Pool) stakeShare(relay stake.Index) float64 {
	const least = 1e-4
	table := p.config.Network.Table
	if !table.Has(relay) {
		return least
	}
	return least + float64(table.Of(relay))/float64(table.Total())
}
