package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// returnAmongTickets has a quarter of 72 validators return without their disks while no first proposer's candidate gets out. It
// returns the blocks of transfers until all have seen their nonces in one, and the messages about nonces that each relay sent.
func returnAmongTickets(t *testing.T, version genesis.Version, gatherersFail bool) (blocks uint64, messages int) {
	testkit.Slow(t)
	w := unstartedIn(t, version, genesis.DefaultParameters(), slices.Repeat([]uint64{1}, 72)...)
	watch := w.spy()
	w.warmUp()
	returning := w.choose(nil, 18)
	restart := w.drop(returning, true)
	for validator := range returning.All() {
		w.machines[validator].loseDisk(w.newDrive().Memory, false)
	}
	var voting stake.Set
	var last uint64
	watch.lets = func(from, _ stake.Index, channel peer.Channel, payload []byte) bool {
		if channel != peer.Consensus {
			return true
		}
		switch message := must.Get(overlay.Decode(payload)).(type) {
		case *overlay.Votes:
			if returning.Has(from) && !voting.Has(from) && message.Ballots[0].Signer == from {
				voting.Add(from)
				last = max(last, message.Statement.Height)
			}
		case *overlay.Candidate:
			return message.Block.Ticket != nil
		case *overlay.Digests:
			if messages++; version < genesis.Version5 {
				t.Error("an older build would ban the gatherer")
			}
			return !gatherersFail
		case *overlay.Nonces:
			messages++
		case *overlay.Sync:
			if message.Nonce != [16]byte{} && !message.Leaf {
				messages++
			}
		}
		return true
	}
	height := w.judge.nextHeight()
	w.stepUntil(func() bool { return w.judge.ratified > height })
	restart()
	expect(t, w, 30*time.Second, "all vote again", func() bool { return voting.HasAll(returning) })
	blocks, messages = (last-2-height)/2, messages/len(w.network.Relays())
	t.Logf("%d blocks, and %d messages from each of %d relays", blocks, messages, len(w.network.Relays()))
	return blocks, messages
}

func TestDigestsReachTheWinnersOfTicketsInAFewMessagesFromEachRelay(t *testing.T) {
	if blocks, messages := returnAmongTickets(t, genesis.NewestVersion, false); blocks > 2 || messages > 15 {
		t.Error("that is too many")
	}
}

func TestValidatorsWithoutRecordsAreReadmittedThoughEveryGathererFails(t *testing.T) {
	if blocks, _ := returnAmongTickets(t, genesis.NewestVersion, true); blocks > 5 {
		t.Error("that is too many")
	}
}

func TestNobodyGathersDigestsBeforeVersion5(t *testing.T) {
	returnAmongTickets(t, genesis.Version4, false)
}
