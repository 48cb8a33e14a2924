package clocks

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A testKeeper has a machine whose clock was a day behind when it started, and has since been set forward by jump.
type testKeeper struct {
	*Keeper
	network *chaintest.Network
	truth   time.Time
	jump    time.Duration
}

func newTestKeeper(t *testing.T) *testKeeper {
	k := &testKeeper{network: chaintest.New(t, []uint64{1, 1, 1, 1})}
	k.truth = time.UnixMilli(int64(k.network.Genesis.Time))
	clock := &timer.Clock{Now: k.truth.Add(-24 * time.Hour)}
	k.Keeper = NewKeeper(clock, func() (time.Time, time.Duration) { return clock.Now.Add(k.jump), 0 }, stake.Seed{})
	return k
}

// poll has it ask, and some validators answer with the true time.
func (k *testKeeper) poll(t *testing.T, signers ...stake.Index) {
	tip := Tip{&chain.Block{Header: chain.Header{Height: 2, Time: uint64(k.truth.UnixMilli())}}, k.clock.Now, k.network.Network}
	nonce, due := k.Ask(tip, 3)
	if !due {
		t.Fatal("it doesn't doubt its clock")
	}
	proof := &chain.TimeProof{Nonces: []chain.Nonce{nonce}}
	proof.Poll = chain.Poll{Height: 3, Time: tip.Time, Nonces: chain.NoncesHash(proof.Nonces)}
	proof.Certificate = k.network.Certify(proof.Poll.Statement(), signers...)
	must.Get(k.AddProof(k.network.Network, proof))
}

func (k *testKeeper) behind() time.Duration { return k.truth.Sub(k.Time().Earliest) }

func TestItTakesAQuorumToCorrectAClock(t *testing.T) {
	few, quorum := newTestKeeper(t), newTestKeeper(t)
	few.poll(t, 0, 1)
	quorum.poll(t, 0, 1, 2)
	if _, corrected := quorum.Correction(); !corrected || quorum.behind() > chain.PollSlack || few.behind() != 24*time.Hour {
		t.Errorf("it is %v behind after a quorum's word, and %v after half's", quorum.behind(), few.behind())
	}
	if quorum.Agrees(&chain.Poll{Time: uint64(quorum.truth.UnixMilli())}) {
		t.Error("it answers polls by its corrected clock")
	}
}

func TestACorrectionEndsWhenTheClockIsSet(t *testing.T) {
	k := newTestKeeper(t)
	k.poll(t, 0, 1, 2)
	k.jump = time.Hour
	if _, corrected := k.Correction(); corrected || k.Time().Latest.Sub(k.Time().Earliest) != time.Hour {
		t.Errorf("it takes the time to be in %v", k.Time())
	}
}
