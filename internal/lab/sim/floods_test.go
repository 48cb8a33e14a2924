package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// No relay is an archive, so none can tell whether these instructions have settled. There are two windows' worth.
func TestReplaysBelowTheirBarDoNotUseUpTheirSendersShare(t *testing.T) {
	parameters := withRelays(4)
	parameters.RefsKept, parameters.MaxBlockBytes = 0, 4<<20
	w := unstarted(t, parameters, 25, 25, 25, 25)
	for _, m := range w.machines {
		m.storeOptions.Archive = false
	}
	w.expectLiars()
	w.liars.launch(adversary.Plot{Accomplices: stake.SetOf(3)}, stake.SetOf(3))
	w.warmUp()
	victim, liar := w.machines[0], w.machines[3]
	old, fresh := w.load.signedTransfer("~old", 0), w.load.signedTransfer("fresh", 0)
	w.desks.take([]*order{&old})
	expect(t, w, 2*time.Minute, "it is forgotten", func() bool {
		return victim.ledgerNode.ledger.Replica().FinalRefs().Bar(refs.NameOf(old.Sender(), old.Ref)) > 0
	})
	replays := make([][][]byte, 50)
	for serial := range replays {
		for i := range 900 {
			replays[serial] = append(replays[serial], w.load.signedTransfer(fmt.Sprint("~replay ", serial, "-", i), 0).encoded)
		}
	}
	// The victim leaves a liar unread for a while, so the flood must come in waves to deliver that much.
	ledger := victim.ledgerNode.ledger
	for waves := 0; ledger.PoolStats().ReceivedBytes < 2*uint64(parameters.MaxBlockBytes); waves++ {
		if waves == 20 {
			t.Fatalf("only %d KB of replays have come", ledger.PoolStats().ReceivedBytes>>10)
		}
		for serial := range replays {
			slot := mempool.NewSlot(mempool.RoundAfter(ledger.Replica().Final().Height), liar.index, serial%2 == 0, serial)
			batch := mempool.WithSignature(mempool.Encode(liar.index, slot.Serial(), replays[serial]), w.network.ID, func(message []byte) []byte { return w.signAs(liar.index, message) })
			attacker{liar}.Send(peer.Batch, mempool.PushOf(nil, batch), victim.index)
		}
		if w.runUntil(promisedWait, func() bool { return ledger.Flooding(ledgertest.Sealed(fresh.encoded)) }) {
			t.Fatal("the member is turned away as overloaded")
		}
	}
}
