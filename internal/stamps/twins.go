package stamps

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// An instruction's twin has the same ref and terms, but another signing time, as when a standby machine has sent it.
// To the ledger they are two instructions, and to the desk one. So before a desk is told that its instruction has moved
// nothing, and sends it again under a new ref, the nodes must show that no twin has used the ref.

// ErrTwinUnknown means that an instruction has moved nothing, but that nodes have not shown whether a twin has.
var ErrTwinUnknown = errors.New("this very instruction may have settled with another stamp, so use no new ref")

// A Refused is an instruction that has moved nothing, though a twin may have.
type Refused struct {
	*instruction.Instruction
	// refIsUsed is false if the answer has named no use of the ref. There may be one all the same.
	refIsUsed bool
	// firstUsedAt is the height of the ref's first use, if an archive has named it.
	firstUsedAt uint64
}

// MayHaveTwin reports whether the answer to an instruction is one that a twin could have caused or outlived: the
// outcomes "ref already used" and "expired", an archive's rejection of what is too old, or the nodes' rejection on grounds
// that may have arisen since: a replaced key, a change among the operators, or a full quota of postdated refs.
func MayHaveTwin(in *instruction.Instruction, r *receipt.Receipt, err error) (Refused, bool) {
	refused := Refused{Instruction: in}
	if rejection, rejected := errors.AsType[*client.RejectedError](err); rejected {
		var height string
		_, height, refused.refIsUsed = strings.Cut(rejection.Problem, "another instruction used its ref, at height ")
		refused.firstUsedAt, _ = strconv.ParseUint(height, 10, 64)
		says := func(field, words string) bool {
			return rejection.Field == field && strings.Contains(rejection.Problem, words)
		}
		byState := says("stamp", "too many others") || says("signatures", "operator") || says("signatures", "has been replaced")
		return refused, says("stamp", "never was") || byState && rejection.Nodes > 0
	}
	if err != nil {
		return refused, false
	}
	refused.refIsUsed = r.Outcome == instruction.RefUsed
	return refused, refused.refIsUsed || r.Outcome == instruction.Expired
}

func (r Refused) name() Name { return Name{r.Sender(), r.Ref} }

// Reconcile gives each instruction that has a twin the twin's signing time, so that sending it again gets the original
// receipt. It returns the indexes of the instructions that it changed.
func (s Stamper) Reconcile(ctx context.Context, refused ...Refused) (changed []int, _ error) {
	twins, err := s.Twins(ctx, refused...)
	if err != nil {
		return nil, err
	}
	var entries []entry
	for i, twin := range twins {
		if in := refused[i]; twin != nil {
			in.Stamp = twin.Instruction.Stamp
			changed, entries = append(changed, i), append(entries, entry{Name: in.name(), stamp: in.Stamp, replaces: true})
		}
	}
	return changed, s.Book.assign(entries)
}

// Twins returns for each instruction the receipt of its twin, or nil if it has none. Only their senders can ask.
func (s Stamper) Twins(ctx context.Context, refused ...Refused) ([]*receipt.Receipt, error) {
	if slices.ContainsFunc(refused, func(in Refused) bool { return !s.signsFor(in.Sender()) }) {
		return nil, fmt.Errorf("%w until its sender has asked: add the sender's --key, or run tidewater status REF", ErrTwinUnknown)
	}
	uses, err := s.presentUses(ctx, refused)
	if err != nil {
		return nil, err
	}
	twins := make([]*receipt.Receipt, len(refused))
	for i, in := range refused {
		switch use := uses[in.name()]; {
		case use.By == nil:
		case sameButForStamp(*in.Instruction, use.By):
			twins[i] = use.Receipt
		case in.firstUsedAt != 0 && in.firstUsedAt != use.Receipt.Height:
			// Nodes show one use of a ref, but a ref that has been forgotten can have had several.
			return nil, fmt.Errorf("ref %q: this copy has moved nothing, but %w. Other terms have the ref at height %d: "+
				"look in your statement for what used it at height %d", in.Ref, ErrTwinUnknown, use.Receipt.Height, in.firstUsedAt)
		}
	}
	return twins, nil
}

// presentUses asks the nodes until they show what has used each ref. For a ref that is not known to be used, they may
// instead show that nothing has, up to a block that is dated after this call began. That is more than a new ref needs:
// a node whose last block is of 10:00:00 calls a ref new until 10:00:30, though it may have been used at 10:00:02.
func (s Stamper) presentUses(ctx context.Context, refused []Refused) (map[Name]client.Use, error) {
	present := time.Now().Add(s.Client.Verifier().History().Latest().Parameters.ClockAllowance().Duration())
	uses, left := map[Name]client.Use{}, slices.Clone(refused)
	for len(left) > 0 {
		names := make([]Name, len(left))
		for i, in := range left {
			names[i] = in.name()
		}
		said, err := s.usesOf(ctx, names, time.Time{})
		left = slices.DeleteFunc(left, func(in Refused) bool {
			use := said[in.name()]
			uses[in.name()] = use
			return use.By != nil || !in.refIsUsed && use.NewUntil.After(present)
		})
		if err == nil && len(left) > 0 {
			select {
			case <-time.After(askAgain):
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if err != nil {
			return nil, fmt.Errorf("ref %q: this copy has moved nothing, but %w. No node has shown what became of the ref: "+
				"run this again, with an archive that is up to date (%w)", left[0].Ref, ErrTwinUnknown, err)
		}
	}
	return uses, nil
}

func sameButForStamp(in instruction.Instruction, other *instruction.Instruction) bool {
	in.Stamp = other.Stamp
	return in.SameTerms(other)
}
