package node_test

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// It has no opening positions, so it starts from a checkpoint, and only an archive would go back for the first block.
func TestALeafThatBecomesTheLargestFetchesTheLedgerAndThenTheWholeHistory(t *testing.T) {
	testkit.Slow(t)
	n := startNetworkOf(t, []uint64{100, 1}, func(p *genesis.Parameters) { p.MinimumRelays = 1 })
	v := n.validators[1]
	if v.home.Paths.Opening != "" {
		t.Errorf("a leaf is given %s", v.home.Paths.Opening)
	}
	v.stop()
	v.home.History.Archive = false
	v.start()
	hasFirstBlock := func(*v1.GetNetworkResponse) bool {
		return health(v.home.Ledger.Admin) != 0 && json.Valid(n.fetch(v.home.Ledger.Admin, "/block.json?height=1"))
	}

	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 60}}})
	v.await("a healthy relay", func(status *v1.GetNetworkResponse) bool {
		return status.Relay && status.Epoch == 1 && status.Condition == v1.Condition_CONDITION_HEALTHY
	})
	if hasFirstBlock(nil) || custody.IsMarked(disk.OS{}, v.home.Ledger.Data) {
		t.Error("the smaller relay is an archive")
	}

	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 160}}})
	v.await("an archive", func(*v1.GetNetworkResponse) bool { return custody.IsMarked(disk.OS{}, v.home.Ledger.Data) })
	v.await("holding the first block", hasFirstBlock)
	select {
	case err := <-v.ledgerEnded:
		t.Errorf("the restart is reported as a failure: %v", err)
	default:
	}
}

// loseFormerArchivesDisk returns once its ledger node has started, while no peer can give it the handover.
func loseFormerArchivesDisk(t *testing.T) (*network, *validator) {
	n := startNetworkOf(t, []uint64{100, 60}, func(p *genesis.Parameters) { p.MinimumRelays = 1 })
	v := n.validators[0]
	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 1}}})
	v.await("a leaf", func(status *v1.GetNetworkResponse) bool { return !status.Relay })
	v.stop()
	v.home.History.Archive = false
	n.check(errors.Join(os.RemoveAll(v.home.Paths.Data), os.RemoveAll(v.home.Ledger.Data)))
	n.validators[1].stop()
	v.start()
	v.await("a founding archive", func(*v1.GetNetworkResponse) bool { return health(v.home.Ledger.Admin) != 0 })
	return n, v
}

func TestAFormerArchiveStaysEndedThoughItsLedgerNodeStartsBeforeTheHandovers(t *testing.T) {
	testkit.Slow(t)
	n, v := loseFormerArchivesDisk(t)
	n.validators[1].start()
	v.await("a leaf", func(status *v1.GetNetworkResponse) bool { return !status.Relay })
	if custody.IsMarked(disk.OS{}, v.home.Ledger.Data) {
		t.Error("it is an archive again")
	}
}

func TestALostDiskDoesNotReviveAFoundersArchiveThatHasEnded(t *testing.T) {
	testkit.Slow(t)
	n, v := loseFormerArchivesDisk(t)
	n.validators[1].start()
	v.await("a healthy leaf", func(status *v1.GetNetworkResponse) bool {
		return !status.Relay && status.Condition == v1.Condition_CONDITION_HEALTHY
	})
}

func TestAnArchiveThatBecomesAKeeperIsMarkedWithoutARestart(t *testing.T) {
	testkit.Slow(t)
	n := startNetworkOf(t, []uint64{100, 60}, func(p *genesis.Parameters) { p.MinimumRelays = 2 })
	v := n.validators[1]
	v.stop()
	v.home.History.Archive = true
	v.start()
	v.await("healthy", func(status *v1.GetNetworkResponse) bool { return status.Condition == v1.Condition_CONDITION_HEALTHY })
	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 160}}})
	v.await("marked", func(*v1.GetNetworkResponse) bool { return custody.IsMarked(disk.OS{}, v.home.Ledger.Data) })
}
