package main

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
)

// A spreadsheet saves the ref 0042 as 42, and 7.10 as 7.1. Those are new refs, so the file would settle again.

var numeral = regexp.MustCompile(`^[+-]?\d*[.,]?\d+([eE][+-]?\d+)?$`)

// A likeness is what stays of an instruction whose ref is a number, however that is spelt and on whichever day it is sent.
type likeness struct {
	number                   float64
	kind                     instruction.Kind
	from, to                 instruction.Account
	isin, currency, target   string
	sender, quantity, amount uint64
}

func likenessOf(in *instruction.Instruction) (_ likeness, isNumber bool) {
	if !numeral.MatchString(in.Ref) || in.Kind == instruction.Void {
		return likeness{}, false
	}
	number, err := strconv.ParseFloat(strings.Replace(in.Ref, ",", ".", 1), 64)
	const exactDigits = 15 // Neighbours among longer refs would pass for each other.
	return likeness{number, in.Kind, in.From, in.To, in.ISIN, in.Currency, in.Target, in.Sender(), in.Quantity, in.Amount},
		err == nil && len(strings.Trim(in.Ref, "0")) <= exactDigits
}

// checkSpellings fails if a line that has not been sent repeats a recent instruction under another spelling of its ref.
func checkSpellings(ctx context.Context, command *cobra.Command, c *client.Client, signer instruction.Signer, lines []bulk.Line) error {
	alike, inFile := map[likeness][]*bulk.Line{}, map[instruction.RefKey]bool{}
	for i := range lines {
		if like, isNumber := likenessOf(&lines[i].Instruction); isNumber {
			alike[like], inFile[lines[i].Instruction.RefKey()] = append(alike[like], &lines[i]), true
		}
	}
	if len(alike) == 0 {
		return nil
	}
	earlier, first, err := recentOutcomes(ctx, c, signer, func(in *instruction.Instruction) bool {
		like, isNumber := likenessOf(in)
		return isNumber && alike[like] != nil
	})
	if err != nil { // A key that has been replaced can't read the history, and must still get its receipts.
		command.PrintErrf("warning: these refs are numbers, and it is not known whether a spreadsheet has respelt them (%v)\n", printable(err.Error()))
		return ctx.Err()
	} else if first > 0 {
		command.PrintErrf("note: these refs are numbers, and not all of your first %d outcomes could be searched for other spellings of them.\n", first)
	}
	sent := map[instruction.RefKey]bool{}
	for _, r := range earlier {
		sent[r.Instruction.RefKey()] = true
	}
	for _, r := range earlier {
		if inFile[r.Instruction.RefKey()] || r.Outcome.Refused() {
			continue
		}
		like, _ := likenessOf(&r.Instruction)
		for _, line := range alike[like] {
			if !sent[line.Instruction.RefKey()] {
				return fmt.Errorf("line %d has the ref %s, and you have sent the same as %s. A spreadsheet may have respelt it: import the column as text. "+
					"If the line is new, give it another ref", line.Number, line.Instruction.Ref, r.Instruction.Ref)
			}
		}
	}
	return nil
}
