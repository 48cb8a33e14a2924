package bench

import (
	"cmp"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/desk/stamps"
)

// stamp gives each row a signing time, which is about the time at which the row is first sent. A row that repeats a
// ref, of this run or of an earlier one on the same network, gets that ref's signing time instead.
func (d *desk) stamp() error {
	start := cmp.Or(d.StartAt, time.Now()).UnixMilli()
	names := make([]stamps.Name, d.rows)
	d.stamps = make([]int64, d.rows)
	for row := range names {
		transfer := &d.workload.Transfers[row]
		seller, buyer := transfer.SentAt(d.apart())
		names[row], d.stamps[row] = stamps.Name{Sender: transfer.From.Member, Ref: transfer.Ref}, start+int64(min(seller, buyer))
	}
	return stamps.In(d.network.Dir, d.chain.ID).Keep(names, d.stamps)
}
