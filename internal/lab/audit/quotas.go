package audit

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// quotas says when a member may have had too many instructions open. A desk can miss any step, so the record gives only
// an upper bound: an instruction may be open from when it is sent until its receipt says that it has settled.
type quotas struct {
	// least is the lowest of the limits in docs/specification/lifecycle.md.
	least int
	apart millis
	// opened and closed have each member's times, in order.
	opened, closed map[uint64][]millis
}

func (r *run) quotas() *quotas {
	share := cmp.Or(int(r.genesis.Settlement.MaxOpen), min(1<<21/max(len(r.genesis.Members), 1), genesis.DefaultMaxOpen))
	q := &quotas{min(share, max(share/8, 1024)), r.record.Runs[0].SidesApart, map[uint64][]millis{}, map[uint64][]millis{}}
	for _, o := range r.orders {
		if o.MayStayOpen() {
			q.add(o.From.Member, o)
		}
		if o.Kind == workload.Matched {
			q.add(o.To.Member, o)
		}
	}
	for member := range q.opened {
		slices.Sort(q.opened[member])
		slices.Sort(q.closed[member])
	}
	return q
}

func (q *quotas) add(sender uint64, o *order) {
	q.opened[sender] = append(q.opened[sender], o.first-q.apart)
	if o.answer != nil && o.answer.Outcome == record.Settled {
		q.closed[sender] = append(q.closed[sender], o.answer.Answered)
	}
}

// mayHaveRefused reports whether an order's sender may have had as many others open as some quota allows.
func (q *quotas) mayHaveRefused(o *order) bool {
	opened, _ := slices.BinarySearch(q.opened[o.From.Member], o.answer.Answered+reportSkew)
	closed, _ := slices.BinarySearch(q.closed[o.From.Member], o.first-q.apart-reportSkew)
	return o.MayStayOpen() && opened-closed > q.least
}
