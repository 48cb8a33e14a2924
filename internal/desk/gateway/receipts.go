package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var errTurnFull = errors.New("the turn has enough replies")

// follow reads the member's receipts up to the newest final block. A new gateway starts there.
func (g *Gateway) follow(ctx context.Context) (trouble error) {
	final, err := g.Network.Final(ctx)
	if err != nil {
		return err
	}
	if g.Progress.Cursor.Height == 0 {
		g.Progress.Cursor.Height, g.Progress.Began, g.Progress.PeriodStart = final.Height+1, int64(final.Time), int64(final.Time)
	}
	g.final = final
	if final.Height < g.Progress.Cursor.Height {
		return nil
	}
	err = g.Network.History(ctx, g.Signer, g.Progress.Cursor, final.Height, func(r *receipt.Receipt, after client.Cursor) error {
		g.note(r)
		g.Progress.Cursor = after
		if len(g.replies) >= turnSize {
			return errTurnFull
		}
		return nil
	})
	if err == nil {
		g.Progress.Cursor = client.Cursor{Height: final.Height + 1}
	} else if !errors.Is(err, errTurnFull) {
		return fmt.Errorf("reading the receipts of block %d: %w", g.Progress.Cursor.Height, err)
	}
	return nil
}

// note handles one of the member's receipts: it writes the replies, records the postings, and updates the instruction's
// entry. It reports whatever moves the member's bonds, whether or not the instruction came through the gateway.
func (g *Gateway) note(r *receipt.Receipt) {
	in, e := &r.Instruction, new(entry)
	own, isTrade := in.Sender() == g.Signer.Member, in.Kind.IsTrade() && in.ISIN != ""
	if own {
		e = g.entryOf(r, isTrade)
	}
	source := e.source()
	switch {
	case source.Kind != "" && !isTrade:
		g.reply(e.Label, source.Answer(e.Request, r.Outcome, g.outcomeOf(e.Target)))
		g.noteRequest(e, !r.Outcome.Refused())
	case !isTrade, source.Kind == "" && (r.Outcome == instruction.RefUsed || r.Outcome == instruction.Expired):
	case !own && in.Kind.OneSided():
		g.noteAllegement(r)
	case own || r.Moved().Quantity > 0:
		g.report(r, e, source)
	}
	g.post(r, source)
	e.Correctable = isTrade && iso20022.IsRejection(r, source, e.Outcome) && r.Outcome != instruction.RefUsed
	e.Outcome, e.Rejected, e.Ended = r.Outcome, false, 0
	if r.Outcome.Ended() {
		e.Message, e.Signed, e.Ended = nil, nil, int64(r.Time)
	}
}

// underTxID returns a copy of a receipt with the trade's TxId in place of its ref, since the back office knows a trade
// only by its TxId.
func (g *Gateway) underTxID(r *receipt.Receipt) *receipt.Receipt {
	shown := *r
	if r.Instruction.Sender() == g.Signer.Member {
		shown.Instruction.Ref = g.nameOf(r.Instruction.Ref)
	}
	return &shown
}

// entryOf returns the entry for a receipt of an instruction that the member sent, and marks the entry as changed. If
// the receipt is of a trade that was sent without the gateway, it makes an entry. That entry is not stored if the
// receipt left the ref unused, or if the name belongs to an entry that has not ended, such as that of a message on its
// way.
func (g *Gateway) entryOf(r *receipt.Receipt, isTrade bool) *entry {
	in := &r.Instruction
	name := g.nameOf(in.Ref)
	e := g.Entries.rows[name]
	usedRef := r.Outcome != instruction.RefUsed && r.Outcome != instruction.Expired
	switch {
	case e != nil && e.Signed != nil && e.instruction().SameTerms(in):
	case isTrade && usedRef && (e == nil || e.Ended != 0):
		e = &entry{Serial: g.nextSerial(), Signed: in.Encode()}
		if name != in.Ref {
			e.Ref = in.Ref
		}
	default:
		return new(entry)
	}
	g.setEntry(name, e)
	return e
}

func (g *Gateway) outcomeOf(id string) instruction.Outcome {
	if e := g.tradeOf(id); e != nil {
		return e.Outcome
	}
	return 0
}

// report writes the replies for a trade's receipt. Beside a confirmation, which by itself proves nothing, it files the receipt too.
func (g *Gateway) report(r *receipt.Receipt, e *entry, source *iso20022.Message) {
	g.Log.Info(r.Outcome.String(), "ref", r.Instruction.Ref, "height", r.Height)
	for _, reply := range g.desk.Report(g.underTxID(r), source, e.Outcome) {
		g.reply(e.Label, reply)
		if reply.Kind == iso20022.Confirmation {
			g.keepProof(e.Label, reply.Kind, r)
		}
	}
}

// keepProof files a proof under the name of the last reply.
func (g *Gateway) keepProof(label string, kind iso20022.Kind, proof json.Marshaler) {
	name := numbered(g.Progress.Written, string(kind), label) + receiptSuffix
	g.replies = append(g.replies, file{name, append(encoded(json.MarshalIndent(proof, "", "  ")), '\n')})
}

// encoded returns the text of an encoded proof, and panics on an error. The proof has been verified, so only a bug can
// make its encoding fail.
func encoded(text []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return text
}

// noteAllegement gives notice of another member's instruction once, when it is first left unmatched.
func (g *Gateway) noteAllegement(r *receipt.Receipt) {
	name := fmt.Sprint(r.Instruction.Sender(), " ", r.Instruction.Ref)
	switch {
	case r.Outcome != instruction.Unmatched:
		g.Alleged.set(name, nil)
	case g.Alleged.rows[name] == nil:
		g.Alleged.set(name, &struct{}{})
		g.reply("", g.desk.Allege(r))
	}
}
