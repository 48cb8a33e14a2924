//go:build !race

package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/restart"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// report is "tidewater restart halt" on one of a stopped machine's disks.
func (m *machine) report(files disk.FS, heights int) *restart.Report {
	w, history := m.world, m.world.founded.Fork()
	report := must.Get(engine.Halt(files, dataDirectory, history, m.keys, chain.Nonce{1, byte(m.index), byte(w.random.Uint32())}))
	must.Do(report.OpenLedger(w.founded, func(history *epoch.History) error {
		held, err := ledgernode.Inspect(ledgernode.Config{
			History: history, Versions: m.versions(), Files: files, Data: ledgerDirectory, Opening: openingPath, Store: m.storeOptions, Limits: w.limits,
			NewVerifier: w.newVerifier, Log: slog.New(slog.DiscardHandler),
		}, heights)
		if err == nil {
			report.AddLedger(held.Final, held.Headers, held.Blocks, held.Batches, held.Change)
			report.Barred = held.Barred
		}
		return err
	}))
	return must.Get(restart.ParseReport(report.Marshal(w.network.ID), w.network.ID))
}

// A restarting is the procedure of docs/recovery.md, once the survivors have halted.
type restarting struct {
	*world
	survey    *restart.Survey
	survivors []*machine
	releases  []func()
}

// halt stops the survivors, and takes their reports. The liars among them report from their backups, and so hide their later votes.
func (w *world) halt(survivors []*machine, liars ...*machine) *restarting {
	return w.haltListing(2000, survivors, liars...)
}

func (w *world) haltListing(heights int, survivors []*machine, liars ...*machine) *restarting {
	r := &restarting{world: w, survey: restart.NewSurvey(w.founded.Fork()), survivors: survivors}
	for _, m := range survivors {
		r.releases = append(r.releases, m.holdDown())
	}
	w.current = &process{machine: survivors[0]}
	for _, m := range survivors {
		report := m.report(m.disk, heights)
		if slices.Contains(liars, m) {
			report = m.report(m.backup, heights)
		}
		r.survey.AddReport(m.name, report)
	}
	return r
}

func (r *restarting) draft(options restart.Options) ([]*epoch.Handover, error) {
	options.Now, r.current = dawn.Add(r.now), &process{machine: r.survivors[0]}
	handovers, _, err := r.survey.Draft(options)
	return handovers, err
}

// finish signs the restart, installs it on the first survivor only, and starts them all.
func (r *restarting) finish(t *testing.T, options restart.Options) *epoch.Handover {
	t.Helper()
	handovers, err := r.draft(options)
	must.Succeed(t, err)
	signed := handovers[len(handovers)-1]
	file := restart.File{Handovers: handovers, Ancestry: must.Get(r.survey.Prove(handovers))}
	from, _, err := must.Get(restart.ParseFile(file.Marshal(r.network.ID), r.network.ID)).Check(r.founded)
	must.Succeed(t, err)
	signers, barred := must.Get(from.LastBefore(signed.Change.Restart)), r.survey.Barred()
	for _, operator := range signers.Operators {
		must.Do(signed.Change.Approve(r.network.ID, operator.Member, secretOf(operator)))
		if _, isNeeded := barred.Endorser(operator); isNeeded {
			must.Do(signed.Change.Endorse(r.network.ID, operator.Member, ledgertest.Signer(operator.Member, 1).Secret))
		}
	}
	must.Succeed(t, barred.Check(signers, signed.Change))
	must.Succeed(t, engine.Install(r.survivors[0].disk, dataDirectory, r.founded.Fork(), handovers))
	r.judge.takeRestart(t, handovers)
	for _, release := range r.releases {
		release()
	}
	return signed
}

// takeRestart has the judge forget the votes above a restart's base. No final block may be among those, unless a loss is declared.
func (j *judge) takeRestart(t *testing.T, handovers []*epoch.Handover) {
	t.Helper()
	signed := handovers[len(handovers)-1]
	base, terms := signed.Header, signed.Change.Restart
	for height, header := range j.final {
		if len(terms.Lost) == 0 && !terms.Keeps(height, header.Hash()) {
			t.Errorf("the restart from height %d gives up final height %d, and does not say so", base.Height, height)
		}
	}
	for _, m := range j.machines { // Those votes were signed before the halt, though the judge would hear of them only at the next start.
		if m.process == nil && m.lastLife != nil {
			m.lastLife.releaseSurvivors()
			m.lastLife = nil
		}
	}
	must.Succeed(t, j.history.TakeRestart(handovers))
	j.handedOver(j.history.Latest())
	j.givenUp = map[chain.Statement]bool{}
	for _, poll := range slices.Concat(slices.Collect(maps.Values(j.polls))...) {
		j.givenUp[poll.statement] = poll.quorum && poll.statement.Height > base.Height
	}
	maps.DeleteFunc(j.polls, func(height uint64, _ []*poll) bool { return height > base.Height })
	maps.DeleteFunc(j.attested, func(height uint64, _ []chain.Header) bool { return height >= base.Height })
	maps.DeleteFunc(j.irrevocable, func(height uint64, _ *chain.Block) bool { return height > base.Height })
	for _, kind := range []chain.Kind{chain.Ratify, chain.Seal} {
		j.polls[base.Height] = append(j.polls[base.Height], &poll{statement: base.Statement(kind), quorum: true})
	}
	for _, m := range j.machines {
		m.signedThrough, m.forgotThrough, m.reports = 0, 0, reports{}
	}
}

// governed is running, for a network that has operators.
func governed(t *testing.T, relays uint32, stakes ...uint64) *world {
	t.Parallel()
	w := must.Get(Study{Stakes: stakes, Parameters: withRelays(relays), Changes: true}.world(0))
	w.operators.anchor = w.machines[0]
	return w.warmUp()
}

func (m *machine) wipe() {
	release := m.holdDown()
	m.loseDisk(m.world.newDrive().Memory, false)
	release()
}

// The disaster strikes at each step of a pair of heights. The receipts that only the lost validators had are kept all the same.
func TestARestartKeepsEveryReceiptThoughFortyPercentIsLostAndAQuarterLies(t *testing.T) {
	for delay := time.Duration(0); delay < 1200*time.Millisecond; delay += 80 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			w := governed(t, 8, 20, 15, 15, 10, 20, 20)
			honest, liars, lost := w.machines[:2], w.machines[2:4], w.machines[4:]
			for _, m := range liars {
				m.backup = m.disk.Backup()
			}
			expectTransfer(t, w, promisedWait)
			height := w.judge.nextHeight()
			w.stepUntil(func() bool { return w.hasSigned(chain.Propose, height) })
			w.run(delay)
			var comeBack []func()
			for _, m := range lost {
				comeBack = append(comeBack, m.holdDown())
			}
			signed := w.halt(slices.Concat(honest, liars), liars...).finish(t, restart.Options{RetireAbsent: true})
			if trust := w.history.Trust(signed); trust.OperatorsAlone || trust.Halted != 60 {
				t.Errorf("it says: %v", trust)
			}
			expectTransfer(t, w, 20*time.Second)
			for _, release := range comeBack {
				release()
			}
			w.run(30 * time.Second)
			for _, m := range lost {
				if status := m.process.engine.Status(); status.Voting || m.servesDesks() || m.process.history.LastRestart() == nil {
					t.Errorf("%v is back, and says %q", m, m.reason())
				}
			}
			expectTransfer(t, w, promisedWait)
		})
	}
}

func TestARestartIsRefusedWhileNoSurvivorHoldsABlockThatMayHaveReceipts(t *testing.T) {
	w := governed(t, 2, 300, 300, 80, 80, 80, 80, 80)
	survivors := append([]*machine{w.machines[0]}, w.machines[2:]...)
	w.machines[0].backup = w.machines[0].disk.Backup()
	expectTransfer(t, w, promisedWait)
	for _, m := range w.machines[:2] {
		m.holdDown()
	}
	w.machines[0].loseDisk(w.machines[0].backup, true)
	for _, m := range w.machines[2:] {
		m.holdDown()
		m.loseDisk(w.newDrive().Memory, true)
	}
	r := w.halt(survivors)
	if _, err := r.draft(restart.Options{RetireAbsent: true}); !errors.Is(err, restart.ErrLoss) {
		t.Fatalf("without the declaration: %v", err)
	}
	handovers := must.Get(r.draft(restart.Options{RetireAbsent: true, DeclareLoss: true}))
	if trust := w.history.Trust(handovers[0]); !trust.OperatorsAlone || !trust.DeclaresLoss {
		t.Errorf("it says: %v", trust)
	}
}

func TestARestartNeedsNoSigningRecordAndCanBeRepeated(t *testing.T) {
	w := governed(t, 4, 100, 100, 100, 100, 1, 1)
	for range 2 {
		expectTransfer(t, w, promisedWait)
		for _, m := range w.machines {
			release := m.holdDown()
			for _, path := range slices.DeleteFunc(m.disk.Paths(), func(path string) bool { return !isSigningRecord(path) }) {
				must.Do(m.disk.Remove(path))
			}
			w.judge.forgive(m)
			release()
		}
		w.run(20 * time.Second)
		if signed := w.halt(w.machines[:5]).finish(t, restart.Options{}); !w.history.Trust(signed).OperatorsAlone {
			t.Error("it claims to rest on Halts")
		}
		expectTransfer(t, w, 20*time.Second)
		expect(t, w, time.Minute, "all vote", func() bool { return !slices.ContainsFunc(w.machines, isNotVoting) })
	}
}

// Bug 518.
func TestARestartEndsTheStallForANeededValidatorsLostDisk(t *testing.T) {
	w := governed(t, 4, 28, 33, 33, 6)
	comeBack := w.machines[0].holdDown()
	expectTransfer(t, w, promisedWait)
	w.machines[3].wipe()
	w.run(30 * time.Second)
	if trust := w.history.Trust(w.halt(w.machines[1:]).finish(t, restart.Options{})); trust.OperatorsAlone || trust.Halted != 66 {
		t.Errorf("it says: %v", trust)
	}
	expectTransfer(t, w, 20*time.Second)
	comeBack()
	expect(t, w, time.Minute, "all vote", func() bool { return !slices.ContainsFunc(w.machines, isNotVoting) })

	// The nonce is good for one record only. Another loss waits for the chain again.
	w.machines[0].holdDown()
	w.machines[3].wipe()
	w.run(10 * time.Second)
	w.halt(w.machines[3:]).releases[0]()
	w.run(30 * time.Second)
	if w.machines[3].process.engine.Status().Voting || w.failure != nil {
		t.Errorf("it votes without its record (%v)", w.failure)
	}
}

func TestAValidatorThatHasHaltedSignsNothingThoughTheChainGoesOn(t *testing.T) {
	w := governed(t, 4, 100, 100, 100, 100)
	m := w.machines[3]
	w.halt(w.machines[3:]).releases[0]()
	before := m.signedThrough
	for range 2 {
		w.run(30 * time.Second)
		m.holdDown()()
	}
	expectTransfer(t, w, promisedWait)
	if m.signedThrough != before {
		t.Errorf("it halted at height %d, and has signed at %d", before, m.signedThrough)
	}
}

func TestARestartCanComeAtAnyStepOfAChange(t *testing.T) {
	for heights := range uint64(7) {
		for _, kind := range []chain.Kind{chain.Ratify, chain.Seal} {
			t.Run(fmt.Sprint(kind, heights), func(t *testing.T) {
				w := governed(t, 8, 20, 20, 20, 20, 20)
				w.operators.amend(w.operators.approve(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 25}}}))
				w.stepUntil(func() bool { return w.judge.ledger.Amendments.Next != nil })
				height := w.judge.highest + 2 + heights
				w.stepUntil(func() bool { return w.hasSigned(kind, height) })
				w.run(100 * time.Millisecond)
				for _, m := range w.machines[3:] {
					m.holdDown()
				}
				signed := w.halt(w.machines[:3]).finish(t, restart.Options{RetireAbsent: true})
				t.Logf("from %v, with the change: %v", signed.Header.Next, signed.Change.Restart.Started != nil)
				expectTransfer(t, w, 20*time.Second)
				expect(t, w, time.Minute, "the change is made", func() bool { return w.history.Latest().Validators[1].Stake == 25 })
				w.operators.amend(w.operators.approve(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 2, Amount: 30}}}))
				expect(t, w, time.Minute, "another is made", func() bool { return w.history.Latest().Validators[2].Stake == 30 })
				expectTransfer(t, w, promisedWait)
			})
		}
	}
}

// keepChainOf follows "A restart" in docs/recovery.md after a fork. The judge has given up by then.
func keepChainOf(t *testing.T, w *world, kept *machine) {
	last := kept.ledgerNode.ledger.Status().Final
	expectAllToHalt(t, w)
	r := w.halt(w.machines)
	for _, options := range []restart.Options{{}, {DeclareLoss: true}, {Keep: kept.name}} {
		if _, err := r.draft(options); !errors.Is(err, restart.ErrForked) && !errors.Is(err, restart.ErrLoss) {
			t.Fatalf("with %+v: %v", options, err)
		}
	}
	signed := r.finish(t, restart.Options{Keep: kept.name, DeclareLoss: true})
	if !signed.Change.Restart.Keeps(last.Height, last.Hash()) {
		t.Errorf("final height %d is not kept", last.Height)
	}
	w.runRegardless(time.Minute)
	for _, m := range w.machines {
		if node := m.ledgerNode; node == nil || node.ledger.Status().Final.Height < signed.Header.Height+20 || !m.servesDesks() || isNotVoting(m) {
			t.Errorf("%v does not go on with the chain that was kept: %q", m, m.reason())
		}
	}
}

func TestEitherChainOfAForkCanBeKept(t *testing.T) {
	for name, second := range map[string]time.Duration{"the first is longer": 20 * time.Second, "the second is longer": 2 * time.Minute} {
		for _, kept := range []int{0, 9} {
			t.Run(fmt.Sprint(name, ", and that of v", kept, " is kept"), func(t *testing.T) {
				t.Parallel()
				w, _ := forkWithAHandover(t, 20*time.Second, second)
				keepChainOf(t, w, w.machines[kept])
			})
		}
	}
}

func TestAValidatorThatLosesAHandoverFromBeforeARestartVotesAgain(t *testing.T) {
	w := governed(t, 4, 100, 100, 100, 100)
	w.operators.amend(w.operators.approve(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 101}}}))
	expect(t, w, time.Minute, "the change is made", func() bool { return w.history.Latest().Number == 1 })
	w.run(10 * time.Second)
	w.halt(w.machines).finish(t, restart.Options{})
	expectTransfer(t, w, 20*time.Second)
	for m, number := range []int{1, 1000} {
		release := w.machines[m].holdDown()
		w.machines[m].harmed = true
		must.Do(disk.WriteFile(w.machines[m].disk, fmt.Sprintf("%s/handovers/%010d", dataDirectory, number), []byte("damaged beyond repair")))
		release()
		w.run(2 * time.Second)
		expect(t, w, time.Minute, "all vote", func() bool { return !slices.ContainsFunc(w.machines, isNotVoting) })
	}
	expectTransfer(t, w, promisedWait)
}

// The ledgers and the batches must come from the one relay that is left, and leaves must find the new relays.
func TestLeavesTakeOverFromRelaysThatAreLost(t *testing.T) {
	w := governed(t, 4, append([]uint64{400, 400, 400, 400}, slices.Repeat([]uint64{10}, 30)...)...)
	expectTransfer(t, w, promisedWait)
	for _, m := range w.machines[1:4] {
		m.holdDown()
	}
	w.run(20 * time.Second)
	w.halt(slices.Concat(w.machines[:1], w.machines[4:])).finish(t, restart.Options{RetireAbsent: true, Stakes: map[string]uint64{"0": 11}})
	expectTransfer(t, w, 30*time.Second)
}
