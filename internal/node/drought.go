package node

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
)

// A drought is a run of heights that have all ended in the emergency block, which is empty. The chain moves, so
// consensus sees no stall, but no transfer confirms.
type drought struct {
	// began is when the first of those blocks was final, or nil if the newest block of transfers is not one.
	began atomic.Pointer[time.Time]
}

// note takes each final block of transfers.
func (d *drought) note(empty bool, now time.Time) {
	if empty {
		d.began.CompareAndSwap(nil, &now)
	} else {
		d.began.Store(nil)
	}
}

// qualify changes a status to stalled once a drought has lasted for longestDrought.
func (d *drought) qualify(status api.Status, now time.Time) api.Status {
	confirming := status.Condition == api.Healthy || status.Condition == api.Emergency || status.Condition == api.Repairing
	if began := d.began.Load(); confirming && began != nil && now.Sub(*began) > longestDrought {
		status.Condition = api.Stalled
		status.Reason = strings.TrimSuffix("the chain moves, but only by empty blocks: ledger nodes are down, can't reach each other, or refuse every candidate; "+status.Reason, "; ")
	}
	return status
}
