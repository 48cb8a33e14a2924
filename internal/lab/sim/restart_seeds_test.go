//go:build !race

package sim

import (
	"crypto"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/restart"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var restartSeeds = flag.Uint64("restart.seeds", 24, "how many random disasters to play")

// In this one the disaster came while a change was running that only the lost ledgers had: bug 1835.
const unknownChangeSeed = 105

func secretOf(operator epoch.Operator) crypto.Signer {
	if slices.Contains(operatorMembers, operator.Member) {
		return spareSecret
	}
	return ledgertest.Signer(operator.Member, 0).Secret
}

// sinceTheBackup are the changes that may come between the backup and the disaster.
var sinceTheBackup = []func(*operators){
	(*operators).rotateOne, (*operators).rotateAll,
	func(o *operators) {
		stakes := []epoch.Stake{{Validator: stake.Index(1 + o.random.IntN(5)), Amount: 60 + o.random.Uint64N(80)}}
		o.amend(o.approve(&epoch.SetStakes{Stakes: stakes}))
	},
	func(o *operators) { // A leaf becomes a relay, and a relay a leaf.
		o.amend(o.approve(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 3, Amount: 5}, {Validator: 5, Amount: 100}}}))
	},
	func(o *operators) {
		key, newcomer := o.newKey()
		m := o.addMachine(roster.Nobody, key)
		m.join = o.anchor.addresses[0]
		must.Do(engine.Found(m.disk, dataDirectory))
		m.startUnlessHeld()
		newcomer.Name, newcomer.Addresses.Peer, newcomer.Stake = m.String(), m.addresses[0], 10+o.random.Uint64N(120)
		o.amend(o.approve(&epoch.SetStakes{Newcomers: []epoch.Newcomer{newcomer}}))
	},
}

func (o *operators) handOver() { o.leaveTo(ledgertest.Members[2]) }

func (o *operators) leaveTo(member uint64) {
	successor := ledgertest.Signer(member, 0)
	o.amend(o.approve(&epoch.SetOperators{Operators: []epoch.Operator{{Member: successor.Member, Key: publicOf(successor.Secret)}}, Threshold: 1}))
}

// An officeStory has a step before the backup, one at the moment of it, and one after the changes that follow. Any may be nil.
type officeStory struct{ before, atBackup, after func(*operators) }

var officeStories = []officeStory{
	{before: func(o *operators) { // The table never hears of an operator's new key.
		next := ledgertest.Signer(operatorMembers[1], 1)
		o.submit(instruction.Instruction{Kind: instruction.ReplaceKey, By: next.Member, Key: next.Public()}, nil, next.Member)
	}},
	{before: func(o *operators) { o.setSuspended(instruction.Suspend) }, after: func(o *operators) {
		o.setSuspended(instruction.Reinstate)
		o.run(10 * time.Second)
		o.leaveTo(ledgertest.Members[0])
	}},
	{atBackup: (*operators).handOver},
}

func (o *operators) setSuspended(kind instruction.Kind) {
	o.submit(instruction.Instruction{Kind: kind, By: operatorMembers[0], Subject: ledgertest.Members[0]}, nil, operatorMembers...)
}

// Bugs 1491, 1493 to 1495, and 1563 to 1567. The table changes after a backup, every ledger is lost, and the manual's steps are taken.
func TestARestartFromABackupResumesTransfersAndEveryProofIsJudgedRightly(t *testing.T) {
	testkit.Slow(t)
	seeds := []uint64{unknownChangeSeed}
	for seed := range *restartSeeds + *restartSeeds/4 { // The last fifth have a story each.
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := must.Get(Study{Stakes: []uint64{150, 100, 100, 100, 5, 5}, Parameters: withRelays(4), Changes: true}.world(seed))
			o, keeper := &w.operators, w.machines[0]
			o.anchor, w.judge.earlier = keeper, map[uint64]*naive.Ledger{}
			w.warmUp()
			change := func(act func(*operators)) {
				act(o)
				w.run(3 * time.Second)
				expect(t, w, 2*time.Minute, "the change is made", func() bool {
					pending := &w.judge.ledger.Amendments
					return pending.Next == nil && len(pending.Waiting) == 0 && o.desks.allAnswered()
				})
			}
			for range w.random.IntN(2) {
				change(pick(w.random, sinceTheBackup...))
			}
			story, hasStory := officeStory{}, seed >= *restartSeeds && seed != unknownChangeSeed
			if hasStory {
				story = officeStories[seed%uint64(len(officeStories))]
			}
			if story.before != nil {
				change(story.before)
			}
			w.run(w.upTo(10 * time.Second))
			if story.atBackup != nil {
				release := w.machines[3].holdDown() // So the change waits for a while.
				story.atBackup(o)
				expect(t, w, time.Minute, "it is accepted", func() bool { return len(w.judge.ledger.Amendments.Waiting) > 0 })
				w.run(6 * time.Second)
				release()
			}
			backup := keeper.disk.Backup()
			for range w.random.IntN(3) {
				if hasStory { // The usual operators may be unable to approve.
					change((*operators).rotateOne)
				} else {
					change(pick(w.random, sinceTheBackup...))
				}
			}
			if story.after != nil {
				change(story.after)
			} else if hasStory {
				change(func(*operators) {})
			} else if w.chance(0.3) {
				change((*operators).handOver)
			} else if w.chance(0.5) { // The disaster comes at any step of this one.
				pick(w.random, sinceTheBackup[:4]...)(o)
			}
			w.run(2*time.Second + w.upTo(10*time.Second))

			for _, m := range w.machines {
				release := m.holdDown()
				m.restoreLedger(w.newDrive().Memory)
				m.keys = slices.DeleteFunc(slices.Clone(m.keys), func(key roster.Key) bool { // Replaced keys are destroyed.
					return slices.ContainsFunc(w.history.Latest().Validators, func(row epoch.Validator) bool { return row.Had(key.Vote) })
				})
				w.judge.forgive(m)
				release()
			}
			keeper.restoreLedger(backup)
			r := w.haltListing(pick(w.random, 4, 2000), w.machines)
			if w.chance(0.7) { // They run while the desks have their time, and ledgers catch up from what validators hold.
				r.releaseFor(10 * time.Second)
			}
			proofs, finals := maps.Clone(w.judge.proofs), maps.Clone(w.judge.final)
			must.Succeed(t, w.failure)
			handedOver := w.history.Handovers(0, maxHandovers)
			signed := r.finish(t, restart.Options{DeclareLoss: true})
			w.goBackTo(signed.Header.Height)
			expectTransfer(t, w, time.Minute)
			expect(t, w, 2*time.Minute, "every relay serves the kept chain", func() bool {
				return !slices.ContainsFunc(w.relays, func(m *machine) bool {
					return !m.servesDesks() || m.ledgerNode.ledger.Status().Final.Height <= signed.Header.Height+4
				})
			})
			must.Succeed(t, w.failure)
			checkVerdicts(t, w, signed, proofs, finals)
			checkEveryDeskTakesIt(t, w, handedOver)
			if story.atBackup != nil {
				expect(t, w, 2*time.Minute, "the list that was waiting is in force", func() bool {
					return slices.Equal(w.history.Latest().OperatorMembers(), ledgertest.Members[2:3])
				})
			}
		})
	}
}

func (r *restarting) releaseFor(length time.Duration) {
	for _, release := range r.releases {
		release()
	}
	r.run(length)
	for i, m := range r.survivors {
		r.releases[i] = m.holdDown()
	}
}

// goBackTo has the judge and the desks forget the final blocks that a restart has given up.
func (w *world) goBackTo(base uint64) {
	j := &w.judge
	maps.DeleteFunc(j.final, func(height uint64, _ chain.Header) bool { return height > base })
	maps.DeleteFunc(j.proofs, func(height uint64, _ *chain.Finality) bool { return height >= base })
	if uint64(len(j.leaves)) > base+1 {
		j.leaves, j.ledger = j.leaves[:base+1], j.earlier[base]
	}
	j.highest, w.load.confirmed = min(j.highest, base), min(w.load.confirmed, base)
}

// checkEveryDeskTakesIt gives the kept chain's handovers to desks that know ever more of the old ones, and have confirmed nothing.
func checkEveryDeskTakesIt(t *testing.T, w *world, old []*epoch.Handover) {
	for known := range len(old) + 1 {
		history := w.founded.Fork()
		for _, handover := range old[:known] {
			must.Do(history.Extend(handover))
		}
		if _, err := history.FindRestart(w.history.Handovers(0, maxHandovers)); err != nil {
			t.Errorf("a desk that knows %d of %d handovers: %v", known, len(old), err)
		}
	}
}

// checkVerdicts gives a desk's verifier the proof of each block that was final before the disaster.
func checkVerdicts(t *testing.T, w *world, signed *epoch.Handover, proofs map[uint64]*chain.Finality, finals map[uint64]chain.Header) {
	verifier := must.Get(receipt.NewVerifierOf(w.network.Genesis, w.history.Scheme()))
	for _, each := range w.history.Restarts() {
		verifier.Confirm(each.Change.Hash())
	}
	for _, handover := range w.history.Handovers(0, maxHandovers) {
		must.Succeed(t, verifier.Extend(handover.Append(nil)))
	}
	for height, proof := range proofs {
		block, err := verifier.VerifyBlock(proof.Append(nil))
		if last := verifier.Restarts()[verifier.Confirmed()-1]; err == nil && last.MayGoDeeper && proof.Headers[len(proof.Headers)-1].Height <= last.Common && block.CheckListed() == nil {
			t.Errorf("height %d is below an untraced list, and the verifier vouches for it", height)
		}
		switch isKept := height <= signed.Header.Height && w.judge.final[height] == finals[height]; {
		case !isKept && !errors.Is(err, receipt.ErrGivenUp):
			t.Errorf("height %d is undone, and the verifier says: %v", height, err)
		case isKept && err != nil && (height < signed.Header.Height || !errors.As(err, new(*receipt.UnprovenError))):
			t.Errorf("height %d is kept, and the verifier says: %v", height, err)
		}
	}
}

// Bug 1485.
func TestAValidatorThatHasNotHaltedKeepsItsFinalBlocksWhateverAPeerShowsIt(t *testing.T) {
	w := governed(t, 4, 100, 100, 100, 100)
	others, rogue := w.machines[:3], w.machines[3]
	r := w.halt(w.machines[3:])
	handovers := must.Get(r.draft(restart.Options{RetireAbsent: true}))
	for i := range handovers[0].Change.Restart.Stakes {
		handovers[0].Change.Restart.Stakes[i].Amount = 1
	}
	for _, member := range operatorMembers {
		must.Do(handovers[0].Change.Approve(w.network.ID, member, spareSecret))
	}
	must.Succeed(t, engine.Install(rogue.disk, dataDirectory, w.founded.Fork(), handovers))
	expectTransfer(t, w, promisedWait)
	w.run(5 * time.Second)
	r.releases[0]()
	tookIt := func(m *machine) bool { return m.process != nil && m.process.history.LastRestart() != nil }
	before := others[0].process.engine.Status().Final
	if w.runRegardless(30 * time.Second); slices.ContainsFunc(others, tookIt) || others[0].process.engine.Status().Final < before+10 {
		t.Fatal("the restart has taken over a healthy chain, or stopped it")
	}

	// In a stall their receipts may be undone ones, so they give none, and name the step to take.
	others[2].holdDown()
	w.runRegardless(time.Minute)
	for _, m := range others[:2] {
		if tookIt(m) || m.servesDesks() || !strings.Contains(m.reason(), "tidewater restart install") {
			t.Errorf("%v says %q", m, m.reason())
		}
	}
}

// Bug 1485.
func TestNoRelayTakesARestartThatRestsOnASuspendedOperator(t *testing.T) {
	w, r, handovers := signedBySuspendedOperator(t)
	r.releaseFor(5 * time.Second)
	must.Succeed(t, engine.Install(w.machines[0].disk, dataDirectory, w.founded.Fork(), handovers))
	for _, release := range r.releases {
		release()
	}
	w.runRegardless(time.Minute)
	for _, m := range w.machines[1:] {
		if m.process.history.LastRestart() != nil {
			t.Errorf("%v has taken it", m)
		}
	}
}

// The table still lists the key, and a verifier knows only the table.
func TestAVerifierCallsNoBlockGivenUpOnASuspendedOperatorsWord(t *testing.T) {
	w, r, handovers := signedBySuspendedOperator(t)
	r.releaseFor(5 * time.Second)
	terms := handovers[0].Change.Restart
	earlier := &epoch.Restart{Time: terms.Time, Base: w.judge.final[terms.Base.Height-4]}
	rogue := epoch.NewRestart(handovers[0].Change.Number, handovers[0].Change.Base, earlier)
	for _, approval := range terms.Approvals {
		must.Do(rogue.Change.Approve(w.network.ID, approval.Member, secretOf(epoch.Operator{Member: approval.Member})))
	}
	desk := must.Get(receipt.NewVerifierOf(w.network.Genesis, w.history.Scheme()))
	must.Succeed(t, desk.Extend(rogue.Append(nil)))
	_, err := desk.VerifyBlock(w.judge.proofs[terms.Base.Height-3].Append(nil))
	if doubt, isUnproven := errors.AsType[*receipt.UnprovenError](err); !isUnproven || !doubt.IsUnconfirmed {
		t.Errorf("of a final block the desk says: %v", err)
	}
}

// Bug 1485.
func TestNoLeafTakesARestartThatItsRelaysRefuse(t *testing.T) {
	w, r, handovers := signedBySuspendedOperator(t, 5, 5)
	r.releaseFor(5 * time.Second)
	must.Succeed(t, engine.Install(w.machines[0].disk, dataDirectory, w.founded.Fork(), handovers))
	for _, release := range r.releases {
		release()
	}
	w.runRegardless(2 * time.Minute)
	for _, m := range w.machines[4:] {
		if m.process.history.LastRestart() != nil {
			t.Errorf("%v has taken it", m)
		}
	}
}

func signedBySuspendedOperator(t *testing.T, leaves ...uint64) (*world, *restarting, []*epoch.Handover) {
	w := governed(t, 4, append([]uint64{100, 100, 100, 100}, leaves...)...)
	o, suspect := &w.operators, ledgertest.Members[0]
	o.submit(instruction.Instruction{Kind: instruction.Suspend, By: operatorMembers[0], Subject: suspect}, nil, operatorMembers...)
	w.run(10 * time.Second)
	r := w.halt(w.machines)
	handovers := must.Get(r.draft(restart.Options{}))
	if barred := r.survey.Barred(); len(barred) != 1 || barred[0].Member != suspect {
		t.Fatalf("the reports bar %v", barred)
	}
	for _, member := range []uint64{suspect, operatorMembers[0]} {
		must.Do(handovers[0].Change.Approve(w.network.ID, member, secretOf(epoch.Operator{Member: member})))
	}
	return w, r, handovers
}

// Bug 1595. The amendments wait, since they would leave too much stake with a validator that is down.
func TestARestartsOwnStakesStandAgainstAnAmendmentThatWasNeverMade(t *testing.T) {
	testkit.Slow(t)
	for name, want := range map[string]uint64{"retired": 0, "lowered": 4, "as it was": 5} {
		t.Run(name, func(t *testing.T) {
			w := governed(t, 4, 100, 100, 100, 100, 5, 5)
			o, absent := &w.operators, w.machines[5]
			comeBack := absent.holdDown()
			for _, set := range []epoch.Stake{{Validator: 5, Amount: 300}, {Validator: 4, Amount: 6}} {
				o.amend(o.approve(&epoch.SetStakes{Stakes: []epoch.Stake{set}}))
				w.run(3 * time.Second)
			}
			if waiting := w.judge.ledger.Amendments.Waiting; len(waiting) != 2 {
				t.Fatalf("%d amendments wait", len(waiting))
			}
			options := restart.Options{RetireAbsent: want == 0}
			if want > 0 {
				options.Stakes = map[string]uint64{"5": want}
			}
			w.halt(w.machines[:5]).finish(t, options)
			comeBack()
			expect(t, w, 3*time.Minute, "the other amendment is made", func() bool { return w.history.Latest().Validators[4].Stake == 6 })
			if got := w.history.Latest().Validators[5].Stake; got != want {
				t.Errorf("it has a stake of %d", got)
			}
		})
	}
}

// Bug 1557.
func TestAChainThatLosesHalfItsStakeBeforeItsFirstBlockGoesOnAfterARestart(t *testing.T) {
	t.Parallel()
	w := must.Get(Study{Stakes: []uint64{100, 100, 100, 100, 5}, Parameters: withRelays(4), Changes: true}.world(0))
	w.machines[2].holdDown()
	w.machines[3].holdDown()
	w.warmUp().run(20 * time.Second)
	if signed := w.halt(slices.Concat(w.machines[:2], w.machines[4:])).finish(t, restart.Options{RetireAbsent: true}); signed.Header.Height != 0 {
		t.Fatalf("it had reached height %d", signed.Header.Height)
	}
	expectTransfer(t, w, time.Minute)
	checkEveryDeskTakesIt(t, w, nil)
}

// Bug 1555.
func TestTransfersResumeFromABackupThatIsOlderThanAHandoverAndARestart(t *testing.T) {
	testkit.Slow(t)
	setParameters := func(o *operators) {
		terms := &epoch.Upgrade{Version: o.epoch().Version, Parameters: o.epoch().Parameters}
		terms.Parameters.BlockInterval, terms.Parameters.CheckpointInterval = 1500, 6
		o.amend(o.approve(terms))
	}
	for seed, act := range append(slices.Clip(sinceTheBackup), (*operators).handOver, setParameters) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := must.Get(Study{Stakes: []uint64{150, 100, 100, 100, 5, 5}, Parameters: withRelays(4), Changes: true}.world(uint64(seed)))
			o, keeper := &w.operators, w.machines[0]
			o.anchor, w.judge.earlier = keeper, map[uint64]*naive.Ledger{}
			w.warmUp()
			change := func(act func(*operators)) {
				before := w.history.Latest().Number
				act(o)
				expect(t, w, 2*time.Minute, "the change is made", func() bool {
					pending := &w.judge.ledger.Amendments
					return w.history.Latest().Number > before && pending.Next == nil && len(pending.Waiting) == 0 && o.desks.allAnswered()
				})
			}
			w.run(5 * time.Second)
			backup := keeper.disk.Backup()
			change(act)
			w.halt(w.machines).finish(t, restart.Options{})
			expectTransfer(t, w, time.Minute)
			for _, m := range w.machines {
				release := m.holdDown()
				m.restoreLedger(w.newDrive().Memory)
				w.judge.forgive(m)
				release()
			}
			keeper.restoreLedger(backup)
			r := w.halt(w.machines)
			proofs, finals := maps.Clone(w.judge.proofs), maps.Clone(w.judge.final)
			signed := r.finish(t, restart.Options{DeclareLoss: true})
			if first := w.history.Handovers(0, 1)[0]; signed.Header.Height >= first.Header.Height {
				t.Fatalf("it goes on from height %d", signed.Header.Height)
			}
			w.goBackTo(signed.Header.Height)
			expectTransfer(t, w, time.Minute)
			if slices.Equal(o.epoch().OperatorMembers(), operatorMembers) {
				change(sinceTheBackup[2])
			} else {
				change((*operators).rotateOne)
			}
			w.run(time.Minute) // So the chain passes the heights of the handovers that stay.
			expectTransfer(t, w, promisedWait)
			checkVerdicts(t, w, signed, proofs, finals)
		})
	}
}

// Bug 1967. Each is made after the backup, so the lost chain may have undone it since.
func TestNoListOfOperatorsOrUpgradeIsReplayedAfterARestart(t *testing.T) {
	testkit.Slow(t)
	for name, termsOf := range map[string]func(*epoch.Epoch) epoch.Terms{
		"a list": func(*epoch.Epoch) epoch.Terms {
			successor := ledgertest.Signer(ledgertest.Members[2], 0)
			return &epoch.SetOperators{Operators: []epoch.Operator{{Member: successor.Member, Key: publicOf(successor.Secret)}}, Threshold: 1}
		},
		"an upgrade": func(e *epoch.Epoch) epoch.Terms {
			terms := &epoch.Upgrade{Version: e.Version, Parameters: e.Parameters}
			terms.Parameters.Observers = !e.Parameters.Observers
			return terms
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := must.Get(Study{Stakes: []uint64{150, 100, 100, 100, 5, 5}, Parameters: withRelays(4), Changes: true}.world(0))
			o, keeper := &w.operators, w.machines[0]
			o.anchor, w.judge.earlier = keeper, map[uint64]*naive.Ledger{}
			w.warmUp().run(5 * time.Second)
			isMade := func(amendment *epoch.Amendment) bool {
				before := w.history.Latest().Number
				o.amend(amendment)
				expect(t, w, 2*time.Minute, "it is answered, and nothing waits", func() bool {
					pending := &w.judge.ledger.Amendments
					return o.desks.allAnswered() && pending.Next == nil && len(pending.Waiting) == 0
				})
				return w.history.Latest().Number > before
			}
			backup, base := keeper.disk.Backup(), o.epoch()
			first := o.approve(termsOf(base))
			if !isMade(first) {
				t.Fatal("it was not made")
			}
			for _, m := range w.machines {
				release := m.holdDown()
				m.restoreLedger(w.newDrive().Memory)
				w.judge.forgive(m)
				release()
			}
			keeper.restoreLedger(backup)
			w.goBackTo(w.halt(w.machines).finish(t, restart.Options{DeclareLoss: true}).Header.Height)
			expectTransfer(t, w, time.Minute)
			if o.seen.Height = 0; isMade(first) {
				t.Error("it was made a second time")
			} else if !isMade(o.approve(termsOf(base))) {
				t.Error("the operators can't make it anew")
			}
		})
	}
}
