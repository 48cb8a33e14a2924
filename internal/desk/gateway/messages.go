package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
)

// An arrival is a message from the inbox.
type arrival struct {
	*iso20022.Message
	number      uint64
	name, label string
	data        []byte
	// faults are why it can't be parsed.
	faults iso20022.Faults
}

// readMessages acts on the messages that the last turn claimed. If the network can't say who
// a party is, or whether a TxId is new, that message and those behind it wait for the next turn.
func (g *Gateway) readMessages(ctx context.Context) (trouble, err error) {
	_, names, err := g.folders.list(inboxFolder, claimedPrefix, g.Progress.Read)
	if len(g.unanswered) >= maxUnanswered {
		return nil, err
	}
	arrivals := make([]arrival, len(names))
	for i, name := range names {
		arrivals[i] = g.parse(name)
	}
	past, trouble := g.askAboutThePast(ctx, arrivals)
	for i := 0; i < len(arrivals) && trouble == nil && len(g.unanswered) < maxUnanswered; i++ {
		trouble = g.take(arrivals[i], past)
		if trouble == nil {
			g.Progress.Read, g.read = arrivals[i].number, append(g.read, arrivals[i].name)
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

// askAboutThePast looks up the TxIds that may have been sent before the first start, perhaps by a
// gateway whose state is lost. It returns nil if the entries cover all the time in which a TxId counts as repeated.
func (g *Gateway) askAboutThePast(ctx context.Context, arrivals []arrival) (_ map[string]client.Use, trouble error) {
	since := max(g.NewSince.UnixMilli(), g.now().Add(-remembered).UnixMilli())
	if since >= g.Progress.Began {
		return nil, nil
	}
	var refs []string
	for _, a := range arrivals {
		if a.faults == nil && a.Kind == iso20022.SettlementInstruction && a.TransactionID() != "" {
			refs = append(refs, a.TransactionID())
		}
	}
	return g.Network.Uses(ctx, g.Signer, refs, time.UnixMilli(since))
}

func faultOf(code, sentence string) iso20022.Faults {
	return iso20022.Faults{{Code: code, Sentence: sentence}}
}

// take changes nothing if there is trouble.
func (g *Gateway) take(a arrival, past map[string]client.Use) (trouble error) {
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

func (g *Gateway) takeInstruction(a arrival, past map[string]client.Use) (trouble error) {
	in, faults, trouble := g.desk.ReadInstruction(a.Message)
	if trouble != nil {
		return trouble
	}
	const repeats = "This message repeats the TxId of an earlier instruction. That one is unaffected, and "
	switch earlier := g.Entries.rows[in.Ref]; {
	case earlier != nil && earlier.Outcome != 0:
		g.reject(a, 0, faultOf("REFE", fmt.Sprintf(repeats+"its status is '%v'.", earlier.Outcome)))
	case earlier != nil && !earlier.Rejected:
		g.reject(a, 0, faultOf("REFE", repeats+"its status is on its way to the ledger."))
	case past[in.Ref].By != nil:
		g.reject(a, 0, faultOf("REFE", repeats+"it is in the ledger."))
	case faults != nil:
		g.reject(a, 0, faults)
	case past != nil && !past[in.Ref].Known():
		// A rejection would invite the back office to send it under another TxId.
		began := time.UnixMilli(g.Progress.Began).Add(time.Second).UTC().Format(time.RFC3339)
		return fmt.Errorf("no node in reach remembers enough to show that the TxId %q is new: add an archive with --node, "+
			"or if nothing from before the gateway's first start will be sent again, --new-since %s", in.Ref, began)
	default:
		g.enter(a, 0, in)
	}
	return nil
}

func (g *Gateway) takeRequests(a arrival) (trouble error) {
	requests, trouble := g.desk.ReadRequests(a.Message)
	if trouble != nil {
		return trouble
	}
	for index, request := range requests {
		in, faults := request.Instruction, request.Faults
		if target := g.Entries.rows[in.Target]; faults == nil && target != nil {
			faults = target.allow(a, index)
			g.Entries.set(in.Target, target)
		}
		if faults != nil {
			g.reject(a, index, faults)
			continue
		}
		in.Ref = fmt.Sprintf("iso-%s-%d", g.Progress.ID, g.Progress.Serial+1)
		g.enter(a, index, in)
	}
	return nil
}

// allow notes a request about this entry. A release that is sent again must not undo a later hold.
func (e *entry) allow(a arrival, request int) iso20022.Faults {
	id := fmt.Sprint(request, " ", a.ID())
	switch {
	case e.source().ForbidsRequests():
		return faultOf("OTHR", "The instruction said that it may be neither modified nor cancelled (ModCxlAllwd).")
	case slices.Contains(e.Requests, id):
		return faultOf("REFE", "This message repeats the BizMsgIdr of an earlier request, which is unaffected.")
	case a.ID() != "":
		e.Requests = append(e.Requests, id)
	}
	return nil
}

// enter fixes an instruction's terms for good. Its stamp is among them, so every later try is the same instruction.
func (g *Gateway) enter(a arrival, request int, in instruction.Instruction) {
	in.Stamp, in.Expiry = g.now().UnixMilli(), g.now().Add(instructionLife).UnixMilli()
	// A node may still hold a rejected try. The ref must be remembered until that is too old, even if the clock has been put back.
	if rejected := g.Entries.rows[in.Ref]; rejected != nil {
		in.Stamp = max(in.Stamp, rejected.instruction().Stamp)
	}
	in.Sign(g.chainID, g.Signer)
	if err := in.Validate(); err != nil {
		g.reject(a, request, faultOf("OTHR", fmt.Sprintf("The ledger would not take it (%v).", err)))
		return
	}
	e := &entry{Serial: g.nextSerial(), Label: a.label, Message: a.data, Request: request, Signed: in.Encode()}
	g.Entries.set(in.Ref, e)
	g.unanswered = append(g.unanswered, e)
}
