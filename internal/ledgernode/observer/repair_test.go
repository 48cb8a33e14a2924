package observer_test

import (
	"context"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestOneTryAtARepairFindsTheTopOfTheDamage(t *testing.T) {
	w := newWorld(t, 1)
	o := w.start(sending(w.makeChain(forgery{})...))
	w.await(o, func(status ledgernode.Status) bool { return status.Final.Height == length })
	o.halt()
	must.Succeed(t, w.files.Remove("data/chain/0000000000000001"))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	o.observer.Repair(ended, store.Gap{First: 1, Last: 1})
	if gaps := o.Store().Gaps(); len(gaps) == 0 || gaps[len(gaps)-1].Last < length-1 { // The newest is in memory.
		t.Errorf("of %d damaged blocks it has found %v", length, gaps)
	}
}
