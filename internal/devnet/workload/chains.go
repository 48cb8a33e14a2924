package workload

import (
	"cmp"
	"slices"
	"sync"
)

// A chain is rows of which each is sent on the answer to the one before. A desk works so when it settles against
// another ledger's money, or sells on what it has just bought.

// Head returns the first row of a row's chain. A row that follows none is its own head.
func (w *Workload) Head(row int) int {
	for w.Transfers[row].Behind > 0 {
		row -= w.Transfers[row].Behind
	}
	return row
}

// A Chain runs from a row that follows none to a later one that none follows.
type Chain struct{ First, Last, Length int }

// Chains returns all the workload's chains, by their last rows.
func (w *Workload) Chains() (chains []Chain) {
	upTo, followed := map[int]Chain{}, map[int]bool{}
	for row := range w.Transfers {
		if behind := w.Transfers[row].Behind; behind > 0 {
			before := cmp.Or(upTo[row-behind], Chain{First: row - behind, Length: 1})
			upTo[row], followed[row-behind] = Chain{before.First, row, before.Length + 1}, true
			chains = append(chains, upTo[row])
		}
	}
	return slices.DeleteFunc(chains, func(chain Chain) bool { return followed[chain.Last] })
}

// Released returns the workload as it turned out: each row that follows another has as its At the time at which it
// was free to go. answered says when a row first had an answer. held has the rows that never were free.
func (w *Workload) Released(answered func(row int) (at Millis, ok bool)) (_ *Workload, held map[int]bool) {
	if !slices.ContainsFunc(w.Transfers, func(t Transfer) bool { return t.Behind > 0 }) {
		return w, nil
	}
	released := *w
	released.Transfers, held = slices.Clone(w.Transfers), map[int]bool{}
	for row := range released.Transfers {
		transfer := &released.Transfers[row]
		if transfer.Behind == 0 {
			continue
		}
		if at, ok := answered(row - transfer.Behind); ok {
			transfer.At = max(transfer.At, at)
		} else {
			held[row] = true
		}
	}
	return &released, held
}

// A Gate holds rows back until those that they follow have their answers. It is safe for concurrent use.
type Gate struct {
	mutex sync.Mutex
	// waiting has an entry for each row that others follow, until that row is answered.
	waiting map[int][]func()
}

// NewGate returns a gate for a run in which no row has an answer yet.
func (w *Workload) NewGate() *Gate {
	gate := &Gate{waiting: map[int][]func(){}}
	for row := range w.Transfers {
		if behind := w.Transfers[row].Behind; behind > 0 {
			gate.waiting[row-behind] = nil
		}
	}
	return gate
}

// Pass calls send at once if the row is free to go. Otherwise it keeps send for Open.
func (g *Gate) Pass(row int, transfer *Transfer, send func()) {
	if transfer.Behind == 0 || !g.hold(row-transfer.Behind, send) {
		send()
	}
}

func (g *Gate) hold(followed int, send func()) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	others, unanswered := g.waiting[followed]
	if unanswered {
		g.waiting[followed] = append(others, send)
	}
	return unanswered
}

// Open notes that a row has its answer, and returns the sends that were kept for it.
func (g *Gate) Open(row int) []func() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	sends := g.waiting[row]
	delete(g.waiting, row)
	return sends
}
