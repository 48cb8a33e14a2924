package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// archiveTurn is how many of the longest gaps between blocks lie between the restarts of two ledger nodes that become archives. Together
// they may hold a third of stake, so they must not all be away at once.
const archiveTurn = 5

// placeAmongKeepers returns the validator's place among those whose stake makes them archives, or -1.
func (v *validator) placeAmongKeepers() int {
	return slices.Index(custody.Keepers(v.engine.Status().Roster.Latest.Table()), v.self)
}

// reviewArchive notes whether the validator's next ledger node will be an archive. After a lost disk it first goes by the
// founders' table, so it may have to think again. But it can't see the mark of a ledger node on another machine.
func (v *validator) reviewArchive() {
	settings, files := v.Home.History, cmp.Or(v.LedgerFS, v.FS)
	v.archive.Store(v.archive.Load() && v.Home.Ledger.IsRemote() ||
		settings.Archive || v.Home.Bucket.IsSet() || custody.HasHadBucket(files, v.Home.Ledger.Data) ||
		settings.ArchiveByStake && (custody.IsMarked(files, v.Home.Ledger.Data) || v.placeAmongKeepers() >= 0))
}

// awaitArchiveDuty returns errRoleChanged once a new table has made a relay an archive, and its turn has come. A ledger
// node learns what to keep only as it starts.
func (v *validator) awaitArchiveDuty(ctx context.Context) error {
	for seen := (*epoch.Epoch)(nil); ; {
		latest := v.engine.Status().Roster.Latest
		turn := archiveTurn * latest.Parameters.LongestGap(latest.Version)
		if latest != seen {
			if place := v.placeAmongKeepers(); place >= 0 && sleep(ctx, time.Duration(place+1)*turn) {
				v.log.Warn("this validator's stake now makes it an archive: it will fetch every block, and its disk fills for ever")
				return errRoleChanged
			}
		}
		if seen = latest; !sleep(ctx, turn) {
			return nil
		}
	}
}
