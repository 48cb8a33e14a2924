package stamps

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Stamper gives unsigned instructions their stamps.
type Stamper struct {
	Book Book
	// Client, if not nil, is asked about the refs that the book lacks, with the key of their sender
	// among Signers. Another machine of the desk's may have sent them.
	Client  *client.Client
	Signers []instruction.Signer
}

// Stamp gives each instruction that has no stamp the one that its ref had before, or else fresh.
func (s Stamper) Stamp(ctx context.Context, fresh time.Time, all ...*instruction.Instruction) error {
	entries := make([]Entry, len(all))
	for i, in := range all {
		entries[i] = Entry{Name{in.Sender(), in.Ref}, in.Stamp, in.Stamp != 0}
		if in.Stamp == 0 {
			entries[i].Stamp = fresh.UnixMilli()
		}
	}
	if err := s.askNodes(ctx, entries); err != nil {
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

func (s Stamper) askNodes(ctx context.Context, entries []Entry) error {
	if s.Client == nil {
		return nil
	}
	missing, err := s.Book.missing(entries)
	if err != nil {
		return err
	}
	names := make([]Name, len(missing))
	for i, entry := range missing {
		names[i] = entry.Name
	}
	users, err := s.usersOf(ctx, names)
	for _, entry := range missing {
		if user := users[entry.Name]; user != nil {
			entry.Stamp = user.Stamp
		}
	}
	return err
}

// Reconcile is for instructions that were refused because their ref was used. If that was by the very same
// instruction with another stamp, it gives them that stamp, so that sending them again gets its receipt. It returns their indexes.
func (s Stamper) Reconcile(ctx context.Context, refused ...*instruction.Instruction) (changed []int, _ error) {
	names := make([]Name, len(refused))
	for i, in := range refused {
		names[i] = Name{in.Sender(), in.Ref}
	}
	users, err := s.usersOf(ctx, names)
	if err != nil {
		return nil, err
	}
	var entries []Entry
	for i, in := range refused {
		if user := users[names[i]]; user != nil && sameButForStamp(*in, user) {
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

func (s Stamper) usersOf(ctx context.Context, names []Name) (map[Name]*instruction.Instruction, error) {
	users := map[Name]*instruction.Instruction{}
	for _, signer := range s.Signers {
		var refs []string
		for _, name := range names {
			if name.Sender == signer.Member {
				refs = append(refs, name.Ref)
			}
		}
		found, err := s.Client.UsedBy(ctx, signer, refs)
		if err != nil {
			return nil, fmt.Errorf("asking whether the ref has been used: %w", err)
		}
		for ref, user := range found {
			users[Name{signer.Member, ref}] = user
		}
	}
	return users, nil
}
