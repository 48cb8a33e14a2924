package ledgernode

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// otherBuild gives every block other results.
type otherBuild struct{}

func (otherBuild) Limits(_ *chain.Block, right ledger.Limits) ledger.Limits { return right }
func (otherBuild) AlsoCovers(*chain.Block) []byte                           { return []byte("other") }

func TestALedgerThatIsStartedAfreshWaitsForACheckpointIfItCannotReplay(t *testing.T) {
	n := newTestNode(t)
	for range 2*n.network.Parameters.CheckpointInterval + 1 {
		next := n.chain.Child(n.replica.Final().Block, n.replica.Results())
		must.Succeed(t, n.replica.Finalize(n.chain.Finalize(next, n.chain.Child(next, must.Get(n.replica.Execute(next, nil))))))
	}
	must.Succeed(t, n.Close())
	n.config.Mistakes = otherBuild{}
	afresh, err := Open(n.config, func() time.Time { return n.now })
	if must.Succeed(t, err); !afresh.replica.IsBlank() || afresh.store.Height() != n.store.Height() {
		t.Error("it has a ledger, or has lost blocks")
	}
}

func TestALedgerNodeNamesItsDamagedOpeningPositions(t *testing.T) {
	n := newTestNode(t)
	must.Succeed(t, n.Close())
	n.config.Files.(*disk.Memory).Damage(n.config.Opening, 0)
	if _, err := Open(n.config, func() time.Time { return n.now }); err == nil || !strings.Contains(err.Error(), n.config.Opening) {
		t.Errorf("it starts with %v", err)
	}
}
