package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A sending is an instruction that the client has been given.
type sending struct {
	cancel context.CancelFunc
	answer atomic.Pointer[answer]
	// since is when this process first sent it, and last when it last did. undecided is why the try before failed.
	since, last time.Time
	undecided   error
	// sought is when it was first sent, or last looked for among the open trades.
	sought time.Time
}

type answer struct {
	receipt *receipt.Receipt
	err     error
}

// hasReceipt reports whether the instruction is in the ledger, though the member's history may not have been read that
// far.
func (s *sending) hasReceipt() bool {
	return s != nil && s.answer.Load() != nil && s.answer.Load().err == nil
}

// withoutReceipt counts the instructions that are still on their way. Those that only wait for the history to be read
// don't count, since another member can keep that behind.
func (g *Gateway) withoutReceipt() (count int) {
	for _, e := range g.unanswered {
		if !e.sending.hasReceipt() {
			count++
		}
	}
	return count
}

// isUndecided reports whether the client has given up without a proof of what became of the instruction.
func (s *sending) isUndecided() bool {
	a := s.answer.Load()
	return a != nil && a.receipt == nil
}

// chooseWhatToSend returns the entries that the client has not been given, and that need wait no longer: see precedence. It
// comes before the commit, so that the journal knows which may have left.
func (g *Gateway) chooseWhatToSend() (due []*entry) {
	slices.SortFunc(g.unanswered, byMessage)
	earlier, queue := newPrecedence(g.state), g.queue
	// stalled are the releases that wait for another trade, by TxId. condemned are the trades that are held for a cancellation.
	stalled, condemned := map[string][]*entry{}, map[string]bool{}
	fixed := sync.OnceValue(g.fixedSides)
	for i := 0; i < len(g.unanswered); i++ {
		e := g.unanswered[i]
		if e.answered() {
			continue
		}
		g.renew(e)
		queue = g.addQueuedBefore(e, queue, earlier)
		about, mayBePassed := g.subjectOf(e), false
		switch permission := g.permissionFor(e, fixed); {
		case g.hasArrived(e):
			continue
		case e.sending != nil:
		case permission == forbidden:
			g.reject(arrival{Message: e.source(), label: e.Label}, e.Request, isFixed)
			g.withdraw(e)
			continue
		case about.kind == instruction.Release && e.Unsent && condemned[about.txID]:
			g.overrule(e)
			continue
		case permission == inDoubt || earlier.ownTradeHoldsUp(about) || earlier.othersHoldUp(about):
			// A hold can't pass a release that may have left, which would lift it.
			mayBePassed = isRequest(about.kind) && (e.Unsent || about.kind != instruction.Release)
			if about.kind == instruction.Release {
				stalled[about.txID] = append(stalled[about.txID], e)
			} else if permission == granted && !earlier.ownTradeHoldsUp(about) && g.needsStandIn(e) {
				g.unanswered = slices.Insert(g.unanswered, i+1, g.standIn(e))
			}
		default:
			if about.kind == instruction.Hold {
				g.overrule(stalled[about.txID]...)
				delete(stalled, about.txID)
			}
			due, e.Unsent = append(due, e), false
			g.Entries.set(g.nameOf(e.instruction().Ref), e)
		}
		if earlier.add(about, mayBePassed); e.HasStandIn {
			condemned[about.txID] = true
		}
	}
	return due
}

// addQueuedBefore adds what came before an entry and is still in the queue. It returns the rest of the queue.
func (g *Gateway) addQueuedBefore(e *entry, queue []*queued, earlier *precedence) []*queued {
	for ; len(queue) > 0 && queue[0].number <= e.Number; queue = queue[1:] {
		isItsOwn := queue[0].number == e.Number
		for place, about := range g.untaken(queue[0]) {
			if !isItsOwn || place < e.Request {
				earlier.add(about, false)
			}
		}
		if isItsOwn {
			break
		}
	}
	return queue
}

// overrule denies releases that would lift a later hold, or one that stands in for a cancellation.
func (g *Gateway) overrule(releases ...*entry) {
	for _, e := range releases {
		g.reply(e.Label, e.source().Overruled(e.Request))
		g.withdraw(e)
	}
}

// hasArrived reports whether the ledger has an entry's instruction. If nodes have pruned an open trade's steps, no receipt
// comes until it ends. So they are asked about one that requests are waiting for.
func (g *Gateway) hasArrived(e *entry) bool {
	s, in := e.sending, e.instruction()
	if s.hasReceipt() {
		// A receipt from before the cursor shows a repeat, which the next turn will refuse.
		return s.answer.Load().receipt.Height >= g.Progress.Cursor.Height
	}
	if s != nil && !e.isOpen && g.requested[g.nameOf(in.Ref)] > 0 && g.now().Sub(s.sought).Abs() >= receiptPatience {
		r, err := g.newestReceipt(g.targets, in.Ref)
		if e.isOpen = r != nil && !r.Outcome.Ended() && r.Height >= g.Progress.Cursor.Height && in.SameTerms(&r.Instruction); !errors.Is(err, errWait) {
			s.sought = g.now()
		}
	}
	return e.isOpen
}

// send hands the client the instructions that are due, and again those that it has left undecided.
func (g *Gateway) send(ctx context.Context, due []*entry) {
	for _, e := range due {
		g.submit(ctx, e, &sending{since: g.now(), sought: g.now()})
	}
	for _, e := range g.unanswered {
		if s := e.sending; s != nil && !e.answered() && s.isUndecided() && g.now().Sub(s.last).Abs() >= retryPause {
			s.cancel()
			g.submit(ctx, e, &sending{since: s.since, sought: s.sought, undecided: s.answer.Load().err})
		}
	}
}

// releaseGrain lets holds and releases that came together share a signature. No word of a hold can come back so soon.
const releaseGrain = 10 * time.Millisecond

func (g *Gateway) submit(ctx context.Context, e *entry, s *sending) {
	in := *e.instruction()
	in.Signatures, in.Expiry = nil, g.now().Add(instructionLife).UnixMilli()
	ctx, s.cancel = context.WithCancel(ctx)
	e.sending, s.last = s, g.now()
	done := func(r *receipt.Receipt, err error) {
		if used, is := errors.AsType[*client.RefUsedError](err); is {
			r = used.First
		}
		s.answer.Store(&answer{r, err})
	}
	var err error
	if (in.Kind == instruction.Release || in.Kind == instruction.Hold) && e.Came != 0 { // A release lifts only the holds that came before it.
		err = g.Network.SubmitAsOf(ctx, &in, time.UnixMilli(e.Came).Truncate(releaseGrain), done, client.SignWith(g.Signer))
	} else {
		err = g.Network.SubmitForFirst(ctx, &in, done, client.SignWith(g.Signer))
	}
	if err != nil {
		done(nil, err)
	}
}

// collectAnswers handles the client's answers to what the gateway has sent. Replies come from the feed instead, so that
// they keep the ledger's order. That leaves the repeats: those whose ref has other terms, or a receipt that the feed has
// already passed. Nothing else is ever rejected once it has been sent, since a node that turns it away may yet pass it on.
func (g *Gateway) collectAnswers() (trouble error) {
	for _, e := range g.unanswered {
		if e.sending == nil || e.answered() {
			continue
		}
		switch a := cmp.Or(e.sending.answer.Load(), &answer{err: e.sending.undecided}); {
		case a.receipt != nil && (a.err != nil || a.receipt.Height < g.Progress.Cursor.Height):
			g.refuseRepeat(e, a.receipt)
		case a.receipt != nil || trouble != nil:
		case a.err != nil:
			trouble = fmt.Errorf("sending %q: %w", e.instruction().Ref, a.err)
		case g.now().Sub(e.sending.since) > maxSilence:
			trouble = fmt.Errorf("%q has had no answer for over %v", e.instruction().Ref, maxSilence)
		}
	}
	g.unanswered = slices.DeleteFunc(g.unanswered, func(e *entry) bool {
		if e.answered() && e.sending != nil {
			e.sending.cancel()
		}
		return e.answered()
	})
	return trouble
}

// refuseRepeat rejects the message of an entry whose ref was used before. Releases and cancellations that wait behind it
// were checked against that message, and not against the real trade. So they go on only if the terms are the same.
func (g *Gateway) refuseRepeat(e *entry, first *receipt.Receipt) {
	name, isSame := g.nameOf(e.instruction().Ref), e.instruction().SameTerms(&first.Instruction)
	g.reject(arrival{Message: e.source(), label: e.Label}, e.Request, g.repeats(first))
	g.withdraw(e)
	if g.requested[name] == 0 {
		return
	}
	for _, request := range g.unanswered {
		switch {
		case request.Target != name || request.sending != nil || request.answered():
		case first.Outcome.Ended():
			g.reply(request.Label, request.source().Answer(request.Request, instruction.NotOpen, standingBy(first)))
			g.withdraw(request)
		case request.instruction().Kind == instruction.Release && request.source().PossibleDuplicate:
			g.reject(arrival{Message: request.source(), label: request.Label}, request.Request, mayRepeatRelease)
			g.withdraw(request)
		case !isSame && request.instruction().Kind != instruction.Hold:
			g.reject(arrival{Message: request.source(), label: request.Label}, request.Request,
				faultOf("OTHR", "The TxId is that of an earlier trade, with other terms than you last gave. If you mean that trade, send this again."))
			g.withdraw(request)
		}
	}
}

// withdraw ends an entry that will have no outcome of its own.
func (g *Gateway) withdraw(e *entry) {
	g.setEntry(g.nameOf(e.instruction().Ref), nil)
	e.withdrawn = true
}
