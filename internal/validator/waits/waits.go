// Package waits has every wait of a validator, with its reason: those for when to sign in consensus.go, and those for
// when to send in routing.go. The figures in their comments are for the default parameters.
//
// Each wait is a part of one of a few lengths, and stretch is the one place that works those out. No wait matters to
// safety but Readmission.
package waits

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
)

const (
	// manyRelays is how many relays the genesis's timeouts allow for.
	manyRelays = 256
	// A round takes a small machine that does nothing else about roundWork, for the signatures that are made and
	// checked one after the other. Its collector also needs collectingWork for each relay's packet.
	roundWork, collectingWork = 20 * time.Millisecond, 100 * time.Microsecond
	// Ledger nodes get no extra time up to roomySlowdown, and never more than mostCrowdedTimeouts.
	roomySlowdown, mostCrowdedTimeouts = 6, 4
	// jammedSlowdown is the least that gets them all that time.
	jammedSlowdown = roomySlowdown + 2*mostCrowdedTimeouts
	// maxDoublings bounds how far emergency blocks stretch the emergency wait.
	maxDoublings = 4
)

// A Table is one validator's waits. Call Follow before anything else.
type Table struct {
	parameters genesis.Parameters
	relays     int
	// longestGap and gap are as AllowGap and SetGap last gave them.
	longestGap, gap time.Duration
	// slowdown is how many times longer this validator's work takes than it would with a core to itself.
	slowdown float64
	cores    Cores
	// rounds are the last few times from its Ratify vote to the block's certificate.
	rounds    [5]time.Duration
	observed  int
	doublings int

	timeout, emergency, crowded, patience, collectors time.Duration
	// isStretched is as IsStretched says.
	isStretched bool
}

// Cores is what a relay has just seen of its machine's cores, which is newer than the slowdown.
type Cores struct {
	// Lull is set if they have stood idle in the present round. The waits before anything is sent then ignore the slowdown.
	Lull bool
	// Jam is set if they were busy throughout a recent slow round. The slowdown is then at least jammedSlowdown.
	Jam bool
}

// stretch works out the lengths that the waits are parts of.
//
// The timeout says when to give up on a proposer, so a faulty one can use all of it. It grows only with what slows the
// whole network, which would otherwise make nothing but emergency blocks: the number of relays, for each of which a
// collector handles a few packets, and the time that rounds take. Only the shortest of the last rounds counts. A slow
// network makes every round slow, while lost messages make only some, and longer waits would delay their repair.
//
// The patience says when to send more, which no peer can waste. So it grows with this machine's slowdown too: validators
// that took each other's slowness for faults would have time for nothing else. With 200 relays that begins at a
// slowdown of 10.
//
// The collectors' time doesn't follow the rounds. Otherwise faulty collectors could answer just in time, and so earn a
// longer wait at every height.
func (t *Table) stretch() {
	usual, most := t.parameters.IterationTimeout.Duration(), t.parameters.MaxIterationTimeout.Duration()
	least := min(scale(usual, max(1, float64(t.relays)/manyRelays)), most)
	// Faulty collectors can add their whole wait to every round, and that says nothing of the network.
	// Proposing and validating take up to two rounds' worth of trips.
	trips := slices.Min(t.rounds[:]) - least*2/3
	collecting := min(scale(roundWork+collectingWork*time.Duration(t.relays), t.slowdownNow()*3/2), most)

	t.timeout = min(max(least, 2*trips), most)
	t.emergency = scale(t.parameters.EmergencyWait.Duration(), float64(t.timeout)/float64(usual))
	t.crowded = scale(least, min(max(t.slowdownNow()-roomySlowdown, 0)/2, mostCrowdedTimeouts))
	t.patience = max(t.timeout, collecting)
	t.collectors = max(least, collecting, t.crowded) * 2 / 3
	t.isStretched = max(t.patience, t.crowded) > usual
	if t.cores.Lull {
		t.patience, t.collectors = t.timeout, least*2/3
	}
}

func (t *Table) slowdownNow() float64 {
	if t.cores.Jam {
		return max(t.slowdown, jammedSlowdown)
	}
	return t.slowdown
}

func scale(length time.Duration, factor float64) time.Duration {
	return time.Duration(float64(length) * factor)
}

// Follow takes the parameters and the number of relays that are in force. New parameters discard what has been observed.
func (t *Table) Follow(parameters genesis.Parameters, relays int) {
	if parameters != t.parameters {
		*t = Table{parameters: parameters, slowdown: t.slowdown}
	}
	t.relays = relays
	t.stretch()
}

// AllowGap takes the longest gap between blocks, if that may be more than the interval. Call it after Follow.
func (t *Table) AllowGap(longest time.Duration) { t.longestGap = longest }

// SetGap takes the gap that the network's machines need now: see package pace.
func (t *Table) SetGap(gap time.Duration) { t.gap = gap }

// SlowDown says how many times longer this validator's work takes than it would with a core to itself.
func (t *Table) SlowDown(factor float64) {
	t.slowdown = factor
	t.stretch()
}

// SetCores takes what has just been seen of the cores.
func (t *Table) SetCores(cores Cores) {
	if cores != t.cores {
		t.cores = cores
		t.stretch()
	}
}

// ObserveRound takes the time from this validator's Ratify vote to the block's certificate.
func (t *Table) ObserveRound(round time.Duration) {
	t.rounds[t.observed%len(t.rounds)] = min(round, t.parameters.MaxIterationTimeout.Duration())
	t.observed++
	t.stretch()
}

// ObserveHeight adapts the emergency wait to blocks that are slow to check while votes are quick, as
// when ledger nodes work off a backlog. An empty emergency block would then win every height, and the
// backlog would only grow. So each emergency block doubles the wait, and each height that didn't need
// the extra time halves it.
func (t *Table) ObserveHeight(emergency bool, took time.Duration) {
	if emergency {
		t.doublings = min(t.doublings+1, maxDoublings)
	} else if took < t.emergency {
		t.doublings = max(t.doublings-1, 0)
	}
}
