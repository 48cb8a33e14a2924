package ledgernode

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A testNode is a whole ledger node at the origin, which has no peers. The test plays its validator.
type testNode struct {
	*Node
	now   time.Time
	chain *chaintest.Network
}

func newTestNode(t *testing.T) testNode { return foundTestNode(t, nil) }

func foundTestNode(t *testing.T, holdings []ledger.Holding, adjust ...func(*genesis.File)) testNode {
	files := disk.NewMemory()
	var opening bytes.Buffer
	network := chaintest.New(t, []uint64{1, 1, 1, 1}, append(adjust, func(file *genesis.File) { file.Opening = must.Get(ledger.WriteOpening(&opening, holdings)) })...)
	file := network.Genesis
	must.Succeed(t, disk.WriteFile(files, "/opening", opening.Bytes()))
	now := time.UnixMilli(int64(file.Time))
	node, err := Open(Config{
		History: must.Get(epoch.NewHistory(file, chain.BLS())), Versions: versions.Released(), Files: files, Data: "/ledger", Opening: "/opening",
		Report: func(link.Report) {}, Transport: NoPeers{}, Jobs: idle{}, Log: slog.New(slog.DiscardHandler),
	}, func() time.Time { return now })
	must.Succeed(t, err)
	return testNode{node, now, network}
}

// at returns the status with the ledger at one height, once a healthy validator has said that another is final.
func (n testNode) at(ledger, validator, nonceAt uint64) Status {
	n.final.Block = &chain.Block{Header: chain.Header{Height: ledger}}
	n.Notify(n.now, link.Standing{Condition: condition.Healthy, Connected: true, Voting: true, Final: validator, NonceAt: nonceAt})
	return n.Status()
}

func TestALedgerNodeAnswersNoDeskUntilItHasItsValidatorsFinalHeight(t *testing.T) {
	n := newTestNode(t)
	if status := n.Status(); status.Condition != condition.CatchingUp || !status.Unsure || status.Fetched {
		t.Errorf("before its validator has spoken: %+v", status)
	}
	if status := n.at(75, 141, 20); status.Condition != condition.CatchingUp || !status.Unsure || status.Fetched || !strings.Contains(status.Reason(), "75 of 141") {
		t.Errorf("on an old disk: %+v", status)
	}
	if status := n.at(141, 141, 20); status.Condition != condition.Healthy || status.Unsure {
		t.Errorf("once it has caught up: %+v", status)
	}
	if status := n.at(141, 143, 20); status.Condition != condition.Healthy || status.Unsure {
		t.Errorf("while it writes the next blocks: %+v", status)
	}
}

// Votes don't wait for a ledger node, so one that has caught up can be left behind again.
func TestALedgerNodeThatConsensusHasOutrunAnswersNoDesk(t *testing.T) {
	n := newTestNode(t)
	n.at(141, 141, 20)
	n.executed = 142
	for _, tip := range []uint64{142 + maxLag, 143 + maxLag} {
		n.Notify(n.now, link.Certified{Certificate: &chain.Certificate{Statement: chain.Statement{Kind: chain.Ratify, Height: tip}}})
		if status := n.at(141, tip-2, 20); (status.Condition == condition.CatchingUp) != (tip > 142+maxLag) {
			t.Errorf("with the tip at %d: %+v", tip, status)
		}
	}
}

func TestALedgerNodeIsUnsureOfAHeightThatAnEarlierOneMayHavePassed(t *testing.T) {
	for name, c := range map[string]struct {
		ledger, validator, nonceAt uint64
		sure                       bool
	}{
		"its validator has no nonce in a block yet":  {75, 75, 0, false},
		"both were on old disks, and it still is":    {75, 141, 143, false},
		"it has reached its validator's nonce":       {141, 141, 143, true},
		"its validator could not tell its successor": {142, 141, 143, false},
	} {
		n := newTestNode(t)
		n.at(75, 75, 0)
		if status := n.at(c.ledger, c.validator, c.nonceAt); status.Unsure == c.sure {
			t.Errorf("%s: unsure is %t", name, status.Unsure)
		}
	}
}

// A snapshot sync leaves the gap, and the repairs begin only later. The operator may throw away an old copy meanwhile.
func TestAnArchiveIsNotHealthyForAMomentWhileItLacksHistory(t *testing.T) {
	n := newTestNode(t)
	n.config.Store.Archive = true
	must.Succeed(t, n.store.LeaveGapTo(141))
	if status := n.at(141, 141, 20); status.Condition != condition.Repairing {
		t.Errorf("it is %v", status.Condition)
	}
}

// The only other copy may be on a retired archive, which its operator stops once this one is healthy.
func TestAnArchiveIsNotHealthyWhileItLacksSignatures(t *testing.T) {
	n := newTestNode(t)
	n.config.Store.Archive = true
	must.Succeed(t, n.store.MarkUnsigned(store.Gap{First: 100, Last: store.EndOfTime}))
	if status := n.at(141, 141, 20); status.Condition != condition.Repairing || !strings.Contains(status.Reason(), "100 to 141") {
		t.Errorf("it is %v: %s", status.Condition, status.Reason())
	}
	n.store.MarkSigned(store.Gap{First: 100, Last: 141})
	if status := n.at(141, 141, 20); status.Condition != condition.Healthy {
		t.Errorf("with every signature it is %v: %s", status.Condition, status.Reason())
	}
}

// The operator stops the old archive once its successor is healthy.
func TestARelayThatItsStakeHasMadeAnArchiveIsNotHealthyBeforeItsRestart(t *testing.T) {
	n := newTestNode(t)
	n.config.ArchiveByStake = true
	n.Notify(n.now, link.Table{})
	if status := n.at(141, 141, 20); status.Condition != condition.Repairing {
		t.Errorf("it is %v", status.Condition)
	}
}

func TestANodeStaysAnArchiveWhenItsBucketIsTakenAway(t *testing.T) {
	n := newTestNode(t)
	shelf, _, err := n.store.OpenShelf(custody.BucketShelf)
	must.Succeed(t, errors.Join(err, shelf.Write(custody.BucketNotes, func(io.Writer) error { return nil }), n.Close()))
	if !must.Get(Open(n.config, func() time.Time { return n.now })).store.IsArchive() {
		t.Error("it has become a relay that prunes")
	}
}

func TestARelayWithoutItsSigningRecordServesNoDeskInAStall(t *testing.T) {
	n := newTestNode(t)
	for _, hasRecord := range []bool{false, true} {
		n.Notify(n.now, link.Standing{Condition: condition.Stalled, Reason: "no quorum", Connected: true, Voting: hasRecord})
		if status := n.Status(); status.Condition != condition.Stalled || status.MayBeRestored == hasRecord || status.Fetched != hasRecord || status.Reason() != "no quorum" {
			t.Errorf("with a record: %v. It is %v, because of %q", hasRecord, status.Condition, status.Reason())
		}
	}
}
