package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
)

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

// resendInterval is a second, with the default parameters.
func (p *pace) resendInterval() time.Duration { return p.timeout * 5 / 3 }

// stallTime is how long a height takes when every one of its iterations fails.
func (p *pace) stallTime() time.Duration {
	return time.Duration(p.parameters.SequentialIterations+2)*p.timeout + p.emergencyWait
}
