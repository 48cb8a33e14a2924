package consensus

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func TestBothTablesAreActiveInAChangeAndTheOldOneIsNotAfterIt(t *testing.T) {
	network := newTestCore(t, aRelay).chain
	e := &Electorates{history: network.History}
	change := network.Propose(network.Rotate(aRelay, "new keys"))
	old, joint, next := chain.Alone(0), chain.Jointly(1), chain.Alone(1)
	expect := func(when string, want ...chain.Electorate) {
		for _, electorate := range []chain.Electorate{old, joint, next} {
			if _, active := e.Active(electorate); active != slices.Contains(want, electorate) {
				t.Errorf("%s, %v is active: %t", when, electorate, active)
			}
		}
	}
	e.seat(electorateNames{latest: old, attempt: old, proposed: joint})
	expect("once it is proposed", old, joint)
	if err := network.History.Extend(network.Handover(change, 10)); err != nil {
		t.Fatal(err)
	}
	e.seat(electorateNames{latest: next, attempt: old})
	if expect("after its handover", next); e.names.seated || e.Network() != e.Latest() {
		t.Error("a retired table still has the open height")
	}
}
