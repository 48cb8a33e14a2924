package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/desk/receiptfile"
	"github.com/tidewater-clearing/tidewater/internal/desk/resending"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A restart frees the ref of a refusal that it gives up. But the desk was told to try again under a new ref, so the old line
// would now pay twice. If the desk's notes or the file's own receipts show such a refusal, a void is sent in the line's place.

type senderAndRef struct {
	sender uint64
	ref    string
}

const voidedInstead = "that was before the restart, and a void was sent in its place so that nothing is paid twice. If part of it had settled, instruct that anew"

// awaitRestarts returns once the client is ready, and has every restart that is confirmed.
func awaitRestarts(ctx context.Context, c *client.Client) error {
	err := c.Ready(ctx)
	if v := c.Verifier(); err == nil && v.Confirmed() > len(v.Restarts()) {
		if err = c.FetchHandovers(ctx); err == nil && v.Confirmed() > len(v.Restarts()) {
			return errors.New("no node that has answered has the restart that you have confirmed")
		}
	}
	return err
}

// saveRefusals only warns if it fails, since the refusals stand all the same.
func (d *desk) saveRefusals(batch receiptfile.Batch) {
	if err := d.refusals.Save(batch); err != nil {
		d.warn(fmt.Errorf("a refusal was not noted, so void its ref yourself after any restart of the network, or give --handovers in a directory that you can write: %w", err))
	}
}

// noteRefusal comes before a receipt is reported.
func (d *desk) noteRefusal(r *receipt.Receipt) {
	refused := receiptfile.Batch{}
	d.refusals.Note(refused, r)
	d.saveRefusals(refused)
}

// checkResending fails if some orders must not be sent as they are, or not yet, since the network has been restarted.
func (d *desk) checkResending(ctx context.Context, c *client.Client, orders ...resending.Order) error {
	if err := resending.CheckHolds(ctx, c, d.refusals, orders); err != nil {
		return err
	}
	return d.pause.Check(ctx, c, orders)
}

func asOrders(lines []bulk.Line) []resending.Order {
	orders := make([]resending.Order, len(lines))
	for i := range lines {
		orders[i] = resending.Order{Instruction: &lines[i].Instruction, Signers: lines[i].Signers()}
	}
	return orders
}

// voidIfUndone is voidUndoneRefusals for one instruction. It returns nil if that may be sent.
func (d *delivery) voidIfUndone(ctx context.Context, c *client.Client, in *instruction.Instruction, signers []instruction.Signer) error {
	was, isUndone, err := d.refusals.Undone(in)
	if err != nil {
		return undecided(in.Ref, fmt.Errorf("nothing was sent: %w", err))
	}
	sender := slices.IndexFunc(signers, func(signer instruction.Signer) bool { return signer.Member == in.Sender() })
	if !isUndone {
		return nil
	} else if sender < 0 {
		return undecided(in.Ref, fmt.Errorf("nothing was sent, since it was %q before the restart, and may have been paid under another ref: have its sender void it", was.String()))
	}
	r, err := c.Void(ctx, signers[sender], in.Ref)
	if err != nil {
		return undecided(in.Ref, fmt.Errorf("it was %q before the restart, and the void in its place has no answer, so run the same command again: %w", was.String(), err))
	} else if r.Instruction.Kind != instruction.Void { // The kept chain has used the ref, and will say how.
		if caution := reopened(was, r); caution != nil {
			d.warn(caution)
		}
		return nil
	}
	return errors.Join(fmt.Errorf("refused: %v: %s", was, voidedInstead), saveJSON(d.receipt, r))
}

// An undoneLine is as the file has it, with the outcome that it had before the restart.
type undoneLine struct {
	bulk.Line
	was instruction.Outcome
}

// repeatKept sends the lines themselves whose voids have found that the kept chain has used their refs. Each is answered as any repeat is.
func (f *fileSubmission) repeatKept(ctx context.Context, c *client.Client, indexes []int) error {
	lines, options := make([]bulk.Line, len(indexes)), f.options
	for i, index := range indexes {
		lines[i] = f.undone[index].Line
	}
	options.InOrder, options.Progress = false, func(int) {}
	return bulk.Send(ctx, c, lines, options, func(answer bulk.Answer) error {
		answer.Index = indexes[answer.Index]
		err := f.note(answer)
		if caution := reopened(f.undone[answer.Index].was, answer.Receipt); caution != nil && answer.Err == nil {
			f.tally.Lines[answer.Index].Error, f.tally.reopened = caution.Error(), f.tally.reopened+1
		}
		return err
	})
}

// reopened is nil unless the kept chain has an instruction open or settled, though the desk was told that it had been refused.
func reopened(was instruction.Outcome, now *receipt.Receipt) error {
	if now == nil || now.Outcome.Refused() {
		return nil
	}
	return fmt.Errorf("it was %q before the restart, which has undone that. If you have instructed it anew, both may be paid: cancel it again while it is open", was.String())
}

// voidUndoneRefusals replaces those lines, and returns each by its index.
func (f *fileSubmission) voidUndoneRefusals(verifier *receipt.Verifier, lines []bulk.Line) (_ map[int]undoneLine, err error) {
	if len(verifier.Restarts()) == 0 {
		return nil, nil
	}
	var last map[senderAndRef]keptOutcome
	if f.receipts != "" {
		if last, err = lastOutcomesIn(f.receipts); err != nil {
			return nil, err
		}
	}
	voided := map[int]undoneLine{}
	for i := range lines {
		in := &lines[i].Instruction
		kept, isKnown := last[senderAndRef{in.Sender(), in.Ref}]
		if was, isUndone, err := f.refusals.Undone(in); err != nil {
			return nil, err
		} else if isUndone && kept.outcome != instruction.Settled {
			voided[i] = undoneLine{lines[i], was}
			lines[i].Void()
			continue
		}
		if !isKnown || kept.refusal == nil || in.Kind == instruction.Void {
			continue
		}
		_, err := verifier.Verify(kept.refusal)
		if _, isUnproven := errors.AsType[*receipt.UnprovenError](err); isUnproven || errors.Is(err, receipt.ErrGivenUp) {
			voided[i] = undoneLine{lines[i], kept.outcome}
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
