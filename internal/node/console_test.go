package node_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

type overview struct {
	Relay        bool
	KeepsLedger  bool `json:"keeps_ledger"`
	Condition    string
	StakePresent uint64 `json:"stake_present,string"`
	Final        []shownBlock
}

type shownBlock struct {
	SharePresent float64 `json:"share_present"`
}

// overviewAt returns what a console shows, or zero if nothing listens.
func overviewAt(admin string) (view overview) {
	if response, err := http.Get("http://" + admin + "/overview.json"); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&view)
	}
	return view
}

func TestEachConsoleIsRightWhileAValidatorRetires(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 4)
	stays, goes := n.validators[0], n.validators[3]
	if own, ledger := overviewAt(stays.home.Listen.Admin), overviewAt(stays.home.Ledger.Admin); !own.Relay || own.KeepsLedger || !ledger.Relay || !ledger.KeepsLedger {
		t.Errorf("a relay's own port says %+v, and its ledger node's %+v", own, ledger)
	}
	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 3, Amount: 0}}})
	stays.awaitEpoch(1)
	for _, admin := range []string{goes.home.Listen.Admin, goes.home.Ledger.Admin} {
		goes.await("retired, with nobody present, at "+admin, func(*v1.GetNetworkResponse) bool {
			view := overviewAt(admin)
			return view.Condition == "retired" && view.StakePresent == 0 && !view.KeepsLedger
		})
	}
	for _, admin := range []string{stays.home.Listen.Admin, stays.home.Ledger.Admin} {
		view := overviewAt(admin)
		if len(view.Final) == 0 || view.StakePresent > 3 || slices.ContainsFunc(view.Final, func(block shownBlock) bool { return block.SharePresent > 1 }) {
			t.Errorf("more than all stake is present: %+v", view)
		}
	}
}
