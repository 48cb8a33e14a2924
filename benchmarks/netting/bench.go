package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// The day's trades are submitted over the first seconds of a run, and all fall due at once. Times are in milliseconds.
const (
	submitting = 10_000
	due        = 20_000
	allowed    = 20_000
	currency   = "EUR"
)

func (h holding) asset() string {
	if h.bond == cash {
		return currency
	}
	body := fmt.Sprintf("XS%09d", h.bond)
	digit, _ := instruction.ISINCheckDigit(body) // The body is well-formed.
	return body + string(digit)
}

// write replaces a workload's positions and transfers, and leaves its validators and faults.
func (d *day) write(folder string) error {
	columns := strings.Fields("at_ms ref kind from_member from_account to_member to_account isin quantity currency amount due_ms give_up_ms")
	return errors.Join(
		csvfile.WriteFile(filepath.Join(folder, workload.HoldingsFile), strings.Fields("member account asset quantity"), d.writeHoldings),
		csvfile.WriteFile(filepath.Join(folder, workload.TransfersFile), columns, d.writeTransfers),
	)
}

// writeHoldings also gives some of every asset to a member who doesn't trade, since an asset that nobody holds doesn't exist.
func (d *day) writeHoldings(out *csvfile.Writer) {
	for position, balance := range d.balances {
		if at := d.holdings[position]; balance > 0 {
			out.Int(int64(at.member)).Int(0).Text(at.asset()).Int(balance).End()
		}
	}
	for bond := cash; bond < bonds; bond++ {
		out.Int(members).Int(0).Text(holding{bond: bond}.asset()).Int(1).End()
	}
}

func (d *day) writeTransfers(out *csvfile.Writer) {
	for number, trade := range d.trades {
		from, to := d.holdings[trade.Securities.From], d.holdings[trade.Securities.To]
		out.Int(int64(number * submitting / len(d.trades))).Text(fmt.Sprint("T-", number)).Text("DVP").
			Int(int64(from.member)).Int(0).Int(int64(to.member)).Int(0).
			Text(from.asset()).Int(trade.Securities.Quantity).Text(currency).Int(trade.Cash.Quantity).Int(due).Int(due + allowed).End()
	}
}

// score counts the trades whose receipts had been verified within the time allowed.
func (d *day) score(folder string) error {
	settled, last := make([]bool, len(d.trades)), uint64(due)
	_, err := csvfile.CollectFile(filepath.Join(folder, "results.csv"), []string{"row", "answered_ms", "outcome"}, func(row *csvfile.Row) bool {
		if row.Word("outcome") == "settled" && row.Uint("answered_ms") <= due+allowed && row.Uint("row") < uint64(len(settled)) {
			settled[row.Uint("row")], last = true, max(last, row.Uint("answered_ms"))
		}
		return true
	})
	if err != nil {
		return err
	}
	if slices.Min(d.after(settled)) < 0 {
		return errors.New("the trades that settled in time overdraw a position")
	}
	bound, err := relaxation(d)
	if err != nil {
		return err
	}
	fmt.Printf("%.1f%% of the relaxation's value settled, the last of it %d ms after it was due\n", 100*float64(d.valueOf(settled))/bound, last-due)
	return nil
}
