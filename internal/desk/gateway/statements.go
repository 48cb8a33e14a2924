package gateway

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A query is a statement that is owed. Positions can be proven only at a checkpoint, so it waits for the next.
type query struct {
	// Message is nil for the statements at the end of a business day.
	Message []byte `json:",omitzero"`
	Label   string `json:",omitzero"`
	// AtLeast is the newest final height when it arose.
	AtLeast uint64
}

// A drawing is the one request for proven positions that is under way.
type drawing struct {
	started bool
	result  atomic.Pointer[drawn]
}

type drawn struct {
	statement *receipt.Statement
	err       error
}

func (g *Gateway) takeQuery(a arrival) {
	if _, faults := a.ReadQuery(); faults != nil {
		g.reject(a, 0, faults)
		return
	}
	g.Queries.set(g.nextSerial(), &query{Message: a.data, Label: a.label, AtLeast: g.final.Height})
}

func (g *Gateway) askForStatement(ctx context.Context) {
	owed := g.Queries.keys()
	if len(owed) == 0 || g.drawing.started {
		return
	}
	g.drawing.started = true
	atLeast := g.Queries.rows[owed[0]].AtLeast
	g.start(func() {
		statement, err := g.Network.Statement(ctx, g.Signer, atLeast)
		if err != nil && ctx.Err() == nil {
			g.Log.Warn("no statement could be had, so it will be asked for again", "error", err)
			pause(ctx, statementRetry)
		}
		g.drawing.result.Store(&drawn{statement, err})
	})
}

// writeStatements waits until the receipts have been read up to the positions' height, so that both tell of one moment.
func (g *Gateway) writeStatements() {
	g.noteEndOfDay()
	result := g.drawing.result.Load()
	if result == nil || result.err == nil && result.statement.Height >= g.Progress.Cursor.Height {
		return
	}
	g.drawing = drawing{}
	if result.err != nil {
		return
	}
	for _, serial := range g.Queries.keys() {
		if owed := g.Queries.rows[serial]; owed.AtLeast <= result.statement.Height {
			g.answerQuery(owed, result.statement)
			g.Queries.set(serial, nil)
		}
	}
}

func (g *Gateway) noteEndOfDay() {
	if g.final == nil {
		return
	}
	calendar := g.Genesis.Calendar()
	day := calendar.AddBusinessDays(calendar.DateAt(g.Progress.PeriodStart), 0)
	owed := slices.ContainsFunc(g.Queries.keys(), func(serial uint64) bool { return g.Queries.rows[serial].Message == nil })
	if calendar.DateAt(int64(g.final.Time)) > day && !owed {
		g.Queries.set(g.nextSerial(), &query{AtLeast: g.final.Height})
	}
}

func (g *Gateway) answerQuery(owed *query, proven *receipt.Statement) {
	period := &iso20022.Period{From: g.Progress.PeriodStart, To: int64(proven.Time), Height: proven.Height, Closing: proven.Positions}
	for _, serial := range g.Postings.keys() {
		if posting := g.Postings.rows[serial]; posting.Height <= proven.Height {
			period.Postings = append(period.Postings, *posting)
		}
	}
	source, _ := iso20022.Parse(owed.Message)
	wanted, _ := source.ReadQuery()
	if owed.Message == nil {
		g.reply("", g.desk.Statements(iso20022.Query{Report: iso20022.PostingReport}, source, period)...)
		wanted.Report = iso20022.HoldingsReport
		g.closeDay(period)
	}
	if replies := g.desk.Statements(wanted, source, period); replies != nil {
		g.reply(owed.Label, replies...)
		g.keepProof(owed.Label, wanted.Report, proven)
	}
}

// closeDay starts the next period, and forgets what no message will need again.
func (g *Gateway) closeDay(period *iso20022.Period) {
	g.Progress.PeriodStart = period.To
	for serial, posting := range g.Postings.rows {
		if posting.Height <= period.Height {
			g.Postings.set(serial, nil)
		}
	}
	horizon := period.To - remembered.Milliseconds()
	g.ended.forget(horizon)
	for name, e := range g.Entries.rows {
		if e.Ended != 0 && e.Ended < horizon {
			g.setEntry(name, nil)
		}
	}
}
