package sim

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/entitlement"
)

// manyRelays is enough that a leaf is entitled to only a quarter of them. They come first in the table.
const manyRelays = 64

func amongManyRelays(leaves ...uint64) []uint64 {
	return slices.Concat(slices.Repeat([]uint64{1000}, manyRelays), leaves)
}

// relaysOf returns those that a leaf is entitled to, once every validator has taken up its newest key.
func (w *world) relaysOf(leaf *machine) (relays stake.Set) {
	terms := entitlement.Terms{Duties: w.network.Duties(), Relays: len(w.network.Relays()), Each: 2 * (w.network.UplinksOf(leaf.index) + 4)}
	newest := func(m *machine) ed25519.PrivateKey { return m.keys[len(m.keys)-1].Network }
	for _, relay := range w.network.Relays() {
		draw := func() entitlement.Draw {
			return new(entitlement.Draws).Between(newest(leaf), publicOf(newest(w.machines[relay])))
		}
		if terms.Entitle(relay, draw) {
			relays.Add(relay)
		}
	}
	return relays
}

// hideMadeUpVotes keeps equivocators from being shed, so that a guest keeps its place.
func hideMadeUpVotes(w *world) {
	screen := w.screen
	w.screen = func(from, to *process, arrived message) bool {
		decoded, _ := overlay.Decode(arrived.payload)
		votes, areVotes := decoded.(*overlay.Votes)
		isMadeUp := areVotes && from.faulty && votes.Statement.Kind == chain.Ratify && w.judge.blocks[votes.Statement.Block] == nil
		return !isMadeUp && screen(from, to, arrived)
	}
}

func TestARelayServesOnlyAFewOfTheLeavesThatVoteEverywhere(t *testing.T) {
	const leaves, guests = 24, 4
	w := unstarted(t, withRelays(manyRelays), amongManyRelays(slices.Repeat([]uint64{300}, leaves)...)...)
	w.expectLiars()
	holdToBudget(w)
	hideMadeUpVotes(w)
	watch := w.spy()
	w.warmUp()
	came, served := make([]stake.Set, manyRelays), make([]stake.Set, manyRelays)
	watch.onMessages(func(from, to stake.Index, message overlay.Message) {
		if votes, are := message.(*overlay.Votes); are && from < manyRelays {
			for _, ballot := range votes.Ballots {
				served[from].Add(ballot.Signer)
			}
		} else if from < manyRelays {
			served[from].Add(to)
		}
	})
	liars := stake.SetOf(w.network.Table.Largest()[manyRelays:]...)
	w.liars.launch(adversary.Plot{Accomplices: liars}, liars, adversary.Equivocate)
	w.run(30 * time.Second)
	must.Succeed(t, w.failure)
	for leaf := range liars.All() {
		own := w.relaysOf(w.machines[leaf])
		for relay := range stake.Index(manyRelays) {
			if !own.Has(relay) && w.machines[relay].process.link(leaf).connections > 0 {
				came[relay].Add(leaf)
			}
		}
	}
	for relay, strangers := range came {
		others := slices.DeleteFunc(slices.Collect(strangers.All()), served[relay].Has)
		if strangers.Len() <= guests || strangers.Len()-len(others) != guests {
			t.Errorf("%d leaves came to relay %d that were not entitled to it, and it turned away %d", strangers.Len(), relay, len(others))
		}
		for _, leaf := range others {
			if w.machines[relay].process.link(leaf).connections < 2 {
				t.Fatalf("relay %d never hung up on leaf %d, which it does not serve", relay, leaf)
			}
		}
	}
}

func TestACrowdOfLeavesThatVoteEverywhereGetsFewHandshakes(t *testing.T) {
	const relays, leaves, seconds = 40, 80, 4
	w := unstarted(t, withRelays(relays), slices.Concat(slices.Repeat([]uint64{1000}, relays), slices.Repeat([]uint64{50}, leaves))...)
	w.expectLiars()
	w.warmUp()
	liars := stake.SetOf(w.network.Table.Largest()[relays:]...)
	w.liars.launch(adversary.Plot{Accomplices: liars}, liars, adversary.Equivocate)
	w.run(seconds * time.Second)
	must.Succeed(t, w.failure)
	var guests [relays]int
	for leaf := range liars.All() {
		own := w.relaysOf(w.machines[leaf])
		for relay := range stake.Index(relays) {
			if !own.Has(relay) {
				guests[relay] += w.machines[relay].process.link(leaf).connections
			}
		}
	}
	if most := slices.Max(guests[:]); most > 16+2*seconds || most < 16 {
		t.Errorf("a relay has taken %d calls of guests", most)
	}
}

// Each leaf greets the three relays that are left again and again, with its votes, and they have room for only four guests.
func TestNoRelayBansALeafThatLooksForUplinksInAStall(t *testing.T) {
	w := unstarted(t, withRelays(manyRelays), amongManyRelays(slices.Repeat([]uint64{100}, 60)...)...)
	w.warmUp()
	var first, second stake.Set
	for relay := range stake.Index(manyRelays - 3) {
		if relay < 24 {
			first.Add(relay)
		} else {
			second.Add(relay)
		}
	}
	w.drop(first, false)
	w.run(40 * time.Second)
	w.drop(second, true)
	w.run(70 * time.Second)
	must.Succeed(t, w.failure)
}

func TestAQuorumGetsTheVoteOfALeafWhoseRelaysAreAllDown(t *testing.T) {
	w := unstarted(t, withRelays(manyRelays), amongManyRelays(100, 500)...)
	w.warmUp()
	// That leaves 43 relays and the first leaf, and 43 relays alone have just under two-thirds.
	down := w.relaysOf(w.machines[manyRelays])
	for relay := stake.Index(0); down.Len() < 21; relay++ {
		down.Add(relay)
	}
	if down.Len() > 21 {
		t.Fatalf("the leaf is entitled to %d relays", down.Len())
	}
	down.Add(manyRelays + 1)
	w.drop(down, true)
	w.run(time.Second)
	expectTransfer(t, w, 30*time.Second)
}

func TestLeavesMoveToTheirNewRelaysWhenTheirKeysAreReplaced(t *testing.T) {
	t.Parallel()
	w, err := Study{Stakes: amongManyRelays(slices.Repeat([]uint64{300}, 8)...), Parameters: withRelays(manyRelays), Changes: true}.world(0)
	must.Succeed(t, err)
	watch := w.spy()
	w.warmUp()
	sealed := map[uint64]stake.Set{}
	watch.onMessages(func(from, _ stake.Index, message overlay.Message) {
		if votes, are := message.(*overlay.Votes); are && from < manyRelays && votes.Statement.Kind == chain.Seal {
			carried := sealed[votes.Statement.Height]
			for _, ballot := range votes.Ballots {
				carried.Add(ballot.Signer)
			}
			sealed[votes.Statement.Height] = carried
		}
	})
	first := w.judge.nextHeight() + 3
	for _, leaf := range w.machines[manyRelays:] {
		w.operators.rotate(leaf.index)
	}
	expect(t, w, time.Minute, "every key is replaced", func() bool {
		return !slices.ContainsFunc(w.history.Latest().Validators[manyRelays:], func(row epoch.Validator) bool { return row.KeySince == 0 })
	})
	w.run(6 * time.Second)
	must.Succeed(t, w.failure)
	for _, leaf := range w.machines[manyRelays:] {
		own := w.relaysOf(leaf)
		if others := slices.DeleteFunc(slices.Clone(watch.kept[leaf.index]), own.Has); len(watch.kept[leaf.index])-len(others) < 3 {
			t.Errorf("%v has the uplinks %v, and is not entitled to %v", leaf, watch.kept[leaf.index], others)
		}
	}
	for height := first; height < w.judge.highest; height += 2 {
		if carried := sealed[height].Len(); carried < len(w.machines) {
			t.Errorf("only %d seals of height %d were carried", carried, height)
		}
	}
}
