package main

import (
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// fieldsOf is a receipt's fields where they needn't be those of its file. Up to protocol version 4 the file of an INTEREST
// that is paid into another account gives the holding as moved.
func fieldsOf(r *receipt.Receipt) []receipt.Field {
	return slices.DeleteFunc(r.Fields(), func(field receipt.Field) bool { return field.Name == "moved_quantity" && r.Moved().Quantity == 0 })
}

// fieldsForPeople has a request's outcome say what it has done to its target. A receipt says "settled" of anything that
// has been done, and programs rely on that. A desk says it only of what moves assets.
func fieldsForPeople(r *receipt.Receipt) []receipt.Field {
	fields := fieldsOf(r)
	if done := r.Instruction.Kind.Effect().Done; done != "" && r.Outcome == instruction.Settled {
		for i := range fields {
			if fields[i].Name == "outcome" {
				fields[i].Value = "done: " + r.Instruction.Target + " " + done
			}
		}
	}
	return fields
}

const sweptBefore = "may have moved cash at earlier cut-offs: export lists that"

// settledPart is what to add to an outcome's name if the trade has not settled, but assets have moved under it.
func settledPart(r *receipt.Receipt) (text string) {
	in, total := &r.Instruction, r.Progress.Total
	if in.MayHaveSwept(r.Outcome) {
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
