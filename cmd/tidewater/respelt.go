package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
)

// A spreadsheet saves the ref 0042 as 42, and 3-1 as 1-Mar. Those are new refs, so the file would settle again. The file
// can't show that, but the member's history can: it has the same terms under a ref that the file lacks.

// A likeness is what stays of an instruction, however its names are spelt and on whichever day it is sent.
type likeness string

func likenessOf(in *instruction.Instruction) likeness {
	names := []string{csvfile.Unspelt(in.From.ID), csvfile.Unspelt(in.To.ID), csvfile.Unspelt(in.Target), in.ISIN, in.Currency}
	terms := fmt.Appendf(nil, "%d %q %d", in.Kind, names, []uint64{in.Sender(), in.From.Member, in.To.Member, in.Quantity, in.Amount})
	return likeness(fmt.Sprintf("%.16x", sha256.Sum256(terms)))
}

// A spelling is noted before its line is sent, since what is undecided is in no history, and may yet settle.
type spelling struct {
	Sender uint64   `json:"sender,string"`
	Ref    string   `json:"ref"`
	Like   likeness `json:"like"`
}

func spellingsPath(c *client.Client) string {
	return filepath.Join(cacheDirectory(), c.ChainID().String(), "spellings.jsonl")
}

func noteSpellings(command *cobra.Command, c *client.Client, lines []bulk.Line) {
	var spellings []spelling
	for i := range lines {
		if in := &lines[i].Instruction; csvfile.IsValue(in.Ref) {
			spellings = append(spellings, spelling{in.Sender(), in.Ref, likenessOf(in)})
		}
	}
	if len(spellings) == 0 || cacheDirectory() == "" {
		return
	}
	if err := drafts.Note(spellingsPath(c), spellings); err != nil {
		command.PrintErrf("warning: while these lines are undecided, no other spelling of their refs will be noticed (%v)\n", err)
	}
}

// notedSpellings returns none if there is no cache to read, of which noteSpellings has warned.
func notedSpellings(c *client.Client) []spelling {
	noted, err := drafts.ReadNotes[spelling](spellingsPath(c))
	if err != nil || cacheDirectory() == "" {
		return nil
	}
	return slices.Collect(noted)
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
	if len(doubtful) == 0 {
		return nil
	}
	if err := awaitBlockOf(ctx, c, time.Now()); err != nil { // The history of nodes that are cut off lacks the newest refs.
		return fmt.Errorf("some refs look like numbers or dates, and the nodes can't rule out that a spreadsheet has respelt them (%s). %s", printable(err.Error()), adviceOnSpellings)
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
	for _, noted := range notedSpellings(c) {
		key := instruction.KeyOfRef(noted.Sender, noted.Ref)
		if !sent[key] && !inFile[key] {
			originals.Add(noted.Like, noted.Ref)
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
