package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/nonces"
)

// lonelyStation returns that of one of 40 relays, at height 1, with no part of a router on it.
func lonelyStation(t *testing.T) *station {
	relay, _ := amongRelays(t)
	relay.takeEffects()
	return relay.station
}

func (s *station) wait(duration time.Duration) { s.clock.Now = s.clock.Now.Add(duration) }

func TestEachPeerHasItsOwnAllowanceForEachKindOfQuestion(t *testing.T) {
	a := newAllowances(lonelyStation(t))
	answers := func(kind limiters, peer stake.Index) (count int) {
		for a.mayAnswer(kind, peer) {
			count++
		}
		return count
	}
	const relay, other = 1, 99
	got := []int{answers(a.syncs, relay), answers(a.blocks, relay), answers(a.syncs, other)}
	a.wait(a.waits.AnswerGap() + time.Millisecond)
	if got = append(got, answers(a.syncs, relay), answers(a.syncs, other)); !slices.Equal(got, []int{12, 12, 3, 4, 1}) {
		t.Errorf("it gives %v answers", got)
	}
}

func TestPresenceAddsUpTheRollsOfTheNewestHeightOnly(t *testing.T) {
	p := &presence{station: lonelyStation(t)}
	for _, roll := range []struct {
		height  uint64
		signers stake.Set
		want    uint64
	}{{4, stake.SetOf(1, 2), 2}, {4, stake.SetOf(2, 3), 3}, {2, stake.SetOf(7), 3}, {6, stake.SetOf(9), 1}} {
		if p.joinRoll(&chain.Certificate{Statement: chain.Statement{Height: roll.height}, Signers: roll.signers}); p.stakePresent() != roll.want {
			t.Errorf("after %+v, %d are present", roll, p.stakePresent())
		}
	}
}

func TestAProposerIsSkippedUnlessItHasCheckedInAndIsStillLinked(t *testing.T) {
	c := &checkIns{station: lonelyStation(t), heights: map[stake.Index]uint64{}}
	height := uint64(3)
	for c.network().Proposer(height, 0) == c.self {
		height += 2
	}
	proposer := c.network().Proposer(height, 0)
	if !c.skipsProposer(height, 0) {
		t.Error("it waits for one that has not checked in")
	}
	if c.heights[proposer] = height; c.skipsProposer(height, 0) {
		t.Error("it skips one that has")
	}
	if c.health.LinkChanged(proposer, false, c.clock.Now); !c.skipsProposer(height, 0) {
		t.Error("it waits for one whose link has broken")
	}
}

func TestAPeerThatOpensTooManyTalliesLosesOnlyItsOwnOldestVotes(t *testing.T) {
	s := newTallies(lonelyStation(t))
	flooder, honest := (s.self+1)%40, (s.self+2)%40
	vote := func(from stake.Index, block byte) *tally {
		into := s.tallyOf(chain.Statement{Kind: chain.Ratify, Height: 1, Block: chain.Hash{block}})
		s.openPart(into, from)
		s.addBallot(into, from, Ballot{Signer: from})
		return into
	}
	shared := vote(honest, 0)
	for block := range byte(maxTalliesPerPeer + 2) {
		vote(flooder, block)
	}
	if len(s.all) != maxTalliesPerPeer+1 || shared.Signers().Has(flooder) || !shared.Signers().Has(honest) {
		t.Errorf("there are %d tallies, and the first has %v", len(s.all), shared.Signers())
	}
	if s.expel(flooder); len(s.all) != 1 || len(s.effects.Offences) != 1 {
		t.Errorf("once it is expelled, there are %d tallies and %v", len(s.all), s.effects.Offences)
	}
}

func TestARoomForgetsASilentLeafAndItsNonce(t *testing.T) {
	s := lonelyStation(t)
	r := &room{station: s, tallies: newTallies(s), nonces: nonces.NewBook(s.self)}
	const silent, speaking = 98, 99
	r.subscribers.add(silent, true)
	r.subscribers.add(speaking, true)
	r.nonces.Add(silent, chain.Nonce{1})
	r.health.Heard(silent, r.clock.Now)
	r.wait(r.waits.Subscription() + time.Millisecond)
	r.health.Heard(speaking, r.clock.Now)
	if r.expireSubscribers(); !slices.Equal(r.subscribers.list, []stake.Index{speaking}) || !r.nonces.IsEmpty() {
		t.Errorf("it serves %v, and has no nonce: %t", r.subscribers.list, r.nonces.IsEmpty())
	}
}
