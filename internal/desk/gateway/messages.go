package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func faultOf(code, sentence string) iso20022.Faults {
	return iso20022.Faults{{Code: code, Sentence: sentence}}
}

// take acts on one message, but for what is under a TxId that is held up. If it returns trouble, a later turn can take
// the rest.
func (g *Gateway) take(q *queued, t *intake) (trouble error) {
	a := *g.parse(q)
	g.taking = q
	defer func() { g.taking = nil }()
	switch q.parsed = nil; {
	case a.Kind.IsInstruction():
		return g.takeInstruction(a, q, t)
	case a.faults != nil:
		for request := range a.CountRequests() {
			g.reject(a, request, a.faults)
		}
		return nil
	case a.Kind == iso20022.StatementQuery:
		return g.takeQuery(a)
	}
	return g.takeRequests(a, q, t.heldUp, t.toBeHeld)
}

func (g *Gateway) reject(a arrival, request int, faults iso20022.Faults) {
	g.Log.Info("rejected", "file", a.label, "code", faults[0].Code, "reason", faults[0].Sentence)
	g.rejections++
	g.reply(a.label, a.Reject(request, faults))
}

// takeInstruction enters a trade with its TxId as its ref. It need not know whether that is new: the ledger uses a ref
// only once, and answers a repeat with the first one's receipt.
func (g *Gateway) takeInstruction(a arrival, q *queued, t *intake) (trouble error) {
	if earlier := g.entry(a.TransactionID()); earlier != nil {
		g.reject(a, 0, repeatsTxID(earlier.Standing))
		return nil
	}
	in, faults, trouble := g.desk.ReadInstruction(a.Message)
	if faults = append(a.faults, faults...); faults == nil && trouble == nil && in.Lock != nil {
		if trouble = g.askAgent(&in); trouble != nil {
			trouble = awaitsAgent{trouble, in.Lock.Agent}
		}
	}
	if faults == nil {
		faults = append(g.complete(&in), a.CheckIsDue(g.Genesis.Calendar().DateAt(g.now().UnixMilli()))...)
	}
	if faults == nil && trouble == nil {
		faults, trouble = t.checkHolidays(&in, q)
	}
	switch q.noteTerms(&a, in); {
	case trouble != nil:
		return trouble
	case faults != nil:
		return g.rejectInstruction(a, faults)
	case t.isUndecided(in.Schedule.Links.After, a.number):
		return errWait
	}
	if faults, trouble = g.judgeAfter(&in, q.cameAt); trouble != nil {
		return trouble
	} else if faults != nil {
		return g.rejectInstruction(a, faults)
	}
	// During a replay this may be a repeat, which takes the first one's outcomes for its own.
	g.enter(a, &entry{Released: g.Progress.Cursor.Height < g.Progress.ReplayEnd}, &in)
	return nil
}

// agentQuestions are one agent's. It is another firm's program, and so must hold up nothing but its own locks.
type agentQuestions = questions[instruction.Hash, instruction.Hashes]

// awaitsAgent is the hindrance of a lock that lacks its hashes.
type awaitsAgent struct {
	error
	agent uint64
}

func (a awaitsAgent) Unwrap() error { return a.error }

func (g *Gateway) endAgentsTurn() {
	for _, asked := range g.hashes {
		asked.endTurn()
	}
}

// askAgent gives a lock the hashes for its terms as the ledger will have them.
func (g *Gateway) askAgent(in *instruction.Instruction) (trouble error) {
	asked := *in
	asked.Lock = new(*in.Lock)
	agent, trouble := g.find(iso20022.Party{Member: in.Lock.Agent})
	if trouble = cmp.Or(trouble, g.Aliases.Conceal(&asked)); trouble != nil {
		return trouble
	}
	url := g.Settings.AgentURL(agent)
	if g.hashes[agent.Member] == nil {
		g.hashes[agent.Member] = agentQuestions{}
	} else if q := g.hashes[agent.Member][asked.Deal()]; q != nil && !q.isDone() { // No second turn waits for it.
		return errWait
	}
	in.Lock.Hashes, trouble = g.hashes[agent.Member].answer(g, asked.Deal(), func(ctx context.Context, _ instruction.Hash) (instruction.Hashes, error) {
		err := client.AskAgent(ctx, url, &asked)
		return asked.Lock.Hashes, err
	})
	return trouble
}

// linkGrace is how long the ledger remembers that a trade has settled: see docs/specification/collateral.md.
const linkGrace = 10 * time.Second

// judgeAfter applies the ledger's rule for a link to a trade that has settled, as of when the message came: it is met within
// linkGrace, and refused later. To leave that to the ledger would let a delay on the way refuse the instruction, which sets free whatever was
// to settle with it. And a ledger that has forgotten the ref would wait for it for ever.
func (g *Gateway) judgeAfter(in *instruction.Instruction, came time.Time) (_ iso20022.Faults, trouble error) {
	links := &in.Schedule.Links
	if links.After == "" {
		return nil, nil
	}
	switch r, trouble := g.newestReceipt(g.statuses, links.After); {
	case r == nil || r.Outcome != instruction.Settled:
		return nil, trouble
	case came.Sub(time.UnixMilli(int64(r.Time))) > linkGrace:
		return faultOf("INVL", "The instruction that this is to come after has settled already. If this is still wanted, send it again without the link."), nil
	case r.Instruction.Kind.IsTrade() && r.Instruction.SendingUser() == in.SendingUser():
		links.After = ""
	}
	return nil, nil
}

// rejectInstruction first asks what has become of the TxId. A back office takes a rejection to mean that nothing has
// moved, and this message may be a spoilt copy of one that has settled.
func (g *Gateway) rejectInstruction(a arrival, faults iso20022.Faults) (trouble error) {
	if id := a.TransactionID(); id != "" {
		switch first, err := g.newestReceipt(g.statuses, id); {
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

type statuses = questions[string, client.Status]

// newestReceipt asks the nodes about one of the member's refs. It returns nil if nothing has used that.
func (g *Gateway) newestReceipt(asked statuses, ref string) (*receipt.Receipt, error) {
	status, err := asked.answer(g, ref, g.lookUp)
	return status.Receipt, err
}

// lookUp turns to the list of open trades if nodes have pruned an open trade's newest step.
func (g *Gateway) lookUp(ctx context.Context, ref string) (client.Status, error) {
	if instruction.IsClaimRef(ref) {
		return g.lookUpClaim(ctx, ref)
	}
	status, err := g.Network.Status(ctx, g.Signer, ref)
	if status.Receipt != nil || status.Stage != v1.Stage_STAGE_OPEN {
		return status, err
	}
	if status.Receipt, err = g.amongOpenTrades(ctx, ref); status.Receipt == nil {
		err = cmp.Or(err, errWait) // It has just ended.
	}
	return status, err
}

// lookUpClaim goes by the list of open trades, since nodes find a market claim by name only for its payer. The history can
// only add how it has ended, and for a mistyped name all of that would be read.
func (g *Gateway) lookUpClaim(ctx context.Context, ref string) (status client.Status, err error) {
	if status.Receipt, err = g.amongOpenTrades(ctx, ref); status.Receipt == nil && err == nil {
		status, _ = g.Network.Status(ctx, g.Signer, ref)
	}
	return status, err
}

// amongOpenTrades returns the step of one of the member's trades, without a proof, or nil if it is not open.
func (g *Gateway) amongOpenTrades(ctx context.Context, ref string) (*receipt.Receipt, error) {
	var step *receipt.Receipt
	err := g.eachOpenTrade(ctx, ref, func(trade client.OpenTrade, height uint64) {
		if g.isOwn(&trade.Instruction) {
			step = stepOf(trade, &receipt.Block{Height: height})
		}
	})
	return step, err
}

// eachOpenTrade visits the member's open trades that have a ref, whoever has sent them.
func (g *Gateway) eachOpenTrade(ctx context.Context, ref string, visit func(_ client.OpenTrade, height uint64)) error {
	return g.Network.ReadOpenTrades(ctx, g.Signer, client.TradeFilter{Refs: []string{ref}}, func(page client.OpenTrades) error {
		for _, trade := range page.Trades {
			visit(trade, page.Height)
		}
		return nil
	})
}

func stepOf(trade client.OpenTrade, listed *receipt.Block) *receipt.Receipt {
	return &receipt.Receipt{Block: listed, Instruction: trade.Instruction, Outcome: trade.Step, Progress: trade.Progress}
}

func standingBy(r *receipt.Receipt) iso20022.Standing {
	return iso20022.StandingOf(r.Outcome, r.Progress)
}

// repeatsTxID is the fault of a repeat, given what is known of the first instruction.
func repeatsTxID(first iso20022.Standing) iso20022.Faults {
	return faultOf("REFE", "This message repeats the TxId of an earlier instruction. That one is unaffected, and "+first.InWords()+".")
}

// repeats is the fault of a message whose ref a receipt shows to be used.
func (g *Gateway) repeats(first *receipt.Receipt) iso20022.Faults {
	switch migratedAt, _ := g.Genesis.Origin(); {
	case first.Instruction.Target != "" && instruction.MarkIn(first.Instruction.Ref) != "":
		return repeatsRequest
	case first.Outcome.Refused() && first.Progress.Total.Quantity == 0 && first.Height <= migratedAt:
		return repeatsTxID(iso20022.Standing{}) // A gateway of format 1 may have sent a corrected message under another ref.
	}
	return repeatsTxID(standingBy(first))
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
	e.Number, e.Unsent = a.number, true
	if len(g.unanswered) < maxUnanswered { // A flood can keep any number waiting for their replies.
		e.parsed = a.Message
	}
	g.setEntry(in.Ref, e)
	g.unanswered = append(g.unanswered, e)
}
