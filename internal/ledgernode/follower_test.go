package ledgernode

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A testFollower is a follower whose validator and executor are both played by the test.
type testFollower struct {
	*Node
	*chaintest.Network
	now     time.Time
	reports []link.Report
	// holding and censors are what the mempool is to say of every candidate.
	holding chain.Availability
	censors bool
}

type testHost struct {
	Host
	follower *testFollower
}

func (h testHost) Holds(*chain.Block) chain.Availability { return h.follower.holding }

func (h testHost) Censors(*chain.Block, []*chain.Block, time.Time) bool { return h.follower.censors }

func newTestFollower(t *testing.T) *testFollower {
	network := chaintest.New(t, []uint64{1, 1, 1, 1})
	config := Config{Log: slog.New(slog.DiscardHandler), Jobs: idle{}, History: network.History}
	f := &testFollower{Node: &Node{config: config, final: network.Origin, membership: membership{relay: true}}, Network: network, now: time.UnixMilli(int64(network.Genesis.Time))}
	f.pool = mempool.New(mempool.Config{Network: network.Network, Health: new(health.View), Jobs: idle{}, Store: emptyStore{}, CatchingUp: func(time.Time) bool { return true }, TrueTime: time.Time.UTC,
		Backlog: func() ledger.Backlog { return ledger.Backlog{} }}, f.now)
	f.executions = map[chain.Hash]*execution{network.Origin.Hash(): {block: network.Origin.Block, results: resultsOf(network.Origin.Block)}}
	f.pings.runner = config.Jobs
	f.holding, f.config.WrapHost = chain.Held, func(host Host) Host { return testHost{host, f} }
	f.config.Report = func(report link.Report) { f.reports = append(f.reports, report) }
	f.startFollowing()
	return f
}

type emptyStore struct{ mempool.Store }

func resultsOf(block *chain.Block) chain.Results { return chain.Results{State: block.Hash()} }

// tell returns the reports that the notices lead to.
func (f *testFollower) tell(notices ...link.Notice) []link.Report {
	f.reports = nil
	for _, notice := range notices {
		f.notify(f.now, notice)
	}
	f.follow(f.now)
	return f.reports
}

func (f *testFollower) execute(block *chain.Block) []link.Report {
	f.executions[block.Hash()], f.executed = &execution{block: block, results: resultsOf(block)}, max(f.executed, block.Height)
	f.reportExecuted(block.Hash())
	return f.tell()
}

func (f *testFollower) child(parent *chain.Block, iteration uint32) *chain.Block {
	if chain.IsClosing(parent.Height) {
		return &chain.Block{Header: parent.Following(iteration, resultsOf(parent))}
	}
	return &chain.Block{Header: parent.Closing(resultsOf(parent))}
}

func (f *testFollower) certified(block *chain.Block, kind chain.Kind) link.Notice {
	return link.Certified{Certificate: f.Certify(block.Statement(kind))}
}

// Forgers with enough stake need never show honest relays the block that they sealed.
func TestALedgerNodeRaisesTheAlarmOnAFalseClosingBlockThatItIsNeverShown(t *testing.T) {
	for _, isFalse := range []bool{false, true} {
		f := newTestFollower(t)
		block := f.child(f.Origin.Block, 0)
		closing := f.child(block, 0)
		if isFalse {
			closing.Results.State[0]++
		}
		f.tell(link.Validated{Block: block}, f.certified(block, chain.Ratify))
		f.tell(f.certified(closing, chain.Seal))
		f.execute(block)
		if f.halted() != isFalse || len(f.finals) > 0 {
			t.Errorf("false results: %v; the alarm is %q, and %d blocks are final", isFalse, f.alarm, len(f.finals))
		}
	}
}

func TestALedgerNodeChecksTheRetryOfAClosingBlockThatItIsNeverShown(t *testing.T) {
	for _, isFalse := range []bool{false, true} {
		f := newTestFollower(t)
		block := f.child(f.Origin.Block, 0)
		retry := f.child(block, 0)
		retry.Iteration += 1 << 20
		if isFalse {
			retry.Results.State[0]++
		}
		f.tell(link.Validated{Block: block}, f.certified(block, chain.Ratify), f.certified(retry, chain.Seal))
		if f.execute(block); f.halted() != isFalse {
			t.Errorf("false results: %v; the alarm is %q", isFalse, f.alarm)
		}
	}
}

// A validator that has just stopped being a relay keeps only outlines, and may have its ledger node a moment longer.
func TestALedgerNodeNeverExecutesAnOutline(t *testing.T) {
	f := newTestFollower(t)
	block := f.child(f.Origin.Block, 0)
	block.Batches = []chain.Hash{{1}}
	block.Contents = chain.ContentsHash(block.Batches)
	f.tell(link.Validated{Block: block.Outline(), Favourite: true}, f.certified(block, chain.Ratify))
	if len(f.branch) > 0 || f.want.Block != block.Hash() {
		t.Errorf("it executes %v, and asks for %v", f.branch, f.want)
	}
}

func TestALedgerNodeDoesNotUndoACandidateToExecuteALaterOne(t *testing.T) {
	f := newTestFollower(t)
	first, later := f.child(f.Origin.Block, 0), f.child(f.Origin.Block, 1)
	f.tell(link.Check{Candidate: first})
	f.tell(link.Check{Candidate: later})
	if len(f.branch) != 1 || f.branch[0].Block != first {
		t.Fatalf("with two candidates, it executes %v", f.branch)
	}
	f.tell(link.Validated{Block: later, Favourite: true})
	if len(f.branch) != 1 || f.branch[0].Block != later {
		t.Errorf("with the later one validated, it executes %v", f.branch)
	}
}

func reportsOf[Kind link.Report](reports []link.Report) (found []Kind) {
	for _, report := range reports {
		if report, is := report.(Kind); is {
			found = append(found, report)
		}
	}
	return found
}

func TestACandidateIsFitOnlyIfItIsHeldRightAndFair(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*testFollower, *link.Check)
		want  []bool
	}{
		"sound":                {func(*testFollower, *link.Check) {}, []bool{true}},
		"false results":        {func(_ *testFollower, check *link.Check) { check.Candidate.Results.State[0]++ }, []bool{false}},
		"a bad batch":          {func(f *testFollower, _ *link.Check) { f.holding = chain.Invalid }, []bool{false}},
		"a missing batch":      {func(f *testFollower, _ *link.Check) { f.holding = chain.Missing }, nil},
		"another parent":       {func(_ *testFollower, check *link.Check) { check.Candidate.Parent[0]++ }, nil},
		"a censor's":           {func(f *testFollower, check *link.Check) { f.censors, check.OwedBefore = true, f.now }, []bool{false}},
		"a censor's, excused":  {func(f *testFollower, _ *link.Check) { f.censors = true }, []bool{true}},
		"batches not yet safe": {func(_ *testFollower, check *link.Check) { check.Candidate.Batches = []chain.Hash{{1}} }, nil},
	} {
		f := newTestFollower(t)
		check := link.Check{Candidate: f.child(f.Origin.Block, 0)}
		c.spoil(f, &check)
		verdicts := reportsOf[link.Verdict](f.tell(check))
		if !slices.EqualFunc(verdicts, c.want, func(verdict link.Verdict, fit bool) bool { return verdict.Fit == fit }) {
			t.Errorf("%s: %+v", name, verdicts)
		}
	}
}

func TestQuestionsWaitUntilTheTipIsExecuted(t *testing.T) {
	f := newTestFollower(t)
	block := f.child(f.Origin.Block, 0)
	closing := f.child(block, 0)
	candidate := f.child(closing, 0)
	f.tell(link.Validated{Block: block}, link.Validated{Block: closing}, f.certified(closing, chain.Ratify))
	if early := f.tell(link.Check{Candidate: candidate}, link.Select{Parent: closing.Hash()}); len(early) > 0 {
		t.Fatalf("it answers %+v", early)
	}
	f.execute(block)
	reports := f.execute(closing)
	if !slices.Equal(reportsOf[link.Verdict](reports), []link.Verdict{{Candidate: candidate.Hash(), Fit: true}}) || len(reportsOf[link.Selection](reports)) != 1 {
		t.Errorf("it then answers %+v", reports)
	}
}

func TestMissingBlocksAreAskedForAndFinalOnlyOnceExecuted(t *testing.T) {
	f := newTestFollower(t)
	block := f.child(f.Origin.Block, 0)
	closing := f.child(block, 0)
	for _, step := range []struct {
		notice link.Notice
		want   link.Want
	}{
		{f.certified(closing, chain.Seal), link.Want{Block: closing.Hash(), Ancestors: 1}},
		{link.Validated{Block: closing}, link.Want{Block: block.Hash()}},
		{link.Validated{Block: block}, link.Want{}},
	} {
		if wants := reportsOf[link.Want](f.tell(step.notice)); !slices.Equal(wants, []link.Want{step.want}) || len(f.finals) > 0 {
			t.Fatalf("after %T it wants %+v, and has %d final blocks", step.notice, wants, len(f.finals))
		}
	}
	if f.execute(block); len(f.finals) != 1 || f.finals[0].Block != block {
		t.Errorf("once it is executed, these are final: %+v", f.finals)
	}
}

// Whoever has stolen the link's key can say anything.
func TestALedgerNodeOnAnotherMachineBelievesNoCertificateOrHandoverWithoutAQuorum(t *testing.T) {
	f := newTestFollower(t)
	f.config.Remote, f.config.History = true, f.History.Fork()
	f.roster = roster.New(f.config.History, nil)
	ratify := f.Child(f.Origin.Block, resultsOf(f.Origin.Block)).Statement(chain.Ratify)
	if f.tell(link.Certified{Certificate: f.Certify(ratify, 0, 1)}); f.tipHeight() != 0 {
		t.Error("half of the stake has ratified a block")
	}
	if f.tell(link.Certified{Certificate: f.Certify(ratify, 0, 1, 2)}); f.tipHeight() != 1 {
		t.Error("a quorum has not")
	}
	change := f.Propose(f.Rotate(1, "second"))
	if f.learn(link.Table{Handovers: []*epoch.Handover{f.Handover(change, 2, 0)}}) == nil {
		t.Error("one validator has handed over")
	}
	joint := f.Header(chain.Jointly(change.Number), 3)
	f.tell(link.Certified{Certificate: f.Certify(joint.Statement(chain.Ratify), 0, 1, 2)})
	must.Succeed(t, f.learn(link.Table{Proposed: change}))
	if f.retryUnproven(); f.tipHeight() != 3 {
		t.Error("a certificate that came ahead of its table is lost")
	}
}

func TestALedgerNodeStopsACandidateOnlyForARivalThatHasBeenValidated(t *testing.T) {
	f := newTestFollower(t)
	first, later := f.child(f.Origin.Block, 0), f.child(f.Origin.Block, 1)
	f.tell(link.Check{Candidate: first})
	f.running = &attempt{hashedBlock: f.branch[0]}
	f.tell(link.Check{Candidate: later})
	f.tell(link.Validated{Block: first, Favourite: true})
	if f.tell(link.Validated{Block: f.child(first, 0), Favourite: true}); f.running.hasLost.Load() {
		t.Fatal("it stops for a mere candidate, or for the block's own closing block")
	}
	if f.tell(link.Validated{Block: later, Favourite: true}); !f.running.hasLost.Load() {
		t.Error("it goes on with a block that has lost")
	}
}

func TestALedgerNodeThatHasOpenedInAStallExecutesNoCandidateUntilItIsValidated(t *testing.T) {
	f := newTestFollower(t)
	config := f.pool.Config
	config.Final, config.FinalTime, f.now = 2, f.Genesis.Time, f.now.Add(time.Minute)
	f.pool = mempool.New(config, f.now)
	candidate := f.child(f.Origin.Block, 1)
	if reports := f.tell(link.Check{Candidate: candidate}); len(f.branch) > 0 || len(reports) != 1 {
		t.Errorf("it executes %v, and reports %v", f.branch, reports)
	}
	if f.tell(link.Validated{Block: candidate, Favourite: true}); len(f.branch) != 1 {
		t.Errorf("once that is validated, it executes %v", f.branch)
	}
}
