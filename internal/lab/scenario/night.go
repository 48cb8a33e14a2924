package scenario

import (
	"strconv"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// A night's trades all fall due together, and each has only one right ending. They come in small groups. A position
// that a group could exhaust is in an account that was opened for that group, so no other row can change its endings.
// Every other position that it debits is one of the market's, which hold far more than all rows take.

const (
	// The trades enter during nightEntry, or at mostEntries a second if that takes longer.
	nightEntry, mostEntries = 80_000, 10_000
	// nearGiveUp after the due time is long before a large night can be over. A circle has until lateGiveUp, since netting
	// takes only so many trades at a time, and may need a second look to find one.
	nearGiveUp, lateGiveUp workload.Millis = 3_000, 20_000
)

func (r *Recipe) nightEntry() workload.Millis {
	return max(nightEntry, workload.Millis((r.Dated+r.Repos)/mostEntries*1000))
}

// nightDue is when the last trade is owed its first receipt.
func (r *Recipe) nightDue() workload.Millis { return r.nightEntry() + workload.PromisedWait }

// groupKinds are the kinds of group, each with its share of the night's trades.
var groupKinds = []struct {
	share float64
	add   func(*night)
}{{0.04, (*night).addHopeless}, {0.06, (*night).addContest}, {0.10, (*night).addCircle}, {0.20, (*night).addChain}}

// largestGroup is the most trades in a group.
const largestGroup = 8

type night struct {
	*market
	rows []workload.Transfer
	// nextAccount is a number that no member's account has yet.
	nextAccount uint64
}

// night returns the recipe's Dated trades and its Repos, and adds the positions that they need to the market's.
func (m *market) night() []workload.Transfer {
	n := night{market: m, nextAccount: uint64(m.Accounts)}
	for _, kind := range groupKinds {
		for enough := len(n.rows) + int(kind.share*float64(m.Dated)); len(n.rows) < min(enough, m.Dated-largestGroup); {
			kind.add(&n)
		}
	}
	for len(n.rows) < m.Dated {
		n.addFunded()
	}
	for range m.Repos {
		n.addRepo()
	}
	m.random.Shuffle(len(n.rows), func(a, b int) { n.rows[a], n.rows[b] = n.rows[b], n.rows[a] })
	for row := range n.rows {
		n.rows[row].At, n.rows[row].Ref = n.nightEntry()*workload.Millis(row)/workload.Millis(len(n.rows)), "N"+strconv.Itoa(row)
	}
	return n.rows
}

func (n *night) add(terms workload.Terms, giveUp workload.Millis, ending instruction.Outcome) {
	if terms.Due = n.nightDue(); giveUp != 0 {
		terms.GiveUp = terms.Due + giveUp
	}
	n.rows = append(n.rows, workload.Transfer{Terms: terms, Expected: ending})
}

// addShort adds a trade that nothing will cover. It is refused if it is tried once, and lapses if it waits.
func (n *night) addShort(terms workload.Terms, shortage instruction.Outcome) {
	if n.random.IntN(2) == 0 {
		n.add(terms, 0, shortage)
	} else {
		n.add(terms, nearGiveUp, instruction.Lapsed)
	}
}

// open returns a new account, which holds nothing.
func (n *night) open() workload.Account {
	n.nextAccount++
	return workload.Account{Member: uint64(n.drawAccount() % n.Members), Number: n.nextAccount}
}

// openBuyer returns a new account that can pay for a trade, and holds no bonds.
func (n *night) openBuyer(terms workload.Terms) workload.Account {
	account := n.open()
	if terms.Kind != workload.FOP {
		n.holdings = append(n.holdings, workload.Holding{Account: account, Asset: terms.Currency, Quantity: terms.Amount})
	}
	return account
}

// somePriority gives one trade in ten a high priority, and one in twenty the top.
func (n *night) somePriority() instruction.Priority {
	return [20]instruction.Priority{instruction.Top, instruction.High, instruction.High}[n.random.IntN(20)]
}

func (n *night) addFunded() {
	terms := n.plainTerms()
	terms.Priority = n.somePriority()
	n.add(terms, nearGiveUp*workload.Millis(n.random.IntN(2)), instruction.Settled)
}

// addRepo lends cash overnight. Both accounts are new, so the closing leg needs all that the opening has brought.
func (n *night) addRepo() {
	terms := n.plainTerms()
	for terms.Kind == workload.FOP {
		terms = n.plainTerms()
	}
	interest := 1 + terms.Amount/10_000
	terms.From, terms.To, terms.ClosingAmount = n.open(), n.openBuyer(terms), terms.Amount+interest
	n.holdings = append(n.holdings, workload.Holding{Account: terms.From, Asset: terms.ISIN, Quantity: terms.Quantity},
		workload.Holding{Account: terms.From, Asset: terms.Currency, Quantity: interest})
	n.add(terms, 0, instruction.Settled)
}

// addChain passes one lot from account to account, so that each trade needs the one before it.
func (n *night) addChain() {
	terms := n.plainTerms()
	for range 2 + n.random.IntN(largestGroup-1) {
		terms.To, terms.Priority = n.openBuyer(terms), n.somePriority()
		n.add(terms, nearGiveUp, instruction.Settled)
		terms.From = terms.To
	}
}

// addCircle passes a lot round accounts that have neither bonds nor cash, which only netting can do.
func (n *night) addCircle() {
	terms, first := n.plainTerms(), n.open()
	terms.To = first
	for left := 2 + n.random.IntN(4); left >= 0; left-- {
		terms.From, terms.To = terms.To, first
		if left > 0 {
			terms.To = n.open()
		}
		n.add(terms, lateGiveUp, instruction.Settled)
	}
}

// addContest has a seller promise its only lot to several buyers. The highest priority gets it, though it pays least.
func (n *night) addContest() {
	terms := n.plainTerms()
	terms.From, terms.Priority = n.open(), instruction.High+instruction.Priority(n.random.IntN(2))
	n.holdings = append(n.holdings, workload.Holding{Account: terms.From, Asset: terms.ISIN, Quantity: terms.Quantity})
	n.add(terms, nearGiveUp, instruction.Settled)
	for terms.Priority > instruction.Normal {
		terms.Priority, terms.Amount = terms.Priority-1, terms.Amount+terms.Amount/100
		terms.To = n.openBuyer(terms)
		n.addShort(terms, instruction.ShortOfSecurities)
	}
}

// addHopeless adds a trade whose seller has no bonds, or whose buyer has no cash.
func (n *night) addHopeless() {
	if terms := n.plainTerms(); terms.Kind == workload.FOP {
		terms.From = n.open()
		n.addShort(terms, instruction.ShortOfSecurities)
	} else {
		terms.To = n.open()
		n.addShort(terms, instruction.ShortOfCash)
	}
}
