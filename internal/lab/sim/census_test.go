package sim

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// countedWorld has played two calm seconds, with a census.
func countedWorld() *world {
	play := playOf(10, 2*time.Second)
	play.Census = true
	w := must.Get(play.newWorld(1))
	w.expectLiars()
	must.Get(w.play.run())
	return w
}

func TestAPlayChargesForNods(t *testing.T) {
	if w := countedWorld(); w.census[packetSort{"relay", "relay", "nod"}] == 0 {
		t.Errorf("no relay nodded: %s", w.census.describe(time.Second))
	}
}

func TestInAPlayEachOfALiarsMessagesIsAPacket(t *testing.T) {
	w := countedWorld()
	liar := w.relays[0]
	w.liars.corrupt(liar)
	for range 5 {
		attacker{liar}.Send(peer.Consensus, (&overlay.BlockRequest{}).Append(nil), w.relays[1].index)
	}
	w.run(time.Second)
	if got := w.census[packetSort{"faulty relay", "relay", "BlockRequest"}]; got != 5 {
		t.Errorf("five messages took %d packets", got)
	}
}

func TestASimulatedNodeCallsNoPeerThatItHasBanned(t *testing.T) {
	w := countedWorld()
	banner, liar := w.relays[0], w.relays[1]
	w.liars.corrupt(liar)
	liar.pause()
	before := banner.bill.Time[costs.Connecting]
	banner.process.Ban(liar.index, "a test")
	w.run(health.BanTime - time.Second)
	if spent := banner.bill.Time[costs.Connecting] - before; spent > 0 {
		t.Errorf("it spent %v on calls", spent)
	}
}
