package main

import (
	"fmt"
	"io"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/totals"
)

// fileTotals is what a file's lines add up to, whichever way each moves.
type fileTotals struct {
	Instructions int           `json:"instructions"`
	Totals       totals.Totals `json:"totals"`
	// Given and Got are what of that leaves the sender's accounts for another member's, and comes the other way.
	Given   totals.Totals `json:"given,omitempty"`
	Got     totals.Totals `json:"got,omitempty"`
	Closing totals.Totals `json:"closing_amounts,omitempty"`
	// Unsummed counts the payouts and sweeps, whose figures are a rate or what stays, and not what moves.
	Unsummed int `json:"not_in_totals,omitempty"`
}

func totalsOf(lines []bulk.Line) fileTotals {
	given, got := totals.Totals{}, totals.Totals{}
	sums, closing, unsummed := totals.Totals{}, totals.Totals{}, 0
	for i := range lines {
		in := &lines[i].Instruction
		if in.Kind.IsPayout() || in.Kind == instruction.Sweep {
			unsummed++
			continue
		}
		sums.Add(in.ISIN, in.Quantity)
		sums.Add(in.Currency, in.Amount)
		if in.Kind.HasFrom() && in.Kind.HasTo() && in.From.Member != in.To.Member {
			forward, back := given, got
			if in.Sender() != in.From.Member {
				forward, back = got, given
			}
			if forward.Add(in.ISIN, in.Quantity); in.ISIN == "" {
				forward.Add(in.Currency, in.Amount)
			} else {
				back.Add(in.Currency, in.Amount)
			}
		}
		if amount := in.Schedule.Repo.Amount; amount > 0 {
			closing.Add(in.Currency, amount)
		}
	}
	return fileTotals{len(lines), sums, given, got, closing, unsummed}
}

func (t fileTotals) print(output io.Writer, asJSON bool) error {
	if asJSON {
		return cli.PrintJSON(output, t)
	}
	_, err := fmt.Fprintf(output, "The totals of %d lines:\n%v", t.Instructions, t.Totals)
	if err == nil && len(t.Given) > 0 {
		_, err = fmt.Fprintf(output, "Of that, you give other members:\n%v", t.Given)
	}
	if err == nil && len(t.Got) > 0 {
		_, err = fmt.Fprintf(output, "Of that, you get from other members:\n%v", t.Got)
	}
	if err == nil && len(t.Closing) > 0 {
		_, err = fmt.Fprintf(output, "The repos among them close for:\n%v", t.Closing)
	}
	if err == nil && t.Unsummed > 0 {
		_, err = fmt.Fprintf(output, "They leave out %d payouts and sweeps, since what those move depends on what is held.\n", t.Unsummed)
	}
	return err
}
