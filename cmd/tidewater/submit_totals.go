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
	// GivenOutside and GotOutside are the prices of locks, which are in none of the others.
	GivenOutside totals.Totals `json:"given_outside,omitempty"`
	GotOutside   totals.Totals `json:"got_outside,omitempty"`
	// Unsummed counts the payouts and sweeps, whose figures are a rate or what stays, and not what moves.
	Unsummed int `json:"not_in_totals,omitempty"`
}

func totalsOf(lines []bulk.Line) fileTotals {
	t := fileTotals{Instructions: len(lines), Totals: totals.Totals{}, Given: totals.Totals{}, Got: totals.Totals{}, Closing: totals.Totals{},
		GivenOutside: totals.Totals{}, GotOutside: totals.Totals{}}
	for i := range lines {
		t.add(&lines[i].Instruction)
	}
	return t
}

func (t *fileTotals) add(in *instruction.Instruction) {
	effect := in.Kind.Effect()
	if effect.Figures != instruction.AsMoved {
		t.Unsummed++
		return
	}
	t.addLeg(in, effect.Bonds, in.ISIN, in.Quantity)
	t.addLeg(in, effect.Cash, in.Currency, in.Amount)
	if amount := in.Schedule.Repo.Amount; amount > 0 {
		t.Closing.Add(in.Currency, amount)
	}
	if in.Lock != nil && in.Kind.Receives() {
		t.GivenOutside.Add(in.Lock.Currency, in.Lock.Amount)
	} else if in.Lock != nil {
		t.GotOutside.Add(in.Lock.Currency, in.Lock.Amount)
	}
}

func (t *fileTotals) addLeg(in *instruction.Instruction, way instruction.Way, asset string, units uint64) {
	t.Totals.Add(asset, units)
	if way.From == 0 || way.To == 0 || in.From.Member == in.To.Member {
		return
	}
	if isFrom := in.Sender() == in.From.Member; isFrom == (way.From < 0) {
		t.Given.Add(asset, units)
	} else {
		t.Got.Add(asset, units)
	}
}

func (t fileTotals) print(output io.Writer, asJSON bool) error {
	if asJSON {
		return cli.PrintJSON(output, t)
	}
	text := fmt.Sprintf("The totals of %d lines:\n%v", t.Instructions, t.Totals)
	for _, part := range []struct {
		heading string
		sums    totals.Totals
	}{
		{"Of that, you give other members", t.Given},
		{"Of that, you get from other members", t.Got},
		{"The repos among them close for", t.Closing},
		{"Besides, you pay outside the ledger", t.GivenOutside},
		{"Besides, you are paid outside the ledger", t.GotOutside},
	} {
		if len(part.sums) > 0 {
			text += fmt.Sprintf("%s:\n%v", part.heading, part.sums)
		}
	}
	if t.Unsummed > 0 {
		text += fmt.Sprintf("They leave out %d payouts and sweeps, since what those move depends on what is held.\n", t.Unsummed)
	}
	_, err := io.WriteString(output, text)
	return err
}
