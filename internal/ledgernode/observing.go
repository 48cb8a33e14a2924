package ledgernode

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// An observer is a ledger node without stake. It has no validator, and no other ledger node is its peer. Package
// observer stands in for both the validator and the peers: it sends the notices Table, Standing and RollCall, and
// brings each block once the block is final.

// A Proven block has a true proof of finality, and desks' signatures that are right. Nothing else about it has been checked.
type Proven struct {
	chain.FinalBlock
	Contents []*mempool.Batch
	// ArrivedAt is when the first of the block's batches came. Fetched says that the block came while catching up.
	ArrivedAt time.Time
	Fetched   bool
	// Done is called once the block is final here. If the block turns out to be false, the alarm is raised, and Done is
	// not called.
	Done func()
}

// TakeProven gives an observer the child of its newest final block.
func (n *Node) TakeProven(now time.Time, block *Proven) {
	if n.halted() {
		return
	}
	if parent := n.executions[block.Parent]; parent == nil {
		n.foundFalse(block.Block, errors.New("it does not follow the final block before it"))
	} else if fault := cmp.Or(parent.checkChild(block.Block), n.checkElectorate(block.Block)); fault != nil {
		n.foundFalse(block.Block, fault)
	} else {
		n.finals = append(n.finals, finalization{Final: Final{FinalBlock: block.FinalBlock, Fetched: block.Fetched}, batches: block.Contents, proven: block})
	}
	n.settle(now)
}

func (n *Node) appliedProven(now time.Time, final finalization) {
	if len(final.Batches) > 0 {
		final.LongestWait, final.MeanWait = now.Sub(final.proven.ArrivedAt), now.Sub(final.proven.ArrivedAt)
	}
	n.applied(now, final.Final)
	final.proven.Done()
}

// SkipTo moves an observer that has been given no block to a checkpoint, whose pieces are in its store. It then calls done.
func (n *Node) SkipTo(checkpoint *replica.Manifest, done func()) {
	jobs{n}.Start(job.Job{Lane: job.Ledger, Work: func() error {
		return errors.Join(n.replica.Import(checkpoint), n.store.WantPieces(nil))
	}, Done: func(now time.Time) {
		n.applied(now, Final{FinalBlock: checkpoint.Final(), Fetched: true})
		done()
	}})
}

// FoundFalse raises the alarm for a fault that was found in a block before it got here.
func (n *Node) FoundFalse(now time.Time, block *chain.Block, fault error) {
	n.foundFalse(block, fault)
	n.settle(now)
}

// FoundFork raises the alarm for a proof that has been verified.
func (n *Node) FoundFork(now time.Time, fork *chain.Fork) {
	n.raiseAlarm(fork)
	n.settle(now)
}

// checkElectorate checks that a block was voted on by the electorate that the ledger says is in force. Handovers alone
// show only what a quorum signed. Only the ledger shows that the operators' amendments were really executed, and not
// withdrawn.
func (n *Node) checkElectorate(block *chain.Block) error {
	if named := n.network.ElectorateAfter(&n.final.Header); block.Electorate != named {
		return fmt.Errorf("it was voted on by %v, and its parent names %v", block.Electorate, named)
	}
	succession := n.replica.Succession()
	inForce := succession.Epoch
	if succession.Started {
		inForce = succession.Next
	}
	if restarted, _ := n.config.History.RestartAfter(block.Parent); restarted != nil {
		inForce = restarted
	}
	voters, err := n.network.For(block.Electorate)
	if err == nil && !chain.IsClosing(block.Height) && voters.Epoch != inForce.ID {
		return fmt.Errorf("it was voted on by %v, which is not the ledger's", block.Electorate)
	}
	return err
}

// NoPeers is an observer's transport.
type NoPeers struct{}

func (NoPeers) Send(stake.Index, peer.Channel, []byte) bool { return false }
func (NoPeers) Keep([]stake.Index)                          {}
func (NoPeers) Pause(stake.Index, time.Duration)            {}
func (NoPeers) Ban(stake.Index, string)                     {}
func (NoPeers) Update(peer.Directory)                       {}
