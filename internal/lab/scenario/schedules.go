package scenario

import (
	"strconv"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// Of the rows in a recipe's Lifecycle share, these fractions are payments, matched, dated and waiting. A row may be
// several of these.
const (
	payShare     = 0.2
	matchedShare = 0.5 // of those against payment
	datedShare   = 0.5
	waitingShare = 0.6
	// circleShare is the fraction that also start a circle: three trades in one bond, each of which needs the bonds
	// from the one before it.
	circleShare = 0.05
	// longestDelay bounds the time until a row is due, and then the time for which it waits.
	longestDelay workload.Millis = 8_000
	// circleLot is more than anyone holds, so that only netting can settle a circle.
	circleLot = 100 * opening
	// distantFuture is well beyond the end of any run.
	distantFuture workload.Millis = 24 * 60 * 60 * 1000
)

// schedule gives a share of the rows a due time, a time until which to wait, or another kind. It is called before vary,
// so that such rows too are retried, overdrawn and sold on.
func (m *market) schedule(row *workload.Transfer) {
	if m.Lifecycle == 0 || m.random.Float64() >= m.Lifecycle {
		return
	}
	switch {
	case m.random.Float64() < payShare:
		payer, payee := m.holdings[m.firstHolding[m.drawAccount()]], row.To
		row.Terms = workload.Terms{Kind: workload.Pay, From: payer.Account, To: payee, Currency: payer.Asset, Amount: row.Quantity}
	case row.Kind == workload.DVP && m.random.Float64() < matchedShare:
		row.Kind = workload.Matched
	}
	if m.random.Float64() < datedShare {
		row.Due = row.At + m.delay()
	}
	if m.random.Float64() < waitingShare {
		row.GiveUp = max(row.At, row.Due) + m.delay()
	}
}

func (m *market) delay() workload.Millis {
	return 1 + workload.Millis(m.random.Int64N(int64(longestDelay)))
}

// circles returns the rows of the recipe's circles.
func (m *market) circles(times []workload.Millis) (rows []workload.Transfer) {
	for _, at := range times {
		if m.Lifecycle == 0 || m.random.Float64() >= m.Lifecycle*circleShare {
			continue
		}
		terms := m.plainTerms()
		accounts := []workload.Account{terms.From, terms.To, m.plainTerms().To}
		terms.Quantity, terms.Due, terms.GiveUp = circleLot, at+longestDelay/2, at+3*longestDelay/2
		terms.Kind, terms.Currency, terms.Amount = workload.FOP, "", 0
		for index := range accounts {
			terms.From, terms.To = accounts[index], accounts[(index+1)%len(accounts)]
			rows = append(rows, workload.Transfer{At: at, Ref: "C" + strconv.Itoa(len(rows)), Terms: terms})
		}
	}
	return rows
}

// waiting returns the recipe's trades that are short for the whole run. They wait for the very
// positions that the other rows keep crediting, and are spread evenly over the members.
func (m *market) waiting() []workload.Transfer {
	rows := make([]workload.Transfer, m.Waiting)
	for row := range rows {
		rows[row] = workload.Transfer{At: workload.Millis(row * 1000 / m.WaitingRate), Ref: "W" + strconv.Itoa(row), Terms: m.shortTerms(row, distantFuture)}
	}
	return rows
}

// shortTerms returns one of a series of trades that nothing will cover. No two are alike, so that no circle of them nets out.
func (m *market) shortTerms(number int, giveUp workload.Millis) workload.Terms {
	terms, seller := m.plainTerms(), number%m.Accounts
	terms.From, terms.ISIN = m.holdings[m.firstHolding[seller]].Account, m.holdings[m.firstHolding[seller]+1].Asset
	if terms.Kind == workload.Matched { // Its buyer's side would count too, and take the busiest members over their quotas.
		terms.Kind = workload.DVP
	}
	terms.Quantity, terms.GiveUp = 10*opening*uint64(1+number%1000)+m.random.Uint64N(opening), giveUp
	return terms
}
