package scenario

import (
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// The fraction of rows of each unusual sort. The rest are plain trades.
const (
	retryShare       = 0.010 // an earlier row again
	reusedRefShare   = 0.002 // an earlier row's ref with other terms
	overdraftShare   = 0.010 // more bonds or cash than anyone has
	sameAccountShare = 0.001 // from an account to itself
	onwardSaleShare  = 0.050 // sells what an earlier row bought, so order matters
)

const (
	maxBonds = 999_999_999
	// opening is the size of every opening position, and overdraft is more than any position grows to.
	opening   = 1_000_000_000_000
	overdraft = 1000 * opening
	// memory is how far back a row may look for the row that it follows up.
	memory workload.Millis = 30_000
	// Bursts of twice the usual rate last burstLength and come about every burstGap.
	burstLength, burstGap workload.Millis = 1_000, 20_000
)

var currencies = []string{"USD", "USD", "USD", "EUR", "EUR", "GBP"}

// market makes up positions and trades. Accounts and bonds are drawn by Zipf's
// law, so that a few of each are far busier than the rest.
type market struct {
	Recipe
	random *rand.Rand
	// busyAccount draws among all accounts, and busyOwnAccount among one member's.
	busyAccount, busyOwnAccount, busyMember *rand.Zipf
	holdings                                []workload.Holding
	// firstHolding[rank] is the index in holdings at which an account's holdings start: its cash, then its bonds. An
	// account's rank is its number in order of busyness, with 0 the busiest.
	firstHolding []int
	// holders has, for each bond, the ranks of the accounts that hold it. It is set only with FixedPositions.
	holders map[string][]int
	// hotHolders are the ranks of the other accounts that hold the hot position's bond.
	hotHolders []int
}

func openMarket(recipe Recipe, random *rand.Rand) *market {
	m := &market{Recipe: recipe, random: random, busyAccount: rand.NewZipf(random, 1.05, 10, uint64(recipe.Accounts-1))}
	m.busyMember, m.busyOwnAccount = rand.NewZipf(random, 1.2, 2, uint64(m.Members-1)), rand.NewZipf(random, 1.05, 2, uint64(m.Accounts/m.Members-1))
	isins := make([]string, m.Bonds)
	for bond := range isins {
		body := fmt.Sprintf("XS%09d", bond+1)
		digit, _ := instruction.ISINCheckDigit(body)
		isins[bond] = body + string(digit)
	}
	busyBond := rand.NewZipf(random, 1.05, 4, uint64(m.Bonds-1))
	for rank := range m.Accounts {
		m.firstHolding = append(m.firstHolding, len(m.holdings))
		account := workload.Account{Member: uint64(rank % m.Members), Number: uint64(rank / m.Members)}
		m.holdings = append(m.holdings, workload.Holding{Account: account, Asset: currencies[random.IntN(len(currencies))], Quantity: opening})
		// An account holds consecutive bonds, so none twice. Most hold one or two, and the busiest hold dozens.
		first, count := int(busyBond.Uint64()), min(1+random.IntN(2)+400/(rank+10), m.Bonds)
		if m.Cold > 0 {
			first, count = m.deepen(rank, first, count)
		}
		for next := range count {
			m.holdings = append(m.holdings, workload.Holding{Account: account, Asset: isins[(first+next)%m.Bonds], Quantity: opening})
		}
	}
	m.firstHolding = append(m.firstHolding, len(m.holdings))
	if m.FixedPositions {
		m.fixPositions()
	}
	if m.Hot > 0 {
		m.findHotHolders()
	}
	return m
}

// deepen changes the run of bonds that an account holds, for a market with cold positions. The quieter half of the
// accounts take all the bonds in turn.
func (m *market) deepen(rank, first, count int) (int, int) {
	const least = 3
	if rank >= m.Accounts/2 {
		first = rank * least
	}
	return first, min(max(count, least), m.Bonds)
}

// fixPositions gives everyone the same currency, and finds who may buy each bond.
func (m *market) fixPositions() {
	m.holders = map[string][]int{}
	for rank := range m.Accounts {
		m.holdings[m.firstHolding[rank]].Asset = currencies[0]
		for _, bond := range m.holdings[m.firstHolding[rank]+1 : m.firstHolding[rank+1]] {
			m.holders[bond.Asset] = append(m.holders[bond.Asset], rank)
		}
	}
}

// A surge is a stretch of time in which rows come at BurstRate, in place of the usual rate.
type surge struct {
	from, until workload.Millis
	// ofOneMember has the busiest member send all the rows beyond the usual rate.
	ofOneMember bool
}

func surgeAt(surges []surge, at workload.Millis) *surge {
	for index, s := range surges {
		if at >= s.from && at < s.until {
			return &surges[index]
		}
	}
	return nil
}

// arrivals returns the time of each row: Rate a second on average, with short
// bursts, and BurstRate a second during the surges.
func (m *market) arrivals(surges []surge) []workload.Millis {
	weights := make([]float64, workload.MillisOf(m.Duration))
	var total float64
	var burstEnd workload.Millis
	for at := range weights {
		if m.random.Int64N(int64(burstGap)) == 0 {
			burstEnd = workload.Millis(at) + burstLength
		}
		weights[at] = 2 * m.random.Float64()
		if workload.Millis(at) < burstEnd {
			weights[at] *= 2
		}
		total += weights[at]
	}
	var times []workload.Millis
	owed := 0.5
	for at, weight := range weights {
		if surgeAt(surges, workload.Millis(at)) != nil {
			owed += float64(m.BurstRate) / 1000
		} else {
			owed += weight / total * float64(m.Rate) * m.Duration.Seconds()
		}
		for ; owed >= 1; owed-- {
			times = append(times, workload.Millis(at))
		}
	}
	return times
}

func (m *market) trade(times []workload.Millis, surges []surge) []workload.Transfer {
	rows := make([]workload.Transfer, len(times))
	oldest := 0
	for row, at := range times {
		for times[oldest] < at-memory {
			oldest++
		}
		rows[row] = workload.Transfer{At: at, Ref: "T" + strconv.Itoa(row), Terms: m.plainTerms()}
		if s := surgeAt(surges, at); s != nil && s.ofOneMember && m.random.IntN(m.BurstRate) >= m.Rate {
			rows[row].Terms = m.termsBetween(m.drawAccountOf(0), m.drawAccount())
		}
		if m.Hot > 0 && m.random.Float64() < m.Hot {
			rows[row].Terms = m.hotTerms()
		}
		m.schedule(&rows[row])
		if row > oldest {
			m.vary(&rows[row], rows[oldest+m.random.IntN(row-oldest)])
		}
	}
	return rows
}

func (m *market) plainTerms() workload.Terms {
	if m.Cold > 0 && m.random.Float64() < m.Cold {
		return m.termsBetween(m.random.IntN(m.Accounts), m.random.IntN(m.Accounts))
	}
	return m.termsBetween(m.drawAccount(), m.drawAccount())
}

// termsBetween makes up a trade between the accounts of two ranks.
func (m *market) termsBetween(seller, buyer int) workload.Terms {
	if buyer == seller {
		buyer = (buyer + 1) % m.Accounts
	}
	bonds := m.holdings[m.firstHolding[seller]+1 : m.firstHolding[seller+1]]
	sold := bonds[m.random.IntN(len(bonds))]
	if holders := m.holders[sold.Asset]; m.FixedPositions {
		buyer = holders[m.random.IntN(len(holders))]
	}
	return m.sale(sold, buyer)
}

// sale makes up a trade out of a position, to the account of a rank.
func (m *market) sale(sold workload.Holding, buyer int) workload.Terms {
	cash := m.holdings[m.firstHolding[buyer]]
	terms := workload.Terms{Kind: workload.FOP, From: sold.Account, To: cash.Account, ISIN: sold.Asset, Quantity: 1000 * (1 + m.random.Uint64N(1000))}
	if m.random.IntN(2) == 0 {
		pricePerThousand := 900 + m.random.Uint64N(200)
		terms.Kind, terms.Currency, terms.Amount = workload.DVP, cash.Asset, terms.Quantity/1000*pricePerThousand
		if m.Matched > 0 && m.random.Float64() < m.Matched {
			terms.Kind = workload.Matched
		}
	}
	return terms
}

// vary turns a few plain rows into unusual ones.
func (m *market) vary(row *workload.Transfer, earlier workload.Transfer) {
	draw := m.random.Float64()
	drawn := func(share float64) bool {
		draw -= share
		return draw < 0
	}
	switch {
	case drawn(retryShare):
		row.Ref, row.Terms = earlier.Ref, earlier.Terms
	case drawn(reusedRefShare):
		row.Ref, row.Terms = earlier.Ref, earlier.Terms
		if row.Kind == workload.Pay {
			row.Amount++
		} else {
			row.Quantity++
		}
	case drawn(overdraftShare):
		if row.Kind != workload.FOP {
			row.Amount = overdraft
		} else {
			row.Quantity = overdraft
		}
	case drawn(sameAccountShare):
		row.To = row.From
	case drawn(onwardSaleShare) && row.Kind != workload.Pay && earlier.Kind != workload.Pay:
		row.From, row.ISIN, row.Quantity = earlier.To, earlier.ISIN, earlier.Quantity
		if m.FixedPositions {
			row.To = earlier.From
		}
	}
}
