package restart

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// checkRelayStaysDropped restarts from a backup in which the approval of validator 3 waits. That was made, and later withdrawn.
func checkRelayStaysDropped(t *testing.T, isBehindOperators bool) {
	three := []stake.Index{0, 1, 2}
	w := world{chaintest.New(t, []uint64{10, 10, 10, 10}, ledgertest.Found, func(file *genesis.File) { file.ApprovedRelays = three })}
	survey, base := w.survey(w.grow(nil, 10, 0), 100), w.History.Latest()
	order := func(terms epoch.Terms) *epoch.Amendment {
		return w.Approve(terms, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))
	}
	var waiting []*epoch.Amendment
	if isBehindOperators {
		waiting = append(waiting, order(&epoch.SetOperators{Operators: base.Operators[:2], Threshold: 2}))
	}
	approval := order(&epoch.SetRelays{Approved: []stake.Index{0, 1, 2, 3}})
	later := []*epoch.Handover{w.Change(20, append(waiting, approval)...), w.Change(30, order(&epoch.SetRelays{Approved: three}))}
	for i, each := range survey.sources {
		each.Handovers, each.Halt, each.Nonce = later, nil, chain.Nonce{byte(1 + i)}
	}
	handovers, _, err := survey.Draft(Options{DeclareLoss: true})
	must.Succeed(t, err)
	next, _, err := base.Restart(nil, handovers[len(handovers)-1].Change)
	must.Succeed(t, err)
	if next.Draft(chain.BLS(), next.Number+1).Redo(approval) == nil {
		t.Error("the dropped relay is approved again")
	}
}

// Bug 1595.
func TestARestartDoesNotApproveADroppedRelayAgain(t *testing.T) { checkRelayStaysDropped(t, false) }

func TestARestartDoesNotApproveADroppedRelayAgainBehindAListOfOperators(t *testing.T) {
	if openbug.Fails(t, 1595, "the dropped relay is approved again") {
		return
	}
	checkRelayStaysDropped(t, true)
}
