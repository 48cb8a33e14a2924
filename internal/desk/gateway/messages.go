package gateway

import (
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
)

// An arrival is a message from the inbox.
type arrival struct {
	*iso20022.Message
	label string
	data  []byte
}

// readMessages acts on the messages that the last turn claimed. If the network can't
// say who a party is, that message and those behind it wait for the next turn.
func (g *Gateway) readMessages() (trouble, err error) {
	_, names, err := g.folders.list(inboxFolder, claimedPrefix, g.Progress.Read)
	for _, name := range names {
		if len(g.unanswered) >= maxUnanswered {
			break
		}
		number, label := splitName(name)
		data, readErr := g.folders.readClaimed(name)
		message, faults := iso20022.Parse(data)
		if readErr != nil {
			g.Log.Warn("a message can't be read", "error", readErr)
			faults = faultOf("OTHR", "The file can't be opened. It must be a plain file that the gateway may read.")
		}
		if trouble := g.take(arrival{message, label, data}, faults); trouble != nil {
			return trouble, err
		}
		g.Progress.Read, g.read = number, append(g.read, name)
	}
	return nil, err
}

func faultOf(code, sentence string) iso20022.Faults {
	return iso20022.Faults{{Code: code, Sentence: sentence}}
}

// take changes nothing if there is trouble.
func (g *Gateway) take(a arrival, faults iso20022.Faults) (trouble error) {
	switch {
	case faults != nil:
		g.reject(a, 0, faults)
	case a.Kind == iso20022.SettlementInstruction:
		return g.takeInstruction(a)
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

func (g *Gateway) takeInstruction(a arrival) (trouble error) {
	in, faults, trouble := g.desk.ReadInstruction(a.Message)
	if trouble != nil {
		return trouble
	}
	if earlier := g.Entries.rows[in.Ref]; earlier != nil && !earlier.Rejected {
		status := "on its way to the ledger"
		if earlier.Outcome != 0 {
			status = fmt.Sprintf("'%v'", earlier.Outcome)
		}
		faults = faultOf("REFE", "This message repeats the TxId of an earlier instruction. That one is unaffected, and its status is "+status+".")
	}
	if faults != nil {
		g.reject(a, 0, faults)
	} else {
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
