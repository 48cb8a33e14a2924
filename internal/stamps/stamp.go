package stamps

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// ErrMayBeUsed means that a ref is not in the book, and that no credible nodes could show it to be new.
var ErrMayBeUsed = errors.New("no node that can be believed remembers enough to show that it is new, and with a new stamp it could settle twice")

// A Stamper gives unsigned instructions their signing times.
//
// A ref that is not in the book may still have been used: the book may have been lost or restored from a backup, and
// another machine has a book of its own. So a ref gets a fresh signing time only once the network has shown that it is
// new.
type Stamper struct {
	Book Book
	// Client is asked about the refs that the book lacks, if their sender's key is among Signers. If the sender's key
	// is not, the sender has yet to sign, and will ask when it does.
	Client  *client.Client
	Signers []instruction.Signer
	// NewSince is the desk's word that none of these refs was sent before this time, so that nodes needn't remember
	// further back. It is a time, and not a bare "the ref is new", so that it stays true if the command is run again.
	NewSince time.Time
}

// Stamp sets the signing time of each instruction that has none: to the time that its ref had before, or for a new ref
// to the present.
func (s Stamper) Stamp(ctx context.Context, all ...*instruction.Instruction) error {
	now := time.Now().UnixMilli()
	return s.assign(ctx, all, func(use client.Use) int64 { return min(now, use.NewUntil.UnixMilli()) })
}

// Postdate is Stamp for an instruction that is sent later. If its ref is new, it gets the given signing time.
func (s Stamper) Postdate(ctx context.Context, in *instruction.Instruction, stamp int64) error {
	return s.assign(ctx, []*instruction.Instruction{in}, func(client.Use) int64 { return stamp })
}

func (s Stamper) assign(ctx context.Context, all []*instruction.Instruction, fresh func(client.Use) int64) error {
	entries := make([]Entry, len(all))
	for i, in := range all {
		entries[i] = Entry{Name{in.Sender(), in.Ref}, in.Stamp, in.Stamp != 0}
	}
	if err := s.askNodes(ctx, entries, fresh); err != nil {
		return err
	}
	if err := s.Book.Assign(entries); err != nil {
		return err
	}
	for i, in := range all {
		in.Stamp = entries[i].Stamp
	}
	return nil
}

// Earlier returns the signing time that a signed instruction's ref has had before. If the ref is new, it notes the
// instruction's own signing time in the book, and returns that.
func (s Stamper) Earlier(ctx context.Context, in instruction.Instruction) (int64, error) {
	own := in.Stamp
	in.Stamp = 0
	err := s.Postdate(ctx, &in, own)
	return in.Stamp, err
}

// MustAsk reports whether finding an instruction's signing time takes a Client: the desk signs for its
// sender, and its ref is not in the book.
func (s Stamper) MustAsk(in *instruction.Instruction) (bool, error) {
	missing, err := s.Book.missing([]Entry{{Name: Name{in.Sender(), in.Ref}}})
	return len(missing) > 0 && s.signsFor(in.Sender()), err
}

func (s Stamper) askNodes(ctx context.Context, entries []Entry, fresh func(client.Use) int64) error {
	missing, err := s.Book.missing(entries)
	if err != nil {
		return err
	}
	names := make([]Name, len(missing))
	for i, entry := range missing {
		names[i] = entry.Name
	}
	uses, err := s.usesOf(ctx, names)
	if err != nil {
		return err
	}
	for _, entry := range missing {
		switch use := uses[entry.Name]; {
		case use.By != nil:
			entry.Stamp = use.By.Stamp
		case use.Known() || !s.signsFor(entry.Sender):
			entry.Stamp = fresh(use)
		default:
			return fmt.Errorf("ref %q is not in %s, %w", entry.Ref, s.Book, ErrMayBeUsed)
		}
	}
	return nil
}

func (s Stamper) signsFor(member uint64) bool {
	return slices.ContainsFunc(s.Signers, func(signer instruction.Signer) bool { return signer.Member == member })
}

// Reconcile is for instructions that were refused because their ref was used. The ref may have been used by the very
// same instruction with another signing time. Reconcile then gives the refused instruction that signing time, so that
// sending it again gets the original receipt. It returns the indexes of the instructions that it changed.
func (s Stamper) Reconcile(ctx context.Context, refused ...*instruction.Instruction) (changed []int, _ error) {
	names := make([]Name, len(refused))
	for i, in := range refused {
		names[i] = Name{in.Sender(), in.Ref}
	}
	uses, err := s.usesOf(ctx, names)
	if err != nil {
		return nil, err
	}
	var entries []Entry
	for i, in := range refused {
		if user := uses[names[i]].By; user != nil && sameButForStamp(*in, user) {
			in.Stamp = user.Stamp
			changed, entries = append(changed, i), append(entries, Entry{names[i], user.Stamp, true})
		}
	}
	return changed, s.Book.Assign(entries)
}

func sameButForStamp(in instruction.Instruction, other *instruction.Instruction) bool {
	in.Stamp = other.Stamp
	return in.SameTerms(other)
}

func (s Stamper) usesOf(ctx context.Context, names []Name) (map[Name]client.Use, error) {
	uses := map[Name]client.Use{}
	for _, signer := range s.Signers {
		var refs []string
		for _, name := range names {
			if name.Sender == signer.Member {
				refs = append(refs, name.Ref)
			}
		}
		found, err := s.Client.Uses(ctx, signer, refs, s.NewSince)
		if err != nil {
			return nil, fmt.Errorf("asking whether the ref has been used: %w", err)
		}
		for ref, use := range found {
			uses[Name{signer.Member, ref}] = use
		}
	}
	return uses, nil
}
