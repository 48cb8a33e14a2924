package main

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A receipt says "settled" of anything that has been done, and programs rely on that. A desk says it only of what moves assets.
var meanings = map[instruction.Kind]string{
	instruction.Cancel:       "is cancelled",
	instruction.Hold:         "has been put on hold",
	instruction.Release:      "has been released",
	instruction.Modify:       "has been changed",
	instruction.StartPayment: "is being paid",
	instruction.Unlock:       "has been unlocked",
}

// fieldsForPeople are a receipt's fields, where a request's outcome says what it has done to its target.
func fieldsForPeople(r *receipt.Receipt) []receipt.Field {
	fields := r.Fields()
	if meaning := meanings[r.Instruction.Kind]; meaning != "" && r.Outcome == instruction.Settled {
		for i := range fields {
			if fields[i].Name == "outcome" {
				fields[i].Value = "done: " + r.Instruction.Target + " " + meaning
			}
		}
	}
	return fields
}

// mayHaveSwept is true of the endings that a standing sweep can have. They don't say what it has moved.
func mayHaveSwept(r *receipt.Receipt) bool {
	return r.Instruction.Kind == instruction.Sweep && (r.Outcome == instruction.Cancelled || r.Outcome == instruction.Lapsed || r.Outcome == instruction.NotPermitted)
}

const sweptBefore = "may have moved cash at earlier cut-offs: export lists that"

// settledPart is what to add to an outcome's name if the trade has not settled, but assets have moved under it.
func settledPart(r *receipt.Receipt) (text string) {
	in, total := &r.Instruction, r.Progress.Total
	if mayHaveSwept(r) {
		return "; the sweep " + sweptBefore
	}
	if !in.Kind.IsTrade() || r.Outcome == instruction.Settled || r.Outcome == instruction.RepoOpened {
		return ""
	}
	if r.Progress.Closing {
		text = " (the closing leg, since the repo has opened)"
	}
	if total.Quantity > 0 {
		text += fmt.Sprintf("; a part has settled: %d of %d", total.Quantity, in.Quantity)
		if total.Amount > 0 {
			text += fmt.Sprintf(", for %s %s", in.Currency, instruction.FormatAmount(in.Currency, total.Amount))
		}
	}
	return text
}
