package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

const (
	// maxDoublings bounds how far emergency blocks stretch the emergency wait.
	maxDoublings = 4
	// freshReadyHeights is the age, in heights, at which a proposer stops trusting Ready votes. It allows
	// for those that are added up just after the next block of transfers has opened.
	freshReadyHeights = 3
	// maxClockError is how wrong a clock may be before it is worth a poll. No poll could prove much less.
	maxClockError = 2 * chain.PollSlack
)

// timers holds every wait of the core. The waits stretch on a network that is slower than the genesis expects, which
// would otherwise make nothing but emergency blocks. The network's speed is measured in rounds: the time from this
// validator's Ratify vote to the block's certificate. Only the shortest of the last few rounds counts. A slow network
// makes every round slow. Lost messages make only some rounds slow, and longer waits would just delay their repair.
type timers struct {
	parameters genesis.Parameters
	// interval is the time from one block of transfers to the next.
	interval time.Duration
	// timeout is how long a sequential iteration has to be validated, and a validated block to be ratified.
	timeout time.Duration
	// emergencyWait is how long emergency mode runs after its first timeout, before any doubling.
	emergencyWait time.Duration

	rounds    [5]time.Duration
	observed  int
	doublings int
	// relays is how many relays there are. Beyond manyRelays, the timeout grows in proportion.
	relays int
	// slowdown is how many times longer this validator's work takes than it would with a core to itself.
	slowdown float64
}

// manyRelays is how many relays the genesis's timeouts allow for. A round of votes costs its collector a few packets
// for each relay, so with twice as many relays it takes a small machine twice as long. If the timeouts didn't allow
// for that, every round's votes would go to the anchors too, which would slow the largest relays, and so the next
// round.
const manyRelays = 256

// proposerWait is how long a relay waits to hear from a proposer, which takes
// fewer trips than validating its candidate.
func (t *timers) proposerWait() time.Duration { return t.timeout / 2 }

// ticketWait is how long after emergency mode opens the winner of a ticket proposes. rank runs from 0 for the lowest
// winning ticket to 1 for the highest. Spreading the winners out lets most of them see a lower candidate before their
// turn, but the whole spread adds to the longest wait.
func (t *timers) ticketWait(rank float64) time.Duration {
	return time.Duration(rank * float64(t.timeout/2))
}

// lowestTicketWait is how long after emergency mode's first candidate a lower one may still be on its way: one trip and some slack.
func (t *timers) lowestTicketWait() time.Duration { return t.timeout / 6 }

// favouriteTime is how long, from the opening of emergency mode, only the lowest candidate is backed. If it counted
// from that candidate's arrival, a faulty candidate that came just before an honest one would cost a whole timeout
// more. It is a third of a timeout longer than the candidate's proposer had to wait, which is one timeout unless the
// machine is crowded.
func (t *timers) favouriteTime(timeoutsBehind int) time.Duration {
	if timeoutsBehind == 0 {
		return 0
	}
	return time.Duration(timeoutsBehind)*t.timeout + t.timeout/3
}

// canvassTime is how long a proposer needs to ask every relay what it lacks, and to fetch that: three round trips and some slack.
func (t *timers) canvassTime() time.Duration { return t.timeout * 5 / 6 }

// sealWait is how long after a closing block's attestation its seal may still come. That is
// short, since the two are gathered together, and each Seal vote travels just ahead of its Attest.
func (t *timers) sealWait() time.Duration { return t.timeout / 6 }

// sealRound is the least time from a closing block's ratification until its seal is given up: the 360 ms of a round with
// an honest collector, and sealWait. An attacker can add its own votes to the first few, and so have the attestation
// long before the others make the seal. Validators would then request the emergency block for nothing, and the attacker
// could keep that certificate, and use it to replace an honest candidate.
func (t *timers) sealRound() time.Duration { return t.timeout*3/5 + t.sealWait() }

// attestationWait is how long a closing block may go without an attestation before its seal is given up.
func (t *timers) attestationWait() time.Duration { return t.stallTime() }

// maxSlip bounds the gap between two blocks of transfers: the second is due at most a block interval plus maxSlip
// after the first. The slack lets a validator that runs early get back to the common timetable within a few heights.
func (t *timers) maxSlip() time.Duration { return t.timeout / 4 }

// requestWait is how long emergency mode runs before validators request the empty block. A slow network stretches the
// emergency wait and emergency blocks double it, so the product has a cap.
//
// One timeout is added, since a faulty ticket can keep the honest winners waiting that long. An attacker could
// otherwise have the empty block requested before any honest candidate was validated. On a crowded machine they may
// wait longer.
func (t *timers) requestWait() time.Duration {
	longest := max(t.parameters.EmergencyWait.Duration(), 2*t.parameters.MaxIterationTimeout.Duration())
	return max(t.timeout, t.crowdedWait()) + min(t.emergencyWait<<t.doublings, longest)
}

// readmissionWait is how long the chain must stand still before a validator that has just
// started falls back on its signing record. A moving chain makes a height in less.
func (t *timers) readmissionWait() time.Duration { return t.interval + t.timeout }

// stragglerWait is how long after checking a change a relay refuses to start it without its stragglers. By default
// that is 26 s. A new relay may take 30 s to fetch the ledger, and the remaining 4 s fit within the 10 s that a desk
// may have to wait.
func (t *timers) stragglerWait() time.Duration { return 13 * t.interval }

// stragglerWaitToPropose is how long a proposer waits for stragglers. It is a little longer than stragglerWait, to
// allow for relays that checked the change later than the proposer did.
func (t *timers) stragglerWaitToPropose() time.Duration { return t.stragglerWait() + t.interval/2 }

// stallTime is how long a height takes when every one of its iterations fails.
func (t *timers) stallTime() time.Duration {
	return time.Duration(t.parameters.SequentialIterations+2)*t.timeout + t.requestWait()
}

func newTimers(parameters genesis.Parameters) timers {
	return timers{
		parameters:    parameters,
		interval:      parameters.BlockInterval.Duration(),
		timeout:       parameters.IterationTimeout.Duration(),
		emergencyWait: parameters.EmergencyWait.Duration(),
	}
}

func (t *timers) observeRound(round time.Duration) {
	t.rounds[t.observed%len(t.rounds)] = min(round, t.parameters.MaxIterationTimeout.Duration())
	t.observed++
	t.stretch()
}

func (t *timers) least() time.Duration {
	factor := max(1, float64(t.relays)/manyRelays)
	return time.Duration(min(float64(t.parameters.IterationTimeout.Duration())*factor, float64(t.parameters.MaxIterationTimeout.Duration())))
}

// crowdedWait is how long the machine's ledger nodes may need for a block because they are short of cores. They have a
// lower priority than validators, and much more to do. It is zero up to roomySlowdown, one timeout at a slowdown of 8, and
// four from 14 on. A faulty proposer can waste it, so it has that bound.
func (t *timers) crowdedWait() time.Duration {
	const roomySlowdown, mostTimeouts = 6, 4
	return time.Duration(float64(t.least()) * min(max(t.slowdown-roomySlowdown, 0)/2, mostTimeouts))
}

// isCrowded reports whether the crowded wait outlasts the usual ones.
func (t *timers) isCrowded() bool { return t.crowdedWait() > t.least() }

// CollectorWait is the part of a timeout that a round's collectors have, before its votes go to the anchors too.
func CollectorWait(timeout time.Duration) time.Duration { return timeout * 2 / 3 }

func (t *timers) stretch() {
	usual, most := t.parameters.IterationTimeout.Duration(), t.parameters.MaxIterationTimeout.Duration()
	// Faulty collectors can add their whole wait to every round, and that says nothing of the network.
	// Proposing and validating take up to two rounds' worth of trips.
	trips := slices.Min(t.rounds[:]) - CollectorWait(t.least())
	t.timeout = min(max(t.least(), 2*trips), most)
	t.emergencyWait = time.Duration(float64(t.parameters.EmergencyWait.Duration()) * float64(t.timeout) / float64(usual))
}

// observeHeight adapts the emergency wait to blocks that are slow to check while votes are quick, as
// when ledger nodes work off a backlog. An empty emergency block would then win every height, and the
// backlog would only grow. So each emergency block doubles the wait, and each height that didn't need
// the extra time halves it.
func (t *timers) observeHeight(emergency bool, took time.Duration) {
	if emergency {
		t.doublings = min(t.doublings+1, maxDoublings)
	} else if took < t.emergencyWait {
		t.doublings = max(t.doublings-1, 0)
	}
}
