package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// withSmallLeaves has 13 relays, and 8 leaves that are too small for a seat.
func withSmallLeaves(t *testing.T) (*world, *spy) {
	w := unstarted(t, withRelays(13), slices.Concat(slices.Repeat([]uint64{1_000_000}, 13), slices.Repeat([]uint64{1}, 8))...)
	watch := w.spy()
	w.warmUp()
	// It may have taken a spare while the relays were starting, and a quorum can't do without five.
	expect(t, w, time.Minute, "the leaf has its usual uplinks", func() bool { return len(watch.kept[19]) == int(w.network.Parameters.Uplinks) })
	return w, watch
}

// withOneLargeLeaf has 8 relays, and a leaf that has seats in every committee.
func withOneLargeLeaf(t *testing.T) (*world, *spy) {
	w := unstarted(t, withRelays(8), append(slices.Repeat([]uint64{40}, 8), 39)...)
	watch := w.spy()
	return w.warmUp(), watch
}

func TestALeafIsSentNoListOfBatches(t *testing.T) {
	w, watch := withOneLargeLeaf(t)
	var shown []*chain.Block
	watch.onMessages(func(_, to stake.Index, message overlay.Message) {
		if candidate, is := message.(*overlay.Candidate); is && to == 8 {
			shown = append(shown, candidate.Block)
		}
		if validated, is := message.(*overlay.Validated); is && to == 8 {
			shown = append(shown, validated.Block)
		}
	})
	w.run(10 * time.Second)
	if len(shown) == 0 || slices.ContainsFunc(shown, func(block *chain.Block) bool { return len(block.Batches) > 0 }) {
		t.Fatalf("it was shown %+v", shown)
	}
}

func TestALeafThatSilentlyLosesEveryUplinkSoonFollowsTheChainAgain(t *testing.T) {
	w, watch := withSmallLeaves(t)
	leaf := w.machines[19].process
	opening := w.judge.nextHeight()
	w.stepUntil(func() bool { return w.hasSigned(chain.Propose, opening) })
	for soon := w.now + 20*time.Millisecond; w.step(soon); {
	}
	lost := watch.kept[19]
	w.drop(stake.SetOf(lost...), false)
	// Its height is overdue after two timeouts, and its uplinks then have one and a half to answer.
	expect(t, w, w.network.Parameters.IterationTimeout.Duration()*7/2, "it has new uplinks", func() bool {
		return slices.ContainsFunc(watch.kept[19], func(uplink stake.Index) bool { return !slices.Contains(lost, uplink) })
	})
	height := w.judge.nextHeight()
	expect(t, w, promisedWait, "it follows the chain", func() bool { return leaf.told >= height })
}

func TestASilentUplinkIsReplacedAfterTheNextSeal(t *testing.T) {
	w, watch := withSmallLeaves(t)
	lost := watch.kept[19][3]
	w.drop(stake.SetOf(lost), false)
	expect(t, w, 5*time.Second, "it is replaced", func() bool {
		uplinks := watch.kept[19]
		return len(uplinks) == int(w.network.Parameters.Uplinks) && !slices.Contains(uplinks, lost)
	})
}

// Nothing public may tell an attacker which relays to become.
func TestALeafDrawsOtherUplinksAtEveryStart(t *testing.T) {
	w, watch := withSmallLeaves(t)
	var used stake.Set
	for range 10 {
		w.drop(stake.SetOf(19), true)()
		w.stepUntil(func() bool { return w.machines[19].process != nil })
		used.AddAll(stake.SetOf(watch.kept[19]...))
	}
	if used.Len() < 10 {
		t.Fatalf("ten starts used only %d of the 13 relays", used.Len())
	}
}

func TestANewUplinkShowsAMemberItsCandidate(t *testing.T) {
	const leaf = 8
	w, watch := withOneLargeLeaf(t)
	var known stake.Set
	watch.onMessages(func(from, to stake.Index, _ overlay.Message) {
		if from == leaf {
			known.Add(to)
		}
	})
	w.run(15 * time.Second) // No relay that it had left before serves it any more.
	stranger := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !known.Has(m.index) })].process
	var backed, shown bool
	watch.onMessages(func(from, to stake.Index, message overlay.Message) {
		about, _ := adversary.Subject(message)
		backed = backed || from == stranger.index && about.Kind == chain.Validate
		shown = shown || from == stranger.index && to == leaf && about.Kind == chain.Propose
	})
	w.stepUntil(func() bool { return backed }) // It has the candidate, which can't have been validated yet.
	if shown {
		t.Fatal("it was no stranger")
	}
	stranger.post(true, func(now time.Time) { stranger.engine.Receive(now, leaf, peer.Consensus, new(overlay.Sync).Append(nil)) })
	w.run(20 * time.Millisecond)
	if !shown {
		t.Fatal("it sent no candidate")
	}
}

func TestLeavesWhoseUplinksKeepBackOnlyTheSealsFindOtherUplinks(t *testing.T) {
	expectTransferInTheShadow(t, 38, 39)
}

// These two leaves are the last whose turn comes to give up their oldest uplinks.
func TestLeavesThatAloneAreShownTheSealsHoldUpNoTransfer(t *testing.T) {
	expectTransferInTheShadow(t, 32, 33, adversary.SealFor(32, 33))
}

// expectTransferInTheShadow has attackers with 30% of stake be all the uplinks of two leaves, so that the
// other honest validators are one short of a quorum. The attackers publish every certificate but the seals, and so no
// height is overdue for long.
func expectTransferInTheShadow(t *testing.T, one, other stake.Index, also ...adversary.Tactic) {
	w := unstarted(t, genesis.DefaultParameters(), slices.Repeat([]uint64{1000}, 40)...)
	watch := w.spy()
	w.expectLiars()
	w.warmUp()
	shadow := strategies[slices.Index(Strategies(), "shadow-chain")]
	shadow.tactics = slices.Concat(shadow.tactics, also)
	shadow.recruits = func(w *world, amount uint64) stake.Set {
		return w.choose(slices.Concat(watch.kept[one], watch.kept[other], adversary.AllCollectors(w.network, w.judge.nextHeight()), largest(w)), amount)
	}
	w.launch(shadow, 12*1000)
	w.run(w.network.Parameters.BlockInterval.Duration())
	expectTransfer(t, w, promisedWait)
	if w.liars.tricks["went on in the shadow"] == 0 {
		t.Error("the attackers completed no certificate")
	}
}
