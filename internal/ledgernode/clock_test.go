package ledgernode

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
)

func TestACorrectionRunsOnAndMovesOnlyAClockThatIsOutsideIt(t *testing.T) {
	noon := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	for wrongBy, left := range map[time.Duration]time.Duration{-time.Hour: -time.Second, 0: 0, time.Hour: time.Second} {
		n, heardAt := new(Node), noon.Add(wrongBy)
		n.take(heardAt, link.Correction{Earliest: noon.Add(-time.Second), Latest: noon.Add(time.Second)})
		later := heardAt.Add(time.Minute)
		if off := n.TrueTime(later).Sub(noon.Add(time.Minute)); off != left {
			t.Errorf("a clock that is off by %v is left off by %v", wrongBy, off)
		}
		if n.take(later, link.Correction{}); !n.TrueTime(later).Equal(later) {
			t.Errorf("a clock that is off by %v is corrected after that was withdrawn", wrongBy)
		}
	}
}
