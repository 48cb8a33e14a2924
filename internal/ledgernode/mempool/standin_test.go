package mempool

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// standIn is the state of a stand-in for consensus. A block is ratified once two-thirds of
// the relays hold it. Its empty successor follows at once, and makes it final. The
// next block opens after an interval, or at once if this one was full.
type standIn struct {
	// stalled holds the next proposal back.
	stalled bool
	// needed, if not zero, is how many relays must hold a block in place of two-thirds. The uncounted are not among them.
	needed    int
	uncounted stake.Set
	height    uint64
	// branch is the last empty successor, which is ratified and not final.
	branch []*chain.Block
	blocks []*chain.Block
	// copies counts the instructions that blocks have held more than once.
	copies int
	// refusals counts the times that a relay has taken an honest block for a censor's.
	refusals int
	// late is how long the proposer has waited for offers. As in consensus, a late block doesn't put off the next.
	late time.Duration
	// slowest is the longest that a block has taken to be held by a quorum.
	slowest time.Duration
}

// step is about what one round of votes takes.
const step = 160 * ms

func (w *world) proposer() *node { return w.proposerAfter(w.height) }

func (w *world) proposerAfter(height uint64) *node {
	for turn := int(height / 2 * 5); ; turn++ {
		if n := w.relays[turn%len(w.relays)]; !n.paused && !n.absent {
			return n
		}
	}
}

func (w *world) everywhere(event func(*node)) {
	for _, n := range w.relays {
		if n.isBehind {
			n.unheard = append(n.unheard, event)
		} else {
			n.do(func() { event(n) })
		}
	}
}

// catchUp tells a relay that is behind what the chain has done meanwhile.
func (n *node) catchUp() {
	for _, event := range n.unheard {
		n.do(func() { event(n) })
	}
	n.isBehind, n.unheard = false, nil
}

func (w *world) schedule(opening time.Time) {
	proposer := w.proposer().index
	w.everywhere(func(n *node) { n.pool.NextOpening(w.now, opening, proposer) })
	w.after(opening.Sub(w.now), w.propose)
}

func (w *world) canvass(parent uint64, opening time.Time) {
	w.after(opening.Sub(w.now)-500*ms, func() {
		n := w.proposerAfter(parent)
		n.do(func() { n.pool.Canvass(w.now) })
	})
}

func (w *world) blockOf(height uint64, batches ...chain.Hash) *chain.Block {
	header := chain.Header{Height: height, Time: uint64(w.now.UnixMilli()), Contents: chain.ContentsHash(batches)}
	return &chain.Block{Header: header, Batches: batches}
}

func (w *world) propose() {
	if w.stalled {
		w.after(100*ms, w.propose)
		return
	}
	proposer := w.proposer()
	if proposer.pool.AwaitsOffers() {
		w.late += ms
		w.after(ms, w.propose)
		return
	}
	block := w.blockOf(w.height+1, proposer.pool.Select(w.now, w.branch)...)
	if holding := proposer.pool.Holds(block); holding == chain.Invalid || holding == chain.Missing && !proposer.pool.advance.isAllowed(w.now) {
		w.Fatalf("relay %d proposed what it can't vote for", proposer.index)
	}
	var transfers []*transfer
	for _, digest := range block.Batches {
		for _, body := range BodiesOf(proposer.pool.Arrived(digest)) {
			transfers = append(transfers, w.transferOf(body[2:]))
		}
	}
	for _, n := range w.relays {
		w.after(proposer.delay(n.index), func() { n.fetch(block, proposer) })
	}
	w.after(80*ms, func() { w.awaitQuorum(block, transfers, proposer.pool.Full(block)) })
}

func (w *world) awaitQuorum(block *chain.Block, transfers []*transfer, full bool) {
	holders, proposed := 0, time.UnixMilli(int64(block.Time))
	for _, n := range w.relays {
		if !n.paused && !w.uncounted.Has(n.index) && n.pool.Holds(block) == chain.Held {
			holders++
			if w.lose == nil && n.pool.Censors(block, w.branch, proposed.Add(-600*ms)) {
				w.refusals++
			}
		}
	}
	if holders < cmp.Or(w.needed, 2*len(w.relays)/3+1) {
		w.after(20*ms, func() { w.awaitQuorum(block, transfers, full) })
		return
	}
	w.slowest = max(w.slowest, w.now.Sub(proposed))
	for _, t := range transfers {
		if t.ordered.IsZero() {
			t.ordered = w.now
		} else {
			w.copies++
		}
	}
	next := proposed.Add(w.interval() - w.late)
	w.late = 0
	if full {
		next = w.now
	}
	w.after(step, func() { w.ratify(block, transfers, next) })
}

func (w *world) ratify(block *chain.Block, transfers []*transfer, next time.Time) {
	successor := w.blockOf(block.Height + 1)
	successor.Time = block.Time
	branch := append(slices.Clone(w.branch), block)
	proposer := w.proposerAfter(successor.Height).index
	w.everywhere(func(n *node) {
		n.pool.Ratified(w.now, branch)
		n.pool.NextOpening(w.now, timer.Later(next, w.now), proposer)
	})
	w.canvass(successor.Height, next)
	w.after(2*step, func() {
		w.height, w.branch, w.blocks = successor.Height, []*chain.Block{successor}, append(w.blocks, block)
		for _, t := range transfers {
			t.final = true
		}
		w.everywhere(func(n *node) {
			n.pool.Ratified(w.now, append(slices.Clone(branch), successor))
			for _, final := range branch {
				n.finalize(final)
			}
		})
		w.schedule(next)
	})
}

func (n *node) finalize(block *chain.Block) {
	for _, digest := range block.Batches {
		n.finals[digest] = true
	}
	n.finalHeight = block.Height
	n.pool.Final(n.now, block)
}
