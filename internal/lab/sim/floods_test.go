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
	for serial := range uint64(50) {
		var replays [][]byte
		for i := range 900 {
			replays = append(replays, w.load.signedTransfer(fmt.Sprint("~replay ", serial, "-", i), 0).encoded)
		}
		slot := mempool.NewSlot(mempool.RoundAfter(victim.ledgerNode.ledger.Replica().Final().Height), liar.index, serial%2 == 0, int(serial))
		batch := mempool.WithSignature(mempool.Encode(liar.index, slot.Serial(), replays), w.network.ID, func(message []byte) []byte { return w.signAs(liar.index, message) })
		attacker{liar}.Send(peer.Batch, mempool.PushOf(nil, batch), victim.index)
	}
	ledger := victim.ledgerNode.ledger
	if w.runUntil(promisedWait, func() bool { return ledger.Flooding(ledgertest.Sealed(fresh.encoded)) }) {
		t.Error("the member is turned away as overloaded")
	}
	if read := ledger.PoolStats().ReceivedBytes; read < 1<<20 {
		t.Errorf("only %d KB of replays have come", read>>10)
	}
}
