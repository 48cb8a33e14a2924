package custody

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// gapsInATurn is how many of the longest gaps between blocks lie between the restarts of two ledger nodes that become
// archives. Together they may hold a third of stake, so they must not all be away at once.
const gapsInATurn = 5

// A Duty is what a validator knows of whether its ledger node is an archive, or must become one. It has no clock.
// Kept and IsDue are safe for concurrent use.
type Duty struct {
	Self stake.Index
	// Always means that the settings make it an archive, and ByStake that they let its stake do so.
	Always, ByStake bool
	// Files and Directory are the ledger node's. If that is Remote, its marks can't be seen.
	Files     disk.FS
	Directory string
	Remote    bool

	kept      atomic.Bool
	restartAt time.Time
	// isUnmarked says that only a table makes it an archive, and its directory has yet to be marked.
	isUnmarked bool
}

// Review works out whether the next ledger node will be an archive. After a lost disk a validator first goes by the
// founders' table, so it may have to think again.
func (d *Duty) Review(latest *epoch.Epoch) {
	d.restartAt = time.Time{}
	isSure := d.Kept() && d.Remote && !d.isUnmarked || d.Always || HasHadBucket(d.Files, d.Directory) || d.ByStake && IsMarked(d.Files, d.Directory)
	d.kept.Store(isSure || d.ByStake && d.place(latest) >= 0)
	d.isUnmarked = d.Kept() && !isSure && (!d.Remote || latest.Number == 0)
}

// WasMistaken reports whether the ledger node was started as an archive by a table that had ended before it got any block.
// A remote one's mark can't be seen, so it counts as marked once the validator has a block while it is still a keeper.
func (d *Duty) WasMistaken(latest *epoch.Epoch, hasBlock bool) bool {
	d.isUnmarked = d.isUnmarked && !IsMarked(d.Files, d.Directory) && !(d.Remote && hasBlock && d.place(latest) >= 0)
	return d.isUnmarked && d.place(latest) < 0
}

// Kept reports whether the ledger node is known to keep every block.
func (d *Duty) Kept() bool { return d.kept.Load() }

// IsDue reports whether a table obliges a relay to become an archive.
func (d *Duty) IsDue(latest *epoch.Epoch) bool { return d.ByStake && !d.Kept() && d.place(latest) >= 0 }

// Tick reports whether a relay's ledger node must now restart as an archive, since it learns what to keep only as it
// starts. Otherwise it says when to ask again.
func (d *Duty) Tick(now time.Time, latest *epoch.Epoch) (restart bool, next time.Time) {
	turn := gapsInATurn * latest.Parameters.LongestGap(latest.Version)
	if d.restartAt.IsZero() && d.IsDue(latest) {
		d.restartAt = now.Add(time.Duration(d.place(latest)+1) * turn)
	}
	if d.restartAt.IsZero() {
		return false, now.Add(turn)
	}
	return !now.Before(d.restartAt), d.restartAt
}

// OutlastsRelaying reports whether a validator that is no relay must still run its ledger node, whose archive may have
// blocks that nobody else has. One on another machine alone knows whether it is an archive.
func (d *Duty) OutlastsRelaying(hasBeenRelay, hasStore bool) bool {
	if d.Remote {
		return d.Kept() || hasBeenRelay
	}
	return d.Kept() && hasStore
}

// place returns the validator's place among the Keepers, or -1.
func (d *Duty) place(latest *epoch.Epoch) int { return slices.Index(Keepers(latest.Table()), d.Self) }
