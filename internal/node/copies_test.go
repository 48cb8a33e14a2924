package node_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/node"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func replaceDirectory(directory, with string) error {
	return errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(with)))
}

// The other validator has been restarted, so nobody remembers the votes that the backup lacks.
func TestASigningRecordThatIsPutBackFromABackupCountsAsLost(t *testing.T) {
	n := startNetwork(t, 2)
	v, other, backup := n.validators[0], n.validators[1], t.TempDir()
	v.stop()
	other.stop()
	n.check(errors.Join(os.CopyFS(backup, os.DirFS(v.home.Paths.Data)), replaceDirectory(v.home.Paths.Data, backup)))
	other.start()
	for range 2 { // Starting must not make the record look sound.
		v.start()
		status := v.await("stalled or voting", func(status *v1.GetNetworkResponse) bool {
			return status.Voting || status.Condition == v1.Condition_CONDITION_STALLED && strings.Contains(status.Reason, "tidewater restart")
		})
		if v.stop(); status.Voting {
			t.Fatal("it votes on a copy of its record")
		}
	}
	n.check(node.OverrideRecord(v.home))
	v.start()
	n.transfer("after")
}

// This rehearses "Lost blocks" in docs/recovery.md.
func TestAnObserversCopyGetsTheChainGoingWhenEveryLedgerIsLost(t *testing.T) {
	n := startNetwork(t, 4)
	observer, desk := n.startObserver()
	before := n.settleAt(desk, n.instruction("before"))
	n.sides.Store(&[]int{0, 0, 1, 1})
	var highest uint64
	for _, v := range n.validators {
		highest = max(highest, v.awaitStalled().Final.GetHeight())
	}
	observer.await("level", func(status *v1.GetNetworkResponse) bool { return status.Final.GetHeight() >= highest })
	observer.stop()
	for _, v := range n.validators {
		v.stop()
		n.check(os.RemoveAll(v.home.Ledger.Data))
	}
	n.sides.Store(nil)
	for _, v := range n.validators {
		v.start()
	}
	for _, v := range n.validators {
		v.await("saying what it lacks", func(status *v1.GetNetworkResponse) bool { return strings.Contains(status.Reason, "lacks blocks") })
	}

	rescuer := n.validators[0]
	rescuer.stop()
	n.check(replaceDirectory(rescuer.home.Ledger.Data, observer.home.Paths.Data))
	rescuer.start()
	after := n.transfer("after")
	for _, v := range n.validators {
		v.awaitVoting(after.Height)
	}
	if again := n.transfer("before"); again.BlockHash != before.BlockHash {
		t.Error("a retry was answered from another block")
	}
}
