package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A reading is the one read of the member's feed that is under way. It runs beside the turns, since a few full blocks
// may take longer to fetch than any turn may last.
type reading struct {
	// pages is nil while no read is under way. The reader sets ended, and then closes it.
	pages chan receipt.FeedPage
	ended *error
	// page is the one that is being noted, less the outcomes that have been.
	page *receipt.FeedPage
	// acted has the requests that have taken effect in that page. Their outcomes come after those that they cause.
	acted map[act]bool
	// previous is the outcome that was noted last.
	previous *receipt.Receipt
	// clock is a time. All outcomes that count as of before it have been noted.
	clock int64
	// failure is why the last read ended early. It stands until another makes progress.
	failure error
	// progressed is when the read began, ended or last gave something.
	progressed time.Time
}

// An act is a kind of request, and the ref that it names.
type act struct {
	kind   instruction.Kind
	target string
}

func actsIn(page *receipt.FeedPage) map[act]bool {
	acts := map[act]bool{}
	for i, o := range page.Outcomes {
		in := &o.Instruction
		if !isRequest(in.Kind) || o.Outcome != instruction.Settled {
			continue
		}
		if acts[act{in.Kind, in.Target}] = true; in.Kind != instruction.Cancel || i < 2 {
			continue
		}
		// A cancellation ends both sides of a trade between own accounts, and their outcomes come just before its own.
		a, b := page.Outcomes[i-2], page.Outcomes[i-1]
		if a.Outcome == instruction.Cancelled && a.Height == o.Height && isTwoSided(&a.Instruction) && sideOf(&a.Instruction) == sideOf(&b.Instruction).other() {
			acts[act{in.Kind, a.Instruction.Ref}], acts[act{in.Kind, b.Instruction.Ref}] = true, true
		}
	}
	return acts
}

var errOtherHistory = errors.New(`the member's history is not the one that this gateway has reported, as after a fork: see "After a restart" in docs/desk.md`)

// findFinal learns the newest final block in reach. Turns go on in a stall, so it may be stale: see isFreshFor.
func (g *Gateway) findFinal(ctx context.Context) (trouble error) {
	ctx, cancel := context.WithTimeout(ctx, networkTimeout)
	defer cancel()
	if g.opened.IsZero() {
		g.opened = g.now()
	}
	final, trouble := g.Network.Final(client.AllowStale(ctx))
	if trouble == nil {
		g.final = final
	}
	return trouble
}

// isFreshFor reports whether the final block has all that had been confirmed when a message came.
func (g *Gateway) isFreshFor(q *queued) bool { return g.Network.IsFresh(g.final, q.listedAt) }

// follow notes a turn's worth of the member's outcomes, of those that have been read.
func (g *Gateway) follow(ctx context.Context) (trouble error) {
	r := &g.reading
	isDue := r.failure == nil || g.now().Sub(r.progressed) >= retryPause
	if r.pages == nil && g.Progress.Cursor.Height <= g.final.Height && isDue {
		g.startReading(ctx)
	}
	for noted, reported := 0, 0; (noted < maxNoted && reported < turnSize || r.isBetweenSides()) && r.hasPage(g.now()); noted++ {
		cursor := &g.Progress.Cursor
		if r.page.After != (genesis.Hash{}) {
			g.Progress.Root, g.Progress.RootAt = r.page.After, r.page.Next.Number
		}
		if r.progressed = g.now(); len(r.page.Outcomes) == 0 {
			cursor.Height = max(cursor.Height, r.page.Complete.Height+1)
			r.clock, r.page = int64(r.page.Complete.Clock), nil
			continue
		}
		next, written := r.page.Outcomes[0], g.Progress.Written
		if !g.knowsHoursOf(next.Receipt) {
			break
		}
		if trouble := cmp.Or(g.learnNextUnit(r.page.Outcomes), g.learnUnitOfNearMiss(next.Receipt)); trouble != nil {
			return unlessWaiting(trouble)
		}
		if g.note(next); g.Progress.Written > written {
			reported++
		}
		cursor.Number, cursor.Height, r.page.Outcomes = next.Number+1, next.Height, r.page.Outcomes[1:]
		r.previous = next.Receipt
	}
	if r.failure == nil && r.pages != nil && g.now().Sub(r.progressed) > networkTimeout {
		return fmt.Errorf("the member's history from height %d is slow to come", g.Progress.Cursor.Height)
	}
	return r.failure
}

// sellersAmount returns what settles, if the next outcome is of a buyer's side that was matched with another amount, or else 0.
func (r *reading) sellersAmount(next *receipt.Receipt) uint64 {
	buyer := receipt.OpenInstruction{Instruction: next.Instruction, Step: next.Outcome, Progress: next.Progress}
	if r.previous != nil && r.previous.Height == next.Height {
		buyer.TakeSellersAmount(&receipt.OpenInstruction{Instruction: r.previous.Instruction, Step: r.previous.Outcome})
	}
	return buyer.SellersAmount
}

// isBetweenSides reports whether the next outcome needs the previous one, which a restart would forget. No turn ends there.
func (r *reading) isBetweenSides() bool {
	return r.page != nil && len(r.page.Outcomes) > 0 && r.sellersAmount(r.page.Outcomes[0].Receipt) != 0
}

// nextToBeAnswered returns the entries of a turn's worth of the outcomes that have been read, each once.
func (g *Gateway) nextToBeAnswered() (entries []*entry) {
	outcomes := cmp.Or(g.reading.page, new(receipt.FeedPage)).Outcomes
	for _, next := range outcomes[:min(len(outcomes), turnSize)] {
		if e := g.entry(next.Instruction.Ref); e != nil && g.isOwn(&next.Instruction) && !slices.Contains(entries, e) {
			entries = append(entries, e)
		}
	}
	return entries
}

// hasPage takes the next page, if it needs one and one has come.
func (r *reading) hasPage(now time.Time) bool {
	if r.page != nil {
		return true
	}
	select {
	case page, more := <-r.pages:
		if r.progressed = now; more {
			r.page, r.acted, r.failure = &page, actsIn(&page), nil
		} else {
			r.pages, r.failure = nil, *r.ended
		}
	default:
	}
	return r.page != nil
}

// startReading reads the feed from the cursor to its head. It passes on whole blocks, so that a request is in the same page
// as what it has caused.
func (g *Gateway) startReading(ctx context.Context) {
	pages, ended := make(chan receipt.FeedPage, pagesAhead), new(error)
	from := g.Progress
	g.reading.pages, g.reading.ended, g.reading.progressed = pages, ended, g.now()
	g.start(func() {
		defer close(pages)
		if err := g.readFeed(ctx, from, pages); err != nil {
			*ended = fmt.Errorf("reading the member's history from height %d: %w", from.Cursor.Height, err)
		}
	})
}

// readFeed fails unless the history continues the one that has been reported. A page from a node that is behind the cursor
// is passed on without its root.
func (g *Gateway) readFeed(ctx context.Context, from progress, pages chan<- receipt.FeedPage) error {
	cursor, root := from.Cursor, from.Root
	if from.RootAt > cursor.Number {
		if err := g.checkRoot(ctx, root, from.RootAt); err != nil {
			return err
		}
		root = genesis.Hash{}
	}
	var unfinished []receipt.FeedOutcome
	return g.Network.Feed(client.AllowStale(ctx), g.Signer, client.FeedRequest{From: cursor, OfThisChain: true, Detail: receipt.Receipts, AllowGivenUp: true}, func(read *receipt.FeedPage) error {
		page, all := *read, append(unfinished, read.Outcomes...)
		switch {
		case len(all) == 0 && (page.Complete.Height+1 < cursor.Height || page.Complete.Time < cursor.Time):
			page.After = genesis.Hash{}
		case root != genesis.Hash{} && root != page.Before:
			return errOtherHistory
		case len(all) > 0:
			cursor.Number = all[len(all)-1].Number + 1
		}
		root, page.Next = cmp.Or(page.After, root), cursor
		whole := sort.Search(len(all), func(i int) bool { return all[i].Height > page.Complete.Height })
		page.Outcomes, unfinished = all[:whole], all[whole:]
		select {
		case pages <- page:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// checkRoot fails unless the member's first outcomes, so many, have that root.
func (g *Gateway) checkRoot(ctx context.Context, root genesis.Hash, count uint64) error {
	err := g.Network.Feed(ctx, g.Signer, client.FeedRequest{From: receipt.Cursor{Number: count}, OfThisChain: true, AllowGivenUp: true}, func(page *receipt.FeedPage) error {
		switch {
		case page.Before == root:
			return errFarEnough
		case len(page.Outcomes) > 0:
			return errOtherHistory
		}
		return nil // This node may be behind.
	})
	if errors.Is(err, errFarEnough) {
		return nil
	}
	return cmp.Or(err, errOtherHistory)
}
