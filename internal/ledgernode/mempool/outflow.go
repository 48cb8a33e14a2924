package mempool

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Each relay may ask this one for a block's worth of batches at once. If 150 faulty relays did so together, a gigabyte
// would wait on the network link that the validator's votes leave by. So answers leave at a fixed rate, which is shared
// out by the askers' stake.
const (
	// answeringRate is about what a small machine can send and still keep up with the chain. outflowBurst may leave at
	// once, and takes a line of 1 Gbit/s 67 ms.
	answeringRate, outflowBurst = 16 << 20, 8 << 20
	// outflowTick is how soon to go on when the rate has been reached.
	outflowTick = 5 * time.Millisecond
	// maxParcels bounds the answers that wait for one relay.
	maxParcels = 2 * maxEarlyRequests
)

// outflow is a weighted fair queue. Each asker has a virtual time, which advances by the bytes sent to it divided by its
// stake. The asker goes next for which that would then be lowest. One that was idle starts from clock, the virtual time of
// the last that was served.
type outflow struct {
	*surroundings
	limiter *rate.Limiter
	waiting []*backlog
	clock   float64
	// resumeAt is zero while nothing waits.
	resumeAt time.Time
}

// A backlog is the answers that wait for one asker.
type backlog struct {
	to                 stake.Index
	parcels            []parcel
	share, virtualTime float64
}

type parcel struct {
	*Batch
	queuedAt time.Time
}

func (b *backlog) has(batch *Batch) bool {
	return slices.ContainsFunc(b.parcels, func(queued parcel) bool { return queued.Batch == batch })
}

func (b *backlog) nextEnd() float64 { return b.virtualTime + float64(b.parcels[0].Size)/b.share }

// add queues an answer. Call flow next.
func (o *outflow) add(b *backlog, batch *Batch) {
	if len(b.parcels) == 0 {
		b.share, b.virtualTime, o.waiting = o.stakeShare(b.to), max(b.virtualTime, o.clock), append(o.waiting, b)
	}
	if len(b.parcels) < maxParcels {
		b.parcels = append(b.parcels, parcel{batch, o.now})
	}
}

// flow sends waiting answers in turn, until the rate is reached. It drops any whose asker has gone elsewhere by now.
func (o *outflow) flow() {
	if o.now.Before(o.resumeAt) {
		return
	}
	for o.resumeAt = (time.Time{}); len(o.waiting) > 0; {
		b := slices.MinFunc(o.waiting, func(a, b *backlog) int { return cmp.Compare(a.nextEnd(), b.nextEnd()) })
		next := b.parcels[0]
		if o.now.Sub(next.queuedAt) < requestLifetime {
			if !o.limiter.AllowN(o.now, next.Size) {
				o.resumeAt = o.now.Add(outflowTick)
				return
			}
			o.Peers.Send(b.to, AnswerOf(next.forRelays()))
			o.clock, b.virtualTime = max(o.clock, b.virtualTime), b.nextEnd()
		}
		if b.parcels = b.parcels[1:]; len(b.parcels) == 0 {
			b.parcels, o.waiting = nil, slices.DeleteFunc(o.waiting, func(other *backlog) bool { return other == b })
		}
	}
}

// stakeShare is a relay's part of all stake, and a little more, since one that is about to join has none yet.
func (o *outflow) stakeShare(relay stake.Index) float64 {
	const least = 1e-4
	table := o.Network.Table
	if !table.Has(relay) {
		return least
	}
	return least + float64(table.Of(relay))/float64(table.Total())
}
