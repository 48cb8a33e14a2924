package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/waits"
)

const ms = time.Millisecond

var start = time.Unix(1_000_000, 0)

// newPacemaker has two sequential iterations of 600 ms and a second of emergency mode. Its height opens after 100 ms.
func newPacemaker() *pacemaker {
	parameters := genesis.DefaultParameters()
	parameters.SequentialIterations, parameters.IterationTimeout, parameters.EmergencyWait = 2, 600, 400
	table := new(waits.Table)
	table.Follow(parameters, 4)
	return &pacemaker{clock: &timer.Clock{Now: start}, waits: table, opening: start.Add(100 * ms)}
}

// An opening says that so many iterations were open from some time on.
type opening struct {
	at   time.Duration
	open uint32
}

// runToRequest wakes a pacemaker only when it asks for that, until it requests the emergency block.
func runToRequest(p *pacemaker, o outlook) (openings []opening, requestedAt time.Duration) {
	if o.isHopeless == nil {
		o.isHopeless = func(uint32) bool { return false }
	}
	for ; ; p.clock.Now = p.clock.Deadline {
		p.clock.Deadline = p.clock.Now.Add(time.Hour)
		before := p.open
		request := p.advance(o)
		if p.open != before {
			openings = append(openings, opening{p.clock.Now.Sub(start), p.open})
		}
		if request {
			return openings, p.clock.Now.Sub(start)
		}
	}
}

func TestIterationsOpenInTurnAndThenAllTogether(t *testing.T) {
	const all = chain.WaveLength - 1
	for name, c := range map[string]struct {
		outlook
		want        []opening
		requestedAt time.Duration
	}{
		"nothing happens":           {outlook{}, []opening{{100 * ms, 1}, {700 * ms, 2}, {1300 * ms, all}}, 2300 * ms},
		"the first is hopeless":     {outlook{isHopeless: func(i uint32) bool { return i == 0 }}, []opening{{100 * ms, 2}, {700 * ms, all}}, 1700 * ms},
		"all are said to be":        {outlook{isHopeless: func(uint32) bool { return true }}, []opening{{100 * ms, all}}, 1100 * ms},
		"a block is being ratified": {outlook{heldUntil: start.Add(time.Second)}, []opening{{100 * ms, 1}, {1000 * ms, 2}, {1600 * ms, all}}, 2600 * ms},
	} {
		p := newPacemaker()
		if got, requestedAt := runToRequest(p, c.outlook); !slices.Equal(got, c.want) || requestedAt != c.requestedAt || !p.failed {
			t.Errorf("%s: it opened %v, and requested after %v", name, got, requestedAt)
		}
	}
}

func TestTheEmergencyBlockHasItsChanceAndEachWaveLastsLonger(t *testing.T) {
	p := newPacemaker()
	_, endedAt := runToRequest(p, outlook{})
	for wave := uint32(1); wave <= 3; wave++ {
		p.endWave(p.emergencyIteration())
		got, requestedAt := runToRequest(p, outlook{isHopeless: func(uint32) bool { return true }})
		want := opening{endedAt + 600*ms, (wave+1)*chain.WaveLength - 1}
		if !slices.Equal(got, []opening{want}) || requestedAt != want.at+time.Duration(wave+1)*time.Second {
			t.Fatalf("wave %d opened %v, and was given up after %v", wave, got, requestedAt)
		}
		endedAt = requestedAt
	}
}

// An attacker can bring about such a certificate by spoiling a seal, so it must not excuse the next proposer anything.
func TestARequestCertificateAloneIsNoFailure(t *testing.T) {
	p := newPacemaker()
	if p.endWave(2*chain.WaveLength - 1); p.wave != 2 || p.failed || p.contested {
		t.Errorf("%+v", p)
	}
}
