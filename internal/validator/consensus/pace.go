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

// stallTime is how long a height takes when every one of its iterations fails.
func (p *pace) stallTime() time.Duration {
	return time.Duration(p.parameters.SequentialIterations+2)*p.timeout + p.requestWait()
}

// The lesser waits are all parts of the timeout, and so stretch with it.

// checkInLead is how long before check-ins close a proposer sends its own.
func (p *pace) checkInLead() time.Duration { return p.timeout * 2 / 5 }

// outlookLead is how long a relay's advice takes to reach its leaves.
func (p *pace) outlookLead() time.Duration { return p.timeout / 6 }

// outlookWait is how long after checking in a leaf expects that advice.
func (p *pace) outlookWait() time.Duration { return p.timeout * 5 / 8 }

// newsWait is how long after that advice a leaf expects a validated block, or new advice.
func (p *pace) newsWait() time.Duration { return p.timeout * 5 / 4 }

// proposerWait is how long a relay waits to hear from a proposer, which takes
// fewer trips than validating its candidate.
func (p *pace) proposerWait() time.Duration { return p.timeout / 2 }

// bundleWait is how long a relay gathers votes before it checks and forwards them.
func (p *pace) bundleWait() time.Duration { return p.timeout / 60 }

// lateBundleWait is for votes that missed their certificate, and count only in the roll call.
func (p *pace) lateBundleWait() time.Duration { return p.timeout / 4 }

// rollWait is how long late votes have before the roll is reported. With very
// short blocks a whole timeout would outlast the height.
func (p *pace) rollWait() time.Duration {
	share := 0.75 * float64(p.interval) / float64(p.parameters.IterationTimeout.Duration())
	return time.Duration(min(share, 1) * float64(p.timeout))
}

// holdBackWait is how long a validation waits for that of a lower iteration.
func (p *pace) holdBackWait() time.Duration { return p.timeout / 4 }

// answerWait is how long those upstream have to answer a vote or a question.
func (p *pace) answerWait() time.Duration { return p.timeout * 2 / 3 }

// cutOffWait is how long a leaf that has asked all its uplinks waits for the quickest.
func (p *pace) cutOffWait() time.Duration { return p.timeout / 3 }

// firstAnswerWait is for a new uplink, which must connect first.
func (p *pace) firstAnswerWait() time.Duration { return p.timeout * 3 / 2 }

// askAgainWait is how long a missing block is waited for, after so many requests.
func (p *pace) askAgainWait(attempts int) time.Duration {
	return p.timeout / 3 * time.Duration(min(attempts, 5))
}

// overdueWait is how long after a height's opening resending starts.
func (p *pace) overdueWait() time.Duration { return 2 * p.timeout }

// resendInterval is a second, with the default parameters.
func (p *pace) resendInterval() time.Duration { return p.timeout * 5 / 3 }
