// Package beat gathers what a relay sends only because a height is slow into few packets.
//
// Appeals, questions, repeats and certificates for those who have asked each have a deadline of their own. If each left
// at its deadline, a slow height would cost the anchors a packet for each, from every relay, and so become slower.
// Instead they leave together, in a beat. A beat comes at the earliest deadline, and takes along all that would fall
// due before the next beat may come. So beats keep their distance however much is waiting, and nothing is late that
// was known a gap before its deadline.
package beat

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

// A Beat remembers when the next may come. The zero value is ready.
type Beat struct{ nextAt time.Time }

// Strike reports whether a beat comes now, given the earliest deadline of all that waits, which is zero if nothing
// does. The next then comes no sooner than gap later.
func (b *Beat) Strike(clock *timer.Clock, earliest time.Time, gap time.Duration) bool {
	if earliest.IsZero() || !clock.Due(timer.Later(earliest, b.nextAt)) {
		return false
	}
	b.nextAt = clock.After(gap)
	return true
}

// Takes reports whether something with this deadline belongs in the beat that has just come. The zero time doesn't.
func (b *Beat) Takes(deadline time.Time) bool { return !deadline.IsZero() && deadline.Before(b.nextAt) }
