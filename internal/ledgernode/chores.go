package ledgernode

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// mostPutOff is for how long chores may be put off in a row. It outlasts a return, and the backlog of a black start.
const mostPutOff = 30 * time.Second

// leastLateness is how old a block may be when it is final here, however short the chain's interval.
const leastLateness = 2 * time.Second

// A choresPause decides when a node puts off the work that no block waits for: see replica.PutOffChores. A low priority is not enough,
// since on a full machine the kernel still gives three such threads as much as the one that executes blocks.
//
// Chores wait while the machine is crowded and blocks are late here. That covers a node that has just started, one that is catching
// up, and a chain with a backlog or a night, whose blocks are dated an interval back. Each second of waiting is paid for by a second
// without, so whatever desks and proposers do, chores have half of the time.
type choresPause struct {
	isCrowded bool
	// keepsPace says that the last block of transfers was final here before the next was due.
	keepsPace bool
	isOn      bool
	// owed is how much longer chores had waited than run, as of reviewedAt. Once it reaches mostPutOff, all of it is repaid.
	owed       time.Duration
	isRepaying bool
	reviewedAt time.Time
}

// review reports whether chores are to wait from now on.
func (p *choresPause) review(now time.Time) bool {
	if passed := now.Sub(p.reviewedAt); p.isOn {
		p.owed = min(p.owed+passed, mostPutOff)
	} else {
		p.owed = max(p.owed-passed, 0)
	}
	p.isRepaying = p.owed == mostPutOff || p.isRepaying && p.owed > 0
	p.reviewedAt, p.isOn = now, p.isCrowded && !p.keepsPace && !p.isRepaying
	return p.isOn
}

// SlowDown says how many times longer this node's work takes than it would with cores to itself.
func (n *Node) SlowDown(factor float64) {
	n.catchUp.SlowDown(factor)
	n.replica.SlowDown(factor)
	n.chores.isCrowded = factor >= replica.Crowded
}

func (n *Node) notePace(now time.Time, final *chain.Header) {
	if !chain.IsClosing(final.Height) {
		n.chores.keepsPace = n.TrueTime(now).Sub(time.UnixMilli(int64(final.Time))) < max(n.electorate().LongestGap(), leastLateness)
	}
}

// reviewChores is called at every Tick, which comes at least once a second. In a stall nothing else would start a chore that a
// reader has come to wait for.
func (n *Node) reviewChores(now time.Time) {
	wasOn := n.chores.isOn
	if n.replica.PutOffChores(n.chores.review(now)); wasOn {
		n.replica.StartUpkeep(jobs{n})
	}
}
