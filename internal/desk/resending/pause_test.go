package resending

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Bug 1940. The chain is in the newest version by the time that a desk looks.
func TestARestartPutsThingsOffOnlyByItsOwnVersion(t *testing.T) {
	const drafted = 1_800_000_100_000
	first, second := ledgertest.Signer(0, 0), ledgertest.Signer(1, 0)
	for version, want := range map[genesis.Version]int64{genesis.Version4: 0, genesis.NewestVersion: drafted} {
		n := chaintest.New(t, []uint64{1, 1, 1, 1}, ledgertest.Found, func(file *genesis.File) { file.Version = version })
		restart := n.SignRestart(n.History.Latest(), &epoch.Restart{Time: drafted, Base: n.Header(chain.Alone(0), 10)}, first, second)
		must.Succeed(t, n.History.TakeRestart([]*epoch.Handover{restart}))
		upgrade := &epoch.Upgrade{Version: genesis.NewestVersion, Parameters: n.Parameters}
		upgrade.Parameters.CheckpointInterval *= 2
		n.Change(20, n.Approve(upgrade, first, second))
		if got := PutOffAt(n.History); got != want {
			t.Errorf("after a restart in version %v, things are put off from %d", version, got)
		}
	}
}
