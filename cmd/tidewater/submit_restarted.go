package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/desk/receiptfile"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A restart frees the ref of a refusal that it gives up. But the desk was told to try again under a new ref, so the old line
// would now pay twice. If the file's own receipts show such a refusal, a void is sent in the line's place.

type senderAndRef struct {
	sender uint64
	ref    string
}

// voidUndoneRefusals replaces those lines, and returns the outcome that each had, by its index.
func voidUndoneRefusals(verifier *receipt.Verifier, receipts string, lines []bulk.Line) (map[int]instruction.Outcome, error) {
	if receipts == "" || len(verifier.Restarts()) == 0 {
		return nil, nil
	}
	last, err := lastOutcomesIn(receipts)
	if err != nil {
		return nil, err
	}
	voided := map[int]instruction.Outcome{}
	for i := range lines {
		in := &lines[i].Instruction
		kept, isKnown := last[senderAndRef{in.Sender(), in.Ref}]
		if !isKnown || kept.refusal == nil || in.Kind == instruction.Void {
			continue
		}
		_, err := verifier.Verify(kept.refusal)
		if _, isUnproven := errors.AsType[*receipt.UnprovenError](err); isUnproven || errors.Is(err, receipt.ErrGivenUp) {
			voided[i] = kept.outcome
			lines[i].Void()
		}
	}
	return voided, nil
}

type keptOutcome struct {
	outcome instruction.Outcome
	time    uint64
	// refusal is the receipt, if it is of one.
	refusal []byte
}

// lastOutcomesIn reads a file or a directory of receipts, and verifies none. It passes over voids, and whatever is no receipt.
func lastOutcomesIn(receipts string) (map[senderAndRef]keptOutcome, error) {
	last := map[senderAndRef]keptOutcome{}
	note := func(_ int, data []byte) error {
		claim, err := receipt.UnverifiedClaim(data)
		name := senderAndRef{claim.Instruction.Sender(), claim.Instruction.Ref}
		if err != nil || claim.Instruction.Kind == instruction.Void || claim.Outcome == instruction.RefUsed || claim.Time < last[name].time {
			return nil
		}
		kept := keptOutcome{outcome: claim.Outcome, time: claim.Time}
		if claim.Outcome.Refused() {
			kept.refusal = append([]byte{}, data...)
		}
		last[name] = kept
		return nil
	}
	root, err := filepath.EvalSymlinks(receipts)
	if err != nil {
		return nil, err
	}
	return last, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path != root && filepath.Ext(path) != ".json" {
			return err
		} else if info, err := os.Stat(path); err != nil || info.Size() == 0 {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := receiptfile.Read(file, note); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
}
