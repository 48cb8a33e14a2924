package forecast

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A Sum is of amounts, of which twenty can outgrow 64 bits.
type Sum state.Supply

func (s Sum) plus(amount uint64) Sum { return Sum(state.Supply(s).Plus(amount)) }

// Big returns the sum as a number.
func (s Sum) Big() *big.Int {
	high := new(big.Int).SetUint64(s.High)
	return high.Add(high.Lsh(high, 64), new(big.Int).SetUint64(s.Low))
}

// Scope says which days to give.
type Scope struct {
	// Days counts the business days after today.
	Days int
	// Only, unless it is empty, is the one cash account that is wanted. From is the first of the page.
	Only, From string
	// Limit is how many days a page has at most, unless one account has more.
	Limit int
}

// A Day is one date on which cash is due to move in one account.
type Day struct {
	Account, Currency string
	Date              instruction.Date
	// Trades has payments and repos' legs too, and Payouts has market claims.
	Opening, TradesIn, TradesOut, PayoutsIn, PayoutsOut, Swept, Closing *big.Int
	// Shortfall is what must have come in by the cut-off, for all to settle that is due by then.
	Shortfall *big.Int
	// Pending is what is unmatched, held or not yet approved. It is in no other figure.
	PendingIn, PendingOut *big.Int
}

// The columns of a day. What goes out follows what comes in. The late ones repeat what moves after the cut-off.
const (
	tradesIn = iota
	tradesOut
	payoutsIn
	payoutsOut
	pendingIn
	pendingOut
	lateIn
	lateOut
	columns
)

type position struct{ account, currency string }

type row struct {
	date instruction.Date
	sums [columns]Sum
}

type cash struct {
	balance uint64
	// keep is what the sweeps leave, or else math.MaxUint64.
	keep uint64
	rows []row // by date
}

// A book adds up the days of the accounts from Scope.From to end. It brings end forward whenever it has too many, so its
// memory is bounded however many accounts there are.
type book struct {
	Scope
	calendar    genesis.Calendar
	now         int64
	today, last instruction.Date
	cutOffs     map[instruction.Date]int64
	positions   map[position]*cash
	size        int
	end         string
}

func newBook(calendar genesis.Calendar, now int64, scope Scope) book {
	today := calendar.DateAt(now)
	last := today
	if scope.Days > 0 {
		last = calendar.AddBusinessDays(today, scope.Days)
	}
	return book{Scope: scope, calendar: calendar, now: now, today: today, last: last, cutOffs: map[instruction.Date]int64{}, positions: map[position]*cash{}}
}

// cutOff returns a date's cut-off for cash, or math.MaxInt64 if it has none.
func (b *book) cutOff(date instruction.Date) int64 {
	if b.cutOffs[date] == 0 {
		b.cutOffs[date] = math.MaxInt64
		if hours := b.calendar.AsOf(b.calendar.Start(date)); hours.HasCutOff(true) && hours.IsBusinessDay(date) {
			b.cutOffs[date] = hours.CutOff(date, true)
		}
	}
	return b.cutOffs[date]
}

// find returns nil for an account that is not on the page.
func (b *book) find(account, currency string) *cash {
	if b.size > 2*b.Limit {
		b.cut()
	}
	if account < b.From || b.end != "" && account >= b.end || b.Only != "" && account != b.Only {
		return nil
	}
	c := b.positions[position{account, currency}]
	if c == nil {
		c = &cash{keep: math.MaxUint64}
		b.positions[position{account, currency}] = c
	}
	return c
}

func (b *book) rowOf(c *cash, date instruction.Date) *row {
	at, found := slices.BinarySearchFunc(c.rows, date, func(r row, date instruction.Date) int { return cmp.Compare(r.date, date) })
	if !found {
		c.rows, b.size = slices.Insert(c.rows, at, row{date: date}), b.size+1
	}
	return &c.rows[at]
}

func (b *book) add(account, currency string, at int64, column int, amount uint64) {
	date := b.calendar.DateAt(at)
	if date > b.last || amount == 0 {
		return
	}
	if c := b.find(account, currency); c != nil {
		sums := &b.rowOf(c, date).sums
		if sums[column] = sums[column].plus(amount); column < pendingIn && at >= b.cutOff(date) {
			sums[lateIn+column%2] = sums[lateIn+column%2].plus(amount)
		}
	}
}

// addSweep gives the account a row for each cut-off to come. days drops those on which nothing moves.
func (b *book) addSweep(account, currency string, keep uint64) {
	if c := b.find(account, currency); c != nil {
		c.keep = min(c.keep, keep)
		for date := b.today; date <= b.last; date++ {
			b.rowOf(c, date)
		}
	}
}

func (b *book) open(account, currency string, balance uint64) {
	if c := b.positions[position{account, currency}]; c != nil {
		c.balance = balance
	}
}

func (b *book) sorted() []position {
	return slices.SortedFunc(maps.Keys(b.positions), func(a, b position) int {
		return cmp.Or(cmp.Compare(a.account, b.account), cmp.Compare(a.currency, b.currency))
	})
}

// cut ends the page before the account that takes it over its limit, unless that is the first.
func (b *book) cut() {
	all := b.sorted()
	b.size = 0
	for _, p := range all {
		if b.size += len(b.positions[p].rows); b.size > b.Limit && p.account != all[0].account {
			b.end = p.account
			break
		}
	}
	b.size = 0
	for _, p := range all {
		if b.end != "" && p.account >= b.end {
			delete(b.positions, p)
		} else if p.account != all[0].account { // Otherwise one large account would have every call cut again.
			b.size += len(b.positions[p].rows)
		}
	}
}

func (b *book) days() (days []Day) {
	b.cut()
	for _, p := range b.sorted() {
		c := b.positions[p]
		balance := new(big.Int).SetUint64(c.balance)
		for i := range c.rows {
			if day := b.close(c, &c.rows[i], balance); c.rows[i].sums != [columns]Sum{} || day.Swept.Sign() > 0 {
				day.Account, day.Currency = p.account, p.currency
				days, balance = append(days, day), day.Closing
			}
		}
	}
	return days
}

func (b *book) close(c *cash, r *row, opening *big.Int) Day {
	var sums [columns]*big.Int
	for column, sum := range r.sums {
		sums[column] = sum.Big()
	}
	closing, atCutOff, swept, shortfall := new(big.Int), new(big.Int), new(big.Int), new(big.Int)
	closing.Add(opening, sums[tradesIn]).Add(closing, sums[payoutsIn]).Sub(closing, sums[tradesOut]).Sub(closing, sums[payoutsOut])
	atCutOff.Sub(closing, sums[lateIn]).Add(atCutOff, sums[lateOut])
	if keep, cutOff := new(big.Int).SetUint64(c.keep), b.cutOff(r.date); c.keep != math.MaxUint64 && b.now < cutOff && cutOff != math.MaxInt64 && atCutOff.Cmp(keep) > 0 {
		closing.Sub(closing, swept.Sub(atCutOff, keep))
	}
	if lowest := slices.MinFunc([]*big.Int{atCutOff, closing}, (*big.Int).Cmp); lowest.Sign() < 0 {
		shortfall.Neg(lowest)
	}
	return Day{Date: r.date, Opening: opening, TradesIn: sums[tradesIn], TradesOut: sums[tradesOut], PayoutsIn: sums[payoutsIn], PayoutsOut: sums[payoutsOut],
		Swept: swept, Closing: closing, Shortfall: shortfall, PendingIn: sums[pendingIn], PendingOut: sums[pendingOut]}
}
