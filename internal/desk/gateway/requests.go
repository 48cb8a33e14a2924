package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
)

// A request to hold, release or cancel has no TxId of its own, and yet a repeat must not be acted on: a release that comes
// again would lift a later hold. So its ref has a mark that is made from its message's id, and the ledger refuses a hold or
// a release whose mark the trade has seen, whatever the gateway has lost. No such ref needs an archive.
//
// The gateway notes marks too, for what the ledger doesn't remember: cancellations, releases that never got their approval,
// and requests from before a migration.
//
// Releases without an id all have the same one, since nothing tells a second from a repeat of the first.

var repeatsRequest = iso20022.Faults{iso20022.RepeatsRequest}

var mayRepeatRelease = faultOf("REFE", "This may repeat an earlier release, and would then lift a later hold. If it is new, send it without the mark of a possible duplicate.")

// requestName names a request by its message's id, its place in that message, and its trade's ref.
func requestName(id string, index int, target string) string {
	return fmt.Sprintf("%q %d %q", id, index, target)
}

func markOf(id string, index int, target string) string {
	return instruction.MarkIn(instruction.MarkedRef(0, requestName(id, index, target)))
}

func (g *Gateway) refOfRequest(a arrival, index int, in *instruction.Instruction) string {
	id := cmp.Or(a.Names()...)
	if id == "" && in.Kind != instruction.Release {
		id = fmt.Sprint(g.Progress.ID, " ", a.number)
	}
	return g.Signer.OwnRef(instruction.MarkedRef(g.newestChecked(), requestName(id, index, in.Target)))
}

// newestChecked is the number in a ref that is made up now.
func (g *Gateway) newestChecked() uint64 {
	return instruction.CheckedAt(len(g.Network.Restarts()), max(g.final.Height+1, g.Progress.Cursor.Height)-1)
}

// renew gives a request a ref that can be sent, if its own is another user's, or is so old that it needs an archive. The
// mark stays, so the ledger acts on only one of the two.
func (g *Gateway) renew(e *entry) {
	if e.Target == "" {
		return
	}
	in, s := *e.instruction(), e.sending
	isOld := s != nil && s.isUndecided() && errors.Is(s.answer.Load().err, client.ErrPruned) && client.MadeUpAt(in.Ref) < g.newestChecked()
	if instruction.MarkIn(in.Ref) == "" || !isOld && g.Signer.OwnRef(in.Ref) == in.Ref {
		return
	}
	_, marked, _ := strings.Cut(in.Ref, ".")
	in.Ref = g.Signer.OwnRef(instruction.MadeUpPrefix(g.newestChecked()) + "." + marked)
	g.changeRef(e, &in)
}

// presentRef returns the ref of the entry that stands for an instruction, which for a request may have been renewed many times.
func (g *Gateway) presentRef(in *instruction.Instruction) string {
	mark := instruction.MarkIn(in.Ref)
	if mark == "" || g.entry(g.nameOf(in.Ref)) != nil || g.requested[g.nameOf(in.Target)] == 0 {
		return in.Ref
	}
	for _, e := range g.unanswered {
		if !e.answered() && instruction.MarkIn(e.Ref) == mark && e.instruction().Kind == in.Kind {
			return e.Ref
		}
	}
	return in.Ref
}

// changeRef has an entry stand for its request under another ref. It keeps its name.
func (g *Gateway) changeRef(e *entry, in *instruction.Instruction) {
	name := g.nameOf(e.instruction().Ref)
	if g.setEntry(name, nil); e.sending != nil {
		e.sending.cancel()
	}
	e.Ref, e.Body, e.decoded, e.sending = in.Ref, in.AppendBody(nil), nil, nil
	g.setEntry(name, e)
}

// A target is what is known of the trade that a request names.
type target struct {
	// terms is nil if the trade is not known to be open.
	terms    *instruction.Instruction
	source   *iso20022.Message
	standing iso20022.Standing
	// mayHaveBeenReleased is false only if the gateway has seen the trade's whole life, and no release in it.
	mayHaveBeenReleased bool
}

// findTarget asks the nodes about a trade that has no entry. A hold goes ahead without their answer, unless it is of a market
// claim: that is named by its payer too.
func (g *Gateway) findTarget(request *instruction.Instruction) (_ target, trouble error) {
	if e := g.entry(request.Target); e != nil && e.Outcome.Ended() {
		return target{standing: e.Standing}, nil
	} else if e != nil {
		return target{e.instruction(), e.source(), e.Standing, e.Released || e.Message == nil}, nil
	}
	switch r, err := g.newestReceipt(g.targets, request.Target); {
	case r != nil && r.Outcome.Ended():
		return target{standing: standingBy(r)}, nil
	case r != nil:
		return target{&r.Instruction, new(iso20022.Message), standingBy(r), true}, nil
	case request.Kind == instruction.Hold && !instruction.IsClaimRef(request.Target), errors.Is(err, client.ErrPruned): // Nodes forget no ref that is open.
		return target{}, nil
	default:
		return target{}, err
	}
}

// takeRequests acts on each request of a message that need not wait, so that none waits for another's trade.
func (g *Gateway) takeRequests(a arrival, q *queued, heldUp, toBeHeld map[string]bool) (trouble error) {
	requests, unidentified := g.desk.ReadRequests(a.Message)
	for i, about := range g.untaken(q) {
		t, err := target{}, unlessNeedless(unidentified, about.kind)
		if heldUp[about.txID] {
			err = errWait
		} else if err == nil && requests[i].Faults == nil {
			t, err = g.checkRequest(&requests[i], toBeHeld[about.txID])
		}
		if err != nil {
			heldUp[about.txID], trouble = about.txID != "", cmp.Or(trouble, err)
			continue
		}
		g.takeRequest(a, i, requests[i], t, q.cameAt)
		row := g.Waiting.rows[a.number]
		row.Taken = append(row.Taken, i)
		g.Waiting.set(a.number, row)
	}
	return trouble
}

// unlessNeedless drops a failure to identify a party that a request only mentions. No request waits for an archive, and a
// hold doesn't wait at all.
func unlessNeedless(trouble error, kind instruction.Kind) error {
	if kind == instruction.Hold || errors.Is(trouble, client.ErrPruned) {
		return nil
	}
	return trouble
}

// checkRequest holds a request against its trade, and sets its faults.
func (g *Gateway) checkRequest(request *iso20022.Request, delaysHold bool) (t target, trouble error) {
	in := &request.Instruction
	if t, trouble = g.findTarget(in); t.terms == nil {
		return t, trouble
	}
	if t.source.ForbidsRequests() {
		request.Faults = isFixed
		return t, nil
	}
	in.ClosingLeg = g.desk.NamesClosingLeg(*request, t.terms, t.source)
	if g.mustDropLeg(in) && !t.standing.Opened { // The entry may be behind the ledger.
		if r, err := g.newestReceipt(g.targets, t.terms.Ref); r != nil {
			t.standing = standingBy(r)
		} else if err = unlessNeedless(err, in.Kind); err != nil {
			return t, err
		}
	}
	request.SellersAmount = cmp.Or(g.entry(in.Target), new(entry)).SellersAmount
	request.Faults, trouble = g.contradictions(request, t, delaysHold)
	if isin := t.terms.ISIN; request.Faults != nil && g.hasOldUnit(isin) { // It may give a face amount by a new one.
		if err := g.learnUnit(isin); err != nil && !delaysHold {
			return t, err
		}
		if request.Faults, trouble = g.contradictions(request, t, delaysHold); request.Faults != nil && g.hasOldUnit(isin) {
			request.Faults = slices.Concat(request.Faults, unitIsOld)
		}
	}
	if request.Faults != nil && request.GivesAmount() && t.terms.Kind == instruction.Receive && request.SellersAmount == 0 {
		var err error
		if request.SellersAmount, err = g.sellersAmountOf(t.terms); err == nil {
			request.Faults, trouble = g.contradictions(request, t, delaysHold)
		} else if request.Faults = amountIsUnknown; !delaysHold {
			return t, err
		}
	}
	return t, unlessNeedless(trouble, in.Kind)
}

// contradictions goes by the unit that was last read, even if replies doubt it. Where none has been read, only a hold goes
// ahead with its face amount unchecked.
func (g *Gateway) contradictions(request *iso20022.Request, t target, delaysHold bool) (_ iso20022.Faults, trouble error) {
	var unread error
	desk := *g.desk
	desk.LastRegister = func(isin string) (decimals int, _ error) {
		if read, has := g.units.read[isin]; has {
			return read.decimals, nil
		}
		decimals, unread = g.faceDecimalsOf(isin)
		return decimals, unread
	}
	faults, trouble := desk.Contradictions(*request, t.terms, t.source)
	switch {
	case faults != nil, unread == nil, errors.Is(unread, iso20022.ErrNoSuchBond), request.Instruction.Kind == instruction.Hold:
		return faults, trouble
	case delaysHold:
		return unitIsUnknown, trouble
	}
	return nil, unread
}

var unitIsOld = faultOf("OTHR", "The nodes have yet to say whether the bond's unit has changed. If it has, send this again.")

var unitIsUnknown = faultOf("OTHR", "The nodes have yet to give the bond's unit, and your hold can't wait for that. Nothing has been done: send this again.")

var amountIsUnknown = faultOf("OTHR", "The nodes have yet to say which amount the seller gave, and your hold can't wait for that. Nothing has been done: send this again.")

// sellersAmountOf asks the nodes, since a purchase's entry may have yet to hear of its match.
func (g *Gateway) sellersAmountOf(purchase *instruction.Instruction) (uint64, error) {
	amounts, err := g.sellersAmounts.answer(g, purchase.Ref, func(ctx context.Context, ref string) (map[string]uint64, error) {
		amounts := map[string]uint64{}
		return amounts, g.eachOpenTrade(ctx, ref, func(trade client.OpenTrade, _ uint64) { amounts[fullName(&trade.Instruction)] = trade.SellersAmount })
	})
	return amounts[fullName(purchase)], err
}

// mustDropLeg reports whether a cancellation names a leg on a network that would refuse that. There it ends whichever is open.
func (g *Gateway) mustDropLeg(in *instruction.Instruction) bool {
	return in.ClosingLeg && g.Network.ProtocolVersion() == genesis.OldestVersion
}

func (g *Gateway) takeRequest(a arrival, index int, request iso20022.Request, t target, came time.Time) {
	in, id := request.Instruction, request.Instruction.Target
	in.Target = cmp.Or(cmp.Or(g.entry(id), new(entry)).Ref, id)
	if t.terms != nil && t.terms.Sender() != in.By {
		in.Target, in.TargetSender = t.terms.Ref, new(t.terms.Sender()) // The TxId may be the member's own ref as a cosigner.
	}
	isTooEarly := false
	if g.mustDropLeg(&in) {
		in.ClosingLeg, isTooEarly = false, !t.standing.Opened
	}
	in.Ref = g.refOfRequest(a, index, &in)
	isKnown := func(name string) bool {
		return slices.Contains(g.requestsAbout(id), markOf(name, index, in.Target))
	}
	switch malformed := g.complete(&in); {
	case request.Faults != nil:
		g.reject(a, index, request.Faults)
	case malformed != nil:
		g.reject(a, index, malformed)
	case slices.ContainsFunc(a.Names(), isKnown), slices.Contains(g.requestsAbout(id), instruction.MarkIn(in.Ref)), g.entry(in.Ref) != nil:
		g.reject(a, index, repeatsRequest)
	case t.standing.Outcome.Ended(), t.terms == nil && in.Kind != instruction.Hold:
		g.reply(a.label, a.Answer(index, instruction.NotOpen, t.standing))
	case isTooEarly:
		g.reply(a.label, a.Answer(index, instruction.NothingToCancel, iso20022.Standing{Outcome: cmp.Or(t.standing.Outcome, instruction.Unmatched)}))
	case a.PossibleDuplicate && in.Kind == instruction.Release && t.mayHaveBeenReleased:
		g.reject(a, index, mayRepeatRelease)
	default:
		g.enter(a, &entry{Request: index, Target: id, Came: came.UnixMilli()}, &in)
		g.noteRequest(&in)
	}
}

// noteRequest remembers, for as long as its trade has an entry, a request that is on its way or has taken effect.
func (s *state) noteRequest(request *instruction.Instruction) {
	id, mark := s.nameOf(request.Target), instruction.MarkIn(request.Ref)
	if trade := s.entry(id); trade != nil && request.TargetSender == nil {
		if !slices.Contains(trade.Requests, mark) {
			trade.Requests = append(trade.Requests, mark)
		}
		trade.Released = trade.Released || request.Kind == instruction.Release
		trade.Modified = trade.Modified || request.Kind == instruction.Modify
		s.Entries.set(id, trade)
	}
}

// forgetNameless lets a trade have another release without an id, after the ledger has denied the first.
func (s *state) forgetNameless(denied *instruction.Instruction) {
	id, nameless := s.nameOf(denied.Target), markOf("", cmp.Or(s.entry(s.nameOf(denied.Ref)), new(entry)).Request, denied.Target)
	if trade := s.entry(id); trade != nil && instruction.MarkIn(denied.Ref) == nameless {
		trade.Requests = slices.DeleteFunc(trade.Requests, func(mark string) bool { return mark == nameless })
		s.Entries.set(id, trade)
	}
}

func (s *state) requestsAbout(id string) []string {
	return cmp.Or(s.entry(id), new(entry)).Requests
}
