package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/internal/desk/stamps"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A sending is an instruction that the client has been given.
type sending struct {
	cancel context.CancelFunc
	answer atomic.Pointer[answer]
	// failed is set in the turn that finds that the client has reported a failure. judgedAt is set in the next, whose
	// final block was learnt after the report. The gateway believes the failure only once it has read the member's
	// history up to that height: see leadOfNodes.
	failed   bool
	judgedAt uint64
}

// leadOfNodes is how many more heights of the history the gateway reads before it believes a failure. The nodes that
// turned the instruction away may have been that far ahead of the gateway, and an earlier try, from before a crash, may
// be in one of those blocks.
const leadOfNodes = 2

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

// send hands the client the committed instructions that it has not been given yet. Two instructions that are on their
// way at once may reach the ledger in either order. So an instruction waits for the receipt of any earlier instruction
// about the same trade: see precedence.
func (g *Gateway) send(ctx context.Context) {
	var due []*entry
	var signed []*instruction.Instruction
	for e, ahead := range g.unsent {
		if !ahead.holdsUp(g.subjectOf(e)) {
			in := *e.instruction()
			in.Signatures = nil // It is signed afresh, since the member may have replaced its key. The terms stay the same.
			due, signed = append(due, e), append(signed, &in)
		}
	}
	for i, e := range due {
		signed[i].Sign(g.chainID, g.Signer)
		e.sending = g.submit(ctx, signed[i])
	}
}

// unsent yields each entry that the client has not been given, with those before it that have no receipt yet.
func (g *Gateway) unsent(yield func(*entry, *precedence) bool) {
	ahead := newPrecedence()
	for _, e := range g.unanswered {
		if e.sending == nil && !yield(e, ahead) {
			return
		}
		if !e.sending.hasReceipt() {
			ahead.add(g.subjectOf(e))
		}
	}
}

func (g *Gateway) submit(ctx context.Context, in *instruction.Instruction) *sending {
	ctx, cancel := context.WithCancel(ctx)
	s := &sending{cancel: cancel}
	done := func(r *receipt.Receipt, err error) { s.answer.Store(&answer{r, err}) }
	if err := g.Network.SubmitForFirst(ctx, in, done); err != nil {
		done(nil, err)
	}
	return s
}

// collectAnswers handles the client's answers to what the gateway has sent. Receipts normally come
// from the member's history instead, so that replies keep the ledger's order. That leaves rejections,
// which are in no block, and any receipt that a node has left out of the history.
func (g *Gateway) collectAnswers() {
	for _, e := range g.unanswered {
		if e.sending == nil || e.answered() {
			continue
		}
		switch a := e.sending.answer.Load(); {
		case a == nil:
		case a.err != nil && !e.sending.failed:
			e.sending.failed = true
		case a.err != nil && e.sending.judgedAt == 0:
			e.sending.judgedAt = g.final.Height + leadOfNodes
		case a.err != nil && e.sending.judgedAt < g.Progress.Cursor.Height:
			g.turnedAway(e, a.err)
		case a.err != nil:
		case a.receipt.Height < g.Progress.Cursor.Height:
			g.Log.Warn("a node left a receipt out of the member's history", "ref", a.receipt.Instruction.Ref, "height", a.receipt.Height)
			g.note(a.receipt)
		}
	}
	g.unanswered = slices.DeleteFunc(g.unanswered, func(e *entry) bool {
		if e.answered() && e.sending != nil {
			e.sending.cancel()
		}
		return e.answered()
	})
}

// turnedAway reports a failure to the back office, or has the instruction sent again if the failure may be temporary.
// It keeps the entry, since a node that holds the signed instruction may yet pass it on.
func (g *Gateway) turnedAway(e *entry, err error) {
	switch faults := explain(err); {
	case isTooOld(err) && stops(e.instruction().Kind):
		g.renew(e)
	case faults != nil:
		g.refuse(e, faults)
		return
	}
	e.sending.cancel()
	e.sending = nil
}

// renew gives a hold or a cancellation a new signing time, since it has waited too long for its first. To reject it would
// let go the later messages that count on it. Its ref is the gateway's own, and the first try can never take effect now.
func (g *Gateway) renew(e *entry) {
	now := time.UnixMilli(max(g.now().UnixMilli(), int64(g.final.Time)))
	in := *e.instruction()
	in.Stamp, _ = stamps.Decide(stamps.MadeUp(now), stamps.Request{Began: now, Now: now}) // A made-up ref is new until now.
	in.Expiry, in.Signatures = now.Add(instructionLife).UnixMilli(), nil
	in.Sign(g.chainID, g.Signer)
	e.Signed, e.decoded = in.Encode(), nil
	g.setEntry(in.Ref, e)
}

func isTooOld(err error) bool {
	rejection, rejected := errors.AsType[*client.RejectedError](err)
	return errors.Is(err, client.ErrTooOld) || rejected && rejection.Field == "stamp" && strings.HasPrefix(rejection.Problem, "is too old")
}

// refuse rejects the message of an entry that has no receipt.
func (g *Gateway) refuse(e *entry, faults iso20022.Faults) {
	e.Rejected, e.Ended = true, g.now().UnixMilli()
	g.setEntry(g.nameOf(e.instruction().Ref), e)
	g.noteRequest(e, false)
	g.reject(arrival{Message: e.source(), label: e.Label}, e.Request, faults)
}

// explain puts a failure in ISO 20022's terms. It returns nil for a failure after which the instruction is to be sent
// again.
func explain(err error) iso20022.Faults {
	rejection, rejected := errors.AsType[*client.RejectedError](err)
	code := "OTHR"
	switch {
	case isTooOld(err):
		return faultOf("LATE", "It was not seen to reach the ledger within the network's window, and now it never can. Check your statement, and send it again.")
	case !rejected:
		return nil
	case strings.HasSuffix(rejection.Field, "_account"):
		code = "SAFE"
	case strings.HasSuffix(rejection.Field, "_member"):
		code = "ICAG"
	}
	return faultOf(code, fmt.Sprintf("The ledger's admission check turned it away (%s: %s).", rejection.Field, rejection.Problem))
}
