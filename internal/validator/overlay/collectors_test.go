package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// amongRelays returns one of 40 relays, and a statement that it doesn't collect.
func amongRelays(t *testing.T) (*Router, chain.Statement) {
	network := chaintest.New(t, slices.Repeat([]uint64{1}, 40), func(file *genesis.File) { file.Parameters.MinimumRelays = 40 })
	order := network.Collectors(1)
	config := consensus.Config{Self: order[len(order)-1], History: network.History, Keyring: network.Keyring}
	relay := New(Config{Config: config, Health: new(health.View)}, time.UnixMilli(int64(network.Genesis.Time)))
	return relay, chain.Statement{Kind: chain.Ratify, Height: 1}
}

func TestACollectorThatSeemsAbsentGetsASubstituteAndTheVotesToo(t *testing.T) {
	relay, ratify := amongRelays(t)
	drawn := relay.network().CollectorsOf(ratify)
	if got := relay.relay.duties.collectors(ratify, nil); !slices.Equal(got, drawn) {
		t.Fatalf("votes go to %v, and %v are drawn", got, drawn)
	}
	others := slices.DeleteFunc(slices.Clone(relay.core.Relays()), func(other stake.Index) bool { return other == drawn[0] })
	relay.relay.presence.joinRoll(&chain.Certificate{Signers: stake.SetOf(others...)})
	relay.Disconnected(relay.clock.Now, drawn[1])
	if got := relay.relay.duties.collectors(ratify, nil); len(got) != 4 || !stake.SetOf(got...).HasAll(stake.SetOf(drawn...)) {
		t.Errorf("votes go to %v, and %v are drawn", got, drawn)
	}
}

func TestAFullRelayIsSparedForAWhileUnlessAllAreFull(t *testing.T) {
	relay, ratify := amongRelays(t)
	network := relay.network()
	full := slices.DeleteFunc(slices.Concat(network.CollectorsOf(ratify), network.Anchors()), func(other stake.Index) bool { return other == relay.self })
	sayFull := func(relays []stake.Index) {
		for _, other := range relays {
			relay.Receive(relay.clock.Now, other, new(Full))
		}
	}
	burdened := func() stake.Set {
		return stake.SetOf(append(relay.relay.duties.collectors(ratify, nil), relay.relay.duties.anchors(false)...)...)
	}
	if sayFull(full); slices.ContainsFunc(full, burdened().Has) || burdened().Len() < fitAnchors {
		t.Errorf("%v are full, and votes go to %v", full, slices.Collect(burdened().All()))
	}
	if relay.clock.Now = relay.clock.Now.Add(time.Minute); !burdened().HasAll(stake.SetOf(full...)) {
		t.Error("they are still spared a minute later")
	}
	if sayFull(network.Relays()); !burdened().HasAll(stake.SetOf(full...)) {
		t.Error("they are spared although nobody can take their place")
	}
}

func TestTheProposerIsSentALaterRoundsVotesOnlyIfTheCollectorsAreSlow(t *testing.T) {
	c := newCluster(t, func(file *genesis.File) { file.Parameters.Collectors = 1 })
	c.mustPlay("all vote", "await all attested 4.* within=20s\nhold ratify 5.0\nawait all signs ratify 5.0\nrun 150ms")
	ratify, proposer := c.blockNamed("5.0").Statement(chain.Ratify), c.Proposer(5, 0)
	senders := func() (relays stake.Set) {
		for _, p := range c.held {
			if p.to == proposer && c.IsRelay(p.from) && !slices.Contains(c.CollectorsOf(ratify), p.from) {
				relays.Add(p.from)
			}
		}
		return relays
	}
	early := senders()
	if c.mustPlay("no certificate comes", "run 51ms"); early.Len() > 0 || senders().Len() < 2 {
		t.Errorf("[%s] sent it their votes at once, and [%s] by the last bundle", namesOf(early), namesOf(senders()))
	}
}

func TestEachRegionHasAFitCollectorOfARoundThatDesksWaitFor(t *testing.T) {
	relay, ratify := amongRelays(t)
	relay.config.RegionOf = func(validator stake.Index) string { return string('a' + rune(validator%3)) }
	drawn := relay.network().CollectorsOf(ratify)
	relay.Disconnected(relay.clock.Now, drawn[0])
	usual := relay.relay.duties.collectors(ratify, nil)
	got, regions := relay.relay.duties.withLocal(slices.Clone(usual), ratify), map[string]bool{}
	for _, collector := range got {
		if collector != drawn[0] {
			regions[relay.config.RegionOf(collector)] = true
		}
	}
	if len(regions) != 3 || len(got) > len(usual)+2 || !slices.Equal(got[:len(usual)], usual) {
		t.Errorf("votes go to %v, of which %v are the usual collectors", got, usual)
	}
	if got := relay.relay.duties.withLocal(nil, ratify.As(chain.Seal)); len(got) > 0 {
		t.Errorf("%v collect a seal that no receipt needs", got)
	}
	relay.config.RegionOf = func(validator stake.Index) string { return string('a' + rune(validator)) }
	if got := relay.relay.duties.withLocal(nil, ratify); len(got) != mostLocal {
		t.Errorf("every relay claims a region of its own, and %v collect", got)
	}
}

func TestTheVotesOfNearbyLeavesLeaveAtOnceIfTheQuorumNeedsLeaves(t *testing.T) {
	for _, needed := range []bool{false, true} {
		c := newCluster(t)
		c.mustPlay("start", "await all attested 4.* within=20s\nrun 1s\ndrop ratify 5.0\nawait all signs ratify 5.0")
		relay, ratify := c.validators[relayA].router, c.blockNamed("5.0").Statement(chain.Ratify)
		if relay.config.Near = stake.SetOf(relayA, leafE); needed {
			relay.relay.presence.present = stake.SetOf(relayA, relayB, relayC, leafE)
		}
		relay.Receive(c.now, leafE, &Votes{Statement: ratify, Ballots: []Ballot{{Signer: leafE, Signature: c.Vote(ratify, leafE).Signature}}})
		relay.Tick(c.now)
		if sent := len(relay.relay.tallies.byStatement[ratify].checked) == 2; sent != needed {
			t.Errorf("leaves are needed: %t, and the vote has left: %t", needed, sent)
		}
	}
}

func TestAFullRelayCollectsNothingForItsOwnBlockAndIsAskedOnlyInALongStall(t *testing.T) {
	relay, ratify := amongRelays(t)
	for relay.network().Proposer(ratify.Height, 0) == relay.self {
		ratify.Height += 2
	}
	relay.Receive(relay.clock.Now, relay.network().Proposer(ratify.Height, 0), new(Full))
	if proposer, collects := relay.relay.duties.collectingProposer(ratify, nil); collects {
		t.Errorf("%d is full, and collects", proposer)
	}
	anchors := slices.DeleteFunc(slices.Clone(relay.network().Anchors()), func(other stake.Index) bool { return other == relay.self })
	relay.relay.duties.fullAt[anchors[0]], relay.relay.duties.fullAt[relay.self] = relay.clock.Now, relay.clock.Now
	relay.health.Heard(anchors[0], relay.clock.Now)
	for relay.resends.count = 1; relay.resends.count <= sparedQuestions; relay.resends.count++ {
		relay.relay.appeals.resendAsRelay()
		asked := slices.ContainsFunc(relay.takeEffects().Send, func(sent Envelope) bool { return slices.Contains(sent.To, anchors[0]) })
		if asked != (relay.resends.count == sparedQuestions) {
			t.Errorf("at repeat %d it is asked: %t", relay.resends.count, asked)
		}
	}
}
