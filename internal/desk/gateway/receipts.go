package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A reading is the one request for the member's receipts that is under way. It runs beside the turns, since a few full
// blocks may take longer to fetch than any turn may last.
type reading struct {
	// items is nil while no request is under way.
	items chan readItem
	// until is a block's time. The receipts of all blocks that are dated before it have been noted.
	until int64
	// failure is why the last request ended early. It stands until another makes progress.
	failure error
	// progressed is when the request began or last gave something.
	progressed time.Time
}

// A readItem is a receipt, or else the end of a request: its last block, or its failure.
type readItem struct {
	receipt *receipt.Receipt
	after   client.Cursor
	last    *receipt.Block
	err     error
}

// findFinal learns the newest final block. A new gateway starts after that block, so it waits for one that is recent:
// even the member's own node may be far behind, and what an earlier gateway has confirmed would be confirmed again.
func (g *Gateway) findFinal(ctx context.Context) (trouble error) {
	if g.opened.IsZero() {
		g.opened = g.now()
	}
	final, err := g.Network.Final(ctx)
	if err != nil {
		return err
	}
	if dated := int64(final.Time); g.Progress.Cursor.Height == 0 {
		if dated < g.opened.UnixMilli()-startIntervals*int64(g.Genesis.Parameters.BlockInterval) {
			return fmt.Errorf("a new gateway starts from a recent block, and the newest in reach is of %s", time.UnixMilli(dated).UTC().Format(time.RFC3339))
		}
		g.Progress.Cursor.Height, g.Progress.Began, g.Progress.PeriodStart = final.Height+1, max(dated, g.now().UnixMilli()), dated
	}
	g.final = final
	return nil
}

// follow notes a turn's worth of the member's receipts, of those that have been read.
func (g *Gateway) follow(ctx context.Context) (trouble error) {
	for noted := 0; noted < readAhead && len(g.replies) < turnSize; noted++ {
		if g.reading.items == nil && g.Progress.Cursor.Height > g.final.Height {
			g.reading.until = max(g.reading.until, int64(g.final.Time))
			break
		}
		if g.reading.items == nil {
			g.startReading(ctx)
		}
		if len(g.reading.items) == 0 {
			break
		}
		if g.takeRead(<-g.reading.items); g.reading.failure != nil {
			break
		}
	}
	if r := &g.reading; r.items != nil && g.now().Sub(r.progressed) > turnTimeout {
		r.progressed = g.now()
		g.Log.Warn("the member's receipts are slow to come", "height", g.Progress.Cursor.Height)
	}
	return g.reading.failure
}

// startReading asks for the receipts from the cursor up to the newest final block.
func (g *Gateway) startReading(ctx context.Context) {
	items, from, last := make(chan readItem, readAhead), g.Progress.Cursor, g.final
	g.reading.items, g.reading.progressed = items, g.now()
	pass := func(item readItem) error {
		select {
		case items <- item:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	g.start(func() {
		err := g.Network.History(ctx, g.Signer, from, last.Height, func(r *receipt.Receipt, after client.Cursor) error {
			return pass(readItem{receipt: r, after: after})
		})
		pass(readItem{last: last, err: err})
	})
}

func (g *Gateway) takeRead(item readItem) {
	r := &g.reading
	r.failure, r.progressed = nil, g.now()
	switch {
	case item.receipt != nil:
		g.note(item.receipt)
		g.Progress.Cursor, r.until = item.after, int64(item.receipt.Time)
	case item.err != nil:
		r.items, r.failure = nil, fmt.Errorf("reading the receipts of block %d: %w", g.Progress.Cursor.Height, item.err)
	default:
		g.Progress.Cursor, r.until, r.items = client.Cursor{Height: item.last.Height + 1}, int64(item.last.Time), nil
	}
}

// note handles one of the member's receipts: it writes the replies, records the postings, and updates the instruction's
// entry. It reports whatever moves the member's bonds, whether or not the instruction came through the gateway.
func (g *Gateway) note(r *receipt.Receipt) {
	in, e := &r.Instruction, new(entry)
	own, isTrade := in.Sender() == g.Signer.Member, in.Kind.IsTrade() && in.ISIN != ""
	if own {
		e = g.entryOf(r)
	}
	source := e.source()
	switch {
	case source.Kind != "" && !isTrade:
		g.reply(e.Label, source.Answer(e.Request, r.Outcome, g.outcomeOf(e.Target)))
		g.noteRequest(e, !r.Outcome.Refused() && !g.outcomeOf(e.Target).Ended())
	case !isTrade, source.Kind == "" && (r.Outcome == instruction.RefUsed || r.Outcome == instruction.Expired):
	case !own && in.Kind.OneSided():
		g.noteAllegement(r)
	case own || r.Moved().Quantity > 0:
		g.report(r, e, source)
	}
	g.post(r, source)
	if own && r.Outcome.Ended() && usesRef(r) {
		g.Requests.set(g.nameOf(in.Ref), nil)
	}
	// A trade that was sent some other way may have been corrected already, under a ref that we know nothing of.
	e.Correctable = isTrade && source.Kind != "" && iso20022.IsRejection(r, source, e.Outcome) && r.Outcome != instruction.RefUsed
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
// the receipt is of one that was sent without the gateway, it makes an entry, so that the ref is never taken for a new
// TxId. That entry is not stored if the receipt left the ref unused, or if the name belongs to an entry with another
// ref that has not ended.
func (g *Gateway) entryOf(r *receipt.Receipt) *entry {
	in := &r.Instruction
	name := g.nameOf(in.Ref)
	e := g.Entries.rows[name]
	usedRef := usesRef(r)
	if usedRef && e != nil && !e.answered() && e.instruction().Ref == in.Ref && !e.instruction().SameTerms(in) {
		// Ours can never settle now. If it were left to become too old, its rejection would set the TxId free.
		g.refuse(e, faultOf("REFE", repeatsTxID+"it is in the ledger."))
	}
	switch {
	case e != nil && e.Signed != nil && e.instruction().SameTerms(in):
	case usedRef && (e == nil || e.Ended != 0):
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

// usesRef reports whether a receipt's instruction has taken its sender's ref.
func usesRef(r *receipt.Receipt) bool {
	return r.Outcome != instruction.RefUsed && r.Outcome != instruction.Expired && !r.Instruction.Kind.IsProceeds()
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
