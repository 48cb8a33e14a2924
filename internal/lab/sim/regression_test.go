package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// These set up on purpose what seeds have found, since any change to the core
// sends a seed another way. journal/bugs.md tells each story.

func running(t *testing.T, relays uint32, stakes ...uint64) *world {
	t.Helper()
	t.Parallel()
	parameters := genesis.DefaultParameters()
	parameters.MinimumRelays = relays
	w := unstarted(t, parameters, stakes...)
	w.begin()
	w.run(warmUp + time.Second)
	return w
}

// unstarted returns a world that a test may still change before it begins.
func unstarted(t *testing.T, parameters genesis.Parameters, stakes ...uint64) *world {
	t.Helper()
	w, err := newWorld(setup{stakes: stakes, parameters: parameters, batchEvery: 250 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func expect(t *testing.T, w *world, within time.Duration, what string, done func() bool) {
	t.Helper()
	if !w.runUntil(within, done) {
		t.Fatalf("not within %v: %s (%v)", within, what, w.failure)
	}
}

func expectTransfer(t *testing.T, w *world, within time.Duration) {
	t.Helper()
	transfers := w.desks.filling
	expect(t, w, within, "a transfer is confirmed", func() bool { return transfers.confirmedAt != never })
}

func TestTheOnlyRelayLeftIsAdmittedByItsLeaves(t *testing.T) {
	w := running(t, 1, 50, 30, 10, 10)
	w.crash(w.machines[0], true)
	w.crash(w.machines[1], true)
	w.start(w.machines[0])
	expectTransfer(t, w, promised)
}

func TestAValidatorWhoseFirstMessageIsLostStillComesBack(t *testing.T) {
	w := running(t, 4, 1, 1, 1, 1)
	for _, m := range w.machines {
		m.side = 1
	}
	w.run(700 * time.Millisecond) // The chain moves on before any height is overdue.
	returning := w.machines[(w.network.Proposer(w.nextHeight(), 0)+1)%4]
	w.crash(returning, true)
	returning.side = 2
	w.start(returning)
	w.run(100 * time.Millisecond)
	returning.side = 1
	expect(t, w, 2*promised, "it votes", func() bool { return returning.process.router.Status().Standing == consensus.Voting })
}

func TestLosingDozensOfCollectorsCostsOneTimeout(t *testing.T) {
	w := running(t, 120, slices.Repeat([]uint64{1}, 120)...)
	height := w.nextHeight()
	w.drop(stake.SetOf(w.network.Collectors(height)[:36]...), false)
	expect(t, w, 3500*time.Millisecond, "the height is attested", func() bool { return w.judge.highestAttested >= height })
}

func TestWavesSlowDownWhenAQuorumRequestsButNeverRatifies(t *testing.T) {
	w := running(t, 4, 1, 1, 1, 1)
	w.crash(w.machines[0], false)
	stuck := w.machines[1].process
	for status := stuck.router.Status(); chain.IsClosing(status.Ratified) || stuck.executing; status = stuck.router.Status() {
		w.advance() // Until it has executed a block of transfers, so that the chain gets past its closing block.
	}
	stuck.executing = true // For ever.
	w.run(10 * time.Minute)
	var waves uint32
	for _, poll := range w.judge.polls[w.nextHeight()-2] {
		waves = max(waves, w.network.Wave(poll.statement.Iteration))
	}
	if waves < 2 || waves > 50 || w.failure != nil {
		t.Fatalf("%d waves in ten minutes (%v)", waves, w.failure)
	}
}

// A collector that has a quorum for more validations than it awaits candidates of
// used to certify them in turn, for ever. Now it certifies none without its candidate.
func TestACollectorIsNotCaughtByValidationsOfNoCandidate(t *testing.T) {
	w := running(t, 4, 1, 1, 1, 1)
	height, collector := w.nextHeight(), w.machines[0].process
	for iteration := range uint32(34) {
		statement := chain.Statement{Kind: chain.Validate, Height: height, Iteration: iteration, Block: chain.Hash{byte(iteration)}}
		for _, m := range w.machines[1:] {
			votes := &overlay.Votes{Statement: statement, Ballots: []overlay.Ballot{{Signer: m.index, Signature: m.process.sign(statement)}}}
			collector.carryOut(collector.router.Receive(collector.clock(), m.index, votes))
		}
	}
	expectTransfer(t, w, promised)
}

func TestOneSlowClockInABareQuorumDoesNotStopTransfers(t *testing.T) {
	w := running(t, 4, 3300, 3300, 3300, 100)
	w.crash(w.machines[0], true)
	for _, m := range w.machines[1:3] {
		m.skew = 5 * time.Minute // To the fourth, who seldom proposes, all that they propose runs ahead.
	}
	before := len(w.judge.final)
	for range 10 {
		expectTransfer(t, w, promised)
	}
	// A block just after an emergency block keeps to the grid anyway, so count only the others.
	keptToTheGrid := func(block *chain.Block) bool {
		return block.Ticket != nil && block.Ticket.Proposer != 3 && !w.network.IsEmergency(block.ParentIteration)
	}
	if !slices.ContainsFunc(w.judge.final[before+2:], keptToTheGrid) {
		t.Error("emergency mode never succeeded until an emergency block had wasted a height")
	}
}

// With two proposers a wave, a slow clock used to cost the lower one at every height,
// however many emergency blocks the higher one's absence had led to.
func TestASlowClockCostsNoIterationAfterAnEmergencyBlock(t *testing.T) {
	t.Parallel()
	parameters := genesis.DefaultParameters()
	parameters.SequentialIterations, parameters.ParallelIterations = 1, 1
	w := unstarted(t, parameters, 3300, 3300, 3300, 100)
	for _, m := range w.machines[1:3] {
		m.skew = time.Hour
	}
	w.begin()
	w.crash(w.machines[0], true)
	w.run(10 * time.Minute)
	present, chances := stake.SetOf(1, 2, 3), 0
	for _, block := range w.judge.final[1:] {
		if !chain.IsClosing(block.Height) && w.network.IsEmergency(block.ParentIteration) &&
			present.Has(w.network.Proposer(block.Height, 0)) && w.network.Committee(block.Height, 0).IsQuorum(present) {
			chances++
			if w.network.IsEmergency(block.Iteration) {
				t.Errorf("height %d is empty, though its first proposer and committee were there", block.Height)
			}
		}
	}
	if chances < 5 || w.failure != nil {
		t.Fatalf("only %d heights put it to the test (%v)", chances, w.failure)
	}
}

// The emergency block needs its parent's results as much as any other, so it came
// no sooner than a full one would have, and wasted the height.
func TestABlockThatIsSlowToExecuteIsNotFollowedByAnEmptyOne(t *testing.T) {
	w := running(t, 4, 2500, 2500, 2500, 2500)
	before := len(w.judge.final)
	for _, extra := range []time.Duration{5 * time.Second, 0, 8 * time.Second, 0} {
		w.extraExecution = extra
		w.run(12 * time.Second)
	}
	for _, block := range w.judge.final[before:] {
		if w.network.IsEmergency(block.Iteration) {
			t.Errorf("height %d is empty", block.Height)
		}
	}
	expectTransfer(t, w, promised)
}

func TestBlocksShorterThanTheTimeoutStillHaveARollCall(t *testing.T) {
	parameters := genesis.DefaultParameters()
	parameters.BlockInterval = 500
	w := unstarted(t, parameters, 2500, 2500, 2500, 2500)
	w.begin()
	w.run(20 * time.Second)
	if present, height := w.machines[0].process.router.Presence(); height+4 < uint64(len(w.judge.final)) || !w.network.Table.IsQuorum(present) {
		t.Errorf("with %d blocks final, the newest roll is %v at %d", len(w.judge.final), present, height)
	}
}

func TestABatchThatOnlyOneMemberHoldsDoesNotStopTransfers(t *testing.T) {
	w := running(t, 4, 3300, 3300, 3300, 100)
	w.crash(w.machines[0], true)
	w.desks.find(w.plant(0)).arrives(w.machines[3], w.now) // To it, every proposer censors.
	for range 10 {
		expectTransfer(t, w, promised)
	}
}

// The quorum needs every leaf, and each has to find the one relay in three that
// passes votes on. They used to leave it again, each at its own time.
func TestLeavesWithOneUplinkStayWithTheOnlyGoodRelay(t *testing.T) {
	t.Parallel()
	parameters := genesis.DefaultParameters()
	parameters.MinimumRelays, parameters.Uplinks, parameters.Collectors = 3, 1, 1
	stakes := append([]uint64{460, 200, 133}, slices.Repeat([]uint64{23}, 9)...)
	w := unstarted(t, parameters, stakes...)
	w.corrupt(w.machines[1], conduct{blocksSeal: true})
	w.begin()
	w.run(warmUp)
	w.crash(w.machines[2], false)
	expectTransfer(t, w, 3*promised)
	for range 10 {
		expectTransfer(t, w, promised)
	}
}

// Its uplinks and all its spares may be dropping its votes, so a stuck leaf never stops trying others.
func TestAStuckLeafTriesEveryRelayInTheEnd(t *testing.T) {
	t.Parallel()
	const relays, stopped = 13, 5
	parameters := genesis.DefaultParameters()
	parameters.MinimumRelays, parameters.Uplinks = relays, 1
	w := unstarted(t, parameters, append(slices.Repeat([]uint64{100}, relays), 1)...)
	w.begin()
	w.run(warmUp)
	for _, m := range w.machines[:stopped] {
		w.crash(m, false)
	}
	untried := slices.Clone(w.machines[stopped:relays])
	expect(t, w, 3*time.Minute, "it has tried every relay that is up", func() bool {
		uplinks := w.machines[relays].process.router.Status().Uplinks
		untried = slices.DeleteFunc(untried, func(m *machine) bool { return slices.Contains(uplinks, m.index) })
		return len(untried) == 0
	})
}

// Its one uplink chatters, so it looks alive, but passes no certificate on.
func TestALeafThatHearsOfNoProgressTakesAnotherUplink(t *testing.T) {
	t.Parallel()
	parameters := genesis.DefaultParameters()
	parameters.MinimumRelays, parameters.Uplinks = 4, 1
	w := unstarted(t, parameters, 100, 100, 100, 100, 1)
	w.begin()
	w.run(warmUp)
	leaf := w.machines[4].process
	uplink := w.machines[leaf.router.Status().Uplinks[0]]
	w.corrupt(uplink, conduct{withholds: 1})
	var chatter func()
	chatter = func() {
		uplink.process.send(overlay.Envelope{To: []stake.Index{leaf.index}, Message: &overlay.Sync{Reply: true}})
		w.after(100*time.Millisecond, chatter)
	}
	chatter()
	height := w.nextHeight() + 2
	expect(t, w, promised, "the leaf follows the chain", func() bool { return leaf.final.Height >= height })
}

// While a backlog drains the others open each height at once, and are done before a slow clock says that it is due.
func TestARelayWithASlowClockGetsItsNonceIn(t *testing.T) {
	t.Parallel()
	parameters := genesis.DefaultParameters()
	parameters.MaxBlockBatches = 1
	w := unstarted(t, parameters, 1, 100, 100, 100, 100)
	w.begin()
	w.run(warmUp + time.Second)
	slow := w.machines[0]
	w.crash(slow, true)
	slow.skew, slow.disk.records = -5*time.Minute, nil
	w.start(slow)
	expect(t, w, 10*time.Second, "it votes", func() bool { return slow.process.router.Status().Standing == consensus.Voting })
}
