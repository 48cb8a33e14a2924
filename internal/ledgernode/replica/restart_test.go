package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// lastSurvivor returns a ledger that a restart goes on from, two heights after its third checkpoint. It has saved only some.
func lastSurvivor(t *testing.T, saved ...uint64) (survivor, leader *validator, links []link) {
	w := newWorld(t)
	leader, survivor = w.validator(), w.validator()
	links = append(leader.lead(3*testInterval+1), leader.settle())
	for _, l := range links {
		survivor.upkeeping = true // It saves nothing by itself.
		must.Do(survivor.apply(l))
		if survivor.upkeeping = false; slices.Contains(saved, l.Height) {
			survivor.saveCheckpoints()
		}
		survivor.due.Store(nil)
	}
	w.Restart([]chain.Header{survivor.Final().Header}, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))
	survivor.stop()
	survivor.start()
	return survivor, leader, links
}

// Bug 1558.
func TestALedgerThatSkippedACheckpointOffersOneAfterARestart(t *testing.T) {
	survivor, leader, links := lastSurvivor(t, testInterval, 3*testInterval)
	data, offered := survivor.Offer()
	if !offered || survivor.Final().Height != leader.Final().Height {
		t.Fatalf("at height %d, with the checkpoints %v, it offers %d", survivor.Final().Height, survivor.store.Checkpoints(), survivor.Offered())
	}
	peer := survivor.world.validator()
	m := must.Get(CheckManifest(peer.network, data))
	must.Do(errors.Join(peer.fetch(m, false, survivor), peer.Import(m)))
	peer.follow(links)
	peer.agreeWith(leader, links[testInterval:])
}

func TestALedgerWithOnlyItsNewestCheckpointOffersOneAfterARestart(t *testing.T) {
	if openbug.Fails(t, 1558, "it offers none") {
		return
	}
	if survivor, _, _ := lastSurvivor(t, 3*testInterval); survivor.Offered() == 0 {
		t.Error("it offers none")
	}
}

// Bug 1813. The chain may stop at any height, and nothing but its own disk is then left to a ledger.
func TestALedgerOffersACheckpointWhereverItsPowerIsCutAfterAReplay(t *testing.T) {
	const saved = 2*testInterval - 1
	leader := newWorld(t).validator()
	links := append(leader.lead(14*testInterval+1), leader.settle())
	for _, live := range []uint64{3 * testInterval, 13 * testInterval} {
		for stop := live; stop <= live+testInterval; stop++ {
			v := leader.world.validator()
			v.follow(links[:saved])
			must.Do(errors.Join(v.Replay(leader.past(saved+1, live)...), v.upkeep()))
			v.follow(links[:stop])
			before := v.Offered()
			v.losePower()
			if _, offered := v.Offer(); !offered || before == 0 {
				t.Errorf("live from %d to %d, with the checkpoints %v, it offers %d, and then %d", live, stop, v.store.Checkpoints(), before, v.Offered())
			}
		}
	}
}
