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
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/entitlement"
)

// To leave its link unread stops no packet, and on a full machine it is the packets that make rows late.
func TestARelayIsBannedOnceItsOwnVotesAreProvenToConflict(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("it equivocates", `await all attested 4.* within=20s
		hold ratify 5.0 from=abce
		hold ratify 6.1
		await all attested 5.1
		forge ratify 5.0 from=d to=abc
		forge rival ratify 5.0 from=d to=abc
		await abc proves that d broke once`)
	c.mustPlay("it is shed", "await abc bans d")
}

// A screening is the first of 30 relays, before the first block. The validators from 30 on are leaves.
type screening struct {
	*Router
	network *chaintest.Network
	now     time.Time
}

func newScreening(t *testing.T) screening {
	network := chaintest.New(t, append(slices.Repeat([]uint64{1000}, 30), 1, 1))
	now := time.UnixMilli(int64(network.Genesis.Time))
	config := Config{Config: consensus.Config{History: network.History, Keyring: network.Keyring}, Health: new(health.View)}
	config.DrawWith = func(stake.Index) (draw entitlement.Draw) { return draw }
	return screening{New(config, now), network, now}
}

// ratify has a peer send a signer's true vote for a block.
func (s screening) ratify(from, signer stake.Index, height uint64, block byte) Effects {
	statement := chain.Statement{Kind: chain.Ratify, Height: height, Block: chain.Hash{block}}
	return s.Receive(s.now, from, &Votes{Statement: statement, Ballots: []Ballot{{Signer: signer, Signature: s.network.Vote(statement, signer).Signature}}})
}

func TestAPeerThatContradictsItselfIsBannedWithoutAPairing(t *testing.T) {
	for _, liar := range []stake.Index{1, 31} {
		s, checks := newScreening(t), 0
		s.Router.network().Keys = countingKeys{s.Router.network().Keys, &checks}
		if offences := append(s.ratify(liar, liar, 1, 1).Offences, s.ratify(liar, liar, 1, 1).Offences...); len(offences) > 0 {
			t.Errorf("a repeated vote earns %v", offences)
		}
		if offences := s.ratify(liar, liar, 1, 2).Offences; len(offences) != 1 || offences[0].Peer != liar || checks > 0 {
			t.Errorf("two votes of %d earn %v, after %d checks", liar, offences, checks)
		}
	}
}

func TestNobodyIsBannedForVotesThatItCarriesOrThatOthersBring(t *testing.T) {
	const carrier, leaf = 1, 31
	s := newScreening(t)
	for _, effects := range []Effects{s.ratify(leaf, leaf, 1, 1), s.ratify(carrier, leaf, 1, 2), s.ratify(carrier, leaf, 1, 3), s.ratify(carrier, carrier, 1, 1), s.ratify(leaf, leaf, 1, 1)} {
		if len(effects.Offences) > 0 {
			t.Errorf("it bans %v", effects.Offences)
		}
	}
}

func TestAVoteForAFarHeightIsNoTrapForARepairedPeer(t *testing.T) {
	s := newScreening(t)
	if s.ratify(1, 1, 100, 1); len(s.relay.ownVotes) > 0 {
		t.Error("it is remembered")
	}
}

// They send no more votes, and most must wait for their turn until their tallies are gone.
func TestEveryPeerThatIsShedIsAccusedInTheEnd(t *testing.T) {
	const liars = 2*maxAccusations + 1
	s := newScreening(t)
	for liar := stake.Index(1); liar <= liars; liar++ {
		s.ratify(liar, liar, 1, 1)
		s.ratify(liar, liar, 1, 2)
	}
	var accused stake.Set
	for range liars {
		for _, evidence := range s.Tick(s.now).Evidence {
			if _, err := evidence.Verify(s.Router.network()); err != nil {
				t.Fatal(err)
			}
			accused.Add(evidence.First.Signer)
		}
		s.relay.tallies.drop(func(*tally) bool { return true }) // as later heights do
		s.relay.accuser.accusations = 0
	}
	if accused.Len() != liars {
		t.Errorf("%d of %d are accused", accused.Len(), liars)
	}
}

func TestAStrangerThatVotesWithoutAGreetingIsHungUpOn(t *testing.T) {
	const relays, leaves = 64, 100
	network := chaintest.New(t, append(slices.Repeat([]uint64{1000}, relays), slices.Repeat([]uint64{1}, leaves)...), func(file *genesis.File) {
		file.Parameters.MinimumRelays = relays
	})
	now := time.UnixMilli(int64(network.Genesis.Time))
	config := Config{Config: consensus.Config{History: network.History, Keyring: network.Keyring}, Health: new(health.View)}
	config.DrawWith = func(leaf stake.Index) entitlement.Draw { return entitlement.Draw(leaf) * 0x9e3779b97f4a7c15 }
	s, strangers := screening{New(config, now), network, now}, 0
	for leaf := stake.Index(relays); leaf < relays+leaves; leaf++ {
		greets := leaf%2 == 0
		if greets {
			s.Receive(now, leaf, &Sync{Leaf: true})
		}
		hungUp := slices.Contains(s.ratify(leaf, leaf, 1, 1).HangUps, leaf)
		isStranger := !s.subscribers.has(leaf) && !s.relay.room.mayInsist(leaf)
		if hungUp != (isStranger && !greets) {
			t.Errorf("leaf %d greets: %t, is a stranger: %t, and is hung up on: %t", leaf, greets, isStranger, hungUp)
		}
		if isStranger {
			strangers++
		}
	}
	if strangers < leaves/4 {
		t.Errorf("only %d are strangers", strangers)
	}
}
