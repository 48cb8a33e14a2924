package statement

import (
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// checkKept refuses a period that may reach into blocks which a migration gave up. The members' histories show those
// as empty. The time of the first block that was kept is not known, so a period of dates must start after the migration,
// or after an outcome that was kept, which heightBefore is then the height of.
func checkKept(file *genesis.File, b bounds, heightBefore uint64) error {
	old := file.Predecessor
	if old == nil || old.RefsSince == 0 {
		return nil
	} else if b.endBefore(old.Height, old.Time) { // What was open then may have begun in those blocks.
		return fmt.Errorf("some history was given up in a migration, so a statement must reach height %d", old.Height)
	} else if max(b.first, heightBefore) >= old.RefsSince || b.from > old.Time {
		return nil
	}
	return fmt.Errorf("the history before height %d was given up in a migration: ask from that height, or from a time after %s",
		old.RefsSince, timeAt(old.Time).Format(time.RFC3339))
}
