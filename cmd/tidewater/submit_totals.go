package main

import (
	"fmt"
	"io"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/totals"
)

// fileTotals is what a file's lines add up to, whichever way each moves.
type fileTotals struct {
	Instructions int           `json:"instructions"`
	Totals       totals.Totals `json:"totals"`
	Closing      totals.Totals `json:"closing_amounts,omitempty"`
}

func totalsOf(lines []bulk.Line) fileTotals {
	sums, closing := totals.Totals{}, totals.Totals{}
	for i := range lines {
		in := &lines[i].Instruction
		sums.Add(in.ISIN, in.Quantity)
		sums.Add(in.Currency, in.Amount)
		if amount := in.Schedule.Repo.Amount; amount > 0 {
			closing.Add(in.Currency, amount)
		}
	}
	return fileTotals{len(lines), sums, closing}
}

func (t fileTotals) print(output io.Writer, asJSON bool) error {
	if asJSON {
		return cli.PrintJSON(output, t)
	}
	_, err := fmt.Fprintf(output, "The totals of %d lines:\n%v", t.Instructions, t.Totals)
	if err == nil && len(t.Closing) > 0 {
		_, err = fmt.Fprintf(output, "The repos among them close for:\n%v", t.Closing)
	}
	return err
}
