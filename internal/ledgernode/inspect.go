package ledgernode

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// Holdings are what a ledger could go on from.
type Holdings struct {
	// Final is its newest final block, which it has executed. It is zero if there is no ledger.
	Final chain.FinalBlock
	// Headers are those of the last final blocks in a row, lowest first. They end with Final's.
	Headers []chain.Header
	// Blocks are those above Final that it has kept, and Batches those on its disk that are in no final block.
	Blocks  []*chain.Block
	Batches []chain.Hash
	// Change is proposed or running after Final, or nil. IsStarted says that it is running.
	Change    *epoch.Change
	IsStarted bool
	// Barred are the operators whose word it no longer takes.
	Barred epoch.BarredOperators
}

// Inspect opens the ledger of a node that is stopped, just as a start would, and returns at most so many of its headers.
// Of the configuration it needs only what says where the ledger is, and how it is kept.
func Inspect(config Config, heights int) (held Holdings, err error) {
	if !store.Exists(config.Files, config.Data) {
		return held, nil
	}
	n, err := openStopped(config)
	if err != nil {
		return held, err
	}
	defer func() { err = errors.Join(err, n.Close()) }()
	if err := n.openLedger(true, time.Time{}); err != nil || n.replica.IsBlank() {
		return held, err
	}
	succession := n.replica.Succession()
	held = Holdings{n.replica.Final(), []chain.Header{n.replica.Final().Header}, n.store.Descendants(), n.store.PendingBatches(), succession.Change, succession.Started, n.replica.Membership().Barred()}
	for last := held.Final.Header; len(held.Headers) < heights && last.Height > n.network.Origin.Height+1; {
		parent, err := n.store.Block(last.Height - 1)
		if err != nil || parent.Hash() != last.Parent {
			break
		}
		last, held.Headers = parent.Header, append(held.Headers, parent.Header)
	}
	slices.Reverse(held.Headers)
	return held, nil
}

// OpenStore opens the store of a node that is stopped, just as a start would.
func OpenStore(config Config) (*store.Store, error) {
	n, err := openStopped(config)
	return n.store, err
}

func openStopped(config Config) (*Node, error) {
	config.Store.Archive = config.Store.Archive || config.ArchiveByStake && custody.IsMarked(config.Files, config.Data)
	n := &Node{config: config, network: config.History.First()}
	err := n.openStore()
	return n, err
}
