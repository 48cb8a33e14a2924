package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func faultOf(code, sentence string) iso20022.Faults {
	return iso20022.Faults{{Code: code, Sentence: sentence}}
}

// take acts on one message. If it returns trouble, it has changed nothing, so a later turn can take the message again.
func (g *Gateway) take(a arrival) (trouble error) {
	switch {
	case a.Kind.IsInstruction():
		return g.takeInstruction(a)
	case a.faults != nil:
		g.reject(a, 0, a.faults)
		return nil
	case a.Kind == iso20022.StatementQuery:
		return g.takeQuery(a)
	}
	return g.takeRequests(a)
}

func (g *Gateway) reject(a arrival, request int, faults iso20022.Faults) {
	g.Log.Info("rejected", "file", a.label, "code", faults[0].Code, "reason", faults[0].Sentence)
	g.rejections++
	g.reply(a.label, a.Reject(request, faults))
}

// takeInstruction enters a trade with its TxId as its ref. It need not know whether that is new: the ledger uses a ref
// only once, and answers a repeat with the first one's receipt.
func (g *Gateway) takeInstruction(a arrival) (trouble error) {
	if earlier := g.Entries.rows[a.TransactionID()]; earlier != nil {
		g.reject(a, 0, repeatsTxID(earlier.Outcome))
		return nil
	}
	in, faults, trouble := g.desk.ReadInstruction(a.Message)
	if faults = append(a.faults, faults...); faults == nil {
		faults = append(g.complete(&in), a.CheckIsDue(g.Genesis.Calendar().DateAt(g.now().UnixMilli()))...)
	}
	switch {
	case trouble != nil:
		return trouble
	case faults != nil:
		return g.rejectInstruction(a, faults)
	case a.overtakes && isTwoSided(&in):
		return errWait
	}
	if trouble := g.dropSettledLink(&in.Schedule.Links, in.SendingUser()); trouble != nil {
		return trouble
	}
	// During a replay this may be a repeat, which takes the first one's outcomes for its own.
	g.enter(a, &entry{Released: g.Progress.Cursor.Height < g.Progress.ReplayEnd}, &in)
	return nil
}

// dropSettledLink spares an instruction the wait for one of the same key that has settled. The ledger would refuse that
// link, since it doesn't remember how an instruction has ended.
func (g *Gateway) dropSettledLink(links *instruction.Links, user uint64) (trouble error) {
	if links.After == "" {
		return nil
	}
	if e := g.Entries.rows[links.After]; e != nil && !e.answered() {
		return errWait
	}
	switch r, err := g.newestReceipt(links.After); {
	case r != nil && r.Outcome == instruction.Settled && r.Instruction.Kind.IsTrade() && r.Instruction.SendingUser() == user:
		links.After = ""
	case !errors.Is(err, client.ErrPruned):
		return err
	}
	return nil
}

// rejectInstruction first asks what has become of the TxId. A back office takes a rejection to mean that nothing has
// moved, and this message may be a spoilt copy of one that has settled.
func (g *Gateway) rejectInstruction(a arrival, faults iso20022.Faults) (trouble error) {
	if id := a.TransactionID(); id != "" {
		switch first, err := g.newestReceipt(id); {
		case errors.Is(err, errWait):
			return err
		case err != nil:
			faults = append(faults, faultOf("OTHR", "This is about this message alone. The nodes can't say whether an earlier one with its TxId has settled.")...)
		case first != nil:
			faults = g.repeats(first)
		}
	}
	g.reject(a, 0, faults)
	return nil
}

// newestReceipt asks the nodes about one of the member's refs. It returns nil if nothing has used that.
func (g *Gateway) newestReceipt(ref string) (*receipt.Receipt, error) {
	status, err := g.statuses.answer(g, ref, func(ctx context.Context, ref string) (client.Status, error) {
		ctx, cancel := context.WithTimeout(ctx, networkTimeout)
		defer cancel()
		return g.Network.Status(ctx, g.Signer, ref)
	})
	return status.Receipt, err
}

// repeatsTxID is the fault of a repeat, given the first instruction's outcome, or 0 if that is not known.
func repeatsTxID(first instruction.Outcome) iso20022.Faults {
	const sentence = "This message repeats the TxId of an earlier instruction. That one is unaffected, and "
	if first == 0 {
		return faultOf("REFE", sentence+"may have settled, or may yet.")
	}
	return faultOf("REFE", fmt.Sprintf(sentence+"its status is '%v'.", first))
}

// repeats is the fault of a message whose ref a receipt shows to be used.
func (g *Gateway) repeats(first *receipt.Receipt) iso20022.Faults {
	switch migratedAt, _ := g.Genesis.Origin(); {
	case first.Instruction.Target != "" && instruction.MarkIn(first.Instruction.Ref) != "":
		return repeatsRequest
	case first.Outcome.Refused() && first.Progress.Total.Quantity > 0:
		return repeatsTxID(instruction.PartlySettled)
	case first.Outcome.Refused() && first.Height <= migratedAt:
		return repeatsTxID(0) // A gateway of format 1 may have sent a corrected message under another ref.
	}
	return repeatsTxID(first.Outcome)
}

// complete gives an instruction what it needs to be checked and stored. It is signed only when it is sent.
func (g *Gateway) complete(in *instruction.Instruction) iso20022.Faults {
	if in.Target == "" && client.MadeUpAt(in.Ref) > 0 {
		return faultOf("REFE", "The TxId has the form of a ref that a client makes up. Start it with something other than a tilde.")
	}
	in.Expiry = g.now().Add(instructionLife).UnixMilli()
	if err := in.ValidateUnsigned(); err != nil {
		return faultOf("OTHR", fmt.Sprintf("The ledger would not take it (%v).", err))
	}
	in.Signatures = []instruction.Signature{{Member: g.Signer.Member, KeyVersion: g.Signer.KeyVersion}}
	return nil
}

// enter adds an instruction's entry, to be sent after the commit. That fixes its terms for good.
func (g *Gateway) enter(a arrival, e *entry, in *instruction.Instruction) {
	e.Serial, e.Label, e.Message, e.Body = g.nextSerial(), a.label, a.data, in.AppendBody(nil)
	if len(g.unanswered) < maxUnanswered { // A flood can keep any number waiting for their replies.
		e.parsed = a.Message
	}
	g.setEntry(in.Ref, e)
	g.unanswered = append(g.unanswered, e)
}
