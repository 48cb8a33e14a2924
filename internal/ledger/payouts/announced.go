package payouts

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/internal/ledger/forecast"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// An Announced is an open payout, for a forecast to read.
type Announced struct {
	forecast.Payout
	Bond uint32
	of   *payout
}

// Announced returns the open payouts, oldest first.
func (all *Register) Announced() (announced []*Announced) {
	for _, p := range all.where(func(*payout) bool { return true }) {
		announced = append(announced, &Announced{forecast.Payout{Terms: &p.terms, Step: p.step, Due: p.due, Supply: p.supply.Low}, p.bond, p})
	}
	return announced
}

// GoesByPosition reports whether an account has yet to be paid, and for what it holds now.
func (a *Announced) GoesByPosition(holder state.Party) bool {
	_, saved := a.of.saved.Find([1]uint64{holder.Word()})
	return !saved && holder.Word() >= a.of.cursor.Word()
}

// Saved yields a member's other accounts that have yet to be paid, with what they held at the record time.
func (a *Announced) Saved(member uint32) iter.Seq2[uint64, uint64] {
	return func(yield func(account, held uint64) bool) {
		for word, held := range a.of.saved.From([1]uint64{max(state.Party{Member: member}.Word(), a.of.cursor.Word())}) {
			if holder := state.PartyOf(word[0]); holder.Member != member || !yield(holder.Account, held) {
				return
			}
		}
	}
}
