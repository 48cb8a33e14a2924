package mempool

import (
	"math"
	"math/rand/v2"
	"time"
)

// maxDoublings lets one relay of a thousand take all the free room.
const maxDoublings = 10

// A lottery picks the relays that take a submission, when the window has no room for one at every batcher. Each relay
// draws a fraction a few times a second, and counts only that part of a new submission's load. So those that drew a
// low one take a submission, and that is about as many as fit.
//
// That holds only if all batchers are being offered as much. A desk's backlog goes to a few relays at a time, in large
// submissions. Nearly all those would lose, however long they had waited, and leave the window empty. So a relay that has
// refused something while the window stayed under half full doubles its odds, and otherwise halves them again.
type lottery struct {
	fraction  float64
	drawnAt   time.Time
	doublings int
	// Since judgedAt, refused says that the relay has refused a submission for want of room, and filled that it has found
	// the window half full.
	judgedAt        time.Time
	refused, filled bool
}

// draw returns the part of a new submission's load that counts.
func (l *lottery) draw(now time.Time, random *rand.Rand, isHalfFull bool) float64 {
	if l.filled = l.filled || isHalfFull; now.Sub(l.judgedAt) >= oddsInterval {
		l.judge(now)
	}
	if now.Sub(l.drawnAt) >= cutSpacing {
		l.fraction, l.drawnAt = random.Float64(), now
	}
	return math.Ldexp(l.fraction, -l.doublings)
}

func (l *lottery) judge(now time.Time) {
	switch {
	case now.Sub(l.judgedAt) > windowTime:
		l.doublings = 0 // The next flood may begin everywhere at once.
	case l.refused && !l.filled:
		l.doublings = min(l.doublings+1, maxDoublings)
	default:
		l.doublings = max(l.doublings-1, 0)
	}
	l.judgedAt, l.refused, l.filled = now, false, false
}
