package ledgernode

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A headStart is the part of the next block that has been executed before its proposal: see mempool/forecast.go.
type headStart struct {
	mempool.HeadStart
	parent chain.Hash
	took   time.Duration
}

// closingAtTop returns the branch's last block, if that is a closing block.
func (n *Node) closingAtTop() (_ hashedBlock, found bool) {
	if len(n.branch) == 0 {
		return hashedBlock{}, false
	}
	top := n.branch[len(n.branch)-1]
	return top, chain.IsClosing(top.Height)
}

// startAhead executes some more of what has been forecast. It is for when the executor has nothing else to do.
func (n *Node) startAhead(since time.Time) {
	closing, found := n.closingAtTop()
	if !found || n.executions[closing.hash] == nil {
		return
	}
	start, added := n.pool.HeadStart(&closing.Header)
	if added == 0 {
		return
	}
	if n.ahead.parent != closing.hash || !n.ahead.Begins(start.Time, start.Batches) {
		n.ahead = headStart{parent: closing.hash}
	}
	n.startJob(costOf(start.Batches[len(n.ahead.Batches):]), func() error {
		n.replica.StartAhead(closing.hash, start)
		return nil
	}, func(now time.Time) {
		n.ahead.HeadStart, n.ahead.took = start, n.ahead.took+now.Sub(since)
	})
}

// endHeadStart returns as much of the head start as is of use to a block that is about to be executed: all or nothing.
func (n *Node) endHeadStart(next *execution) headStart {
	ahead := n.ahead
	n.ahead = headStart{}
	if ahead.parent == next.block.Parent && ahead.Begins(next.block.Time, next.batches) {
		return ahead
	}
	if ahead.took > n.electorate().Parameters.BlockInterval.Duration()/20 {
		n.config.Log.Info("a block differs from its forecast", "height", next.block.Height, "iteration", next.block.Iteration,
			"later_ms", int64(next.block.Time-ahead.Time), "wasted", ahead.took)
	}
	return headStart{}
}
