package clocks

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

// A Count runs on from a given time by the monotonic clock, whatever the machine's clock shows. It may lose, as when the
// machine is paused, but never gains. The zero Count stays at the zero time.
type Count struct {
	from    time.Time
	beganAt reading
}

// CountFrom begins a count.
func (k *Keeper) CountFrom(from time.Time) Count { return Count{from, k.read()} }

// Counted returns the time that a count has reached, or the latest that a poll allows if that is earlier.
func (k *Keeper) Counted(count Count) time.Time {
	if count.from.IsZero() {
		return time.Time{}
	}
	now := k.read()
	passed := now.kept.Sub(count.beganAt.kept)
	margin := passed.Abs()/drift + (now.slewed - count.beganAt.slewed).Abs()
	return timer.Earlier(count.from.Add(passed-margin), k.bounds(now).Latest)
}
