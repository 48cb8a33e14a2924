package condition

import (
	"strings"
	"time"
)

// longestDrought is how long after an empty emergency block a node calls itself stalled, if no other kind has
// followed. That block's own height took some seconds too, so transfers have by then waited for about 10 s.
const longestDrought = 6 * time.Second

// A Drought is a run of heights that have all ended in the emergency block, which is empty. The chain moves, so
// consensus sees no stall, but no transfer confirms. The zero value is none.
type Drought struct {
	lasts bool
	began time.Time
}

// Note takes each final block of transfers.
func (d *Drought) Note(empty bool, now time.Time) {
	if !empty {
		*d = Drought{}
	} else if !d.lasts {
		*d = Drought{true, now}
	}
}

// Qualify changes a condition to Stalled, and adds to its reason, once the drought has lasted for longestDrought.
func (d Drought) Qualify(c Condition, reason string, now time.Time) (Condition, string) {
	if confirming := c == Healthy || c == Emergency || c == Repairing; confirming && d.lasts && now.Sub(d.began) > longestDrought {
		return Stalled, strings.TrimSuffix("the chain moves, but only by empty blocks: ledger nodes are down, can't reach each other, or refuse every candidate; "+reason, "; ")
	}
	return c, reason
}
