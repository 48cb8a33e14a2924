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

var errOtherHistory = errors.New(`the member's history is not the one that this gateway has reported, as after a fork: see "An alarm" in docs/recovery.md`)

// findFinal learns the newest final block.
func (g *Gateway) findFinal(ctx context.Context) (trouble error) {
	ctx, cancel := context.WithTimeout(ctx, networkTimeout)
	defer cancel()
	if g.opened.IsZero() {
		g.opened = g.now()
	}
	final, trouble := g.Network.Final(ctx)
	if trouble == nil {
		g.final = final
	}
	return trouble
}

// follow notes a turn's worth of the member's outcomes, of those that have been read.
func (g *Gateway) follow(ctx context.Context) (trouble error) {
	r := &g.reading
	isDue := r.failure == nil || g.now().Sub(r.progressed) >= retryPause
	if r.pages == nil && g.Progress.Cursor.Height <= g.final.Height && isDue {
		g.startReading(ctx)
	}
	for noted, reported := 0, 0; noted < maxNoted && reported < turnSize && r.hasPage(g.now()); noted++ {
		cursor := &g.Progress.Cursor
		reaches := r.page.Complete.Height+1 >= cursor.Height && r.page.Complete.Time >= cursor.Time
		if root := g.Progress.Root; reaches && root != (genesis.Hash{}) && root != r.page.Before {
			return errOtherHistory
		}
		if r.progressed = g.now(); len(r.page.Outcomes) == 0 {
			if reaches {
				g.Progress.Root = r.page.After
			}
			cursor.Height = max(cursor.Height, r.page.Complete.Height+1)
			r.clock, r.page = int64(r.page.Complete.Clock), nil
			continue
		}
		next, written := r.page.Outcomes[0], g.Progress.Written
		if !g.knowsHoursOf(next.Receipt) {
			break
		}
		if g.note(next); g.Progress.Written > written {
			reported++
		}
		cursor.Number, cursor.Height, r.page.Outcomes = next.Number+1, next.Height, r.page.Outcomes[1:]
		g.Progress.Root = genesis.Hash{}
	}
	if r.failure == nil && r.pages != nil && g.now().Sub(r.progressed) > networkTimeout {
		return fmt.Errorf("the member's history from height %d is slow to come", g.Progress.Cursor.Height)
	}
	return r.failure
}

// nextToBeAnswered returns the entries of a turn's worth of the outcomes that have been read, each once.
func (g *Gateway) nextToBeAnswered() (entries []*entry) {
	outcomes := cmp.Or(g.reading.page, new(receipt.FeedPage)).Outcomes
	for _, next := range outcomes[:min(len(outcomes), turnSize)] {
		if e := g.Entries.rows[next.Instruction.Ref]; e != nil && g.isOwn(&next.Instruction) && !slices.Contains(entries, e) {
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
	request := client.FeedRequest{From: g.Progress.Cursor, Detail: receipt.Receipts}
	g.reading.pages, g.reading.ended, g.reading.progressed = pages, ended, g.now()
	g.start(func() {
		defer close(pages)
		var unfinished []receipt.FeedOutcome
		err := g.Network.Feed(ctx, g.Signer, request, func(read *receipt.FeedPage) error {
			page, all := *read, append(unfinished, read.Outcomes...)
			whole := sort.Search(len(all), func(i int) bool { return all[i].Height > page.Complete.Height })
			page.Outcomes, unfinished = all[:whole], all[whole:]
			select {
			case pages <- page:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		if err != nil {
			*ended = fmt.Errorf("reading the member's history from height %d: %w", request.From.Height, err)
		}
	})
}
