package workload

import (
	"cmp"
	"slices"
)

const (
	// PromisedWait is the wait at which a row is late, unless it has an allowance.
	PromisedWait Millis = 10_000
	// Over usualDue trades that fall due together are a Night, which is allowed a second for each duePerSecond of them.
	usualDue, duePerSecond = 50_000, 10_000
)

// A Night is so many trades that fall due together that they are allowed more time.
type Night struct {
	Due    Millis
	Trades int
}

// Nights are those of one workload, largest first.
type Nights []Night

// Nights finds the moments at which over 50,000 rows fall due that were sent beforehand.
func (w *Workload) Nights() (nights Nights) {
	trades := map[Millis]int{}
	for row := range w.Transfers {
		if transfer := &w.Transfers[row]; transfer.Due > transfer.At {
			trades[transfer.Due]++
		}
	}
	for due, count := range trades {
		if count > usualDue {
			nights = append(nights, Night{due, count})
		}
	}
	slices.SortFunc(nights, func(a, b Night) int { return cmp.Or(b.Trades-a.Trades, cmp.Compare(a.Due, b.Due)) })
	return nights
}

// Allowance returns the extra time for a row that is dated or waits, and whose wait runs from a given time. It gets a
// night's allowance if its PromisedWait overlaps the time that the night's own trades are allowed.
func (nights Nights) Allowance(from Millis) (most Millis) {
	for _, night := range nights {
		extra := Millis(night.Trades / duePerSecond * 1000)
		if from+PromisedWait > night.Due && from < night.Due+PromisedWait+extra {
			most = max(most, extra)
		}
	}
	return most
}
