package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/internal/desk/nearmiss"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// note handles one of the member's outcomes: it writes the replies, records the postings, and updates the instruction's
// entry. It reports whatever moves the member's bonds, whether or not the instruction came through the gateway.
func (g *Gateway) note(outcome receipt.FeedOutcome) {
	r, in, e := outcome.Receipt, &outcome.Instruction, new(entry)
	if migratedAt, _ := g.Genesis.Origin(); r.Height <= migratedAt && (r.Outcome == instruction.RefUsed || r.Outcome == instruction.Expired) {
		return // In format 1 these used no ref, and so ended no instruction.
	}
	if g.wasReportedInFormat1(outcome) || in.Lock != nil && in.Lock.Agent == g.Signer.Member {
		return
	}
	own, isTrade := g.isOwn(in), (in.Kind.IsTrade() || in.Kind == instruction.TakeOver) && in.ISIN != ""
	if own {
		e = g.entryOf(r)
	}
	if r.Outcome == instruction.Unmatched {
		g.desk.Unmatched.Add(new(*in))
	} else if in.Kind.OneSided() {
		g.desk.Unmatched.Remove(in)
	}
	source := e.source()
	switch {
	case source.Kind != "" && !isTrade:
		g.reply(e.Label, source.Answer(e.Request, r.Outcome, cmp.Or(g.entry(e.Target), new(entry)).Standing))
		g.keepProofOfStatus(e.Label, r)
	case !isTrade:
	case !own && in.Kind.OneSided():
		g.noteAllegement(r)
	case !own && g.hasCosigned(in):
		g.noteCosigned(outcome)
	case own || r.Moved().Quantity > 0:
		g.report(outcome, e, source)
	}
	g.post(outcome, e.Label, source)
	if own && isRequest(in.Kind) && !r.Outcome.Refused() {
		g.noteRequest(in)
	} else if own && (r.Outcome == instruction.NotOpen || in.Kind == instruction.Release && r.Outcome == instruction.Cancelled) {
		g.forgetNameless(in)
	}
	g.advance(e, r.Outcome, r.Progress)
}

func (g *Gateway) hasCosigned(in *instruction.Instruction) bool {
	cosigner, isNeeded := in.Cosigner()
	return isNeeded && cosigner == g.Signer.Member && in.Kind.IsTrade()
}

// fullName names another member's instruction.
func fullName(in *instruction.Instruction) string { return fmt.Sprint(in.Sender(), " ", in.Ref) }

// noteCosigned reports a trade that has no entry, since its ref is another member's.
func (g *Gateway) noteCosigned(r receipt.FeedOutcome) {
	name, before := fullName(&r.Instruction), new(entry)
	before.Outcome = *cmp.Or(g.Cosigned.rows[name], new(instruction.Outcome))
	g.report(r, before, new(iso20022.Message))
	if g.Cosigned.set(name, nil); !r.Outcome.Ended() {
		g.Cosigned.set(name, new(r.Outcome))
	}
}

// isOwn reports whether an instruction gets an entry. A market claim does for both its sides, since either can hold it.
func (g *Gateway) isOwn(in *instruction.Instruction) bool {
	return in.Sender() == g.Signer.Member && !in.Kind.IsProceeds() || in.Kind == instruction.Claim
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
// the instruction was sent without the gateway, it makes one.
func (g *Gateway) entryOf(r *receipt.Receipt) *entry {
	in, name := &r.Instruction, g.nameOf(g.presentRef(&r.Instruction))
	e := g.entry(name)
	switch {
	case e != nil && e.Body != nil && e.instruction().SameTerms(in):
	case e != nil && e.Target != "" && e.instruction().Ref != in.Ref && !e.answered() && !r.Outcome.Refused():
		g.changeRef(e, in) // The request had got through before it was renewed.
	case e != nil && e.Body != nil && e.instruction().Ref != in.Ref:
		return new(entry) // The name is that of a corrected trade, and this is its first try.
	default:
		if e != nil && !e.answered() {
			g.refuseRepeat(e, r)
		}
		e = &entry{Serial: g.nextSerial(), Body: in.AppendBody(nil)}
	}
	if e.Listed && r.Height < g.Progress.ReplayEnd { // The replay goes through its earlier steps.
		e.Standing, e.SellersAmount = iso20022.Standing{}, 0
	}
	e.Listed = false
	g.setEntry(name, e)
	return e
}

// report writes the replies for a trade's receipt. It files the receipt too, since a confirmation by itself proves nothing.
func (g *Gateway) report(r receipt.FeedOutcome, e *entry, source *iso20022.Message) {
	g.Log.Info(r.Outcome.String(), "ref", r.Instruction.Ref, "height", r.Height)
	ref, acted := r.Instruction.Ref, g.reading.acted
	e.SellersAmount = cmp.Or(g.reading.sellersAmount(r.Receipt), e.SellersAmount)
	background := iso20022.Background{Previous: e.Outcome, Modified: e.Modified || acted[act{instruction.Modify, ref}],
		Unasked: !acted[act{instruction.Cancel, ref}], SellersAmount: e.SellersAmount,
		ClosesRepo: g.Progress.Repaid == repayment{r.Instruction.ISIN, r.Instruction.Record}}
	if r.Outcome == instruction.Repaid && r.Progress.Closing {
		g.Progress.Repaid = repayment{r.Instruction.ISIN, int64(r.AsOf())}
	}
	if e.Outcome == 0 && g.wasRaisedBeforeReplay(r.Receipt) {
		background.Previous = instruction.AwaitingLink
	}
	replies, isFiled := g.desk.Report(g.underTxID(r.Receipt), source, background), false
	for _, reply := range replies {
		// A gateway of format 1 may have confirmed it without a number, and with one it would look new.
		if migratedAt, _ := g.Genesis.Origin(); r.Height > migratedAt {
			reply = reply.OfOutcome(r.Number)
		}
		if g.reply(e.Label, reply); reply.Kind.IsConfirmation() {
			g.keepProof(e.Label, reply.Kind, r.Receipt)
			isFiled = true
		}
	}
	if len(replies) > 0 && !isFiled {
		g.keepProofOfStatus(e.Label, r.Receipt)
	}
}

// keepProofOfStatus files the receipt of an outcome that has no confirmation. After a restart only that shows what was undone.
func (g *Gateway) keepProofOfStatus(label string, r *receipt.Receipt) {
	g.keepProof(label, "status", r)
}

// keepProof files a proof under the name of the last reply.
func (g *Gateway) keepProof(label string, kind iso20022.Kind, proof json.Marshaler) {
	name := g.nameOfProof(label, kind)
	g.replies = append(g.replies, output{name: name, encode: func() []byte {
		var text bytes.Buffer // MarshalIndent would first scan it all once more.
		err := json.Indent(&text, encoded(proof.MarshalJSON()), "", "  ")
		return append(encoded(text.Bytes(), err), '\n')
	}})
}

// A filedProof is the last name that was given to a proof of positions, which is known by its block.
type filedProof struct {
	height, time uint64
	name         string
}

// replyWithProof adds statements for the outbox, and files their one proof under the name of each. Those of later turns
// share the file too.
func (g *Gateway) replyWithProof(label string, replies []iso20022.Reply, proof *receipt.Statement) {
	if len(replies) == 0 {
		return
	}
	g.reply(label, replies[0])
	g.keepProof(label, replies[0].Kind, proof)
	kept := len(g.replies) - 1
	if g.filed.height == proof.Height && g.filed.time == proof.Time {
		g.replies[kept].sameAs = g.filed.name
	}
	for _, reply := range replies[1:] {
		g.reply(label, reply)
		g.replies[kept].aliases = append(g.replies[kept].aliases, g.nameOfProof(label, reply.Kind))
	}
	g.filed = filedProof{proof.Height, proof.Time, g.nameOfProof(label, replies[len(replies)-1].Kind)}
}

func (g *Gateway) nameOfProof(label string, kind iso20022.Kind) string {
	return numbered(g.Progress.Written, string(kind), label) + receiptSuffix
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
	name := fullName(&r.Instruction)
	switch known := g.Alleged.rows[name]; {
	case r.Outcome != instruction.Unmatched:
		g.Alleged.set(name, nil)
	case known == nil || known.Unannounced || known.Owed:
		g.Alleged.set(name, &allegement{Body: r.Instruction.AppendBody(nil)})
		g.reply("", g.desk.Allege(r))
		g.adviseOfNearMiss(r)
	}
}

// adviseOfNearMiss writes a new status for the member's own instruction, if there is one that an allegement nearly matches.
func (g *Gateway) adviseOfNearMiss(alleged *receipt.Receipt) {
	miss := g.desk.Unmatched.Nearest(&alleged.Instruction)
	if miss == nil {
		return
	}
	if e := g.entry(g.nameOf(miss.Ref)); e != nil && !(e.Listed && alleged.Height < g.Progress.ReplayEnd) {
		own := &receipt.Receipt{Block: alleged.Block, Instruction: *miss.Instruction, Outcome: instruction.Unmatched, Progress: instruction.Progress{Held: e.Held}}
		g.reply(e.Label, g.desk.Report(g.underTxID(own), e.source(), iso20022.Background{Previous: e.Outcome, Modified: e.Modified})...)
	}
}

func (g *Gateway) indexUnmatched() *nearmiss.Index {
	index := nearmiss.NewIndex(g.Genesis.Settlement)
	for _, e := range g.Entries.rows {
		if e.Outcome == instruction.Unmatched {
			index.Add(e.instruction())
		}
	}
	for _, packed := range g.Resting.rows {
		if e := unpack(*packed); e.Outcome == instruction.Unmatched {
			index.Add(e.instruction())
		}
	}
	for _, alleged := range g.Alleged.rows {
		if in, err := instruction.DecodeBody(alleged.Body); err == nil {
			index.Add(&in)
		}
	}
	return index
}
