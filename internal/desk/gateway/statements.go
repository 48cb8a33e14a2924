package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A posting is a movement of bonds or cash, kept until the statement of its day has been written.
type posting struct {
	iso20022.Posting
	// Receipt is the receipt of an issue, a redemption or a repayment, until it is filed with the day's statement. It
	// is nil for a trade, whose receipt is filed with its confirmation.
	Receipt json.RawMessage `json:",omitzero"`
}

// A query is a statement that is owed. Positions can be proven only at a checkpoint, so a query waits for the next
// checkpoint.
type query struct {
	// Message is nil for the statements at the end of a business day.
	Message []byte `json:",omitzero"`
	Label   string `json:",omitzero"`
	// AtLeast is the newest final height when the query arose. The statement's positions must be of that height or
	// later.
	AtLeast uint64
	// Clock is how far the settlement clock had come by that height. Only the days that had ended by then can be closed.
	Clock int64 `json:",omitzero"`
}

// A drawing is the one request for proven positions that is under way.
type drawing struct {
	started bool
	result  atomic.Pointer[drawn]
	// period is what queries are answered from, and shown has the accounts that have been sought in it.
	period *iso20022.Period
	shown  map[string]bool
}

type drawn struct {
	statement *receipt.Statement
	// unposted are the outcomes of the period whose cash a gateway of format 1 may have passed over.
	unposted []receipt.FeedOutcome
	// heightBefore is that of the member's last outcome before those.
	heightBefore uint64
	units        unitsCheck
	err          error
}

// post notes what an outcome did to the member's accounts, and gives notice of each movement of cash.
func (g *Gateway) post(o receipt.FeedOutcome, label string, source *iso20022.Message) {
	postings := g.desk.Postings(receipt.FeedOutcome{Number: o.Number, Receipt: g.underTxID(o.Receipt)}, source)
	isConfirmed := o.Instruction.Kind.IsTrade() && o.Instruction.ISIN != ""
	for _, made := range postings {
		p := &posting{Posting: made}
		if !isConfirmed && !made.IsCash() {
			p.Receipt = encoded(o.MarshalJSON())
		}
		g.Postings.set(g.nextSerial(), p)
	}
	for _, notice := range g.desk.NotifyCash(postings, source) {
		if g.reply(label, notice); !isConfirmed {
			g.keepProof(label, notice.Kind, o.Receipt)
		}
	}
}

func (g *Gateway) takeQuery(a arrival) (trouble error) {
	switch _, faults, trouble := g.desk.ReadQuery(a.Message); {
	case trouble != nil:
		return trouble
	case faults != nil:
		g.reject(a, 0, faults)
	case !g.isFreshFor(g.taking):
		return errWait
	default:
		g.Queries.set(g.nextSerial(), &query{Message: a.data, Label: a.label, AtLeast: g.final.Height})
	}
	return nil
}

func (g *Gateway) askForStatement(ctx context.Context) {
	owed := g.Queries.keys()
	if len(owed) == 0 || g.drawing.started {
		return
	}
	g.drawing.started = true
	first, p := *g.Queries.rows[owed[0]], g.Progress
	g.start(func() {
		d := new(drawn)
		if d.statement, d.err = g.Network.Statement(ctx, g.Signer, first.AtLeast); d.err == nil && first.Message == nil && p.lacksCash() {
			migratedAt, _ := g.Genesis.Origin()
			d.unposted, d.heightBefore, d.err = g.outcomesBetween(ctx, receipt.Cursor{Time: uint64(p.PeriodStart)}, migratedAt)
		}
		if d.err != nil && ctx.Err() == nil {
			g.Log.Warn("no statement could be had, so it will be asked for again", "error", d.err)
			pause(ctx, statementRetry)
		}
		g.drawing.result.Store(d)
	})
}

func (p progress) lacksCash() bool { return p.PeriodStart < p.CashSince }

var errFarEnough = errors.New("there is no need to read on")

// outcomesBetween reads the member's history up to a height. Without an error, the list is not nil. It also returns the height
// of the last outcome before them.
func (g *Gateway) outcomesBetween(ctx context.Context, from receipt.Cursor, last uint64) (_ []receipt.FeedOutcome, heightBefore uint64, _ error) {
	outcomes := []receipt.FeedOutcome{}
	err := g.Network.Feed(ctx, g.Signer, client.FeedRequest{From: from, OfThisChain: true, AllowGivenUp: true}, func(page *receipt.FeedPage) error {
		if len(outcomes) == 0 {
			heightBefore = page.PreviousHeight
		}
		if outcomes = append(outcomes, page.Outcomes...); page.Complete.Height >= last {
			return errFarEnough
		}
		return nil
	})
	if !errors.Is(err, errFarEnough) {
		return nil, 0, cmp.Or(err, errWait)
	}
	return slices.DeleteFunc(outcomes, func(o receipt.FeedOutcome) bool { return o.Height > last }), heightBefore, nil
}

// postOldCash completes the postings of a period that began before a migration. If that may have given up a part of
// the period, its statements of cash begin with the first outcome that was kept.
func (g *Gateway) postOldCash(outcomes []receipt.FeedOutcome, heightBefore uint64) {
	if old := g.Genesis.Predecessor; heightBefore < old.RefsSince {
		if g.Progress.CashKeptFrom = g.Progress.CashSince; len(outcomes) > 0 {
			g.Progress.CashKeptFrom = int64(outcomes[0].Time)
		}
		g.Log.Warn("the migration gave up some history, so earlier cash of its day is in no statement", "before", time.UnixMilli(g.Progress.CashKeptFrom).UTC())
	}
	posted := map[string]bool{}
	for _, p := range g.Postings.rows {
		posted[p.ID] = true
	}
	for _, o := range outcomes {
		for _, made := range g.desk.Postings(o, new(iso20022.Message)) {
			if made.IsCash() && !posted[made.ID] {
				g.Postings.set(g.nextSerial(), &posting{Posting: made})
			}
		}
	}
	g.Progress.CashSince = 0
}

// writeStatements writes the statements that are owed, once the proven positions have arrived. It waits until the
// receipts have been read up to the positions' height, so that the postings and the positions describe the same moment.
func (g *Gateway) writeStatements() {
	g.noteEndOfDay()
	defer g.closeLateDay()
	result := g.drawing.result.Load()
	if result == nil || result.err == nil && result.statement.Height >= g.Progress.Cursor.Height {
		return
	}
	if result.err == nil && !g.knowsUnitsOf(result.statement.Positions, &result.units) {
		return
	}
	if result.unposted != nil && g.Progress.lacksCash() {
		g.postOldCash(result.unposted, result.heightBefore)
	}
	if result.err != nil || g.answerQueries(result.statement) {
		g.drawing = drawing{}
	}
}

// answerQueries answers a turn's worth, so that no hold waits for the rest. It reports whether it has finished with the
// positions.
func (g *Gateway) answerQueries(proven *receipt.Statement) (finished bool) {
	finished, answered := true, 0
	for _, serial := range g.Queries.keys() {
		switch owed := g.Queries.rows[serial]; {
		case owed.AtLeast > proven.Height, owed.Message == nil && g.Progress.lacksCash():
			continue
		case answered == maxAnswered || answered > 0 && len(g.replies) >= turnSize:
			return false
		case owed.Message == nil:
			if !g.closeDays(owed.Clock, proven, proven) {
				return false
			}
		default:
			if err := g.answerQuery(owed, proven); errors.Is(err, errWait) {
				finished = false
				continue
			} else if err != nil { // It goes to the end of the line, and waits for the next checkpoint.
				g.Log.Warn("the nodes can't say whether an account exists", "file", owed.Label, "error", err)
				owed.AtLeast = g.final.Height + 1
				g.Queries.set(g.nextSerial(), owed)
			}
		}
		answered++
		g.Queries.set(serial, nil)
	}
	return finished
}

// dayToClose returns the first business day that has had no statement, and the time at which it ends.
func (g *Gateway) dayToClose() (_ instruction.Date, end int64) {
	calendar := g.Genesis.Calendar()
	day := calendar.AddBusinessDays(calendar.DateAt(g.Progress.PeriodStart), 0)
	return day, calendar.Start(day + 1)
}

// owedDay returns the serial of the query for a day's statements, or 0 if none are owed.
func (g *Gateway) owedDay() uint64 {
	for serial, owed := range g.Queries.rows {
		if owed.Message == nil {
			return serial
		}
	}
	return 0
}

func (g *Gateway) noteEndOfDay() {
	_, end := g.dayToClose()
	if g.reading.clock >= end && g.owedDay() == 0 {
		g.Queries.set(g.nextSerial(), &query{AtLeast: max(g.final.Height, g.Progress.Cursor.Height-1), Clock: g.reading.clock})
	}
}

// periodUntil returns the period from the last day's statement up to and including the time last. That time must not be
// later than the time of the proven positions.
func (g *Gateway) periodUntil(last int64, id string, proven *receipt.Statement) *iso20022.Period {
	period := &iso20022.Period{ID: id, From: g.Progress.PeriodStart, To: last, Positions: proven.Positions}
	for _, serial := range g.Postings.keys() {
		switch p := g.Postings.rows[serial]; {
		case p.Height > proven.Height, p.Time < g.Genesis.Calendar().Start(g.Genesis.Calendar().DateAt(period.From)):
		case p.Time > last:
			period.Later = append(period.Later, p.Posting)
		default:
			period.Postings = append(period.Postings, p.Posting)
		}
	}
	slices.SortStableFunc(period.Postings, func(a, b iso20022.Posting) int { return cmp.Compare(a.Outcome, b.Outcome) }) // See postOldCash.
	return period
}

// answerQuery fails if it has yet to learn whether the account exists.
func (g *Gateway) answerQuery(owed *query, proven *receipt.Statement) (trouble error) {
	source, _ := iso20022.Parse(owed.Message)
	wanted, _, _ := g.desk.ReadQuery(source)
	d := &g.drawing
	if d.period == nil {
		d.period, d.shown = g.periodUntil(int64(proven.Time), strconv.FormatUint(proven.Height, 10), proven), map[string]bool{}
	}
	if _, sought := d.shown[wanted.Account]; !sought {
		d.shown[wanted.Account] = d.period.Shows(wanted.Account)
	}
	period, exists, err := d.period, d.shown[wanted.Account], error(nil)
	if !exists && wanted.Account != "" {
		var cashAccount string
		cashAccount, err = g.cashAccountOf(wanted.Account)
		exists = cashAccount != ""
	}
	switch a := (arrival{Message: source, label: owed.Label}); {
	case err != nil:
		return err
	case !exists && wanted.Account == "":
		g.reject(a, 0, faultOf("SAFE", "You hold nothing in any account. Name one to get its empty statement."))
	case !exists:
		g.reject(a, 0, faultOf("SAFE", "You have no safekeeping account named "+wanted.Account+"."))
	default:
		g.replyWithProof(owed.Label, g.desk.Statements(wanted, source, period), proven)
	}
	return nil
}

// closeDays writes the statements of each day that had ended by the settlement clock. The positions are from
// after the day's end, perhaps by a week if the gateway was down. So a day's balances are worked back from the
// positions, by undoing the postings since the day's end.
//
// It writes a turn's worth, so that no hold waits for the rest. A day has the same pages whatever positions they are worked
// back from, so after a restart it can go on by their count.
func (g *Gateway) closeDays(clock int64, positions, proof *receipt.Statement) (finished bool) {
	g.drawing.period = nil
	room := maxStated
	for day, end := g.dayToClose(); end <= clock; day, end = g.dayToClose() {
		if g.draft == nil {
			g.draft = newDraft(g.desk, g.periodUntil(end-1, day.String(), positions), g.Progress.CashKeptFrom, proof)
		}
		d := g.draft
		d.stated, d.room = g.Progress.Stated, room
		if g.replyWithProof("", d.write(&d.bonds), d.proof); d.hasBonds {
			d.room = g.keepPostingsReceipts(d.room)
		}
		g.replyWithProof("", d.write(&d.cash), d.proof)
		g.Progress.Stated, room = d.stated, d.room
		if room <= 0 {
			return false
		}
		g.startPeriod(end)
	}
	return true
}

// keepPostingsReceipts files the receipts that the postings still hold, under the number of the last reply. It returns the
// room that is left.
func (g *Gateway) keepPostingsReceipts(room int) int {
	for _, serial := range g.Postings.keys() {
		if p := g.Postings.rows[serial]; p.Receipt != nil && room > 0 {
			g.Progress.Filed, room = g.Progress.Filed+1, room-entriesPerFile
			g.keepProof(strconv.Itoa(g.Progress.Filed), "posting", p.Receipt)
			g.Postings.set(serial, &posting{Posting: p.Posting})
		}
	}
	return room
}

// startPeriod begins the period of the next day's statement. It forgets the postings from before that period.
func (g *Gateway) startPeriod(start int64) {
	g.Progress.PeriodStart, g.Progress.Stated, g.Progress.Filed, g.draft = start, 0, 0, nil
	for serial, p := range g.Postings.rows {
		if p.Time < start {
			g.Postings.set(serial, nil)
		}
	}
}
