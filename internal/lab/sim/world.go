// Package sim runs the real consensus core and overlay on a simulated clock, network and
// disk. A run depends on nothing but its seed, so any failure can be replayed.
//
// A world (world.go) has a machine for each validator. A process on it drives a
// core as a node would (process.go), and answers for the blocks' contents
// (host.go), which desks keep submitting (desks.go). A judge watches everything
// that is signed and reported, and ends the run at the first broken promise
// (judge.go).
//
// The operators may change the table (operators.go, ledger.go), and processes then change roles (roles.go).
//
// Chaos (chaos.go, upheaval.go) throws every kind of fault at a small network, and then heals
// just a quorum and demands progress. The studies (outage.go, handover.go, stall.go, sweep.go)
// measure how long transfers wait in a large one.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/standin"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// dawn is when every simulated chain starts.
var dawn = time.UnixMilli(1_800_000_000_000)

// A setup is what a world is made from.
type setup struct {
	seed       uint64
	stakes     []uint64
	parameters genesis.Parameters
	// batchEvery is how often the desks fill a batch.
	batchEvery time.Duration
	// realKeys signs with BLS, and encoded passes every message and record through its encoding.
	realKeys, encoded bool
	// changing is set if the table may change, and newcomers is the number of machines beyond the genesis.
	changing  bool
	newcomers int
	coverage  *Coverage
	// without is a signing rule that honest validators ignore.
	without chain.Rule
	// trace, if not nil, is told what happens, and with messages every message.
	trace    io.Writer
	messages bool
}

type world struct {
	setup
	agenda
	random *rand.Rand
	// history has every handover and change that anyone has, and founding none. network is the latest table of the former.
	history, founding *epoch.History
	network           *chain.Network
	// keys has everyone's. A validator uses only those that the table gives it.
	keys  chain.Signers
	meter standin.Meter
	// machines has one for each validator, at its index, and then any twins.
	machines []*machine
	weather  weather
	desks    desks
	judge    judge
	ledgers  ledgers
	// serial is the last that the operators have used.
	serial uint64
	// spare is the most stake that can go and still leave a quorum, in every table. In a storm the attackers
	// are among it, and only it loses signing records: the documents count stake
	// without its record as offline, and stake with an old one as faulty.
	spare stake.Set
	// atBoundary, if not nil, is told of each step that starts or ends a change.
	atBoundary func(changed chain.Electorate)
	coalition  *coalition
	scratch    []byte
	// extraExecution is how much longer than usual blocks take just now, as a backlog's do.
	extraExecution time.Duration
	// slowLedger has honest leaves take as long as they may to become relays.
	slowLedger bool
	// failure is the first broken promise.
	failure error
}

// A machine outlives the processes that run on it.
type machine struct {
	id     int
	index  stake.Index
	region int
	// skew is how wrong its clock is.
	skew time.Duration
	// side is its side of a partition. Side 0 reaches everyone.
	side int
	// cutOff loses everything that it sends or is sent.
	cutOff bool
	// asleep keeps it down until a storm is over, and switchedOff for good.
	asleep, switchedOff bool
	// oldBuild follows only the first version.
	oldBuild bool
	// twin is another machine with the same key.
	twin *machine
	// conduct is nil on an honest machine.
	conduct *conduct
	disk    disk
	// rolledBack is set once its signing record has been.
	rolledBack bool
	// signedThrough is the highest height that it has signed for, and
	// forgotThrough what that was when it last lost its disk.
	signedThrough, forgotThrough uint64
	process                      *process // nil while it is down
	// sent and received count bytes.
	sent, received int
}

func newWorld(setup setup) (*world, error) {
	w := &world{setup: setup, random: rand.New(rand.NewPCG(setup.seed, 1)), weather: fairWeather}
	history, keys, err := found(setup, &w.meter)
	if err != nil {
		return nil, err
	}
	w.history, w.founding, w.network, w.keys = history, history.Fork(), history.First(), keys
	w.judge, w.ledgers = newJudge(w), newLedgers(history)
	for index := range len(setup.stakes) + setup.newcomers {
		w.addMachine(stake.Index(index))
	}
	return w, nil
}

func (w *world) addMachine(index stake.Index) *machine {
	m := &machine{
		id: len(w.machines), index: index, region: w.random.IntN(regions),
		disk: disk{final: w.network.Origin, records: []consensus.Record{consensus.FirstRecord()}},
	}
	w.machines = append(w.machines, m)
	return m
}

// begin starts every machine, and the desks.
func (w *world) begin() {
	for _, m := range w.machines {
		w.start(m)
	}
	w.submit()
}

// runUntil advances the clock until a condition holds, the limit has passed or a
// promise is broken, and reports whether the condition holds.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	const checkEvery = 100 * time.Millisecond
	for end := w.now + limit; w.now < end && w.failure == nil; {
		w.advance()
		if w.now%checkEvery == 0 && done() {
			return true
		}
	}
	return false
}

func (w *world) run(length time.Duration) { w.runUntil(length, func() bool { return false }) }

func (w *world) fail(format string, arguments ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %.3f s: %s", w.now.Seconds(), fmt.Sprintf(format, arguments...))
		w.note("BROKEN: "+format, arguments...)
	}
}

func (w *world) note(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.3f  %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (m *machine) String() string {
	if m.id != int(m.index) {
		return fmt.Sprintf("v%d'", m.index)
	}
	return fmt.Sprint("v", m.index)
}

func (m *machine) honest() bool { return m.conduct == nil }

// blameless reports whether the machine can be expected to keep the signing rules.
func (m *machine) blameless() bool { return m.honest() && !m.rolledBack }

func (w *world) chance(probability float64) bool {
	return probability > 0 && w.random.Float64() < probability
}

// upTo draws a length of time below the limit.
func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func pick[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }
