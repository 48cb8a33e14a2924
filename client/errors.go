package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// ErrClosed answers whatever is outstanding when a Client is closed. Such an
// instruction may still settle: submit it again to find out.
var ErrClosed = errors.New("the client is closed")

// ErrPruned means that no node in reach keeps the blocks or the history that an answer is in. A healthy archive does.
var ErrPruned = errors.New("no node in reach keeps history that far back: add one that keeps the archive, which need not be trusted")

// ErrNotCarriedOut is for a cosigner, who can't see what else has used the sender's ref. Its own history is proven up to a
// block after the instruction's expiry, and has no outcome with these terms.
var ErrNotCarriedOut = errors.New("not carried out: it has expired, and your proven history has no outcome with its terms")

// A RejectedError is a fault that the client has itself found in an instruction, such as a wrong check digit. No node
// would take this copy. That says nothing of what was sent under the same ref before.
type RejectedError struct {
	Field, Problem string
}

func (e *RejectedError) Error() string { return "rejected: " + e.Field + ": " + e.Problem }

// rejected makes a RejectedError of an error of package instruction.
func rejected(fault error) error {
	if at, named := errors.AsType[*instruction.FieldError](fault); named {
		return &RejectedError{Field: at.Field, Problem: at.Problem}
	}
	return &RejectedError{Field: "signatures", Problem: fault.Error()}
}

// A RefUsedError proves that an instruction can never settle, because one with other terms has used its ref. That other
// may be the same business, as when a file with T+1 is sent again a day later. So look at First before you instruct anew.
type RefUsedError struct {
	// First is the newest receipt of the instruction that used the ref. It is a step if a fresh read has found that still open.
	First *receipt.Receipt
	// Fields names the terms that differ, as a receipt's file does.
	Fields []string
}

func refUsed(first *receipt.Receipt, in *instruction.Instruction) *RefUsedError {
	e, theirs, ours := &RefUsedError{First: first}, receipt.Describe(&first.Instruction), receipt.Describe(in)
	for _, field := range slices.Concat(theirs, ours) {
		if slices.Contains(theirs, field) != slices.Contains(ours, field) && !slices.Contains(e.Fields, field.Name) {
			e.Fields = append(e.Fields, field.Name)
		}
	}
	return e
}

// Voided reports whether a Void has used the ref, so that nothing has settled under it.
func (e *RefUsedError) Voided() bool { return e.First.Instruction.Kind == instruction.Void }

func (e *RefUsedError) Error() string { return "ref already used: " + e.Detail() }

// Detail says in words what became of the first use, and how it differs.
func (e *RefUsedError) Detail() string {
	if e.Voided() {
		return fmt.Sprintf("it was voided at height %d, so nothing settles under it", e.First.Height)
	}
	return fmt.Sprintf("the %v that used it is %q at height %d; this one differs in %s",
		e.First.Instruction.Kind, e.First.Outcome.String(), e.First.Height, strings.Join(e.Fields, ", "))
}

// An UndecidedError means that the relays would not take an instruction. That is only their word, and is about one copy:
// the instruction may have settled, or may yet. Mend the cause and send it again under the same ref, or void the ref.
type UndecidedError struct {
	// Reason is what most of the relays said. Field and Problem are one relay's words for it, and are for people.
	Reason         instruction.Reason
	Field, Problem string
	// Cause, if not nil, is why the client could not get further by itself, such as ErrPruned.
	Cause error
}

func (e *UndecidedError) Error() string {
	text := fmt.Sprintf("undecided (%v): %s: %s", e.Reason, e.Field, e.Problem)
	if e.Cause != nil {
		text += "; " + e.Cause.Error()
	}
	return text
}

func (e *UndecidedError) Unwrap() error { return e.Cause }

// IsUndecided reports whether an error from submitting an instruction leaves it open whether that copy settles. Most do,
// such as a timeout.
func IsUndecided(err error) bool {
	return err != nil && !errors.As(err, new(*RejectedError)) && !errors.As(err, new(*RefUsedError)) && !errors.Is(err, ErrNotCarriedOut)
}
