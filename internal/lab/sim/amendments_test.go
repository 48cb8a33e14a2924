package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// amendable returns a running world of ten validators, whose operators amend only what a test tells them to.
func amendable(t *testing.T, parameters genesis.Parameters) *world {
	t.Parallel()
	w := must.Get(Study{Stakes: []uint64{250, 150, 150, 150, 150, 50, 40, 40, 10, 10}, Parameters: parameters, Changes: true}.world(0))
	w.operators.anchor = w.machines[0]
	return w.warmUp()
}

// An upgrade waits for its builds. A relay signs twice in the name of the upgrade's joint electorate, which votes on
// nothing yet, and then signs twice in earnest. Whoever runs "tidewater convict" has the handovers, and no proposed change.
func TestADecoyDoesNotHideTheEvidenceThatConvicts(t *testing.T) {
	w := amendable(t, withRelays(4))
	w.operators.amend(w.operators.approve(&epoch.Upgrade{Version: chain.FirstVersion + 1, Parameters: withRelays(4)}))
	w.run(10 * time.Second)
	culprit := w.machines[4]
	w.judge.excuse(culprit.index)
	signTwice := func(electorate chain.Electorate, epochID chain.Hash) {
		for block := range byte(2) {
			statement := chain.Statement{Kind: chain.Ratify, Electorate: electorate, Height: w.judge.nextHeight(), Iteration: 7, Block: chain.Hash{block}}
			ballot := overlay.Ballot{Signer: culprit.index, Signature: culprit.keys[0].Signer.Sign(chain.VoteMessage(w.network.ID, epochID, statement))}
			payload := (&overlay.Votes{Statement: statement, Ballots: []overlay.Ballot{ballot}}).Append(nil)
			for _, relay := range w.machines[:4] {
				relay.process.post(false, func(now time.Time) { relay.process.engine.Receive(now, culprit.index, peer.Consensus, payload) })
			}
		}
		w.run(4 * time.Second)
	}
	signTwice(chain.Jointly(1), w.judge.ledger.Amendments.Next.ID)
	signTwice(chain.Alone(0), w.network.ID)
	signTwice(chain.Jointly(1), w.judge.ledger.Amendments.Next.ID)
	must.Succeed(t, w.failure)
	for _, relay := range w.machines[:4] {
		proofs := relay.process.engine.Evidence()
		if len(proofs) != 1 {
			t.Fatalf("%v has %d proofs", relay, len(proofs))
		}
		if _, err := proofs[0].Verify(w.founded.Fork().Current()); err != nil {
			t.Errorf("the evidence of %v can't be used: %v", relay, err)
		}
	}
}

// A validator with 15% of stake is away, so an upgrade waits, and any other change waits 27 s for stragglers. Another
// validator replaces its keys. Meanwhile one relay keeps every block full, with petitions that need no member's key.
func TestNewKeysComeIntoForceWhileBlocksAreFull(t *testing.T) {
	parameters := withRelays(4)
	parameters.MaxBlockBytes = 1 << 20
	w := amendable(t, parameters)
	w.drop(stake.SetOf(4), true)
	w.operators.amend(w.operators.approve(&epoch.Upgrade{Version: chain.FirstVersion, Parameters: parameters}))
	w.run(6 * time.Second)
	w.operators.rotate(5)
	w.run(4 * time.Second)
	floodWithPetitions(w, w.machines[3].ledgerNode)
	expect(t, w, 75*time.Second, "the new keys are in force", func() bool { return w.operators.epoch().Validators[5].KeySince > 0 })
}

func floodWithPetitions(w *world, p *process) {
	junk, noise := make([]byte, instruction.MaxAmendmentSize), rand.NewChaCha8([32]byte{})
	var flood func()
	flood = func() {
		w.after(20*time.Millisecond, flood)
		_, _ = noise.Read(junk)
		o := &order{ownKey: spareSecret}
		o.Instruction = instruction.Instruction{
			Kind: instruction.Petition, By: instruction.Anyone, Key: instruction.Key(publicOf(spareSecret)), Ref: fmt.Sprint("junk ", w.now.Milliseconds()),
			Expiry: dawn.Add(time.Hour).UnixMilli(), Signatures: []instruction.Signature{{Member: instruction.Anyone}},
		}
		o.Amendment = string(junk)
		w.desks.sign(o)
		p.post(false, func(now time.Time) { _ = p.ledger.Submit(now, ledgertest.Envelopes(o.encoded), nil) })
	}
	flood()
}

// The operators ask for one more relay. The validator that it would be, with 5% of stake, is away at first. A change of stakes
// that can never be ready waits too.
func TestAChangeThatIsNotReadyHoldsUpNoUpgrade(t *testing.T) {
	w := amendable(t, withRelays(5))
	bringBack := w.drop(stake.SetOf(5), true)
	w.operators.addPhantom()
	w.operators.amend(w.operators.approve(&epoch.Upgrade{Version: chain.FirstVersion, Parameters: withRelays(6)}))
	if w.run(2 * time.Minute); w.judge.handovers > 0 {
		t.Fatal("the upgrade has not waited for its new relay")
	}
	bringBack()
	expect(t, w, 2*time.Minute, "the upgrade is in force", func() bool { return w.operators.epoch().Parameters.MinimumRelays == 6 })
}

func TestAChangeWaitsUntilItsNewRelaysReachEachOther(t *testing.T) { promoteUnlinkedLeaves(t, 10_000) }

// With the old relays' stake, one newcomer would have the new table's ledger share. But those become leaves.
func TestLinksToRelaysThatBecomeLeavesMakeNoChangeReady(t *testing.T) { promoteUnlinkedLeaves(t, 500) }

// promoteUnlinkedLeaves has four leaves replace the relays. Each reaches the old relays, and none of the other three.
func promoteUnlinkedLeaves(t *testing.T, each uint64) {
	w := amendable(t, withRelays(4))
	var stakes []epoch.Stake
	for _, m := range w.machines[6:] {
		stakes, m.unseen = append(stakes, epoch.Stake{Validator: m.index, Amount: each}), stake.SetOf(6, 7, 8, 9)
	}
	w.operators.amend(w.operators.approve(&epoch.SetStakes{Stakes: stakes}))
	w.run(time.Minute)
	expectTransfer(t, w, promisedWait)
	for _, m := range w.machines[6:] {
		if m.unseen = nil; !saysItLacksLinks(m) {
			t.Errorf("%v says only %q", m, m.reason())
		}
	}
	expect(t, w, time.Minute, "the change is in force", func() bool { return w.judge.handovers > 0 })
	expect(t, w, promisedWait, "nobody says that it lacks links", func() bool { return !slices.ContainsFunc(w.machines, saysItLacksLinks) })
}

func TestAChangeWaitsUntilItsNewLedgerNodesReachEachOther(t *testing.T) {
	w := amendable(t, withRelays(4))
	var stakes []epoch.Stake
	for _, m := range w.machines[6:] {
		stakes, m.unseenByLedger = append(stakes, epoch.Stake{Validator: m.index, Amount: 10_000}), stake.SetOf(6, 7, 8, 9)
	}
	w.operators.amend(w.operators.approve(&epoch.SetStakes{Stakes: stakes}))
	w.run(time.Minute)
	expectTransfer(t, w, promisedWait)
	for _, m := range w.machines[6:] {
		if m.unseenByLedger = nil; !saysItLacksLinks(m) {
			t.Errorf("%v says only %q", m, m.reason())
		}
	}
	expect(t, w, time.Minute, "the change is in force", func() bool { return w.judge.handovers > 0 })
	w.run(promisedWait) // The old table retires.
	w.drop(stake.SetOf(0, 1, 2, 3), true)
	expectTransfer(t, w, promisedWait)
}

func saysItLacksLinks(m *machine) bool {
	return strings.Contains(m.reason(), "links to too few relays")
}
