package gateway

import (
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A lateDay is a day whose statements wait for a checkpoint. A long list of positions that keeps changing is proven at only
// one checkpoint in up to 16. So after a while the balances are worked forward from the last proof, through the member's
// history, which is proven too.
type lateDay struct {
	serial  uint64
	since   time.Time
	started bool
	result  atomic.Pointer[olderProof]
}

type olderProof struct {
	statement *receipt.Statement
	since     []receipt.FeedOutcome
	units     unitsCheck
	// positions are worked forward from those.
	positions *receipt.Statement
	err       error
}

func (g *Gateway) closeLateDay() {
	serial := g.owedDay()
	if g.lateDay == nil || g.lateDay.serial != serial {
		g.lateDay = &lateDay{serial: serial, since: g.now()}
	}
	day, owed := g.lateDay, g.Queries.rows[serial]
	switch older := day.result.Load(); {
	case owed == nil, g.Progress.lacksCash():
	case !day.started && g.draft == nil && g.now().Sub(day.since).Abs() >= checkpointPatience:
		g.askForOlderProof(day, owed.AtLeast)
	case older == nil:
	case older.err != nil:
		g.lateDay = nil
	case max(older.statement.Height, owed.AtLeast) < g.Progress.Cursor.Height:
		if !g.knowsUnitsOf(older.statement.Positions, &older.units) {
			return
		}
		if older.positions == nil {
			older.positions = g.workForward(older, owed.AtLeast)
		}
		if g.closeDays(owed.Clock, older.positions, older.statement) {
			g.Queries.set(serial, nil)
		}
		for serial, other := range g.Queries.rows { // The postings that older positions would need are gone.
			other.AtLeast = max(other.AtLeast, owed.AtLeast)
			g.Queries.set(serial, other)
		}
	}
}

func (g *Gateway) askForOlderProof(day *lateDay, until uint64) {
	ctx := g.running
	day.started = true
	g.start(func() {
		older := new(olderProof)
		if older.statement, older.err = g.Network.Statement(ctx, g.Signer, 1); older.err == nil {
			older.since, _, older.err = g.outcomesBetween(ctx, receipt.Cursor{Height: older.statement.Height + 1}, until)
		}
		day.result.Store(older)
	})
}

// workForward returns the positions at a height, or at the proof's if that is later. They have no proof of their own.
func (g *Gateway) workForward(older *olderProof, height uint64) *receipt.Statement {
	held := map[[2]string]uint64{}
	for _, p := range older.statement.Positions {
		held[[2]string{p.Account, p.Asset}] = p.Quantity
	}
	for _, outcome := range older.since {
		for _, p := range g.desk.Postings(outcome, new(iso20022.Message)) {
			held[[2]string{p.Account, p.Asset}] += uint64(p.Quantity)
		}
	}
	later := &receipt.Statement{Height: max(height, older.statement.Height)}
	for book, quantity := range held {
		later.Positions = append(later.Positions, receipt.Position{Account: book[0], Asset: book[1], Quantity: quantity})
	}
	return later
}
