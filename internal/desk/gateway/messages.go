package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/internal/desk/stamps"
)

// An arrival is a message from the inbox.
type arrival struct {
	*iso20022.Message
	number      uint64
	name, label string
	data        []byte
	// faults are why the message can't be parsed.
	faults iso20022.Faults
}

// readMessages acts on the messages that the last turn claimed. If the network can't say who
// a party is, or whether a TxId is new, that message and those behind it wait for the next turn.
func (g *Gateway) readMessages(ctx, asking context.Context) (trouble, err error) {
	_, names, err := g.folders.list(inboxFolder, claimedPrefix, g.Progress.Read)
	room := maxUnanswered - g.withoutReceipt()
	if room <= 0 {
		return nil, err
	}
	arrivals := make([]arrival, len(names))
	for i, name := range names {
		arrivals[i] = g.parse(name)
		if _, seen := g.firstSeen[arrivals[i].number]; !seen {
			g.firstSeen[arrivals[i].number] = g.now()
		}
	}
	past, trouble := g.askAboutThePast(ctx, asking, arrivals)
	for i := 0; i < min(len(arrivals), room) && trouble == nil; i++ {
		trouble = g.take(arrivals[i], past)
		if trouble == nil {
			g.Progress.Read, g.read = arrivals[i].number, append(g.read, arrivals[i].name)
			delete(g.firstSeen, arrivals[i].number)
		}
	}
	return trouble, err
}

func (g *Gateway) parse(name string) arrival {
	a := arrival{name: name}
	a.number, a.label = splitName(name)
	var err error
	a.data, err = g.folders.readClaimed(name)
	a.Message, a.faults = iso20022.Parse(a.data)
	if err != nil {
		g.Log.Warn("a message can't be read", "error", err)
		a.faults = faultOf("OTHR", "The file can't be opened. It must be a plain file that the gateway may read.")
	}
	return a
}

// askAboutThePast asks the network whether the arrivals' refs have been used in some way that the entries don't show:
// in a block that the gateway has yet to read, or before its first start, perhaps by a gateway whose state is lost.
// asking ends with the turn, and ctx only with the gateway.
func (g *Gateway) askAboutThePast(ctx, asking context.Context, arrivals []arrival) (_ map[string]client.StampedUse, trouble error) {
	var refs []string
	for _, a := range arrivals {
		if a.faults == nil && a.Kind == iso20022.SettlementInstruction && a.TransactionID() != "" {
			refs = append(refs, g.refToAskAbout(a.TransactionID()))
		}
	}
	since := g.repeatsCountFrom()
	if since < g.Progress.Began {
		return g.Network.Uses(asking, g.Signer, refs, time.UnixMilli(since))
	}
	uses, trouble := g.usesBeyondEntries(asking, refs, since)
	if trouble != nil || !slices.ContainsFunc(refs, func(ref string) bool { return !uses[ref].Known() }) {
		return uses, trouble
	}
	if trouble := g.lookAhead(ctx); trouble != nil {
		return nil, trouble
	}
	return g.usesBeyondEntries(asking, refs, since)
}

// repeatsCountFrom returns the time since which a TxId may have been signed, and would now be a repeat.
func (g *Gateway) repeatsCountFrom() int64 {
	return max(g.NewSince.UnixMilli(), g.now().Add(-remembered).UnixMilli())
}

// refToAskAbout returns the ref of a TxId's last try.
func (g *Gateway) refToAskAbout(id string) string {
	if e := g.Entries.rows[id]; e != nil {
		return cmp.Or(e.Ref, id)
	}
	return id
}

func faultOf(code, sentence string) iso20022.Faults {
	return iso20022.Faults{{Code: code, Sentence: sentence}}
}

// take acts on one message. If it returns trouble, it has changed nothing, so a later turn can take the message again.
func (g *Gateway) take(a arrival, past map[string]client.StampedUse) (trouble error) {
	switch {
	case a.faults != nil:
		g.reject(a, 0, a.faults)
	case a.Kind == iso20022.SettlementInstruction:
		return g.takeInstruction(a, past)
	case a.Kind == iso20022.StatementQuery:
		g.takeQuery(a)
	default:
		return g.takeRequests(a)
	}
	return nil
}

func (g *Gateway) reject(a arrival, request int, faults iso20022.Faults) {
	g.Log.Info("rejected", "file", a.label, "code", faults[0].Code, "reason", faults[0].Sentence)
	g.reply(a.label, a.Reject(request, faults))
}

const repeatsTxID = "This message repeats the TxId of an earlier instruction. That one is unaffected, and "

func (g *Gateway) takeInstruction(a arrival, past map[string]client.StampedUse) (trouble error) {
	in, faults, trouble := g.desk.ReadInstruction(a.Message)
	if trouble != nil {
		return trouble
	}
	earlier := g.tradeOf(in.Ref)
	use := g.useOf(earlier, past[g.refToAskAbout(in.Ref)])
	switch {
	case earlier != nil && earlier.Outcome != 0 && !earlier.Correctable:
		g.reject(a, 0, faultOf("REFE", fmt.Sprintf(repeatsTxID+"its status is '%v'.", earlier.Outcome)))
	case earlier != nil && !earlier.answered():
		g.reject(a, 0, faultOf("REFE", repeatsTxID+"its status is on its way to the ledger."))
	case use.By != nil:
		g.reject(a, 0, faultOf("REFE", repeatsTxID+"it is in the ledger."))
	case faults != nil:
		g.reject(a, 0, faults)
	default:
		// If the TxId can't be shown to be new, the message waits. A rejection would invite the back office to send the
		// trade under another TxId, and it might then settle twice.
		if in.Stamp, trouble = g.stamp(a, use, g.NewSince); trouble != nil {
			return g.adviseOn(in.Ref, trouble)
		}
		g.enterTrade(a, in, earlier)
	}
	return nil
}

// useOf returns what is known of the ref that a TxId's next try will have, given what nodes say of its last.
func (g *Gateway) useOf(earlier *entry, said client.StampedUse) client.StampedUse {
	switch forgotten := g.now().Add(-remembered).UnixMilli(); {
	case earlier != nil && earlier.Correctable:
		return stamps.MadeUp(g.now())
	case said.By != nil && said.By.Stamp < forgotten && forgotten >= g.Progress.Began:
		// That use is too old to count, and the entries would show any that has followed it.
		return client.StampedUse{NewUntil: time.UnixMilli(g.reading.until)}
	}
	return said
}

// stamp returns the signing time for a message, from what is known of its ref.
func (g *Gateway) stamp(a arrival, use client.StampedUse, newSince time.Time) (int64, error) {
	request := stamps.Request{Began: g.firstSeen[a.number], Now: g.now(), NewSince: newSince}
	if request.Began.After(request.Now) { // The clock has been put back.
		request.Began = request.Now
	}
	return stamps.Decide(use, request)
}

func (g *Gateway) adviseOn(id string, trouble error) error {
	if !errors.Is(trouble, stamps.ErrMayBeUsed) || g.repeatsCountFrom() >= g.Progress.Began {
		return fmt.Errorf("the TxId %q: %w", id, trouble)
	}
	began := time.UnixMilli(g.Progress.Began).Add(time.Second).UTC().Format(time.RFC3339)
	return fmt.Errorf("no node in reach remembers enough to show that the TxId %q is new: add an archive with --own-node, "+
		"or if nothing from before the gateway's first start will be sent again, --new-since %s", id, began)
}

func (g *Gateway) takeRequests(a arrival) (trouble error) {
	requests, trouble := g.desk.ReadRequests(a.Message)
	if trouble != nil {
		return trouble
	}
	stamp, trouble := g.stamp(a, stamps.MadeUp(g.now()), time.Time{})
	if trouble != nil {
		return trouble
	}
	for index, request := range requests {
		in, faults := request.Instruction, request.Faults
		e := &entry{Request: index, Target: in.Target}
		if a.ID() != "" {
			e.RequestID = fmt.Sprint(index, " ", a.ID())
		}
		if target := cmp.Or(g.Entries.rows[e.Target], new(entry)); faults == nil {
			in.Target, faults = cmp.Or(target.Ref, e.Target), g.objectTo(request, e, target)
		}
		if faults != nil {
			g.reject(a, index, faults)
			continue
		}
		in.Ref, in.Stamp = g.nextRef("iso"), stamp
		g.enter(a, in.Ref, e, in)
	}
	return nil
}

// objectTo returns why a request, whose entry is e, may not be sent, or nil if it may. The target is blank for a trade
// that has no entry.
func (g *Gateway) objectTo(request iso20022.Request, e, target *entry) iso20022.Faults {
	switch {
	case target.source().ForbidsRequests():
		return faultOf("OTHR", "The instruction said that it may be neither modified nor cancelled (ModCxlAllwd).")
	case slices.Contains(g.requestsAbout(e.Target), e.RequestID):
		return faultOf("REFE", "This message repeats the BizMsgIdr of an earlier request, which is unaffected.")
	}
	if target.Signed == nil {
		return nil
	}
	faults, _ := g.desk.Contradictions(request, target.instruction(), target.source())
	return faults
}

// enterTrade enters a trade whose TxId is free. The earlier entry is that of a rejected try, or nil.
func (g *Gateway) enterTrade(a arrival, in instruction.Instruction, earlier *entry) {
	id, e := in.Ref, new(entry)
	switch {
	case earlier == nil:
	case earlier.Correctable:
		e.Ref = g.nextRef(id)
	default:
		// The earlier try was rejected by a node, which may still hold it and pass it on. So the new try takes the same
		// ref, and at most one of the two can settle. It also takes a signing time no earlier than that try's, even if
		// the clock has been put back, so that the ledger remembers the ref until the earlier try is too old.
		e.Ref, in.Stamp = earlier.Ref, max(in.Stamp, earlier.instruction().Stamp)
	}
	in.Ref = cmp.Or(e.Ref, id)
	g.enter(a, id, e, in)
}

// enter signs an instruction and adds its entry, to be sent after the commit. That fixes its terms for good, the
// signing time among them, so every later try is the same instruction.
func (g *Gateway) enter(a arrival, name string, e *entry, in instruction.Instruction) {
	in.Expiry = g.now().Add(instructionLife).UnixMilli()
	in.Sign(g.chainID, g.Signer)
	if err := in.Validate(); err != nil {
		g.reject(a, e.Request, faultOf("OTHR", fmt.Sprintf("The ledger would not take it (%v).", err)))
		return
	}
	e.Serial, e.Label, e.Message, e.Signed = g.nextSerial(), a.label, a.data, in.Encode()
	g.setEntry(name, e)
	g.noteRequest(e, true)
	g.unanswered = append(g.unanswered, e)
}
