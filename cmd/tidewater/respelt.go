package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
)

// A spreadsheet saves the ref 0042 as 42, and 3-1 as 1-Mar. Those are new refs, so the file would settle again. The file
// can't show that, but the member's history can: it has the same terms under a ref that the file lacks.

// A likeness is what stays of an instruction, however its names are spelt and on whichever day it is sent.
type likeness struct {
	kind                     instruction.Kind
	from, to                 instruction.Account
	isin, currency, target   string
	sender, quantity, amount uint64
}

func likenessOf(in *instruction.Instruction) likeness {
	like := likeness{in.Kind, in.From, in.To, in.ISIN, in.Currency, in.Target, in.Sender(), in.Quantity, in.Amount}
	for _, name := range []*string{&like.from.ID, &like.to.ID, &like.target} {
		*name = csvfile.Unspelt(*name)
	}
	return like
}

const adviceOnSpellings = "Import the column into spreadsheets as text. If the refs are as you wrote them, give --exact-refs"

// checkSpellings fails unless each line is shown not to repeat an instruction under another spelling of its ref.
func checkSpellings(ctx context.Context, c *client.Client, lines []bulk.Line) error {
	doubtful := map[uint64][]*bulk.Line{}
	for i := range lines {
		if in := &lines[i].Instruction; in.Kind != instruction.Void && csvfile.MayBeRespelt(in.Ref) {
			doubtful[in.Sender()] = append(doubtful[in.Sender()], &lines[i])
		}
	}
	for _, sender := range slices.Sorted(maps.Keys(doubtful)) {
		if err := checkSendersSpellings(ctx, c, doubtful[sender], lines); err != nil {
			return err
		}
	}
	return nil
}

// checkSendersSpellings takes the doubtful lines of one sender, and all of the file's.
func checkSendersSpellings(ctx context.Context, c *client.Client, doubtful []*bulk.Line, lines []bulk.Line) error {
	signer := doubtful[0].Signers()[0]
	earlier, first, unsearched := recentOutcomes(ctx, c, signer, func(in *instruction.Instruction) bool { return csvfile.IsValue(in.Ref) })
	if first > 0 {
		unsearched = fmt.Errorf("not all of your first %d outcomes could be searched", first)
	}
	inFile, sent, originals := map[instruction.RefKey]bool{}, map[instruction.RefKey]bool{}, csvfile.Originals[likeness]{}
	for i := range lines {
		inFile[lines[i].Instruction.RefKey()] = true
	}
	for _, r := range earlier {
		key := r.Instruction.RefKey()
		if sent[key] = true; !inFile[key] && !r.Outcome.Refused() {
			originals.Add(likenessOf(&r.Instruction), r.Instruction.Ref)
		}
	}
	var doubt error
	for _, line := range doubtful {
		in := &line.Instruction
		if sent[in.RefKey()] {
			continue
		}
		if original := originals.Find(likenessOf(in), in.Ref); original != "" {
			return fmt.Errorf("line %d has the ref %s, and you have sent the same as %s. A spreadsheet may have respelt it. %s",
				line.Number, printable(in.Ref), printable(original), adviceOnSpellings)
		}
		if unsearched != nil && doubt == nil {
			doubt = fmt.Errorf("line %d has the ref %s, which a spreadsheet may have made of one that you have sent, as it makes 42 of 0042. That can't be ruled out (%s). %s",
				line.Number, printable(in.Ref), printable(unsearched.Error()), adviceOnSpellings)
		}
	}
	return doubt
}
