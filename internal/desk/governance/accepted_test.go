package governance

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Bug 1961.
func TestAnAmendmentThatARestartCarriesHasBeenAcceptedUnlessItIsUndone(t *testing.T) {
	n, first, second := chaintest.New(t, []uint64{50, 40, 10}, ledgertest.Found), ledgertest.Signer(0, 0), ledgertest.Signer(1, 0)
	from, terms := n.History.Latest(), &epoch.Restart{Base: n.Header(chain.Alone(0), 6)}
	stakes := n.Approve(&epoch.SetStakes{Newcomers: []epoch.Newcomer{n.Newcomer("carried", 5)}}, first, second)
	terms.Dropped = append(terms.Dropped, n.Change(10, stakes))
	list := n.Approve(&epoch.SetOperators{Operators: []epoch.Operator{{Member: 0, Key: genesis.Key(ledgertest.Key(0, 0))}}, Threshold: 1}, first, second)
	terms.Dropped = append(terms.Dropped, n.Change(20, list))
	must.Do(n.History.TakeRestart([]*epoch.Handover{n.SignRestart(from, terms, first)}))
	now := &State{Epoch: n.History.Latest(), history: n.History}
	if !now.HasAccepted(stakes.Serial) || now.HasAccepted(list.Serial) {
		t.Errorf("the stakes count as accepted: %t, and the list of operators: %t", now.HasAccepted(stakes.Serial), now.HasAccepted(list.Serial))
	}
	if dropped := now.DroppedSince(&State{Waiting: []*epoch.Amendment{stakes, list}}); len(dropped) != 1 || dropped[0] != list {
		t.Errorf("it calls %v dropped", dropped)
	}
}
