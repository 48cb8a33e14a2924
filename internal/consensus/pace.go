package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// maxDoublings bounds how far emergency blocks stretch the emergency wait.
const maxDoublings = 4

// pace stretches every wait on a network that is slower than the genesis
// expects, which would otherwise make nothing but emergency blocks. It follows
// the time from ratifying a block to seeing it ratified. An attacker below a
// third can't prolong that, and the median ignores a stall.
type pace struct {
	parameters    genesis.Parameters
	interval      time.Duration
	timeout       time.Duration
	emergencyWait time.Duration
	rounds        [5]time.Duration
	observed      int
	doublings     int
}

func newPace(parameters genesis.Parameters) pace {
	return pace{
		parameters:    parameters,
		interval:      parameters.BlockInterval.Duration(),
		timeout:       parameters.IterationTimeout.Duration(),
		emergencyWait: parameters.EmergencyWait.Duration(),
	}
}

func (p *pace) observe(round time.Duration) {
	least, most := p.parameters.IterationTimeout.Duration(), p.parameters.MaxIterationTimeout.Duration()
	p.rounds[p.observed%len(p.rounds)] = min(round, most)
	p.observed++
	sorted := p.rounds
	slices.Sort(sorted[:])
	// Proposing and validating take up to two rounds' worth of trips.
	p.timeout = min(max(least, 2*sorted[len(sorted)/2]), most)
	p.emergencyWait = time.Duration(float64(p.parameters.EmergencyWait.Duration()) * float64(p.timeout) / float64(least))
}

// observeHeight covers contents that are slow while votes are quick, as when
// relays work off a backlog. Emergency blocks would then win every height, and
// the backlog only grow. So each doubles the wait for the next, and each height
// that didn't need the extra time halves it.
func (p *pace) observeHeight(emergency bool, took time.Duration) {
	if emergency {
		p.doublings = min(p.doublings+1, maxDoublings)
	} else if took < p.emergencyWait {
		p.doublings = max(p.doublings-1, 0)
	}
}

// requestWait is how long emergency mode runs before validators request the empty block.
// Stretching and doubling multiply, so together they have a cap.
func (p *pace) requestWait() time.Duration {
	longest := max(p.parameters.EmergencyWait.Duration(), 2*p.parameters.MaxIterationTimeout.Duration())
	return min(p.emergencyWait<<p.doublings, longest)
}

// resendInterval is a second, with the default parameters.
func (p *pace) resendInterval() time.Duration { return p.timeout * 5 / 3 }

// stallTime is how long a height takes when every one of its iterations fails.
func (p *pace) stallTime() time.Duration {
	return time.Duration(p.parameters.SequentialIterations+2)*p.timeout + p.requestWait()
}
