package stamps

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// An instruction's twin has the same ref and terms, but another signing time, as when a standby machine has sent it.
// To the ledger they are two instructions, and to the desk one. A desk that is told that its instruction has moved
// nothing sends it again under a new ref. So one rule holds, whatever the answer was and however often the ref was used:
//
//	A desk is told so only if credible nodes have shown every use of the ref, from the genesis up to a block that is
//	dated after that answer, and none is a twin that has moved something or still may.

// ErrTwinUnknown means that an instruction has moved nothing, but that nodes have not shown whether a twin has.
var ErrTwinUnknown = errors.New("this very instruction may have settled with another stamp, so use no new ref")

// MayHaveTwin reports whether the answer to an instruction is one that a twin could have caused or outlived: the
// outcomes "ref already used" and "expired", an archive's rejection of what is too old, or the nodes' rejection on grounds
// that may have arisen since: a replaced key, a change among the operators, or a full quota of postdated refs.
func MayHaveTwin(r *receipt.Receipt, err error) bool {
	if rejection, rejected := errors.AsType[*client.RejectedError](err); rejected {
		says := func(field, words string) bool {
			return rejection.Field == field && strings.Contains(rejection.Problem, words)
		}
		byState := says("stamp", "too many others") || says("signatures", "operator") || says("signatures", "has been replaced")
		return says("stamp", "never was") || byState
	}
	return err == nil && (r.Outcome == instruction.RefUsed || r.Outcome == instruction.Expired)
}

// A Finding is what the search for one instruction's twins has come to. If it is zero, there is none.
type Finding struct {
	// Twin is the receipt that the desk gets in place of its own copy's answer.
	Twin *receipt.Receipt
	// Doubt wraps ErrTwinUnknown. The desk gets it in place of that answer.
	Doubt error
}

// Reconcile is like Twins, but also gives each instruction that has a twin the twin's signing time, and notes that in the
// book. Sending it again then gets the original receipt.
func (s Stamper) Reconcile(ctx context.Context, refused ...*instruction.Instruction) ([]Finding, error) {
	findings := s.Twins(ctx, refused...)
	var entries []entry
	for i, in := range refused {
		if twin := findings[i].Twin; twin != nil {
			in.Stamp = twin.Instruction.Stamp
			entries = append(entries, entry{Name: Name{in.Sender(), in.Ref}, stamp: in.Stamp, replaces: true})
		}
	}
	return findings, s.Book.assign(entries)
}

// Twins looks for the twins of instructions that have moved nothing. Only their senders can ask.
//
// It waits for a block that is dated after this call began. That is more than a new ref needs: a node whose last block
// is of 10:00:00 calls a ref new until 10:00:30, though it may have been used at 10:00:02.
func (s Stamper) Twins(ctx context.Context, refused ...*instruction.Instruction) []Finding {
	present := time.Now().Add(30 * time.Second)
	findings := map[*instruction.Instruction]Finding{}
	for _, in := range refused {
		findings[in] = Finding{Doubt: fmt.Errorf("%w until its sender has asked: add the sender's --key, or run tidewater status REF", ErrTwinUnknown)}
	}
	var mutex sync.Mutex
	var searches sync.WaitGroup // One sender's doubts may take all the time there is.
	for _, signer := range s.Signers {
		own := slices.DeleteFunc(slices.Clone(refused), func(in *instruction.Instruction) bool { return in.Sender() != signer.Member })
		searches.Go(func() {
			found := s.twinsUntil(ctx, signer, own, present)
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(findings, found)
		})
	}
	searches.Wait()
	inOrder := make([]Finding, len(refused))
	for i, in := range refused {
		inOrder[i] = findings[in]
	}
	return inOrder
}

// twinsUntil asks the nodes until they show each instruction's twin, or that none has moved anything until some time.
func (s Stamper) twinsUntil(ctx context.Context, signer instruction.Signer, left []*instruction.Instruction, present time.Time) map[*instruction.Instruction]Finding {
	findings := map[*instruction.Instruction]Finding{}
	for len(left) > 0 {
		twins, err := s.Client.Twins(ctx, signer, left)
		var unknown []*instruction.Instruction
		for i, in := range left {
			if twins[i].Moves || twins[i].SearchedUntil.After(present) {
				findings[in] = Finding{Twin: twins[i].Receipt}
			} else {
				unknown = append(unknown, in)
			}
		}
		if left = unknown; err == nil && len(left) > 0 {
			select {
			case <-time.After(askAgain):
			case <-ctx.Done():
			}
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			for _, in := range left {
				findings[in] = Finding{Doubt: fmt.Errorf("ref %q: this copy has moved nothing, but %w. No node has shown all that became of the ref: "+
					"run this again, with an archive that is up to date (%w)", in.Ref, ErrTwinUnknown, err)}
			}
			break
		}
	}
	return findings
}
