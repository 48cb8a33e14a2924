package sim

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// These set up on purpose what seeds have found, since any change to the core
// sends a seed another way. journal/bugs.md tells each story.

func TestTheOnlyRelayLeftIsAdmittedByItsLeaves(t *testing.T) {
	w := running(t, 1, 50, 30, 10, 10)
	restart := w.drop(stake.SetOf(0), true)
	w.drop(stake.SetOf(1), true)
	restart()
	expectTransfer(t, w, promisedWait)
}

func TestAValidatorWhoseFirstMessageIsLostStillComesBack(t *testing.T) {
	w := unstarted(t, withRelays(4), 1, 1, 1, 1)
	watch := w.spy()
	w.warmUp()
	w.run(700 * time.Millisecond) // The chain moves on before any height is overdue.
	returning := w.machines[(w.network.Proposer(w.judge.nextHeight(), 0)+1)%4]
	w.drop(stake.SetOf(returning.index), true)()
	watch.lets = func(from, _ stake.Index, _ peer.Channel, _ []byte) bool { return from != returning.index }
	w.stepUntil(func() bool { return returning.process != nil })
	w.run(100 * time.Millisecond)
	watch.lets = nil
	expect(t, w, 2*promisedWait, "it votes", returning.isVoting)
}

func TestLosingDozensOfCollectorsCostsOneTimeout(t *testing.T) {
	w := running(t, 120, slices.Repeat([]uint64{1}, 120)...)
	height := w.judge.nextHeight()
	w.drop(stake.SetOf(w.network.Collectors(height)[:36]...), false)
	expect(t, w, 3500*time.Millisecond, "the height is attested", func() bool { return w.judge.attestable >= height })
}

// A stuckHost never finishes executing the blocks from some height on.
type stuckHost struct {
	ledgernode.Host
	judge *judge
	from  *uint64
}

func (h stuckHost) Results(hash chain.Hash) (chain.Results, bool) {
	if block := h.judge.blocks[hash]; block != nil && block.Height >= *h.from {
		return chain.Results{}, false
	}
	return h.Host.Results(hash)
}

func TestWavesSlowDownWhenAQuorumRequestsButNeverRatifies(t *testing.T) {
	w := unstarted(t, withRelays(4), 1, 1, 1, 1)
	stuckAt := uint64(math.MaxUint64)
	w.meddle = func(p *process, config *surroundings) {
		if watch := config.WrapHost; p.index == 1 || p.index == 2 { // The one that is left is too little for a Check.
			config.WrapHost = func(host ledgernode.Host) ledgernode.Host { return stuckHost{watch(host), &w.judge, &stuckAt} }
		}
	}
	w.beginStudy(5 * time.Second)
	w.run(warmUp)
	w.drop(stake.SetOf(0), false)
	stuckAt = w.judge.nextHeight() + 1 // It executes a block of transfers, so that the chain gets past the closing block.
	w.run(10 * time.Minute)
	var waves uint32
	for _, poll := range w.judge.polls[w.judge.nextHeight()-2] {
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
	height := w.judge.nextHeight()
	for iteration := range uint32(34) {
		statement := chain.Statement{Kind: chain.Validate, Height: height, Iteration: iteration, Block: chain.Hash{byte(iteration)}}
		for _, m := range w.machines[1:] {
			ballot := overlay.Ballot{Signer: m.index, Signature: attacker{m}.Sign(w.network, w.network.Message(statement))}
			attacker{m}.Send(peer.Consensus, (&overlay.Votes{Statement: statement, Ballots: []overlay.Ballot{ballot}}).Append(nil), 0)
		}
	}
	expectTransfer(t, w, promisedWait)
}

// To the fourth validator, who seldom proposes, all that the second and third propose runs ahead.
func TestOneSlowClockInABareQuorumDoesNotStopTransfers(t *testing.T) {
	w := unstarted(t, withRelays(4), 3300, 3300, 3300, 100)
	for _, m := range w.machines[1:3] {
		m.skew = 5 * time.Minute
	}
	w.warmUp().drop(stake.SetOf(0), true)
	expectTransfersDespiteASlowClock(t, w)
}

// After a stall every candidate jumps to its proposer's clock, which costs a second height.
func TestOneSlowClockInABareQuorumDoesNotStopTransfersAfterAStall(t *testing.T) {
	w := running(t, 4, 3300, 3300, 3300, 100)
	w.drop(stake.SetOf(0), true)
	for _, m := range w.machines[1:3] {
		m.setClock(5 * time.Minute)
	}
	expect(t, w, 6*time.Second, "both vote again", func() bool { return w.machines[1].isVoting() && w.machines[2].isVoting() })
	expectTransfersDespiteASlowClock(t, w)
}

func TestABareQuorumWhoseClocksAreFarApartResumesWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := must.Get(Study{Stakes: []uint64{3300, 3300, 3300, 100}, Parameters: withRelays(4)}.world(seed)).warmUp()
		w.drop(stake.SetOf(0), true)
		for _, m := range w.machines[1:3] {
			m.setClock(5 * time.Minute)
		}
		expect(t, w, 6*time.Second, "both vote again", func() bool { return w.machines[1].isVoting() && w.machines[2].isVoting() })
		began := w.now
		if expectTransfer(t, w, time.Minute); w.now-began > 5*time.Second {
			t.Errorf("seed %d: the first receipt took %v", seed, w.now-began)
		}
	}
}

// The one right clock is a leaf's, so its word has to reach the other leaves through the relays.
func TestABareQuorumThatNeedsALeafsClockResumesWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := must.Get(Study{Stakes: []uint64{3300, 2000, 2000, 2000, 300, 300, 100}, Parameters: withRelays(4)}.world(seed)).warmUp()
		w.drop(stake.SetOf(0), true)
		for _, m := range w.machines[1:6] {
			m.setClock(5 * time.Minute)
		}
		expect(t, w, 6*time.Second, "all vote again", func() bool {
			return !slices.ContainsFunc(w.machines[1:], func(m *machine) bool { return !m.isVoting() })
		})
		began := w.now
		if expectTransfer(t, w, time.Minute); w.now-began > 5*time.Second {
			t.Errorf("seed %d: the first receipt took %v", seed, w.now-began)
		}
	}
}

// All through the stall, the validator that is away tells the one right clock, and nobody else, that some clock refuses.
func TestAFalseRefusalDoesNotSilenceATrueOne(t *testing.T) {
	t.Parallel()
	for _, stakes := range [][]uint64{{3300, 3300, 3300, 100}, {3300, 2000, 2000, 2000, 300, 300, 100}} {
		for seed := range uint64(6) {
			w, last := must.Get(Study{Stakes: stakes, Parameters: withRelays(4)}.world(seed)).warmUp(), len(stakes)-1
			w.drop(stake.SetOf(0), true)
			keepSendingRefusals(w, 0, w.machines[last].process)
			for _, m := range w.machines[1:last] {
				w.after(10*time.Second, m.holdDown())
				m.skew = 5 * time.Minute
			}
			expect(t, w, 16*time.Second, "all vote again", func() bool {
				return !slices.ContainsFunc(w.machines[1:], func(m *machine) bool { return !m.isVoting() })
			})
			began := w.now
			if expectTransfer(t, w, time.Minute); w.now-began > 5*time.Second {
				t.Errorf("%d validators, seed %d: the first receipt took %v", len(stakes), seed, w.now-began)
			}
		}
	}
}

// No validator reaches any other for 15 s. With equal clocks the first receipt then takes 3.3 s at most.
func TestABareQuorumWhoseClocksAreFarApartResumesWithinFiveSecondsOfAPartition(t *testing.T) {
	if openbug.Fails(t, 130, "the first receipt took") {
		return
	}
	resumeAfterAPartitionWithClocksFarApart(t, genesis.Version3) // There a Check needs the smallest validator too.
}

func TestTheSameHoldsOfAPartitionInTheNewestVersion(t *testing.T) {
	t.Parallel()
	resumeAfterAPartitionWithClocksFarApart(t, genesis.NewestVersion)
}

func resumeAfterAPartitionWithClocksFarApart(t *testing.T, version genesis.Version) {
	for seed := range uint64(24) {
		w := must.Get(Study{Stakes: []uint64{3300, 3300, 3300, 100}, Parameters: withRelays(4), Version: version}.world(seed)).warmUp()
		w.drop(stake.SetOf(0), true)
		resetClocks(w, w.machines[1:3], 5*time.Minute)
		w.run(4 * time.Second)
		for i, m := range w.machines {
			m.side = 1 + i
		}
		w.run(15 * time.Second)
		for _, m := range w.machines {
			m.side = 0
		}
		healed, waiting := w.now, slices.Clone(w.load.waiting)
		w.runUntil(time.Minute, func() bool {
			return slices.ContainsFunc(waiting, func(sent *transfer) bool { return sent.confirmedAt != 0 })
		})
		if w.now-healed > 5*time.Second {
			t.Fatalf("seed %d: the first receipt took %v", seed, w.now-healed)
		}
	}
}

func keepSendingRefusals(w *world, liar stake.Index, to *process) {
	for above := range uint64(4) {
		payload := (&overlay.Refusal{Height: w.judge.highest + above}).Append(nil)
		to.post(false, func(now time.Time) { to.engine.Receive(now, liar, peer.Consensus, payload) })
	}
	w.after(250*time.Millisecond, func() { keepSendingRefusals(w, liar, to) })
}

func expectTransfersDespiteASlowClock(t *testing.T, w *world) {
	t.Helper()
	before := w.judge.highest
	for range 10 {
		expectTransfer(t, w, promisedWait)
	}
	// A block just after an emergency block keeps to the grid anyway, so count only the others.
	keptToTheGrid := func(block *chain.Block) bool {
		return block.Ticket != nil && block.Ticket.Proposer != 3 && !w.network.IsEmergency(block.ParentIteration)
	}
	if !slices.ContainsFunc(w.finalBlocks(before+2), keptToTheGrid) {
		t.Error("emergency mode never succeeded until an emergency block had wasted a height")
	}
}

// With two proposers a wave, a slow clock used to cost the lower one at every height,
// however many emergency blocks the higher one's absence had led to.
func TestASlowClockCostsNoIterationAfterAnEmergencyBlock(t *testing.T) {
	parameters := withRelays(8)
	parameters.SequentialIterations, parameters.ParallelIterations = 1, 1
	w := unstarted(t, parameters, 3300, 3300, 3300, 100)
	for _, m := range w.machines[1:3] {
		m.skew = time.Hour
	}
	w.beginStudy(time.Second)
	w.drop(stake.SetOf(0), true)
	w.run(10 * time.Minute)
	present, chances := stake.SetOf(1, 2, 3), 0
	for _, block := range w.finalBlocks(0) {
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
	w := unstarted(t, withRelays(4), 2500, 2500, 2500, 2500)
	var extra time.Duration
	var slowed [4]uint64
	w.slowLedgers(func(m *machine) time.Duration {
		if height := w.judge.nextHeight(); slowed[m.index] < height { // The first job after a proposal executes it.
			slowed[m.index] = height
			return extra
		}
		return 0
	})
	w.warmUp()
	before := w.judge.highest
	for _, extra = range []time.Duration{5 * time.Second, 0, 8 * time.Second, 0} {
		w.run(12 * time.Second)
	}
	for _, block := range w.finalBlocks(before) {
		if w.network.IsEmergency(block.Iteration) {
			t.Errorf("height %d is empty", block.Height)
		}
	}
	expectTransfer(t, w, promisedWait)
}

func TestBlocksShorterThanTheTimeoutStillHaveARollCall(t *testing.T) {
	parameters := withRelays(8)
	parameters.BlockInterval = 500
	w := unstarted(t, parameters, 2500, 2500, 2500, 2500)
	w.beginStudy(transferEvery)
	w.run(4 * time.Second)
	// With nobody coming or going, a roll is called at the first closing block that is 1.5 s after the last. That is six
	// heights, beside the three that it takes.
	var last uint64
	for range 8 {
		w.run(2 * time.Second)
		present, height := w.machines[0].process.engine.Presence()
		if height <= last || height+9 < w.judge.highest || !w.network.Table.IsQuorum(present) {
			t.Fatalf("with %d blocks final, the newest roll is %v at %d, and was at %d two seconds ago", w.judge.highest, present, height, last)
		}
		last = height
	}
	w.machines[3].holdDown()
	w.run(4 * time.Second)
	if present, height := w.machines[0].process.engine.Presence(); present.Has(3) || !w.network.Table.IsQuorum(present) {
		t.Errorf("after a relay has gone, the roll is %v at %d", present, height)
	}
}

func TestARollIsAtMostThreeHeightsOldThoughBlocksAreShort(t *testing.T) {
	if openbug.Fails(t, 522, "the newest roll is") {
		return
	}
	parameters := withRelays(8)
	parameters.BlockInterval = 500
	w := unstarted(t, parameters, 2500, 2500, 2500, 2500)
	w.beginStudy(transferEvery)
	w.run(20 * time.Second)
	if present, height := w.machines[0].process.engine.Presence(); height+3 < w.judge.highest || !w.network.Table.IsQuorum(present) {
		t.Errorf("with %d blocks final, the newest roll is %v at %d", w.judge.highest, present, height)
	}
}

func TestABatchThatOnlyOneMemberHoldsDoesNotStopTransfers(t *testing.T) {
	w := unstarted(t, withRelays(4), 3300, 3300, 3300, 100)
	watch := w.spy()
	w.warmUp()
	w.drop(stake.SetOf(0), true)
	// It takes the batch for sent, so to it every proposer censors.
	lone, p := w.load.newTransfer(), w.machines[3].ledgerNode
	watch.lets = func(_, _ stake.Index, _ peer.Channel, payload []byte) bool {
		return !bytes.Contains(payload, []byte(lone.Ref))
	}
	p.post(false, func(now time.Time) { must.Succeed(t, p.ledger.Submit(now, ledgertest.Envelopes(lone.encoded), nil)) })
	w.run(time.Second) // A transfer that was sent at the same moment would be lost in the same batch.
	for range 10 {
		expectTransfer(t, w, promisedWait)
	}
}

// The quorum needs every leaf, and each has to find the one relay in three that
// passes votes on. They used to leave it again, each at its own time.
func TestLeavesWithOneUplinkStayWithTheOnlyGoodRelay(t *testing.T) {
	t.Parallel()
	parameters := genesis.DefaultParameters()
	parameters.MinimumRelays, parameters.Uplinks, parameters.Collectors = 3, 1, 1
	stakes := append([]uint64{460, 200, 133}, slices.Repeat([]uint64{23}, 9)...)
	for seed := range uint64(6) {
		w := must.Get(Study{Stakes: stakes, Parameters: parameters}.world(seed))
		w.expectLiars()
		w.liars.launch(adversary.Plot{Accomplices: stake.SetOf(1)}, stake.SetOf(1), adversary.ShowSecretLate)
		w.warmUp()
		w.drop(stake.SetOf(2), false)
		for range 11 {
			expectTransfer(t, w, promisedWait)
		}
	}
}

// Its uplinks and all its spares may be dropping its votes, so a stuck leaf never stops trying others.
func TestAStuckLeafTriesEveryRelayInTheEnd(t *testing.T) {
	const relays, stopped = 13, 5
	parameters := genesis.DefaultParameters()
	parameters.MinimumRelays, parameters.Uplinks = relays, 1
	w := unstarted(t, parameters, append(slices.Repeat([]uint64{100}, relays), 1)...)
	watch := w.spy()
	w.warmUp()
	for _, m := range w.machines[:stopped] {
		w.drop(stake.SetOf(m.index), false)
	}
	untried := slices.Clone(w.machines[stopped:relays])
	expect(t, w, 3*time.Minute, "it has tried every relay that is up", func() bool {
		uplinks := watch.kept[relays]
		untried = slices.DeleteFunc(untried, func(m *machine) bool { return slices.Contains(uplinks, m.index) })
		return len(untried) == 0
	})
}

// Its one uplink chatters, so it looks alive, but passes no certificate on.
func TestALeafThatHearsOfNoProgressTakesAnotherUplink(t *testing.T) {
	parameters := genesis.DefaultParameters()
	parameters.MinimumRelays, parameters.Uplinks = 4, 1
	w := unstarted(t, parameters, 100, 100, 100, 100, 1)
	watch := w.spy()
	w.warmUp()
	leaf := w.machines[4].process
	uplink := w.machines[watch.kept[leaf.index][0]]
	watch.lets = func(from, to stake.Index, _ peer.Channel, _ []byte) bool {
		return from != uplink.index || to != leaf.index
	}
	var chatter func()
	chatter = func() {
		attacker{uplink}.Send(peer.Consensus, (&overlay.Sync{Reply: true}).Append(nil), leaf.index)
		w.after(100*time.Millisecond, chatter)
	}
	chatter()
	height := w.judge.nextHeight() + 2
	expect(t, w, promisedWait, "the leaf follows the chain", func() bool { return leaf.told >= height })
}

// While a backlog drains the others open each height at once, and are done before a slow clock says that it is due.
func TestARelayWithASlowClockGetsItsNonceIn(t *testing.T) {
	parameters := withRelays(8)
	parameters.MaxBlockBatches = 1
	w := unstarted(t, parameters, 1, 100, 100, 100, 100)
	w.warmUp()
	slow := w.machines[0]
	restart := w.drop(stake.SetOf(slow.index), true)
	for _, path := range slow.disk.dataPaths(true) {
		must.Succeed(t, slow.disk.Remove(path))
	}
	w.judge.forgive(slow)
	slow.skew = -5 * time.Minute
	restart()
	expect(t, w, 10*time.Second, "it votes", slow.isVoting)
}
