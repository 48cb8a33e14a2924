package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// loneRelay is one of a flat table that is neither an anchor nor soon a stand-in.
func loneRelay(t *testing.T, validators int) (*Router, *chaintest.Network) {
	network := chaintest.New(t, slices.Repeat([]uint64{1}, validators))
	self := slices.DeleteFunc(slices.Clone(network.StandIns(chain.Hash{})), network.IsAnchor)
	config := consensus.Config{Self: self[len(self)-1], History: network.History, Keyring: network.Keyring}
	return New(Config{Config: config, Health: new(health.View)}, time.UnixMilli(int64(network.Genesis.Time))), network
}

// askedInRepeats returns to whom a relay that hears nothing puts its question, in each of its first repeats.
func askedInRepeats(relay *Router, repeats int) (asked []stake.Set) {
	for len(asked) < repeats {
		effects := relay.Tick(relay.Deadline())
		for _, sent := range slices.Concat(effects.Send, effects.SendAfterSave) {
			if sync, isSync := sent.Message.(*Sync); isSync && sync.Standing {
				asked = append(asked, stake.SetOf(sent.To...))
			}
		}
	}
	return asked
}

func TestARepeatGoesToFewRelaysOnceWaitsAreStretchedAndYetToEveryAnchorInTheEnd(t *testing.T) {
	for validators, slowdown := range map[int]float64{200: 14, 380: 1, 800: 1} {
		relay, network := loneRelay(t, validators)
		relay.SlowDown(slowdown)
		for before, asked := range askedInRepeats(relay, 2*anchorsEvery) {
			isTheirTurn := (before+1)%anchorsEvery == 0
			if isTheirTurn && !asked.HasAll(stake.SetOf(network.Anchors()...)) || !isTheirTurn && asked.Len() > 17 {
				t.Errorf("%d relays with %d anchors: repeat %d goes to %d", len(network.Relays()), len(network.Anchors()), before+1, asked.Len())
			}
		}
	}
}

// The sum of the longest wait rests on that. Equal stakes have the most anchors for their relays.
func TestNobodyStandsInForTheAnchorsOfUpTo256RelaysWithTheUsualWaits(t *testing.T) {
	relay, network := loneRelay(t, 364)
	if first := relay.relay.duties.anchors(false); len(network.Relays()) != 256 || !slices.Equal(stake.SetOf(first...), stake.SetOf(network.Anchors()...)) {
		t.Errorf("%d relays turn to %v", len(network.Relays()), first)
	}
	for before, asked := range askedInRepeats(relay, 3) {
		if !asked.HasAll(stake.SetOf(slices.Concat(network.Anchors(), network.StandInsOf(chain.Hash{}, before+1))...)) {
			t.Errorf("repeat %d leaves out an anchor, or a stand-in on which others may rely", before+1)
		}
	}
}

func TestAQuestionToAStandInEndsOnceOthersHaveBeenDrawn(t *testing.T) {
	relay, network := loneRelay(t, 400)
	now, asker, teller := relay.clock.Now, network.StandIns(chain.Hash{})[20], network.StandIns(chain.Hash{})[21]
	relay.Receive(now, asker, &Sync{Progress: relay.core.Progress(), Standing: true})
	for height := uint64(2); height <= 3; height++ {
		ratified := network.Certify(chain.Statement{Kind: chain.Ratify, Height: height, Block: chain.Hash{byte(height)}})
		sent := relay.Receive(now, teller, &Certified{ratified})
		isTold := slices.ContainsFunc(slices.Concat(sent.Send, sent.SendAfterSave), func(sent Envelope) bool {
			return CertificateIn(sent.Message) == ratified && slices.Contains(sent.To, asker)
		}) || slices.ContainsFunc(relay.relay.appeals.owed, func(owed owedNews) bool { return CertificateIn(owed.Message) == ratified })
		if isTold != (height == 2) {
			t.Errorf("it is told of height %d: %t", height, isTold)
		}
	}
}
