package client

import (
	"math"
	"time"
)

// A relay that works may still be a poor choice. A transfer misses its block if its relay is a few hundred milliseconds
// late, and over half of a peak can be one member's. So a new envelope goes to the relay with the least burden, which
// adds what the relay is being sent to all that has lately been seen against it.
//
// None of that rules a relay out. After an outage most of the pool is under suspicion, and if the busiest member used
// only the others, those would be late too.

// What counts against a relay, in steps of entryRate.
const (
	// minorBurden is for being far, which counts twice just before a block, and for not being prompt.
	minorBurden = 1
	// majorBurden is for being suspect, and again for having just come back.
	majorBurden = 4
	// Each delayStep by which it has lately been late with an acknowledgement is one more step.
	delayStep = 100 * time.Millisecond
)

func (l *link) burden(isNear bool, now time.Time) int {
	burden := int(l.taken.at(now, time.Second))/entryRate + int(l.lateness(now)/delayStep)
	add := func(steps int, applies bool) {
		if applies {
			burden += steps
		}
	}
	add(minorBurden, !isNear)
	add(minorBurden, !l.isPrompt(now))
	add(majorBurden, !l.trusted(now))
	add(majorBurden, l.node.isReturning(now))
	return burden
}

// lateness is the longest that the relay has lately taken over an acknowledgement, or is taking, beyond a round trip.
func (l *link) lateness(now time.Time) time.Duration {
	longest := time.Duration(l.delay.at(now, delayMemory))
	if len(l.unacknowledged) > 0 {
		return max(longest, min(now.Sub(l.unacknowledged[0].sent)-l.shortestTrip, time.Second))
	}
	return longest
}

// A fading value falls to 1/e in the memory that it is read with.
type fading struct {
	value float64
	setAt time.Time
}

func (f fading) at(now time.Time, memory time.Duration) float64 {
	return f.value * math.Exp(-float64(now.Sub(f.setAt))/float64(memory))
}

func (l *link) noteTaken(count int, now time.Time) {
	l.taken = fading{l.taken.at(now, time.Second) + float64(count), now}
}

func (l *link) noteDelay(delay time.Duration, now time.Time) {
	l.delay = fading{max(l.delay.at(now, delayMemory), float64(min(delay, time.Second))), now}
}
